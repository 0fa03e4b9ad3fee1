package org.tallyway.ledger;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.tallyway.ledger.rules.Earmarking;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.spend.Earmark;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedNetwork;
import org.tallyway.testkit.replication.MemoryGroup;

/** What the replicas of one shard share in a test: one loop, and stores in memory. */
public record MemoryShard(
    Loop loop,
    SimulatedNetwork network,
    MemoryGroup group,
    Supplier<List<String>> pinnedWatches,
    List<String> board,
    RandomGenerator random) {
  /** Goes after the name of a pinned watch that the trust file leaves out. */
  static final String UNLISTED = " (unlisted)";

  private static final Map<String, PublicKey> KEYS = new ConcurrentHashMap<>();

  /** Joins a replica to the network and the group. */
  public Ledger.World worldOf(String name, Metrics metrics) {
    return new Ledger.World(
        name,
        loop,
        loop,
        network.attach(name, Role.LEDGER),
        group.seat(name, Path.of(name)),
        _ -> new MemoryKeyValue(),
        loop,
        new MemoryDirectory(),
        this::pins,
        () -> board,
        random,
        metrics);
  }

  /** Appends what a leader of release 0.2.1 wrote for a guess. */
  public static void earmark(Ledger leader, Earmark earmark) {
    byte[] earmarks = new Encoder().u8(Wire.VERSION).list(List.of(earmark)).toArray();
    var _ =
        leader
            .replica()
            .submit(
                Command.join(
                    List.of(
                        new Command(Command.Type.LINK, new Earmarking.Link(1, 2).toBytes()),
                        new Command(Command.Type.EARMARK, earmarks))));
  }

  /** Bars the slots of so many windows of the first lane, as after a rollback. */
  public static void resume(Ledger leader, long windows) {
    leader.guard().resume(List.of(windows), 0, List.of(), _ -> {});
  }

  private Pins pins() {
    var counted = new TreeMap<String, PublicKey>();
    var pinned = new HashSet<PublicKey>();
    for (String watch : pinnedWatches.get()) {
      String name = watch.replace(UNLISTED, "");
      PublicKey key = keyOf(name.split("-part-", -1)[0]);
      pinned.add(key);
      if (name.equals(watch)) {
        counted.put(name, key);
      }
    }
    List<PublicKey> uncounted = pinned.stream().filter(key -> !counted.containsValue(key)).toList();
    return new Pins(counted, uncounted, key -> !pinned.contains(key));
  }

  private static PublicKey keyOf(String watch) {
    return KEYS.computeIfAbsent(
        watch, _ -> SigningKey.generate(new SplittableRandom(watch.hashCode())).publicKey());
  }
}
