package org.tallyway.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.EmptyHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.netty.util.AsciiString;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tallyway.runtime.ConnectionPlaces;
import org.tallyway.runtime.EventLoop;
import org.tallyway.runtime.Loop;

/**
 * One of a client's HTTP/2 connections. A call that it has taken is answered or unknown, whatever
 * the server says of a stream that it refused.
 */
final class StreamConnection {
  /** Bytes are taken as they come, so the windows need only be too large to stall a long link. */
  static final int STREAM_WINDOW_BYTES = ListRequest.MAX_BYTES;

  static final int CONNECTION_WINDOW_BYTES = 256 << 20;

  private static final int FLUSH_BYTES = 64 << 10;
  private static final int LAST_STREAM_ID = 1 << 30;
  private static final Duration TICK = Duration.ofMillis(500);

  /** After this many silent ticks, and a ping, new calls take another connection. */
  private static final int TICKS_TO_RETIRE = 4;

  private static final int TICKS_TO_GREET = 20;

  private final EventLoop loop;
  private final Channel channel;
  private final HttpClient.Settings settings;
  private final Destination server;
  private final StreamPool pool;
  private final Http2Connection streams = new DefaultHttp2Connection(false);
  private final Http2ConnectionHandler codec;
  private final ChannelHandlerContext context;
  private final Loop.Timer ticks;
  private final IntObjectMap<Call> calls = new IntObjectHashMap<>();
  private final ReadBeat beat;
  private final Runnable flush = this::flush;

  // Most requests have the same head as the one before, and so have most answers.
  private Map<String, String> lastAsked = Map.of();
  private Http2Headers lastSent = EmptyHttp2Headers.INSTANCE;
  private Map<String, String> lastAnswered = Map.of();

  private boolean greeted;
  private boolean retired;
  private int unflushedBytes;
  private boolean flushScheduled;
  private int silentTicks;
  private boolean pinged;
  private long idleSince;

  StreamConnection(
      EventLoop loop,
      Channel channel,
      HttpClient.Settings settings,
      Destination server,
      StreamPool pool) {
    this.loop = loop;
    this.channel = channel;
    this.settings = settings;
    this.server = server;
    this.pool = pool;
    idleSince = loop.nanoTime();
    streams
        .remote()
        .flowController(
            new DefaultHttp2RemoteFlowController(
                streams, new UniformStreamByteDistributor(streams)));
    streams.addListener(new Closings());
    codec =
        new Http2ConnectionHandlerBuilder()
            .connection(streams)
            // Given a connection, the builder takes a server's limit, and 200 resets would end
            // every call.
            .decoderEnforceMaxRstFramesPerWindow(0, 0)
            .initialSettings(
                Http2Settings.defaultSettings()
                    .pushEnabled(false)
                    .initialWindowSize(STREAM_WINDOW_BYTES))
            .frameListener(new Frames())
            .build();
    beat = new ReadBeat(loop, calls::size, ReadBeat.LEAST_ANSWERS);
    if (settings.readsOnBeat()) {
      channel.pipeline().addFirst(beat);
    }
    channel
        .pipeline()
        .addLast(new GatheredWrites(streams.remote().flowController()), codec, new Socket());
    context = channel.pipeline().context(codec);
    ticks = loop.everyTogether(TICK, this::tick);
    channel.closeFuture().addListener(_ -> loop.execute(this::closed));
    channel.flush();
  }

  int calls() {
    return calls.size();
  }

  boolean lacksStreams() {
    return !streams.local().canOpenStream();
  }

  /** A call waits in the pool rather than here, where it could no longer be withdrawn. */
  boolean hasRoom() {
    return channel.isActive()
        && channel.isWritable()
        && streams.local().canOpenStream()
        && !lacksWindow()
        && !isStale();
  }

  boolean lacksWindow() {
    return streams.remote().flowController().windowSize(streams.connectionStream())
        <= unflushedBytes;
  }

  void send(Call call) {
    Request request = call.request();
    Http2Headers headers;
    try {
      headers = headersOf(request);
    } catch (IllegalArgumentException illegalText) {
      call.fail(Call.ILLEGAL_TEXT);
      return;
    }
    int id = streams.local().incrementAndGetNextStreamId();
    calls.put(id, call);
    call.sending(() -> abandon(id));
    byte[] body = request.body();
    codec.encoder().writeHeaders(context, id, headers, 0, body.length == 0, failing(call));
    if (body.length > 0) {
      codec.encoder().writeData(context, id, Unpooled.wrappedBuffer(body), 0, true, failing(call));
    }
    unflushedBytes += body.length;
    if (unflushedBytes >= FLUSH_BYTES) {
      flush();
    } else if (!flushScheduled) {
      flushScheduled = true;
      loop.execute(flush);
    }
    if (id > LAST_STREAM_ID) {
      retire();
    }
  }

  void close() {
    ConnectionPlaces.cut(channel);
  }

  private ChannelPromise failing(Call call) {
    return context
        .newPromise()
        .addListener(
            write -> {
              if (!write.isSuccess()) {
                call.fail(write.cause());
              }
            });
  }

  private Http2Headers headersOf(Request request) {
    String path = server.pathPrefix.isEmpty() ? request.path() : server.pathPrefix + request.path();
    if (!lastSent.isEmpty()
        && path.contentEquals(lastSent.path())
        && request.method().contentEquals(lastSent.method())
        && request.headers().equals(lastAsked)) {
      return lastSent;
    }
    if (HttpHeaderValidationUtil.validateValidHeaderValue(path) >= 0) {
      throw new IllegalArgumentException("not a path");
    }
    Http2Headers headers =
        new DefaultHttp2Headers(true, true, request.headers().size())
            .method(request.method())
            .scheme(server.scheme())
            .authority(server.authority)
            .path(path);
    request.headers().forEach(headers::add);
    lastAsked = request.headers();
    lastSent = headers;
    return headers;
  }

  private Map<String, String> named(Http2Headers headers) {
    headers.remove(Http2Headers.PseudoHeaderName.STATUS.value());
    boolean same = headers.size() == lastAnswered.size();
    for (var last = lastAnswered.entrySet().iterator(); same && last.hasNext(); ) {
      Map.Entry<String, String> each = last.next();
      same = AsciiString.contentEquals(each.getValue(), headers.get(each.getKey()));
    }
    if (!same) {
      var named = new HashMap<String, String>();
      headers.forEach(each -> named.put(each.getKey().toString(), each.getValue().toString()));
      lastAnswered = Map.copyOf(named);
    }
    return lastAnswered;
  }

  private void flush() {
    flushScheduled = false;
    unflushedBytes = 0;
    channel.flush();
  }

  /**
   * A late answer is just dropped, since servers close a connection that resets many streams. Only
   * a request that has not all left is reset, so that the rest of it never does.
   */
  private void abandon(int id) {
    Http2Stream stream = streams.stream(id);
    if (stream != null && stream.state().localSideOpen()) {
      codec.resetStream(context, id, Http2Error.CANCEL.code(), context.newPromise());
      loop.execute(flush);
    }
    forget(id);
  }

  private void forget(int id) {
    if (calls.remove(id) != null && calls.isEmpty()) {
      idleSince = loop.nanoTime();
    }
  }

  boolean isStale() {
    return calls.isEmpty() && loop.nanoTime() - idleSince >= settings.maxIdle().toNanos();
  }

  /** Silence is counted in ticks, so that a client that was paused does not blame the server. */
  private void tick() {
    silentTicks++;
    if (!greeted) {
      if (silentTicks >= TICKS_TO_GREET) {
        close();
      }
    } else if (calls.isEmpty()) {
      if (retired || !hasRoom()) {
        close();
      }
    } else if (!retired) {
      checkSilence();
    }
  }

  private void checkSilence() {
    if (!pinged && silentTicks > 1) {
      pinged = true;
      silentTicks = 1;
      codec.encoder().writePing(context, false, 0, context.newPromise());
      flush();
    } else if (silentTicks >= TICKS_TO_RETIRE) {
      retire();
    }
  }

  private void heard() {
    silentTicks = 0;
    pinged = false;
  }

  private void retire() {
    retired = true;
    pool.retired(this);
  }

  private void closed() {
    ticks.cancel();
    List.copyOf(calls.values()).forEach(call -> call.fail(Call.CLOSED_EARLY));
    if (!greeted && silentTicks >= TICKS_TO_GREET) {
      pool.dialFailed(new SocketTimeoutException("it accepted the connection, and said nothing"));
    } else if (!greeted) {
      pool.notUnderstood();
    }
    pool.lost(this);
  }

  private final class Frames extends Http2FrameAdapter {
    @Override
    public void onSettingsRead(ChannelHandlerContext ctx, Http2Settings theirs)
        throws Http2Exception {
      heard();
      if (!greeted) {
        greeted = true;
        streams
            .local()
            .flowController()
            .incrementWindowSize(
                streams.connectionStream(),
                CONNECTION_WINDOW_BYTES - Http2CodecUtil.DEFAULT_WINDOW_SIZE);
        pool.greeted(StreamConnection.this);
      }
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext ctx,
        int id,
        Http2Headers headers,
        int dependency,
        short weight,
        boolean exclusive,
        int padding,
        boolean last) {
      Call call = calls.get(id);
      CharSequence status = headers.status();
      if (call != null && status != null) {
        call.head(Integer.parseInt(status.toString()), named(headers));
      }
      arrived(id, last);
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext ctx, int id, ByteBuf data, int padding, boolean last) {
      int bytes = data.readableBytes() + padding;
      Call call = calls.get(id);
      if (call != null) {
        call.content(data, settings.maxResponseBytes());
      }
      arrived(id, last);
      return bytes;
    }

    @Override
    public void onPingAckRead(ChannelHandlerContext ctx, long data) {
      heard();
    }

    private void arrived(int id, boolean last) {
      heard();
      Call call = last ? calls.get(id) : null;
      if (call != null) {
        beat.heard();
        call.complete();
        forget(id);
      }
    }
  }

  private final class Closings extends Http2ConnectionAdapter {
    @Override
    public void onStreamClosed(Http2Stream stream) {
      Call call = calls.get(stream.id());
      if (call != null) {
        call.fail(Call.CLOSED_EARLY);
      }
    }

    @Override
    public void onGoAwayReceived(int lastStreamId, long errorCode, ByteBuf debugData) {
      retire();
    }
  }

  private final class Socket extends ChannelInboundHandlerAdapter {
    /** What was read may have made room: a stream's end, a larger window, or new settings. */
    @Override
    public void channelReadComplete(ChannelHandlerContext ctx) {
      pool.roomMade();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext ctx) {
      pool.roomMade();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext ctx, Throwable failure) {
      close();
    }
  }
}
