package org.tallyway.runtime.http;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.tallyway.runtime.EventLoop;
import org.tallyway.runtime.Loop;

/** The connections that one loop has of a server. */
final class ServerLoop {
  final Loop loop;
  final RouteTable routes;
  final ServerLimits limits;

  /** Is told the status of each answer. */
  final IntConsumer answered;

  /** The instant requests that have yet to be passed on, oldest first. */
  final SequencedSet<ServerExchange> inFlight = new LinkedHashSet<>();

  private final Set<Connection> connections = new LinkedHashSet<>();

  private final List<Loop> others;
  private final int requestsForHelper;

  /**
   * @param all the server's loops, this one among them
   */
  ServerLoop(
      Loop loop,
      List<Loop> all,
      int requestsForHelper,
      RouteTable routes,
      ServerLimits limits,
      IntConsumer answered) {
    this.loop = loop;
    this.requestsForHelper = requestsForHelper;
    int own = all.indexOf(loop);
    others = IntStream.range(1, all.size()).mapToObj(i -> all.get((own + i) % all.size())).toList();
    this.routes = routes;
    this.limits = limits;
    this.answered = answered;
    EventLoop.of(loop).everyTogether(Duration.ofSeconds(1), this::secondPassed);
  }

  HelpingLoops newHelpers() {
    return new HelpingLoops(others, requestsForHelper, loop.nanoTime());
  }

  void add(Connection connection) {
    connections.add(connection);
    connection.channel.closeFuture().addListener(_ -> loop.execute(() -> remove(connection)));
  }

  private void remove(Connection connection) {
    connections.remove(connection);
    connection.closed();
  }

  private void secondPassed() {
    List.copyOf(connections).forEach(Connection::secondPassed);
    limits.reviewDoors();
  }
}
