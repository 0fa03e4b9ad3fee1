package org.tallyway.runtime.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerRequest;

/** An HTTP/1.1 connection, which has one request in hand at a time. */
final class SerialConnection extends Connection implements Connection.Turn {
  private static final int MAX_UNANSWERED = 32;
  private static final int MAX_PIPELINED_BODY_BYTES = 32 << 10;

  private final Phase.Clock clock = new Phase.Clock();
  private final Backlog backlog = new Backlog();
  private Runnable abandon = () -> {};

  SerialConnection(HttpConnection socket, ServerLimits serverLimits) {
    super(socket, serverLimits);
    context.pipeline().addBefore(context.name(), null, backlog);
  }

  @Override
  Turn begin(HttpServerRequest request, Runnable onAbandon) {
    abandon = onAbandon;
    enter(Phase.READING);
    return this;
  }

  @Override
  int strangersOverheadBytes() {
    return ServerExchange.OVERHEAD_BYTES;
  }

  @Override
  void recognised() {
    context.pipeline().remove(backlog);
  }

  @Override
  public void enter(Phase next) {
    clock.enter(next);
  }

  /** A pipelined request may have begun already. */
  @Override
  public void written() {
    if (isStranger()) {
      backlog.answered();
    }
    if (clock.phase() == Phase.WRITING) {
      enter(Phase.IDLE);
    }
  }

  @Override
  public void breakOff() {
    cut();
  }

  @Override
  void secondPassed() {
    if (clock.runsOut()) {
      cut();
    }
  }

  @Override
  void closed() {
    abandon.run();
  }

  /**
   * Bounds what a stranger sends without waiting for answers. The library buffers those requests
   * before any share is charged, and refusals are not charged at all.
   */
  private final class Backlog extends ChannelInboundHandlerAdapter {
    private int unanswered;
    private long pipelinedBytes;

    @Override
    public void channelRead(ChannelHandlerContext context, Object part) {
      if (part instanceof HttpRequest) {
        unanswered++;
      }
      if (unanswered > 1 && part instanceof HttpContent content) {
        pipelinedBytes += content.content().readableBytes();
      }
      if (!isCut() && (unanswered > MAX_UNANSWERED || pipelinedBytes > MAX_PIPELINED_BODY_BYTES)) {
        cut();
      }
      charge();
      if (isCut()) {
        ReferenceCountUtil.release(part);
      } else {
        context.fireChannelRead(part);
      }
    }

    void answered() {
      if (--unanswered <= 1) {
        pipelinedBytes = 0;
      }
      charge();
    }

    private void charge() {
      chargeUnpaid((long) unanswered * HeadLimit.HEAP_BYTES + pipelinedBytes);
    }
  }
}
