package org.tallyway.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.EmptyHttp2Headers;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2LocalFlowController;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;

/**
 * An HTTP/2 connection. Each request has its own clock. A stranger may have as many as its share
 * pays for, and only a few that nothing pays for, such as unread refusals.
 */
final class MultiplexedConnection extends Connection {
  private static final int MAX_UNPAID_STREAMS = 32;

  private static final int PSEUDO_HEADERS = 4;

  /** More are let be for a moment, in which a client that reads takes their answers. */
  private static final int MAX_UNPAID_IN_BURST = 1024;

  private static final long BURST_MILLIS = 100;

  /** The library answers each ping and change of settings, whether or not the answers are read. */
  private static final int MAX_UNREAD_ACKNOWLEDGEMENTS = 64;

  /** A request that is given up frees its stream at once, while its work may go on. */
  private static final int MAX_STRANGERS_RESETS = 200;

  private static final int RESETS_COUNTED_FOR_SECONDS = 30;

  /**
   * Most clients send a request's head at once, and queue its body for the window. Above capacity
   * that queue would grow without bound, and they would never be told.
   */
  private static final int MOST_SECONDS_BEHIND_WINDOW = 5;

  /** HTTP/1.1's request line and headers together. */
  private static final int MAX_HEAD_BYTES = 12 << 10;

  /** The usual limit would split a turn's answers into many writes. */
  private static final WriteBufferWaterMark TOKEN_HOLDERS_UNSENT =
      new WriteBufferWaterMark(512 << 10, 1 << 20);

  /** A short frame that waits to be sent takes this many times what the library counts for it. */
  private static final int UNSENT_FRAME_WEIGHT = 4;

  private final Phase.Clock quiet = new Phase.Clock();
  private final Http2Connection streams = new DefaultHttp2Connection(true);
  private final Http2Connection.PropertyKey requestKey = streams.newKey();
  private final ReceiveWindow window = new ReceiveWindow();
  private final ReadBeat beat;
  private final HelpingLoops helpers;
  private final Http2ConnectionHandler codec;
  private final ChannelHandlerContext context;
  private Turn.@Nullable Head lastHead;
  private Http2Headers lastHeaders = EmptyHttp2Headers.INSTANCE;
  private int unpaid;
  private boolean counting;
  private int acknowledgements;
  private int resets;
  private int seconds;

  MultiplexedConnection(Channel channel, ServerLoop server) {
    super(channel, server);
    beat = new ReadBeat(server.loop, streams::numActiveStreams, ReadBeat.LEAST_CASH_OUTS);
    helpers = server.newHelpers();
    var sending =
        new DefaultHttp2RemoteFlowController(streams, new UniformStreamByteDistributor(streams));
    streams.remote().flowController(sending);
    var frames = new Frames();
    streams.addListener(frames);
    codec = new CodecBuilder().build(frames);
    channel
        .pipeline()
        .addFirst(beat)
        .addLast(new GatheredWrites(sending), new SmallReads(), codec, new Socket());
    context = channel.pipeline().context(codec);
    flushSoon();
  }

  @Override
  boolean hasWindow() {
    return true;
  }

  @Override
  Optional<Loop> helper() {
    return helpers.next(server.loop.nanoTime());
  }

  @Override
  void recognised() {
    channel.config().setWriteBufferWaterMark(TOKEN_HOLDERS_UNSENT);
  }

  @Override
  void closed() {
    window.close();
  }

  @Override
  void flush() {
    resizeWindow();
    super.flush();
  }

  /** The library tops the window up to this size once half of it is left. */
  private void resizeWindow() {
    if (!channel.isActive()) {
      return;
    }
    Http2LocalFlowController receiving = streams.local().flowController();
    Http2Stream whole = streams.connectionStream();
    try {
      receiving.incrementWindowSize(whole, window.bytes() - receiving.initialWindowSize(whole));
    } catch (Http2Exception failure) {
      failed(failure);
    }
  }

  private void begin(Http2Stream opened, Http2Headers headers) {
    var stream = new Stream(opened.id(), headers);
    opened.setProperty(requestKey, stream);
    unpaid++;
    quiet.enter(Phase.IDLE);
    limitUnpaid();
    charge();
    if (isStranger() && headers.size() > HeadLimit.MAX_HEADERS + PSEUDO_HEADERS) {
      cut();
    }
    if (headers.method() == null || headers.path() == null) {
      stream.exchange.malformed();
    } else if (!isCut()) {
      stream.exchange.start();
    }
  }

  private @Nullable Stream requestOn(@Nullable Http2Stream stream) {
    return stream == null ? null : stream.getProperty(requestKey);
  }

  private List<Stream> requests(Predicate<Stream> wanted) {
    List<Stream> found = new ArrayList<>();
    try {
      streams.forEachActiveStream(
          each -> {
            Stream stream = requestOn(each);
            if (stream != null && wanted.test(stream)) {
              found.add(stream);
            }
            return true;
          });
    } catch (Http2Exception failure) {
      failed(failure);
    }
    return found;
  }

  /** A stream holds its headers, which can be far longer than the bytes that brought them. */
  @Override
  int strangersOverheadBytes() {
    return HeadLimit.HEAP_BYTES;
  }

  private void charge() {
    if (isStranger() && channel.isActive()) {
      chargeUnpaid(
          (long) unpaid * HeadLimit.HEAP_BYTES
              + UNSENT_FRAME_WEIGHT * channel.bytesBeforeWritable());
    }
  }

  private void limitUnpaid() {
    if (!isStranger() || unpaid <= MAX_UNPAID_STREAMS) {
      return;
    }
    if (unpaid > MAX_UNPAID_IN_BURST) {
      cut();
    } else if (!counting) {
      counting = true;
      List<Stream> suspects = requests(stream -> !stream.paid);
      context.executor().schedule(() -> recount(suspects), BURST_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void recount(List<Stream> suspects) {
    counting = false;
    if (isStranger()
        && suspects.stream().filter(stream -> !stream.paid).count() > MAX_UNPAID_STREAMS) {
      cut();
    }
  }

  private void acknowledged() {
    if (isStranger() && ++acknowledgements > MAX_UNREAD_ACKNOWLEDGEMENTS) {
      cut();
    }
  }

  @Override
  void secondPassed() {
    if (channel.isWritable()) {
      acknowledgements = 0;
    }
    if (++seconds % RESETS_COUNTED_FOR_SECONDS == 0) {
      resets = 0;
    }
    limitUnpaid();
    charge();
    boolean inTheWay = isInTheWay();
    if (streams.numActiveStreams() == 0 && (quiet.runsOut() || inTheWay)) {
      cut();
    }
    requests(Stream::runsOut).forEach(Stream::breakOff);
    if (window.wasNearlyFilled(server.limits.inFlight(true))) {
      requests(Stream::hasLongBeenUnread).forEach(stream -> stream.exchange.refuseIfBodyWaits());
    }
    window.secondPassed();
    flush();
  }

  private final class CodecBuilder
      extends AbstractHttp2ConnectionHandlerBuilder<Http2ConnectionHandler, CodecBuilder> {
    Http2ConnectionHandler build(Frames frames) {
      connection(streams);
      frameListener(frames);
      gracefulShutdownTimeoutMillis(0);
      // The library's limit would hold for engines too, whose time-outs reset their streams.
      decoderEnforceMaxRstFramesPerWindow(0, 0);
      initialSettings(
          new Http2Settings()
              .maxConcurrentStreams(HttpServer.MAX_STREAMS)
              .maxHeaderListSize(MAX_HEAD_BYTES)
              .initialWindowSize(StreamConnection.STREAM_WINDOW_BYTES));
      return build();
    }

    @Override
    protected Http2ConnectionHandler build(
        Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
      return new Http2ConnectionHandler(decoder, encoder, settings) {
        // Each further frame that breaks the protocol would cost an exception, and no limit counts
        // it.
        @Override
        protected void onStreamError(
            ChannelHandlerContext from,
            boolean outbound,
            Throwable cause,
            Http2Exception.StreamException breach) {
          if (isStranger() && !outbound && requestOn(streams.stream(breach.streamId())) != null) {
            cut();
          }
          super.onStreamError(from, outbound, cause, breach);
        }

        @Override
        protected void onConnectionError(
            ChannelHandlerContext from, boolean outbound, Throwable cause, Http2Exception breach) {
          super.onConnectionError(from, outbound, cause, breach);
          failed(cause);
        }
      };
    }
  }

  private final class Frames extends Http2EventAdapter {
    @Override
    public void onHeadersRead(
        ChannelHandlerContext from,
        int id,
        Http2Headers headers,
        int dependency,
        short weight,
        boolean exclusive,
        int padding,
        boolean last) {
      Http2Stream opened = streams.stream(id);
      if (opened != null && requestOn(opened) == null) {
        begin(opened, headers);
      }
      Stream stream = last ? requestOn(opened) : null;
      if (stream != null && !isCut()) {
        stream.exchange.received(Unpooled.EMPTY_BUFFER, true);
      }
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext from, int id, ByteBuf data, int padding, boolean last) {
      int bytes = data.readableBytes() + padding;
      window.received(bytes);
      Stream stream = requestOn(streams.stream(id));
      if (stream != null) {
        stream.exchange.received(data, last);
      }
      resizeWindow();
      return bytes;
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext from, int id, long errorCode) {
      if (isStranger() && ++resets > MAX_STRANGERS_RESETS) {
        cut();
      }
    }

    @Override
    public void onPingRead(ChannelHandlerContext from, long data) {
      acknowledged();
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext from, Http2Settings settings) {
      acknowledged();
    }

    @Override
    public void onStreamClosed(Http2Stream closed) {
      Stream stream = requestOn(closed);
      if (stream != null) {
        stream.exchange.abandoned();
        stream.closed();
      }
    }
  }

  private final class Socket extends ChannelInboundHandlerAdapter {
    /** The library answers some frames by itself, and tells nobody. */
    @Override
    public void channelReadComplete(ChannelHandlerContext from) {
      charge();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext from, Throwable failure) {
      failed(failure);
    }
  }

  private final class Stream extends Phase.Clock implements Turn {
    private final int id;
    private final @Nullable CharSequence method;
    private final @Nullable CharSequence target;
    private final ServerExchange exchange = new ServerExchange(this, MultiplexedConnection.this);
    private Http2Headers headers;
    private boolean paid;
    private boolean open = true;

    Stream(int id, Http2Headers headers) {
      this.id = id;
      this.headers = headers;
      method = headers.method();
      target = headers.path();
      enter(Phase.READING);
    }

    @Override
    public String method() {
      return String.valueOf(method);
    }

    @Override
    public String target() {
      return String.valueOf(target);
    }

    @Override
    public @Nullable CharSequence firstHeader(CharSequence name) {
      return headers.get(name);
    }

    @Override
    public List<CharSequence> headerLines(String name) {
      return headers.getAll(name);
    }

    @Override
    public void forgetHeaders() {
      headers = EmptyHttp2Headers.INSTANCE;
    }

    @Override
    public void hold(InFlightLimit limit, int moreBytes) {
      if (!channel.isActive()) {
        return;
      }
      window.hold(limit, moreBytes);
      if (moreBytes < 0) {
        flushSoon();
      } else if (limit.equals(server.limits.inFlight(true))) {
        beat.heard();
      }
    }

    @Override
    public boolean hasNearlyFilled(InFlightLimit limit) {
      return window.hasNearlyFilled(limit);
    }

    @Override
    public boolean isClosed() {
      return !open || phase() == Phase.BROKEN_OFF || !channel.isActive();
    }

    @Override
    public void writeContinue() {
      Http2Headers interim =
          new DefaultHttp2Headers().status(HttpResponseStatus.CONTINUE.codeAsText());
      codec.encoder().writeHeaders(context, id, interim, 0, false, context.newPromise());
      flushSoon();
    }

    @Override
    public void write(@Nullable Head head, byte[] bytes, boolean last, ChannelFutureListener gone) {
      String verb = method();
      ByteBuf body = verb.equals("HEAD") ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(bytes);
      ChannelPromise written = context.newPromise().addListener(gone);
      boolean onlyHead = head != null && last && !body.isReadable();
      if (head != null) {
        // A download's length is of use to its reader. Other answers can then share their headers.
        Http2Headers encoded =
            last && head.allowsBody() && !verb.equals("POST")
                ? encode(head).setInt(HttpHeaderNames.CONTENT_LENGTH, bytes.length)
                : shared(head);
        codec
            .encoder()
            .writeHeaders(
                context, id, encoded, 0, onlyHead, onlyHead ? written : context.newPromise());
      }
      if (!onlyHead) {
        codec.encoder().writeData(context, id, body, 0, last, written);
      }
      flushSoon();
    }

    private Http2Headers shared(Head head) {
      if (!head.equals(lastHead)) {
        lastHeaders = encode(head);
        lastHead = head;
      }
      return lastHeaders;
    }

    private static Http2Headers encode(Head head) {
      Http2Headers encoded =
          new DefaultHttp2Headers(true, true, 8)
              .status(HttpResponseStatus.valueOf(head.status()).codeAsText());
      head.forEach((name, value) -> encoded.set(AsciiString.of(name), AsciiString.of(value)));
      return encoded;
    }

    @Override
    public void paid(boolean byShare) {
      if (open && paid != byShare) {
        paid = byShare;
        unpaid += byShare ? -1 : 1;
      }
    }

    boolean hasLongBeenUnread() {
      return phase() == Phase.READING && seconds() >= MOST_SECONDS_BEHIND_WINDOW;
    }

    void closed() {
      paid(true);
      open = false;
      quiet.enter(Phase.IDLE);
    }

    /** A client that reads nothing at all would never take the reset either. */
    @Override
    public void breakOff() {
      if (!open) {
        return;
      }
      if (phase() == Phase.BROKEN_OFF || (isStranger() && !channel.isWritable())) {
        cut();
      } else {
        enter(Phase.BROKEN_OFF);
        codec.resetStream(context, id, Http2Error.CANCEL.code(), context.newPromise());
        flushSoon();
      }
    }
  }
}
