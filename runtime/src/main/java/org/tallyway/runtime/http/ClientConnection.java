package org.tallyway.runtime.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;

/** One of a client's connections, which carries one request at a time. */
final class ClientConnection extends SimpleChannelInboundHandler<HttpObject> {
  private final Loop loop;
  private final Channel channel;
  private final int maxResponseBytes;
  private final ServerPool pool;
  private @Nullable Call call;
  private boolean keepAlive;
  private long idleSince;

  ClientConnection(Loop loop, Channel channel, int maxResponseBytes, ServerPool pool) {
    this.loop = loop;
    idleSince = loop.nanoTime();
    this.channel = channel;
    this.maxResponseBytes = maxResponseBytes;
    this.pool = pool;
  }

  boolean isFresh(Duration maxIdle) {
    return channel.isActive() && loop.nanoTime() - idleSince < maxIdle.toNanos();
  }

  void send(Call next, FullHttpRequest encoded) {
    call = next;
    next.sending(this::close);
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
      var headers = new HashMap<String, String>();
      response
          .headers()
          .forEach(each -> headers.put(each.getKey().toLowerCase(Locale.ROOT), each.getValue()));
      call.head(response.status().code(), headers);
      keepAlive = HttpUtil.isKeepAlive(response);
    } else if (part instanceof HttpContent content) {
      receive(call, content);
    }
  }

  private void receive(Call current, HttpContent content) {
    current.content(content.content(), maxResponseBytes);
    if (content instanceof LastHttpContent && current.hasHead() && !current.isFinished()) {
      current.complete();
      call = null;
      idleSince = loop.nanoTime();
      if (keepAlive) {
        pool.freed(this);
      } else {
        close();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (call != null) {
      call.fail(Call.CLOSED_EARLY);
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
