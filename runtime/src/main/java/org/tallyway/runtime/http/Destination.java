package org.tallyway.runtime.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.net.URI;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertificateException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.EventLoop;
import org.tallyway.runtime.config.Address;

/** One server, and the way to open a connection to it. */
final class Destination {
  final String authority;
  final String pathPrefix;
  private final EventLoop loop;
  private final Address address;
  private final Address dialled;
  private final @Nullable SslContext tls;
  private final ServerCertificates certificates;

  Destination(
      EventLoop loop,
      URI url,
      Address address,
      Address dialled,
      @Nullable SslContext tls,
      ServerCertificates certificates) {
    this.loop = loop;
    this.address = address;
    this.dialled = dialled;
    this.tls = tls;
    this.certificates = certificates;
    authority = url.getPort() > 0 ? address.toString() : address.host();
    pathPrefix = url.getRawPath().replaceAll("/$", "");
  }

  String scheme() {
    return tls == null ? "http" : "https";
  }

  /** Calls back on the loop, after any handshake. */
  void dial(
      Function<Channel, ChannelHandler[]> handlers,
      Consumer<Channel> opened,
      Consumer<Throwable> failed) {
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
                channel.pipeline().addLast(handlers.apply(channel));
              }
            });
    connecting.addListener(
        _ -> {
          Channel channel = connecting.channel();
          SslHandler handshake =
              connecting.isSuccess() ? channel.pipeline().get(SslHandler.class) : null;
          Future<?> ready = handshake == null ? connecting : handshake.handshakeFuture();
          ready.addListener(_ -> loop.execute(() -> ended(channel, ready.cause(), opened, failed)));
        });
  }

  private void ended(
      Channel channel,
      @Nullable Throwable failure,
      Consumer<Channel> opened,
      Consumer<Throwable> failed) {
    if (failure == null && channel.isActive()) {
      if (certificates.admit(channel)) {
        opened.accept(channel);
      } else {
        channel.close();
        failed.accept(new CertificateException("its certificate is retired"));
      }
      return;
    }
    if (channel.isRegistered()) {
      channel.close();
    }
    failed.accept(failure == null ? new ClosedChannelException() : failure);
  }
}
