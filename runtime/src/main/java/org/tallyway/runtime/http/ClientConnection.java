package org.tallyway.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One of a client's connections, which carries one request at a time. */
final class ClientConnection extends SimpleChannelInboundHandler<HttpObject> {
  private final Channel channel;
  private final int maxResponseBytes;
  private final ServerPool pool;
  private final Body body = new Body();
  private @Nullable Call call;
  private @Nullable HttpResponse head;
  private long idleSince = System.nanoTime();

  ClientConnection(Channel channel, int maxResponseBytes, ServerPool pool) {
    this.channel = channel;
    this.maxResponseBytes = maxResponseBytes;
    this.pool = pool;
  }

  boolean isFresh(Duration maxIdle) {
    return channel.isActive() && System.nanoTime() - idleSince < maxIdle.toNanos();
  }

  void send(Call next, FullHttpRequest encoded) {
    call = next;
    next.sending(channel);
    channel.writeAndFlush(encoded, channel.voidPromise());
  }

  void close() {
    channel.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (call == null || call.isFinished()) {
      close();
    } else if (part.decoderResult().isFailure()) {
      call.fail("the answer is cut short, or is not HTTP");
    } else if (part instanceof HttpResponse response) {
      head = response;
    } else if (part instanceof HttpContent content) {
      receive(call, content);
    }
  }

  private void receive(Call current, HttpContent content) {
    ByteBuf bytes = content.content();
    if (bytes.readableBytes() > maxResponseBytes - body.size()) {
      current.fail("the answer is too large");
      return;
    }
    body.add(ByteBufUtil.getBytes(bytes));
    HttpResponse response = Objects.requireNonNull(head);
    if (content instanceof LastHttpContent
        && response.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
      var headers = new HashMap<String, String>();
      response
          .headers()
          .forEach(each -> headers.put(each.getKey().toLowerCase(Locale.ROOT), each.getValue()));
      current.answered(new Response(response.status().code(), headers, body.take()));
      call = null;
      idleSince = System.nanoTime();
      if (HttpUtil.isKeepAlive(response)) {
        pool.freed(this);
      } else {
        close();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (call != null) {
      call.fail("the connection closed before the answer");
    }
    pool.lost(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (call != null) {
      call.fail(failure);
    }
    close();
  }
}
