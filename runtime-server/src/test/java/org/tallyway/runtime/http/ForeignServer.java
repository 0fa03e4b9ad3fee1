package org.tallyway.runtime.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.DefaultHttp2ResetFrame;
import io.netty.handler.codec.http2.DefaultHttp2WindowUpdateFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2FrameStream;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.tallyway.runtime.EventLoop;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Address;

/** An HTTP/2 server that is not the product's, and whose frames a test writes itself. */
final class ForeignServer extends SimpleChannelInboundHandler<Http2DataFrame> {
  /** A request whose body has all come. */
  record Arrival(Channel connection, Http2FrameStream stream, int bodyBytes) {
    /** Answers with a body of the same length. */
    void answer() {
      connection.write(
          new DefaultHttp2HeadersFrame(new DefaultHttp2Headers().status("200")).stream(stream));
      connection.writeAndFlush(
          new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(new byte[bodyBytes]), true)
              .stream(stream));
    }

    void refuse() {
      connection.writeAndFlush(
          new DefaultHttp2ResetFrame(Http2Error.REFUSED_STREAM).stream(stream));
    }

    void goAwayAfterIt() {
      ChannelHandlerContext codec = connection.pipeline().context(Http2FrameCodec.class);
      connection
          .eventLoop()
          .execute(
              () -> {
                ((Http2FrameCodec) codec.handler())
                    .goAway(
                        codec,
                        stream.id(),
                        Http2Error.NO_ERROR.code(),
                        Unpooled.EMPTY_BUFFER,
                        codec.newPromise());
                connection.flush();
              });
    }
  }

  private final Consumer<Arrival> handler;
  private final Map<Integer, Integer> bytesByStream = new HashMap<>();

  private ForeignServer(Consumer<Arrival> handler) {
    this.handler = handler;
  }

  static void listen(
      Loop home, Address address, Http2Settings settings, Consumer<Arrival> handler) {
    EventLoop loop = EventLoop.of(home);
    Consumer<Channel> setUp =
        channel ->
            channel
                .pipeline()
                .addLast(
                    Http2FrameCodecBuilder.forServer()
                        .encoderEnforceMaxRstFramesPerWindow(0, 0)
                        .initialSettings(settings)
                        .build(),
                    new ForeignServer(handler));
    loop.listen(
            address.host(),
            address.port(),
            channel -> loop.adopt(channel, () -> setUp.accept(channel)))
        .syncUninterruptibly();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Http2DataFrame data) {
    int bytes =
        bytesByStream.merge(data.stream().id(), data.content().readableBytes(), Integer::sum);
    context.writeAndFlush(
        new DefaultHttp2WindowUpdateFrame(data.initialFlowControlledBytes()).stream(data.stream()));
    if (data.isEndStream()) {
      handler.accept(new Arrival(context.channel(), data.stream(), bytes));
    }
  }
}
