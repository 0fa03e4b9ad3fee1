package org.tallyway.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.tallyway.runtime.http.Requester;

/** Only Linux answers at every loopback address. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class ConnectionPlacesTest {
  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final ConnectionPlaces connectionPlaces = new ConnectionPlaces(4 * 8);
  private final BlockingQueue<Channel> accepted = new LinkedBlockingQueue<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final Channel port =
      new ServerBootstrap()
          .group(loop)
          .channelFactory(
              (ChannelFactory<ServerChannel>)
                  () -> connectionPlaces.open(NioServerSocketChannel::new))
          .childHandler(
              new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                  accepted.add(channel);
                }
              })
          .bind("127.0.0.1", 0)
          .syncUninterruptibly()
          .channel();

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void silentConnectionsEndEachOtherAndNobodyElses() throws Exception {
    Channel gateway = connect("127.0.1.1");
    ConnectionPlaces.recognise(gateway);
    Channel worker = connect("127.0.2.1");
    List<Channel> crowd = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      crowd.add(connect("127.0.1.1"));
    }

    crowd.subList(0, 17).forEach(old -> old.closeFuture().syncUninterruptibly());

    assertThat(crowd.subList(17, 20)).allMatch(Channel::isOpen);
    assertThat(List.of(gateway, worker)).allMatch(Channel::isOpen);
  }

  @Test
  void aNodeWithAPassEndsItsOwnConnectionsAndNobodyElses() throws Exception {
    Channel gateway = connect("127.0.1.1");
    ConnectionPlaces.countAgainst(new Requester("payments/gateway", true), gateway);
    List<Channel> watch = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      watch.add(connect("127.0.1.1"));
      ConnectionPlaces.countAgainst(new Requester("union/watch", true), watch.getLast());
    }

    for (Channel old : watch.subList(0, 13)) {
      old.closeFuture().sync();
    }

    assertThat(watch.subList(13, 20)).allMatch(Channel::isOpen);
    assertThat(gateway.isOpen()).isTrue();
  }

  private Channel connect(String from) throws IOException, InterruptedException {
    var server = (InetSocketAddress) port.localAddress();
    sockets.add(new Socket(server.getAddress(), server.getPort(), InetAddress.ofLiteral(from), 0));
    return accepted.take();
  }
}
