package org.tallyway.simulator.load;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import io.netty.util.ResourceLeakDetector;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One end of a connection of {@link Sockets}. Its buffers have no limit. */
final class Socket extends AbstractChannel {
  private static final int READ_BYTES = 64 << 10;
  private static final ChannelMetadata STREAM = new ChannelMetadata(false);
  private static final SocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);

  /** A process that crashes releases no buffer, so all are left to the collector. */
  private static final ByteBufAllocator HEAP =
      new AbstractByteBufAllocator(false) {
        @Override
        protected ByteBuf newHeapBuffer(int bytes, int mostBytes) {
          return new UnpooledHeapByteBuf(this, bytes, mostBytes);
        }

        @Override
        protected ByteBuf newDirectBuffer(int bytes, int mostBytes) {
          return newHeapBuffer(bytes, mostBytes);
        }

        @Override
        public boolean isDirectBufferPooled() {
          return false;
        }
      };

  static {
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
  }

  private final ChannelConfig config = new DefaultChannelConfig(this).setAllocator(HEAP);
  private final Sockets.Direction out;
  private final Queue<byte[]> unread = new ArrayDeque<>();
  private @Nullable Socket peer;
  private boolean open = true;
  private boolean orphaned;
  private boolean peerClosed;
  private boolean readWanted;
  private boolean readQueued;

  Socket(Sockets.Direction out) {
    super(null);
    this.out = out;
  }

  void join(Socket other) {
    peer = other;
  }

  /** The server has accepted the connection, which the dialler may have given up on. */
  void connected(Socket server, ChannelPromise dialled) {
    join(server);
    if (open && dialled.trySuccess()) {
      pipeline().fireChannelActive();
    } else {
      hangUp();
    }
  }

  /** Its process has ended. */
  void orphan(boolean saysSo) {
    orphaned = true;
    if (open && saysSo) {
      hangUp();
    }
  }

  private void hangUp() {
    Socket other = peer;
    if (other != null) {
      out.carry(other::hungUp);
    }
  }

  private void hungUp() {
    peerClosed = true;
    readSoon();
  }

  private void arrived(List<byte[]> pieces) {
    if (orphaned) {
      hangUp();
    } else if (open) {
      unread.addAll(pieces);
      readSoon();
    }
  }

  private void readSoon() {
    if (readWanted && !readQueued && (peerClosed || !unread.isEmpty())) {
      readQueued = true;
      eventLoop().execute(this::readOnce);
    }
  }

  private void readOnce() {
    readQueued = false;
    if (!open) {
      return;
    }
    if (unread.isEmpty()) {
      unsafe().close(unsafe().voidPromise());
      return;
    }
    int bytes = 0;
    List<byte[]> pieces = new ArrayList<>();
    while (!unread.isEmpty() && bytes < READ_BYTES) {
      pieces.add(unread.remove());
      bytes += pieces.getLast().length;
    }
    // A buffer with room to spare tells its reader that nothing more is waiting.
    ByteBuf read = alloc().buffer(unread.isEmpty() ? bytes + 1 : bytes);
    pieces.forEach(read::writeBytes);
    readWanted = false;
    pipeline().fireChannelRead(read).fireChannelReadComplete();
  }

  @Override
  protected void doBeginRead() {
    readWanted = true;
    readSoon();
  }

  @Override
  protected void doWrite(ChannelOutboundBuffer written) {
    List<byte[]> pieces = new ArrayList<>();
    while (written.current() instanceof ByteBuf piece) {
      if (piece.isReadable()) {
        pieces.add(ByteBufUtil.getBytes(piece));
      }
      written.remove();
    }
    Socket other = Objects.requireNonNull(peer);
    out.carry(() -> other.arrived(pieces));
  }

  @Override
  protected void doClose() {
    open = false;
    hangUp();
  }

  @Override
  protected void doDisconnect() {
    doClose();
  }

  @Override
  protected void doBind(SocketAddress address) {
    throw new UnsupportedOperationException("only Sockets opens a port");
  }

  @Override
  protected AbstractUnsafe newUnsafe() {
    return new AbstractUnsafe() {
      @Override
      public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
        throw new UnsupportedOperationException("only Sockets dials");
      }
    };
  }

  @Override
  protected boolean isCompatible(EventLoop loop) {
    return true;
  }

  @Override
  protected SocketAddress localAddress0() {
    return ADDRESS;
  }

  @Override
  protected SocketAddress remoteAddress0() {
    return ADDRESS;
  }

  @Override
  public ChannelConfig config() {
    return config;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public boolean isActive() {
    return open && peer != null;
  }

  @Override
  public ChannelMetadata metadata() {
    return STREAM;
  }
}
