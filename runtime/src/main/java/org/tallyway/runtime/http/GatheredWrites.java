package org.tallyway.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies the small pieces that HTTP/2's codec writes into one buffer, so that TLS and the socket
 * see one write for a turn's messages and not three for each.
 */
final class GatheredWrites extends ChannelOutboundHandlerAdapter {
  private static final int LARGEST_PIECE_BYTES = 4 << 10;
  private static final int LEAST_BYTES = 256;
  private static final int MOST_BYTES = 32 << 10;

  private final Http2RemoteFlowController flowControl;
  private List<ChannelPromise> promises = new ArrayList<>();
  private @Nullable ByteBuf gathered;
  private boolean unflushed;

  GatheredWrites(Http2RemoteFlowController flowControl) {
    this.flowControl = flowControl;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise written)
      throws Http2Exception {
    unflushed = true;
    var piece = (ByteBuf) message;
    int bytes = piece.readableBytes();
    if (bytes > LARGEST_PIECE_BYTES) {
      passOn(context);
      context.write(piece, written);
      noticeIfFull(context);
      return;
    }
    ByteBuf all = gathered == null ? context.alloc().directBuffer(LEAST_BYTES) : gathered;
    gathered = all.writeBytes(piece);
    piece.release();
    if (!written.isVoid()) {
      promises.add(written);
    }
    if (all.readableBytes() > MOST_BYTES - LARGEST_PIECE_BYTES) {
      passOn(context);
      noticeIfFull(context);
    }
  }

  /**
   * Under TLS, Netty says that a connection is full only in a later task. If a flush has emptied it
   * by then, flow control sees no change, and never wakes the streams that it held back meanwhile.
   */
  private void noticeIfFull(ChannelHandlerContext context) throws Http2Exception {
    if (!context.channel().isWritable()) {
      flowControl.channelWritabilityChanged();
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (unflushed) {
      unflushed = false;
      passOn(context);
      context.flush();
    }
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise closed) {
    flush(context);
    context.close(closed);
  }

  /** The closed socket releases the buffer, and fails its promises. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    flush(context);
  }

  private void passOn(ChannelHandlerContext context) {
    ByteBuf all = gathered;
    if (all == null) {
      return;
    }
    List<ChannelPromise> theirs = promises;
    gathered = null;
    promises = new ArrayList<>();
    context
        .write(all)
        .addListener(
            write -> {
              Throwable failure = write.cause();
              for (ChannelPromise each : theirs) {
                var _ = failure == null ? each.trySuccess() : each.tryFailure(failure);
              }
            });
  }
}
