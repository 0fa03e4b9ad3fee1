package org.tallyway.runtime.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.lang.System.Logger.Level;
import java.util.List;

/**
 * The 12 bytes that each side sends before TLS starts: "TWRP", the version, and the first method to
 * be called. The method is only a hint of which loop should own the connection, given before there
 * is any TLS state to move. {@link PeerVersions} chooses the versions.
 */
final class Greeting extends ByteToMessageDecoder {
  private static final int MAGIC = 0x54575250;
  private static final int BYTES = 12;

  /** Is told what the other side sent, if this node knows its version. */
  interface Listener {
    void greeted(int version, int method);
  }

  private final Listener listener;

  /** Waits for the other side's greeting, leaves the pipeline, and passes it on. */
  Greeting(Listener listener) {
    this.listener = listener;
  }

  static void send(Channel channel, int version, int method) {
    channel.writeAndFlush(Unpooled.copyInt(MAGIC, version, method));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    if (in.readableBytes() < BYTES) {
      return;
    }
    boolean ours = in.readInt() == MAGIC && in.readableBytes() == BYTES - Integer.BYTES;
    int version = in.readInt();
    int method = in.readInt();
    in.skipBytes(in.readableBytes());
    if (ours && version >= PeerVersions.FIRST && version <= PeerVersions.NEXT) {
      context.pipeline().remove(this);
      listener.greeted(version, method);
      return;
    }
    if (ours) {
      System.getLogger(Greeting.class.getName())
          .log(
              Level.WARNING,
              "{0} speaks version {1} of the peer protocol, and this node knows none"
                  + " above {2}. Upgrade this node.",
              context.channel().remoteAddress(),
              version,
              PeerVersions.NEWEST);
    }
    context.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    context.close();
  }
}
