package org.tallyway.testkit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Peer calls between simulated nodes. Messages on one connection keep their order, as on a real
 * one; any of them may be delayed or lost, and a cut link loses them all without a word.
 */
public final class SimulatedNetwork {
  private static final Duration LATEST_REPEAT = Duration.ofSeconds(3);

  private record Handler(RpcMethod method, Loop loop, Consumer<RpcRequest> code) {}

  private final SimulatedClock clock;
  private final SimulatedLoop wire;
  private final RandomGenerator random;
  private final Map<String, Host> hosts = new TreeMap<>();
  private final Map<String, Integer> losses = new HashMap<>();
  private BiPredicate<String, String> reachable = (_, _) -> true;
  private long leastDelayNanos = Duration.ofMillis(1).toNanos() / 10;
  private long extraDelayNanos = leastDelayNanos;
  private BiFunction<String, String, Duration> linkDelay = (_, _) -> Duration.ZERO;
  private double loss;
  private double repeats;

  public SimulatedNetwork(SimulatedClock clock, RandomGenerator random) {
    this.clock = clock;
    this.random = random;
    wire = clock.newLoop();
  }

  /**
   * Gives a new life of a node its address. An earlier life can still send, but gets only replies.
   */
  public Rpc attach(String name, Role role) {
    var host = new Host(name, role);
    hosts.put(name, host);
    return host;
  }

  /** Moves a node's address to one of its lives. */
  public void readdress(String name, Rpc life) {
    hosts.put(name, (Host) life);
  }

  /**
   * Ends a node's process: its address refuses calls, and those who can reach it see it hang up.
   */
  public void detach(String name) {
    hosts.remove(name);
    for (Host host : hosts.values()) {
      for (Connection connection : host.connections) {
        if (connection.node.equals(name) && reachable.test(name, host.name)) {
          connection.loop.schedule(Duration.ofNanos(leastDelayNanos), connection.onDisconnect);
        }
      }
    }
  }

  /**
   * Loses every request that is on its way to a node, as the end of its connections would.
   * Otherwise a node's next life may get what was sent to its last.
   */
  public void loseRequestsTo(String name) {
    losses.merge(name, 1, Integer::sum);
  }

  /** Says whether what the first node sends reaches the second. */
  public void setReachable(BiPredicate<String, String> fromTo) {
    reachable = fromTo;
  }

  /** Sets the one-way delay, and the chance that any one message is lost. */
  public void setConditions(Duration least, Duration most, double lossChance) {
    leastDelayNanos = least.toNanos();
    extraDelayNanos = most.minus(least).toNanos();
    loss = lossChance;
  }

  /** Adds a delay of its own to each message from the first node to the second. */
  public void setLinkDelay(BiFunction<String, String, Duration> fromTo) {
    linkDelay = fromTo;
  }

  /** Sets the chance that a peer's message arrives a second time, up to a few seconds later. */
  public void setRepeats(double chance) {
    repeats = chance;
  }

  /** Carries one message that keeps no order with any other, unless it is lost. */
  void carry(String from, String to, Runnable arrive) {
    new Lane().carry(from, to, arrive);
  }

  /** One direction of one connection. */
  private final class Lane {
    private long lastArrivalNanos;

    void carry(String from, String to, Runnable arrive) {
      if (reachable.test(from, to) && (loss == 0 || random.nextDouble() >= loss)) {
        long due = clock.nanoTime() + leastDelayNanos + random.nextLong(extraDelayNanos + 1);
        lastArrivalNanos = Math.max(lastArrivalNanos, due + linkDelay.apply(from, to).toNanos());
        wire.schedule(Duration.ofNanos(lastArrivalNanos - clock.nanoTime()), arrive);
      }
    }
  }

  private final class Host implements Rpc {
    final String name;
    final Role role;
    final Map<String, Handler> handlers = new HashMap<>();
    final List<Connection> connections = new ArrayList<>();

    Host(String name, Role role) {
      this.name = name;
      this.role = role;
    }

    @Override
    public void serve(RpcMethod method, Loop loop, Consumer<RpcRequest> handler) {
      handlers.put(method.name(), new Handler(method, loop, handler));
    }

    @Override
    public RpcPeer connect(String node, Loop loop) {
      var connection = new Connection(this, node, loop);
      connections.add(connection);
      return connection;
    }
  }

  private record Call(
      String caller,
      Role callerRole,
      byte[] body,
      Consumer<byte[]> parts,
      Consumer<RpcResult> answer)
      implements RpcRequest {
    @Override
    public void replyInPart(byte[] part) {
      parts.accept(part);
    }

    @Override
    public void reply(byte[] reply) {
      answer.accept(new RpcResult.Reply(reply));
    }

    @Override
    public void decline(String why) {
      answer.accept(new RpcResult.NotDone(why));
    }
  }

  private final class Connection implements RpcPeer {
    final Host owner;
    final String node;
    final Loop loop;
    final Lane out = new Lane();
    final Lane back = new Lane();
    Runnable onDisconnect = () -> {};
    boolean closed;

    Connection(Host owner, String node, Loop loop) {
      this.owner = owner;
      this.node = node;
      this.loop = loop;
    }

    @Override
    public String node() {
      return node;
    }

    @Override
    public void call(RpcMethod method, byte[] body, Duration timeout, Consumer<RpcResult> done) {
      callInParts(method, body, timeout, _ -> {}, done);
    }

    @Override
    public void callInParts(
        RpcMethod method,
        byte[] body,
        Duration timeout,
        Consumer<byte[]> parts,
        Consumer<RpcResult> done) {
      var first = new CompletableFuture<RpcResult>();
      Consumer<RpcResult> end =
          result -> {
            if (first.complete(result)) {
              done.accept(result);
            }
          };
      loop.schedule(timeout, () -> end.accept(new RpcResult.Unknown("no answer in time")));
      Consumer<byte[]> whileOpen =
          part -> {
            if (!first.isDone()) {
              parts.accept(part);
            }
          };
      deliver(method, body, carriedBack(whileOpen), carriedBack(end));
    }

    private <T> Consumer<T> carriedBack(Consumer<T> hearer) {
      return news -> back.carry(node, owner.name, () -> loop.execute(() -> hearer.accept(news)));
    }

    @Override
    public void send(RpcMethod method, byte[] body) {
      deliver(method, body, _ -> {}, _ -> {});
    }

    @Override
    public boolean connected() {
      return !closed
          && hosts.containsKey(node)
          && reachable.test(owner.name, node)
          && reachable.test(node, owner.name);
    }

    @Override
    public void onDisconnect(Runnable listener) {
      onDisconnect = listener;
    }

    @Override
    public void close() {
      closed = true;
      owner.connections.remove(this);
    }

    private void deliver(
        RpcMethod method, byte[] body, Consumer<byte[]> parts, Consumer<RpcResult> answer) {
      if (closed) {
        return;
      }
      int lossesBefore = losses.getOrDefault(node, 0);
      Runnable arrive =
          () -> {
            if (losses.getOrDefault(node, 0) == lossesBefore) {
              arrive(method, new Call(owner.name, owner.role, body, parts, answer));
            }
          };
      out.carry(owner.name, node, arrive);
      if (repeats > 0 && random.nextDouble() < repeats) {
        wire.schedule(
            Duration.ofNanos(random.nextLong(LATEST_REPEAT.toNanos())),
            () -> carry(owner.name, node, arrive));
      }
    }

    private void arrive(RpcMethod method, Call call) {
      Host host = hosts.get(node);
      Handler handler = host == null ? null : host.handlers.get(method.name());
      if (handler == null && host != null && !host.handlers.isEmpty()) {
        call.decline(RpcResult.NotDone.UNKNOWN_METHOD.why());
      } else if (handler == null || !handler.method().callers().contains(owner.role)) {
        call.decline(node + " does not serve " + method.name() + " to " + owner.name);
      } else {
        handler.loop().execute(() -> handler.code().accept(call));
      }
    }
  }
}
