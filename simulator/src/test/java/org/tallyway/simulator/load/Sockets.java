package org.tallyway.simulator.load;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import java.net.ConnectException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Request;
import org.tallyway.simulator.cluster.Links;

/**
 * TCP between simulated hosts, in memory. What meets a cut or a machine without power is sent again
 * until it arrives, and what reaches a process that has ended is answered by a reset.
 */
final class Sockets {
  private static final Duration ONE_WAY = Duration.ofNanos(150_000);
  private static final Duration RESEND = Duration.ofMillis(200);
  private static final long DIAL_SECONDS = 2;

  /** As {@code Sender.open} has it. */
  private static final int CONNECTIONS_PER_NODE = 1024;

  private final Loop wire;
  private final Links links;
  private final Sites sites;
  private final List<String> hostsByPort = new ArrayList<>();
  private final Map<String, OfProcess> processes = new HashMap<>();
  private final Set<String> unpowered = new HashSet<>();

  Sockets(Loop wire, Links links, Sites sites) {
    this.sites = sites;
    this.wire = wire;
    this.links = links;
  }

  /** For a host's new process, whose machine then has power. */
  OfProcess open(String host) {
    var process = new OfProcess(host);
    processes.put(host, process);
    unpowered.remove(host);
    return process;
  }

  /** The host says nothing more, not even a reset, until it has a new process. */
  void cutPower(String host) {
    unpowered.add(host);
  }

  /** The real client speaks plain HTTP only to loopback, so there a port stands for each host. */
  private URI standIn(URI url) {
    if (!hostsByPort.contains(url.getHost())) {
      hostsByPort.add(url.getHost());
    }
    return URI.create("http://localhost:" + (1 + hostsByPort.indexOf(url.getHost())));
  }

  final class OfProcess {
    private final String host;
    private final List<Socket> all = new ArrayList<>();
    private @Nullable Consumer<Channel> port;

    private OfProcess(String host) {
      this.host = host;
    }

    /** The real client, on a {@link ChargedLoop} of this process. */
    HttpClient client(Loop loop, boolean multiplexed) {
      HttpClient.Settings settings =
          HttpClient.Settings.DEFAULT
              .withMaxIdle(Duration.ofMinutes(1))
              .withConnections(CONNECTIONS_PER_NODE);
      return new AmendingClient(
          HttpClient.open(loop, multiplexed ? settings.multiplexed() : settings)) {
        @Override
        URI addressOf(URI server) {
          return standIn(server);
        }

        @Override
        Request leaving(Request request) {
          return new Request(
              request.method(),
              standIn(request.server()),
              request.path(),
              request.headers(),
              request.body(),
              request.timeout());
        }
      };
    }

    ChannelFuture listen(Consumer<Channel> accepted) {
      port = accepted;
      return new Socket(new Direction(host, host)).newSucceededFuture();
    }

    ChannelFuture dial(EventLoop loop, int portNumber, ChannelHandler setUp) {
      String server = hostsByPort.get(portNumber - 1);
      var out = new Direction(host, server);
      var back = new Direction(server, host);
      Socket near = newSocket(out);
      near.pipeline().addLast(setUp);
      var _ = loop.register(near);
      ChannelPromise dialled = near.newPromise();
      var _ =
          loop.schedule(
              () -> {
                dialled.tryFailure(new ConnectException("connection timed out"));
              },
              DIAL_SECONDS,
              TimeUnit.SECONDS);
      out.carry(
          () -> {
            OfProcess listening = processes.get(server);
            if (listening == null || listening.port == null) {
              var refusal = new ConnectException("Connection refused");
              back.carry(() -> loop.execute(() -> dialled.tryFailure(refusal)));
            } else if (!dialled.isDone()) {
              Socket far = listening.newSocket(back);
              far.join(near);
              listening.port.accept(far);
              back.carry(() -> loop.execute(() -> near.connected(far, dialled)));
            }
          });
      return dialled;
    }

    private Socket newSocket(Direction out) {
      var socket = new Socket(out);
      all.add(socket);
      return socket;
    }

    /** The process is dead. Its machine closes its sockets, if it has power. */
    void end() {
      port = null;
      all.forEach(socket -> socket.orphan(!unpowered.contains(host)));
    }
  }

  /** It has crossed between the sites at {@code dueNanos}. */
  private record Packet(long dueNanos, Runnable arrive) {}

  /** One direction of one connection. */
  final class Direction {
    private final String from;
    private final String to;
    private final Queue<Packet> underWay = new ArrayDeque<>();

    private Direction(String from, String to) {
      this.from = from;
      this.to = to;
    }

    void carry(Runnable arrive) {
      underWay.add(new Packet(wire.nanoTime() + sites.delay(from, to).toNanos(), arrive));
      if (underWay.size() == 1) {
        awaitFirst();
      }
    }

    private void awaitFirst() {
      wire.schedule(
          ONE_WAY.plusNanos(underWay.element().dueNanos() - wire.nanoTime()), this::deliver);
    }

    private void deliver() {
      if (!links.reaches(from, to) || unpowered.contains(to)) {
        wire.schedule(RESEND, this::deliver);
        return;
      }
      List<Runnable> arrived = new ArrayList<>();
      while (!underWay.isEmpty() && underWay.element().dueNanos() <= wire.nanoTime()) {
        arrived.add(underWay.remove().arrive());
      }
      if (!underWay.isEmpty()) {
        awaitFirst();
      }
      arrived.forEach(Runnable::run);
    }
  }
}
