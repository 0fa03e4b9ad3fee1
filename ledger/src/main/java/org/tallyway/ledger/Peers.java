package org.tallyway.ledger;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Which of a shard's processes are warm: they have caught up, since they started, with a leader
 * that was granting. Only memory holds this, so no disk brings it back. While most voters are warm,
 * no rollback can have happened, and a new leader need not wait for the witnesses. On one loop.
 */
final class Peers {
  private static final RpcMethod METHOD = RpcMethod.of("ledger.warmth", Role.LEDGER);
  private static final Duration PERIOD = Duration.ofMillis(500);

  /** Longer than an election, and shorter than it takes to put old disks in and start on them. */
  private static final Duration ANSWER_LIFE = Duration.ofSeconds(2);

  /** What a process says of itself. Sent by position. */
  private enum Warmth implements Wire {
    COLD,
    WARM,
    GRANTING;

    @Override
    public void encode(Encoder out) {
      out.choice(this);
    }
  }

  /** What this class must know of its own replica. */
  interface Own {
    List<String> voters();

    boolean isCaughtUp();

    boolean isGranting();
  }

  private final String self;
  private final Loop loop;
  private final Rpc rpc;
  private final Own own;
  private final Map<String, RpcPeer> links = new TreeMap<>();
  private final Set<String> beingAsked = new HashSet<>();
  private final Map<String, Long> warmAt = new HashMap<>();
  private boolean warm;
  private long askedAt;

  Peers(String self, Loop loop, Rpc rpc, Own own) {
    this.self = self;
    this.loop = loop;
    this.rpc = rpc;
    this.own = own;
    askedAt = loop.nanoTime();
    rpc.serve(METHOD, loop, request -> request.reply(warmth().toBytes()));
  }

  boolean isWarm() {
    return warm;
  }

  /** Call when this replica begins to grant. */
  void warmUp() {
    warm = true;
  }

  boolean mostAreWarm() {
    List<String> voters = own.voters();
    return 2 * voters.stream().filter(this::isWarm).count() > voters.size();
  }

  /** Call it often. Once all is well, it asks only now and then. */
  void poll() {
    if (!warm || !mostAreWarm() || loop.nanoTime() - askedAt >= PERIOD.toNanos()) {
      askAll();
    }
  }

  void askAll() {
    askedAt = loop.nanoTime();
    List<String> voters = own.voters();
    for (String name : List.copyOf(links.keySet())) {
      if (!voters.contains(name)) {
        Objects.requireNonNull(links.remove(name)).close();
        beingAsked.remove(name);
      }
    }
    for (String name : voters) {
      if (!name.equals(self) && beingAsked.add(name)) {
        long sentAt = askedAt;
        links
            .computeIfAbsent(name, _ -> rpc.connect(name, loop))
            .call(
                METHOD, new byte[0], PERIOD.multipliedBy(2), result -> heard(name, sentAt, result));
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

  private boolean isWarm(String voter) {
    Long at = warmAt.get(voter);
    return voter.equals(self) ? warm : at != null && loop.nanoTime() - at < ANSWER_LIFE.toNanos();
  }

  private Warmth warmth() {
    if (!warm) {
      return Warmth.COLD;
    }
    return own.isGranting() ? Warmth.GRANTING : Warmth.WARM;
  }

  private void heard(String name, long sentAt, RpcResult result) {
    beingAsked.remove(name);
    if (result instanceof RpcResult.Reply(byte[] body)) {
      note(name, sentAt, Decoder.parse(body, in -> in.choice(Warmth.values())));
    }
  }

  private void note(String name, long at, Warmth warmth) {
    if (warmth == Warmth.COLD) {
      warmAt.remove(name);
    } else {
      warmAt.put(name, at);
    }
    warm |= warmth == Warmth.GRANTING && own.isCaughtUp();
  }
}
