package org.tallyway.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 connection, which has one request in hand at a time. */
final class SerialConnection extends Connection {
  private static final int MAX_UNANSWERED = 32;
  private static final int MAX_PIPELINED_BODY_BYTES = 32 << 10;

  /**
   * The loop copies all that it is given to native memory at once, and it carries payments too. So
   * a long answer is handed over as its caller reads it.
   */
  private static final int SLICE_BYTES = 256 << 10;

  /** What a waiting piece of a body takes besides its bytes. */
  private static final int PIECE_OVERHEAD_BYTES = 128;

  private final Phase.Clock clock = new Phase.Clock();

  /** The parts of requests that were sent without waiting for an answer. No share pays for them. */
  private final Deque<HttpObject> pipelined = new ArrayDeque<>(2);

  private int pipelinedRequests;
  private long pipelinedBytes;
  private @Nullable Current current;

  SerialConnection(Channel channel, ServerLoop server) {
    super(channel, server);
    channel.pipeline().addLast(new HeadLimit(), new Answers(), new Parts());
  }

  @Override
  int strangersOverheadBytes() {
    return ServerExchange.OVERHEAD_BYTES;
  }

  @Override
  boolean hasWindow() {
    return false;
  }

  @Override
  void secondPassed() {
    boolean makesWay = isInTheWay() && current == null && pipelined.isEmpty();
    if (clock.runsOut() || makesWay) {
      cut();
    }
  }

  @Override
  void closeAfterAnswer() {
    if (current != null) {
      current.keepAlive = false;
    }
  }

  @Override
  void closed() {
    pipelined.clear();
    if (current != null) {
      current.exchange.abandoned();
    }
  }

  private void arrived(HttpObject part) {
    if (isCut() || !channel.isOpen()) {
      return;
    }
    if (pipelined.isEmpty() && isReading()) {
      read(part);
      return;
    }
    count(part, 1);
    // A copy, since a slice would keep its whole read.
    HttpObject kept =
        part instanceof HttpContent piece
            ? piece.replace(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(piece.content())))
            : part;
    kept.setDecoderResult(part.decoderResult());
    pipelined.add(kept);
    if (pipelinedRequests >= MAX_UNANSWERED || pipelinedBytes > MAX_PIPELINED_BODY_BYTES) {
      if (isStranger()) {
        cut();
      } else {
        channel.config().setAutoRead(false);
      }
    }
    charge();
  }

  private boolean isReading() {
    return current == null || !current.ended;
  }

  private void count(HttpObject part, int sign) {
    pipelinedRequests += part instanceof HttpRequest ? sign : 0;
    pipelinedBytes +=
        part instanceof HttpContent piece ? (long) sign * piece.content().readableBytes() : 0;
  }

  private void charge() {
    chargeUnpaid(
        (1L + pipelinedRequests) * HeadLimit.HEAP_BYTES
            + pipelinedBytes
            + (long) PIECE_OVERHEAD_BYTES * Math.max(0, pipelined.size() - 2 * pipelinedRequests));
  }

  private void read(HttpObject part) {
    if (part instanceof HttpRequest request) {
      current = new Current(request);
      clock.enter(Phase.READING);
    }
    Current reading = current;
    if (reading == null) {
      return;
    }
    if (part.decoderResult().isFailure()) {
      reading.keepAlive = false;
      reading.ended = true;
      reading.exchange.malformed();
    } else if (part instanceof HttpContent piece) {
      reading.ended = piece instanceof LastHttpContent;
      reading.exchange.received(piece.content(), reading.ended);
    } else {
      reading.exchange.start();
    }
    endIfDone(reading);
  }

  /** A refused body is read to its end first, or its sender might never see the refusal. */
  private void endIfDone(Current request) {
    if (!request.answered || !request.equals(current) || !request.ended) {
      return;
    }
    if (request.keepAlive) {
      current = null;
    } else {
      channel.close();
    }
  }

  private void readPipelined() {
    while (!pipelined.isEmpty() && isReading() && !isCut()) {
      HttpObject part = pipelined.remove();
      count(part, -1);
      read(part);
    }
    charge();
    if (pipelined.isEmpty() && channel.isActive()) {
      channel.config().setAutoRead(true);
    }
  }

  private final class Parts extends SimpleChannelInboundHandler<HttpObject> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
      arrived(part);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      failed(failure);
    }
  }

  private final class Current implements Turn {
    private final HttpRequest request;
    private final ServerExchange exchange = new ServerExchange(this, SerialConnection.this);
    private boolean keepAlive;
    private boolean awaitsContinue;
    private boolean ended;
    private boolean answered;

    Current(HttpRequest request) {
      this.request = request;
      keepAlive = HttpUtil.isKeepAlive(request);
      awaitsContinue = HttpUtil.is100ContinueExpected(request);
    }

    @Override
    public String method() {
      return request.method().name();
    }

    /** A proxy may send a whole URL. */
    @Override
    public String target() {
      String target = request.uri();
      return target.startsWith("/") ? target : target.replaceFirst("^[a-zA-Z]+://[^/?]*/?", "/");
    }

    @Override
    public @Nullable CharSequence firstHeader(CharSequence name) {
      return request.headers().get(name);
    }

    @Override
    public List<String> headerLines(String name) {
      return request.headers().getAll(name);
    }

    @Override
    public void enter(Phase next) {
      clock.enter(next);
    }

    @Override
    public boolean isClosed() {
      return !channel.isActive();
    }

    @Override
    public void writeContinue() {
      if (awaitsContinue) {
        awaitsContinue = false;
        channel.write(
            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        flushSoon();
      }
    }

    @Override
    public void write(@Nullable Head head, byte[] bytes, boolean last, ChannelFutureListener gone) {
      if (head != null) {
        channel.write(encode(head, last ? bytes.length : -1));
      }
      ByteBuf body = Unpooled.wrappedBuffer(bytes);
      if (last) {
        writeRest(body, gone);
      } else {
        channel.write(new DefaultHttpContent(body)).addListener(gone);
        flushSoon();
      }
    }

    private void writeRest(ByteBuf rest, ChannelFutureListener gone) {
      ByteBuf slice = rest.readRetainedSlice(Math.min(rest.readableBytes(), SLICE_BYTES));
      ChannelFutureListener next =
          write -> {
            if (write.isSuccess() && rest.isReadable()) {
              writeRest(rest, gone);
            } else {
              gone.operationComplete(write);
              written(write.isSuccess());
            }
          };
      channel
          .write(
              rest.isReadable() ? new DefaultHttpContent(slice) : new DefaultLastHttpContent(slice))
          .addListener(next);
      flushSoon();
    }

    private HttpResponse encode(Head head, int length) {
      boolean old = request.protocolVersion().equals(HttpVersion.HTTP_1_0);
      var response =
          new DefaultHttpResponse(
              old ? HttpVersion.HTTP_1_0 : HttpVersion.HTTP_1_1,
              HttpResponseStatus.valueOf(head.status()));
      head.forEach(response.headers()::set);
      // Whether a body follows a refused expectation is the client's choice, so no request can.
      keepAlive &= (ended || !awaitsContinue) && !(old && length < 0);
      if (length < 0) {
        HttpUtil.setTransferEncodingChunked(response, !old);
      } else if (head.allowsBody()) {
        HttpUtil.setContentLength(response, length);
      }
      HttpUtil.setKeepAlive(response, keepAlive);
      return response;
    }

    private void written(boolean whole) {
      if (!whole) {
        cut();
        return;
      }
      answered = true;
      clock.enter(Phase.IDLE);
      endIfDone(this);
      if (!pipelined.isEmpty()) {
        server.loop.execute(SerialConnection.this::readPipelined);
      }
    }

    @Override
    public void breakOff() {
      cut();
    }
  }

  /** Leaves out the body of an answer to HEAD. */
  private final class Answers extends HttpResponseEncoder {
    @Override
    protected boolean isContentAlwaysEmpty(HttpResponse response) {
      return (current != null && current.request.method().equals(HttpMethod.HEAD))
          || super.isContentAlwaysEmpty(response);
    }
  }
}
