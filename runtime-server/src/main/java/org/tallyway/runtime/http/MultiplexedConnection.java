package org.tallyway.runtime.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * An HTTP/2 connection. Each request has its own clock. A stranger may have as many as its share
 * pays for, and only a few that nothing pays for, such as unread refusals.
 */
final class MultiplexedConnection extends Connection {
  private static final int MAX_UNPAID_STREAMS = 32;

  /** More are let be for a moment, in which a client that reads takes their answers. */
  private static final int MAX_UNPAID_IN_BURST = 1024;

  private static final long BURST_MILLIS = 100;

  /** The library answers each ping and change of settings, whether or not the answers are read. */
  private static final int MAX_UNREAD_ACKNOWLEDGEMENTS = 64;

  private static final int WRITES_IN_FLUSH = 256;

  /** A short frame that waits to be sent takes this many times what the library counts for it. */
  private static final int UNSENT_FRAME_WEIGHT = 4;

  private final Phase.Clock quiet = new Phase.Clock();
  private final Set<Stream> streams = new HashSet<>();
  private int unpaid;
  private boolean counting;
  private int acknowledgements;

  MultiplexedConnection(HttpConnection socket, ServerLimits serverLimits) {
    super(socket, serverLimits);
    context
        .pipeline()
        .addBefore(context.name(), null, new FlushConsolidationHandler(WRITES_IN_FLUSH, true))
        .addBefore(
            context.name(),
            null,
            new FullConnectionNotice(
                ((Http2ConnectionHandler) context.handler()).encoder().flowController()))
        .addBefore(
            context.name(),
            null,
            new ChannelInboundHandlerAdapter() {
              // The library answers some frames by itself, and tells nobody.
              @Override
              public void channelReadComplete(ChannelHandlerContext reading) {
                reading.fireChannelReadComplete();
                charge();
              }
            });
    socket.pingHandler(_ -> acknowledged());
    socket.remoteSettingsHandler(_ -> acknowledged());
  }

  @Override
  Turn begin(HttpServerRequest request, Runnable onAbandon) {
    var stream = new Stream((int) request.streamId());
    streams.add(stream);
    unpaid++;
    quiet.enter(Phase.IDLE);
    request
        .response()
        .closeHandler(
            _ -> {
              onAbandon.run();
              stream.closed();
            });
    limitUnpaid();
    charge();
    if (isStranger() && request.headers().entries().size() > HeadLimit.MAX_HEADERS) {
      cut();
    }
    return stream;
  }

  /** A stream holds its headers, which can be far longer than the bytes that brought them. */
  @Override
  int strangersOverheadBytes() {
    return HeadLimit.HEAP_BYTES;
  }

  private void charge() {
    if (isStranger() && context.channel().isActive()) {
      chargeUnpaid(
          (long) unpaid * HeadLimit.HEAP_BYTES
              + UNSENT_FRAME_WEIGHT * context.channel().bytesBeforeWritable());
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
      List<Stream> suspects = streams.stream().filter(stream -> !stream.paid).toList();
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
    if (context.channel().isWritable()) {
      acknowledgements = 0;
    }
    limitUnpaid();
    charge();
    if (streams.isEmpty() && quiet.runsOut()) {
      cut();
    }
    List<Stream> late = streams.stream().filter(Stream::runsOut).toList();
    late.forEach(Stream::breakOff);
  }

  private final class Stream extends Phase.Clock implements Turn {
    private final int id;
    private boolean paid;
    private boolean open = true;

    Stream(int id) {
      this.id = id;
      enter(Phase.READING);
    }

    @Override
    public void paid(boolean byShare) {
      if (open && paid != byShare) {
        paid = byShare;
        unpaid += byShare ? -1 : 1;
      }
    }

    void closed() {
      paid(true);
      open = false;
      streams.remove(this);
      quiet.enter(Phase.IDLE);
    }

    /** A client that reads nothing at all would never take the reset either. */
    @Override
    public void breakOff() {
      if (!open) {
        return;
      }
      if (phase() == Phase.BROKEN_OFF || (isStranger() && !context.channel().isWritable())) {
        cut();
      } else {
        enter(Phase.BROKEN_OFF);
        ((Http2ConnectionHandler) context.handler())
            .resetStream(context, id, Http2Error.CANCEL.code(), context.newPromise());
        context.flush();
      }
    }
  }
}
