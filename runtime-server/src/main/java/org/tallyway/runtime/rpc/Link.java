package org.tallyway.runtime.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.ConnectionCharge;
import org.tallyway.runtime.ConnectionPlaces;
import org.tallyway.runtime.EventLoop;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Identity;
import org.tallyway.runtime.flow.Shares;
import org.tallyway.runtime.http.Requester;

/** Either end of one TLS connection: framing, one write a loop turn, and noticing a dead peer. */
final class Link extends ByteToMessageDecoder {
  private static final Duration TICK = Duration.ofMillis(500);

  /** Silence is counted in ticks, so that a pause of this process is not blamed on the peer. */
  private static final int SILENT_TICKS_UNTIL_DEAD = 8;

  /** Smaller bodies are gathered into one buffer; larger ones go out as they are. */
  private static final int GATHER_BYTES = 16 << 10;

  private static final WriteBufferWaterMark BACKLOG =
      new WriteBufferWaterMark(Rpc.MAX_MESSAGE_BYTES, 2 * Rpc.MAX_MESSAGE_BYTES);

  /** What the links with other parties' nodes may hold in all, in this process. */
  private static final Shares OTHER_PARTIES = new Shares(Runtime.getRuntime().maxMemory() / 4);

  /** What a frame takes besides its body, while it waits for its handler or its socket. */
  private static final int FRAME_OVERHEAD_BYTES = 512;

  private static final Frame.Kind[] KINDS = Frame.Kind.values();

  /** What happens on a link, always on its loop. */
  interface Listener {
    /** The handshake is done. Nothing is received before this. */
    void secured(Link link, X509Certificate peer);

    void received(Link link, Frame frame);
  }

  private final Channel channel;
  private final Loop loop;
  private final Listener listener;
  private final Map<Long, Runnable> waiting = new ConcurrentHashMap<>();
  private final Runnable flush = this::flush;
  private @Nullable ByteBuf gathered;
  private @Nullable ConnectionCharge charge;
  private long unfinishedBytes;
  private long heldBytes;
  private long framesHandedOver;
  private boolean flushQueued;
  private boolean wroteThisTick;
  private boolean secured;
  private int silentTicks;
  private String whyClosed = "the peer closed the connection";

  private Link(Channel channel, Loop loop, Listener listener) {
    this.channel = channel;
    this.loop = loop;
    this.listener = listener;
  }

  /** The peer has shown its certificate. Another party's node pays for what it makes this hold. */
  void recognise(Identity peer, boolean ownParty) {
    if (ownParty) {
      ConnectionPlaces.recognise(channel);
    } else {
      Requester node = Requester.of(peer);
      ConnectionPlaces.countAgainst(node, channel);
      charge = new ConnectionCharge(OTHER_PARTIES, node.name(), channel, _ -> waiting.clear());
    }
  }

  /**
   * Runs a frame's handler on its loop, and counts the frame as held until then. Another party's
   * frames end with their link, or it could leave as much behind again on each new one.
   */
  void handOver(Frame frame, Loop home, Runnable handler) {
    if (charge == null || home.inLoop()) {
      home.dispatch(handler);
    } else {
      long bytes = (long) FRAME_OVERHEAD_BYTES + frame.body().length;
      long number = framesHandedOver++;
      waiting.put(number, handler);
      hold(bytes);
      home.execute(
          () -> {
            Optional.ofNullable(waiting.remove(number)).ifPresent(Runnable::run);
            loop.execute(() -> hold(-bytes));
          });
    }
  }

  private void hold(long moreBytes) {
    heldBytes += moreBytes;
    if (charge != null && !charge.set(heldBytes + unfinishedBytes)) {
      close("its party has used up its share of this node's memory");
    }
  }

  private void write(ByteBuf bytes) {
    if (charge == null) {
      channel.write(bytes);
    } else {
      long held = (long) FRAME_OVERHEAD_BYTES + bytes.capacity();
      hold(held);
      channel.write(bytes).addListener(_ -> hold(-held));
    }
  }

  /** Starts TLS and framing on a connected channel. */
  static Link over(Channel channel, Loop loop, SslHandler tls, Listener listener) {
    var link = new Link(channel, loop, listener);
    channel.config().setWriteBufferWaterMark(BACKLOG);
    // A dead peer never takes a polite goodbye.
    tls.setCloseNotifyFlushTimeoutMillis(100);
    channel.pipeline().addLast(link).addFirst(tls);
    return link;
  }

  /** Whether more may be sent without the backlog growing past its bound. */
  boolean hasRoom() {
    return channel.isWritable();
  }

  void send(Frame frame) {
    byte[] body = frame.body();
    ByteBuf out = gathered == null ? channel.alloc().directBuffer(1024) : gathered;
    gathered = out;
    out.writeInt(body.length).writeByte(frame.kind().ordinal());
    out.writeInt(frame.call()).writeInt(frame.method());
    if (body.length >= GATHER_BYTES) {
      writeGathered();
      write(Unpooled.wrappedBuffer(body));
    } else if (out.writeBytes(body).readableBytes() >= GATHER_BYTES) {
      writeGathered();
    }
    if (!flushQueued) {
      flushQueued = true;
      loop.execute(flush);
    }
  }

  void close(String why) {
    if (channel.isOpen()) {
      whyClosed = why;
    }
    secured = false;
    channel.close();
  }

  String whyClosed() {
    return whyClosed;
  }

  private void writeGathered() {
    ByteBuf out = gathered;
    gathered = null;
    if (out != null) {
      write(out);
    }
  }

  private void flush() {
    flushQueued = false;
    wroteThisTick = true;
    writeGathered();
    channel.flush();
  }

  private void tick() {
    if (++silentTicks > SILENT_TICKS_UNTIL_DEAD) {
      close("the peer fell silent");
    } else if (!wroteThisTick) {
      send(Frame.HEARTBEAT);
    }
    wroteThisTick = false;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws SSLPeerUnverifiedException {
    if (event instanceof SslHandshakeCompletionEvent handshake) {
      if (!handshake.isSuccess()) {
        close("the TLS handshake failed: " + handshake.cause());
        return;
      }
      Loop.Timer ticks = EventLoop.of(loop).everyTogether(TICK, this::tick);
      channel.closeFuture().addListener(_ -> ticks.cancel());
      secured = true;
      var session = channel.pipeline().get(SslHandler.class).engine().getSession();
      listener.secured(this, (X509Certificate) session.getPeerCertificates()[0]);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    super.channelRead(context, bytes);
    if (charge != null) {
      unfinishedBytes = internalBuffer().capacity();
      hold(0);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    silentTicks = 0;
    while (secured && in.readableBytes() >= Frame.HEADER_BYTES) {
      int length = in.getInt(in.readerIndex());
      int kind = in.getUnsignedByte(in.readerIndex() + Integer.BYTES);
      if (length < 0 || length > Rpc.MAX_MESSAGE_BYTES || kind >= KINDS.length) {
        close("the peer sent a malformed frame");
      } else if (in.readableBytes() < Frame.HEADER_BYTES + length) {
        return;
      } else {
        in.skipBytes(Integer.BYTES + 1);
        var frame = new Frame(KINDS[kind], in.readInt(), in.readInt(), new byte[length]);
        in.readBytes(frame.body());
        EventLoop.run(() -> listener.received(this, frame));
      }
    }
    if (!secured) {
      in.skipBytes(in.readableBytes());
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    close(String.valueOf(failure));
  }
}
