package org.tallyway.runtime.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.net.URI;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.EventLoop;
import org.tallyway.runtime.config.Address;

/** A client's connections to one server, and the calls that wait for one. */
final class ServerPool {
  private static final int MAX_WAITING_CALLS = 1 << 16;

  /** After a stall, a storm of handshakes would only slow both ends further. */
  private static final int MAX_DIALS_AT_ONCE = 8;

  private final EventLoop loop;
  private final HttpClient.Settings settings;
  private final Address address;
  private final Address dialled;
  private final String hostHeader;
  private final String pathPrefix;
  private final @Nullable SslContext tls;
  private final Deque<Call> waiting = new ArrayDeque<>();
  private final Set<ClientConnection> open = new HashSet<>();

  /** The last one used is used first: it is warm, and furthest from being closed as idle. */
  private final Deque<ClientConnection> idle = new ArrayDeque<>();

  private int dialling;
  private boolean closed;

  ServerPool(
      EventLoop loop,
      HttpClient.Settings settings,
      URI url,
      Address address,
      Address dialled,
      @Nullable SslContext tls) {
    this.loop = loop;
    this.settings = settings;
    this.address = address;
    this.dialled = dialled;
    this.tls = tls;
    hostHeader = url.getPort() > 0 ? address.toString() : address.host();
    pathPrefix = url.getRawPath().replaceAll("/$", "");
  }

  void submit(Call call) {
    if (waiting.size() >= MAX_WAITING_CALLS) {
      call.fail("too many requests are waiting");
    } else {
      waiting.add(call);
    }
    serveWaiting();
  }

  void close() {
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
      call.fail("its path or a header holds a character that HTTP forbids");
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
            pathPrefix + request.path(),
            Unpooled.wrappedBuffer(request.body()));
    encoded.headers().set(HttpHeaderNames.HOST, hostHeader);
    request.headers().forEach(encoded.headers()::set);
    if (!method.equals(HttpMethod.GET)) {
      encoded.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, request.body().length);
    }
    return encoded;
  }

  private void dial() {
    dialling++;
    var connecting =
        loop.dial(
            dialled,
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                if (tls != null) {
                  channel
                      .pipeline()
                      .addLast(tls.newHandler(channel.alloc(), address.host(), address.port()));
                }
                var limits = new HttpDecoderConfig().setMaxChunkSize(Body.CHUNK_BYTES);
                channel.pipeline().addLast(new HttpClientCodec(limits, false, false));
                channel
                    .pipeline()
                    .addLast(
                        new ClientConnection(
                            channel, settings.maxResponseBytes(), ServerPool.this));
              }
            });
    connecting.addListener(
        _ -> {
          Channel channel = connecting.channel();
          SslHandler handshake =
              connecting.isSuccess() ? channel.pipeline().get(SslHandler.class) : null;
          Future<?> ready = handshake == null ? connecting : handshake.handshakeFuture();
          ready.addListener(_ -> loop.execute(() -> dialled(channel, ready.cause())));
        });
  }

  private void dialled(Channel channel, @Nullable Throwable failure) {
    dialling--;
    if (failure == null && channel.isActive() && !closed) {
      ClientConnection connection = channel.pipeline().get(ClientConnection.class);
      open.add(connection);
      idle.push(connection);
    } else {
      if (channel.isRegistered()) {
        channel.close();
      }
      // With other connections open, the rest can wait for those.
      int failing = open.isEmpty() ? waiting.size() : Math.min(1, waiting.size());
      for (int i = 0; i < failing; i++) {
        waiting.remove().fail(failure == null ? new ClosedChannelException() : failure);
      }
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
