package org.tallyway.ledger;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.replication.Replica;
import org.tallyway.replication.Replica.Holding;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Which of a shard's processes are warm: a leader has found that they hold all that was granted
 * before they started. Only memory holds this, so no disk brings it back, and it is said of one
 * life of a node, so it never goes stale. {@link WarmQuorum} finds it, and this class spreads it.
 * It spreads the {@link Lease} too, so that a new leader need not wait for the board. On one loop.
 */
final class Peers {
  private static final RpcMethod METHOD = RpcMethod.of("ledger.warmLives", Role.LEDGER);
  private static final Duration PERIOD = Duration.ofMillis(500);

  /**
   * The last lives of the sender and of the receiver that the sender knows to be warm.
   *
   * @param lease what is left of the sender's
   */
  private record WarmLives(Optional<Long> sender, Optional<Long> receiver, Duration lease)
      implements Wire {
    static WarmLives decode(Decoder in) {
      return new WarmLives(
          in.optional(Decoder::i64), in.optional(Decoder::i64), Duration.ofMillis(in.number()));
    }

    @Override
    public void encode(Encoder out) {
      for (Optional<Long> life : List.of(sender, receiver)) {
        out.bool(life.isPresent());
        life.ifPresent(out::i64);
      }
      out.number(lease.toMillis());
    }
  }

  private final String self;
  private final Loop loop;
  private final Rpc rpc;
  private final Replica<?> replica;
  private final Lease lease;
  private final Runnable asked;
  private final Map<String, RpcPeer> links = new TreeMap<>();
  private final Set<String> beingAsked = new HashSet<>();
  private final Map<String, Long> warmLives = new HashMap<>();
  private long askedAt;

  /**
   * @param asked runs before a process that is not warm is answered
   */
  Peers(Ledger.World world, Replica<?> replica, Lease lease, Runnable asked) {
    self = world.name();
    loop = world.loop();
    rpc = world.rpc();
    this.replica = replica;
    this.lease = lease;
    this.asked = asked;
    askedAt = loop.nanoTime();
    rpc.serve(METHOD, loop, this::answer);
  }

  boolean isWarm() {
    return Objects.equals(warmLives.get(self), replica.life());
  }

  boolean isWarm(Holding process) {
    return Objects.equals(warmLives.get(process.node()), process.life());
  }

  void warmUp(Holding process) {
    warmLives.put(process.node(), process.life());
    links.keySet().forEach(this::ask);
  }

  /** Call it often. Once this process is warm, it asks only now and then. */
  void poll() {
    if (!isWarm() || loop.nanoTime() - askedAt >= PERIOD.toNanos()) {
      askAll();
    }
  }

  void askAll() {
    askedAt = loop.nanoTime();
    List<String> voters = replica.voters();
    for (String name : List.copyOf(links.keySet())) {
      if (!voters.contains(name)) {
        Objects.requireNonNull(links.remove(name)).close();
        beingAsked.remove(name);
      }
    }
    for (String name : voters) {
      if (!name.equals(self) && beingAsked.add(name)) {
        links.computeIfAbsent(name, _ -> rpc.connect(name, loop));
        ask(name);
      }
    }
  }

  /** Calls each other voter once, and gives the replies that come. */
  void askEach(RpcMethod method, BiConsumer<String, byte[]> replied) {
    links.forEach(
        (name, link) ->
            link.call(
                method,
                new byte[0],
                PERIOD,
                result -> {
                  if (result instanceof RpcResult.Reply(byte[] body)) {
                    replied.accept(name, body);
                  }
                }));
  }

  private void ask(String name) {
    long sentAt = loop.nanoTime();
    Objects.requireNonNull(links.get(name))
        .call(
            METHOD,
            wordFor(name),
            PERIOD.multipliedBy(2),
            result -> {
              beingAsked.remove(name);
              if (result instanceof RpcResult.Reply(byte[] body)) {
                WarmLives word = Decoder.parse(body, WarmLives::decode);
                lease.extend(sentAt, word.lease());
                note(name, word);
              }
            });
  }

  private void answer(RpcRequest request) {
    WarmLives word = Decoder.parse(request.body(), WarmLives::decode);
    note(request.caller(), word);
    if (word.sender().isEmpty()) {
      asked.run();
    }
    request.reply(wordFor(request.caller()));
  }

  private byte[] wordFor(String peer) {
    return new WarmLives(
            Optional.of(replica.life()).filter(_ -> isWarm()),
            Optional.ofNullable(warmLives.get(peer)),
            lease.left())
        .toBytes();
  }

  private void note(String peer, WarmLives word) {
    word.sender().ifPresent(life -> warmLives.put(peer, life));
    if (!isWarm() && word.receiver().equals(Optional.of(replica.life()))) {
      // The others must know before the leader is lost, or its successor would start cold.
      warmUp(new Holding(self, replica.life(), 0));
    }
  }
}
