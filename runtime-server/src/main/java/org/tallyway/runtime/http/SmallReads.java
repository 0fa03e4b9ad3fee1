package org.tallyway.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import org.tallyway.runtime.ConnectionPlaces;

/**
 * Feeds HTTP/2's decoder a little at a time, until the connection shows a token. One read can open
 * thousands of streams, and the decoder cannot be stopped half way through what it was given.
 */
final class SmallReads extends ChannelInboundHandlerAdapter {
  private static final int BYTES = 256;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var bytes = (ByteBuf) message;
    while (bytes.isReadable() && !ConnectionPlaces.isCut(context.channel())) {
      if (context.channel().isOpen() && !ConnectionPlaces.isCounted(context.channel())) {
        context.pipeline().remove(this);
        context.fireChannelRead(bytes);
        return;
      }
      context.fireChannelRead(bytes.readRetainedSlice(Math.min(BYTES, bytes.readableBytes())));
    }
    bytes.release();
  }
}
