package org.tallyway.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.List;

/**
 * Gives a new connection to HTTP/2 or HTTP/1.1: by ALPN over TLS, and otherwise by its first bytes.
 * Nothing is upgraded later. Through a reverse proxy, that would be a tunnel in which a caller
 * could claim any address.
 */
final class VersionChoice extends ByteToMessageDecoder {
  private static final ByteBuf PREFACE = Http2CodecUtil.connectionPrefaceBuf();

  private final ServerLoop server;

  VersionChoice(ServerLoop server) {
    this.server = server;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      String chosen = context.pipeline().get(SslHandler.class).applicationProtocol();
      choose(context, ApplicationProtocolNames.HTTP_2.equals(chosen));
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    int compared = Math.min(in.readableBytes(), PREFACE.readableBytes());
    boolean http2 = ByteBufUtil.equals(in, in.readerIndex(), PREFACE, 0, compared);
    if (!http2 || compared == PREFACE.readableBytes()) {
      choose(context, http2);
    }
  }

  private void choose(ChannelHandlerContext context, boolean http2) {
    Channel channel = context.channel();
    if (channel.isActive()) {
      server.add(
          http2
              ? new MultiplexedConnection(channel, server)
              : new SerialConnection(channel, server));
      context.pipeline().remove(this);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    context.close();
  }
}
