package org.tallyway.runtime.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.tallyway.runtime.EventLoop;

/** HTTP/1.1 connections to one server: one for each call that is out. */
final class ServerPool implements Pool {
  /** After a stall, a storm of handshakes would only slow both ends further. */
  private static final int MAX_DIALS_AT_ONCE = 8;

  private final EventLoop loop;
  private final HttpClient.Settings settings;
  private final Destination server;
  private final Deque<Call> waiting = new ArrayDeque<>();
  private final Set<ClientConnection> open = new HashSet<>();

  /** The last one used is used first: it is warm, and furthest from being closed as idle. */
  private final Deque<ClientConnection> idle = new ArrayDeque<>();

  private int dialling;
  private boolean closed;

  ServerPool(EventLoop loop, HttpClient.Settings settings, Destination server) {
    this.loop = loop;
    this.settings = settings;
    this.server = server;
  }

  @Override
  public void submit(Call call) {
    if (waiting.size() >= MAX_WAITING_CALLS) {
      call.fail("too many requests are waiting");
    } else {
      waiting.add(call);
    }
    serveWaiting();
  }

  @Override
  public void close() {
    closed = true;
    waiting.forEach(call -> call.fail("the client is closed"));
    List.copyOf(open).forEach(ClientConnection::close);
  }

  private void serveWaiting() {
    while (!waiting.isEmpty() && (!waiting.element().mayGo() || !idle.isEmpty())) {
      if (waiting.element().isFinished()) {
        waiting.remove();
      } else if (idle.element().isFresh(settings.maxIdle())) {
        send(waiting.remove());
      } else {
        idle.pop().close();
      }
    }
    while (dialling < Math.min(waiting.size(), MAX_DIALS_AT_ONCE)
        && open.size() + dialling < settings.connectionsPerServer()) {
      dial();
    }
  }

  private void send(Call call) {
    FullHttpRequest encoded;
    try {
      encoded = encode(call.request());
    } catch (IllegalArgumentException illegalText) {
      call.fail(Call.ILLEGAL_TEXT);
      return;
    }
    idle.pop().send(call, encoded);
  }

  private FullHttpRequest encode(Request request) {
    HttpMethod method = HttpMethod.valueOf(request.method());
    var encoded =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            method,
            server.pathPrefix + request.path(),
            Unpooled.wrappedBuffer(request.body()));
    encoded.headers().set(HttpHeaderNames.HOST, server.authority);
    request.headers().forEach(encoded.headers()::set);
    if (!method.equals(HttpMethod.GET)) {
      encoded.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, request.body().length);
    }
    return encoded;
  }

  private void dial() {
    dialling++;
    server.dial(
        channel ->
            new ChannelHandler[] {
              new HttpClientCodec(
                  new HttpDecoderConfig().setMaxChunkSize(Body.CHUNK_BYTES), false, false),
              new ClientConnection(loop, channel, settings.maxResponseBytes(), this)
            },
        this::opened,
        this::dialFailed);
  }

  private void opened(Channel channel) {
    dialling--;
    if (closed) {
      channel.close();
    } else {
      ClientConnection connection = channel.pipeline().get(ClientConnection.class);
      if (settings.resetsOnClose() && channel.isActive()) {
        channel.config().setOption(ChannelOption.SO_LINGER, 0);
      }
      open.add(connection);
      idle.push(connection);
    }
    serveWaiting();
  }

  private void dialFailed(Throwable failure) {
    dialling--;
    // With other connections open, the rest can wait for those.
    int failing = open.isEmpty() ? waiting.size() : Math.min(1, waiting.size());
    for (int i = 0; i < failing; i++) {
      waiting.remove().fail(failure);
    }
    serveWaiting();
  }

  /** A connection can take another request. */
  void freed(ClientConnection connection) {
    // Not at once: the server's close, or more than it was asked for, may be in the same read.
    loop.execute(
        () -> {
          if (open.contains(connection)) {
            idle.push(connection);
            serveWaiting();
          }
        });
  }

  void lost(ClientConnection connection) {
    open.remove(connection);
    idle.remove(connection);
    loop.execute(this::serveWaiting);
  }
}
