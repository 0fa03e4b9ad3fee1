package org.tallyway.runtime.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import io.vertx.core.http.Http1ServerConfig;
import io.vertx.core.http.impl.http1.VertxHttpRequestDecoder;
import io.vertx.core.http.impl.tcp.Http1xOrH2CHandler;

/**
 * Limits the number of headers in an HTTP/1.1 request while they are decoded, for which the library
 * has no setting. An empty header takes thirty times its bytes of heap, and an unfinished request
 * is charged to nobody. This goes into a new connection's pipeline after {@link NoUpgrade}, changes
 * the decoder before it has read a line, or gives way to {@link SmallReads} for HTTP/2. It does
 * nothing on any other kind of port.
 */
public final class HeadLimit extends ChannelInboundHandlerAdapter {
  static final int MAX_HEADERS = 100;

  /** The most heap that a request takes before its body, in either version of HTTP. */
  static final int HEAP_BYTES = 28 << 10;

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    ChannelPipeline pipeline = context.pipeline();
    ChannelHandlerContext tls = pipeline.context(SslHandler.class);
    if (tls != null && pipeline.names().indexOf(tls.name()) > position(context)) {
      pipeline.remove(this).addAfter(tls.name(), null, new HeadLimit());
    } else if (pipeline.get(Http1xOrH2CHandler.class) == null) {
      if (pipeline.get(Http2ConnectionHandler.class) == null) {
        pipeline.remove(this);
        limitDecoder(pipeline);
      } else {
        pipeline.replace(this, null, new SmallReads());
      }
    } else {
      // This byte may be the one by which the library chooses its protocol.
      context.fireChannelRead(bytes);
      limitDecoder(pipeline);
      return;
    }
    context.fireChannelRead(bytes);
  }

  private static int position(ChannelHandlerContext context) {
    return context.pipeline().names().indexOf(context.name());
  }

  private static void limitDecoder(ChannelPipeline pipeline) {
    ChannelHandlerContext decoder = pipeline.context(VertxHttpRequestDecoder.class);
    if (decoder != null && !(decoder.handler() instanceof CountingDecoder)) {
      pipeline.replace(decoder.name(), decoder.name(), new CountingDecoder());
    }
  }

  private static final class CountingDecoder extends VertxHttpRequestDecoder {
    private int headers;

    CountingDecoder() {
      super(new Http1ServerConfig().setMaxChunkSize(Body.CHUNK_BYTES));
    }

    @Override
    protected HttpMessage createMessage(String[] initialLine) {
      headers = 0;
      return super.createMessage(initialLine);
    }

    @Override
    protected AsciiString splitHeaderName(byte[] line, int start, int length) {
      if (++headers > MAX_HEADERS) {
        throw new TooLongHttpHeaderException("too many headers");
      }
      return super.splitHeaderName(line, start, length);
    }
  }
}
