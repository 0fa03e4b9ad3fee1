import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.tallyway.client.ledger.Bundle;
import org.tallyway.client.ledger.DoubtQuery;
import org.tallyway.client.ledger.Fate;
import org.tallyway.client.ledger.Presentation;
import org.tallyway.client.ledger.QuorumLedger;
import org.tallyway.client.ledger.Settlement;
import org.tallyway.client.ledger.Settlement.Ending;
import org.tallyway.client.ledger.SlotId;
import org.tallyway.client.ledger.SlotState;
import org.tallyway.ledger.Acceptor;
import org.tallyway.ledger.Ledger;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.replication.Replica;
import org.tallyway.replication.Replication;
import org.tallyway.replication.StateMachine;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.testkit.SimulatedNetwork;
import org.tallyway.testkit.replication.MemoryGroup;

/**
 * The leaderless ledger on a simulated clock. Gateways race, cancel and die; messages are late or
 * lost; replicas restart with their own disk, an old one or none. No receipt may be spent twice, and
 * once the faults stop, two replicas must be enough to spend every one. Takes the number of seeds.
 */
final class Faults {
  private static final List<String> REPLICAS = List.of("a", "b", "c");
  private static final int GATEWAYS = 4;
  private static final int STEPS = 400;

  private final SimulatedClock clock = new SimulatedClock();
  private final SplittableRandom random;
  private final SimulatedNetwork network;
  private final List<Seat> seats = new ArrayList<>();
  private final List<Gateway> gateways = new ArrayList<>();
  private final Set<Long> fenced = new HashSet<>();
  private final Set<Long> executed = new HashSet<>();

  /** By slot, the attempts that the bank executed, and 0 if it was reported cancelled. */
  private final Map<Long, Set<Long>> spends = new TreeMap<>();

  private Faults(long seed) {
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(clock, random.split());
    REPLICAS.forEach(name -> seats.add(new Seat(name)));
    while (gateways.size() < GATEWAYS) {
      gateways.add(new Gateway());
    }
  }

  public static void main(String[] args) {
    Map<String, Long> verdicts =
        LongStream.range(0, Long.parseLong(args[0]))
            .parallel()
            .mapToObj(seed -> new Faults(seed).run())
            .collect(Collectors.groupingBy(verdict -> verdict, Collectors.counting()));
    IO.println(verdicts);
    System.exit(verdicts.keySet().equals(Set.of("sound")) ? 0 : 1);
  }

  private String run() {
    for (int step = 0; step < STEPS; step++) {
      boolean slow = random.nextInt(12) == 0;
      network.setConditions(Duration.ZERO, Duration.ofMillis(slow ? 900 : 2), slow ? 0.1 : 0);
      long slot = Math.max(0, step / 4 - random.nextInt(4));
      spends.putIfAbsent(slot, new HashSet<>());
      for (int racers = random.nextInt(1, 4); racers > 0; racers--) {
        gateways.get(random.nextInt(GATEWAYS)).present(slot, random.nextInt(10) == 0);
      }
      clock.runFor(Duration.ofNanos(random.nextLong(4_000_000)));
      network.setConditions(Duration.ZERO, Duration.ofMillis(2), 0);
      switch (random.nextInt(16)) {
        case 0 -> gateways.set(random.nextInt(GATEWAYS), new Gateway()).loop.crash();
        case 1, 2, 3 -> seats.get(random.nextInt(seats.size())).restart();
        default -> {}
      }
      clock.runFor(Duration.ofMillis(random.nextInt(120)));
    }
    clock.runFor(Duration.ofSeconds(20));
    boolean whole = seats.stream().allMatch(seat -> seat.acceptor.health().ready());
    // What the races left must not need all three replicas.
    Seat lost = seats.get(random.nextInt(seats.size()));
    lost.loop.crash();
    network.detach(lost.name);
    for (int second = 0; second < 20; second++) {
      clock.runFor(Duration.ofSeconds(1));
      spends.keySet().forEach(slot -> gateways.getFirst().present(slot, false));
    }
    if (spends.values().stream().anyMatch(ways -> ways.size() > 1)) {
      return "spent twice";
    }
    return !whole ? "replica stuck" : spends.containsValue(Set.of()) ? "stranded" : "sound";
  }

  private final class Gateway {
    final SimulatedLoop loop = clock.newLoop();
    final QuorumLedger ledger =
        new QuorumLedger(
            network.attach("gateway-" + random.nextLong(), Role.GATEWAY), loop, List.of(REPLICAS));

    Gateway() {
      loop.every(Duration.ofSeconds(1), this::sweep);
    }

    void present(long slot, boolean cancel) {
      long attempt = random.nextLong();
      var presented =
          new Presentation(
              new SlotId(0, slot),
              new Hash(1, 1, 1, slot),
              Presentation.SealCheck.NOT_MADE,
              cancel ? new Presentation.Cancel() : new Presentation.Claim("bank", attempt));
      ledger.present(
          0,
          List.of(new Bundle(List.of(presented), new byte[1])),
          reply -> {
            SlotState state = reply.map(List::getFirst).orElse(null);
            if (new SlotState.Settled(Fate.CANCELLED).equals(state)) {
              spends.get(slot).add(0L);
            } else if (state instanceof SlotState.Granted && !fenced.contains(attempt)) {
              executed.add(attempt);
              spends.get(slot).add(attempt);
              loop.schedule(Duration.ofMillis(50), () -> askBank(presented.slot(), attempt));
            }
          });
    }

    private void sweep() {
      ledger.doubts(
          0,
          new DoubtQuery(List.of(), SlotId.FIRST, DoubtQuery.MAX_LIMIT),
          reply -> reply.orElse(List.of()).forEach(it -> askBank(it.slot(), it.attempt())));
    }

    private void askBank(SlotId slot, long attempt) {
      fenced.add(attempt);
      Ending ending = executed.contains(attempt) ? Ending.EXECUTED : Ending.RELEASED;
      ledger.settle(0, List.of(new Settlement(slot, attempt, ending)), _ -> {});
    }
  }

  private final class Seat implements Replication {
    final String name;
    MemoryKeyValue disk = new MemoryKeyValue();
    MemoryKeyValue backup = new MemoryKeyValue();
    boolean lostState;
    SimulatedLoop loop;
    Acceptor acceptor;

    Seat(String name) {
      this.name = name;
      start();
    }

    /** Only one replica at a time may have lost state and not yet caught up. */
    void restart() {
      seats.forEach(seat -> seat.lostState &= !seat.acceptor.health().ready());
      loop.crash();
      network.detach(name);
      disk = disk.afterCrash();
      if (random.nextInt(4) == 0) {
        backup = disk.copy();
      } else if (seats.stream().noneMatch(seat -> seat != this && seat.lostState)) {
        disk = random.nextBoolean() ? backup.copy() : new MemoryKeyValue();
        lostState = true;
      }
      start();
    }

    private void start() {
      loop = clock.newLoop();
      var world =
          new Ledger.World(
              loop,
              network.attach(name, Role.LEDGER),
              this,
              _ -> disk,
              Runnable::run,
              _ -> false,
              new Metrics());
      acceptor = new Acceptor(new Ledger.Shard(0, 1), world, REPLICAS, name, random.nextLong());
    }

    @Override
    public <R> Replica<R> open(StateMachine.Factory<R> machines, Replica.Listener listener) {
      return new MemoryGroup(loop)
          .seat(name, Path.of(name))
          .open(directory -> new Synced<>(machines.open(directory)), listener);
    }
  }

  /** Persists after every command, in place of a write-ahead log. */
  private record Synced<R>(StateMachine<R> machine) implements StateMachine<R> {
    @Override
    public long appliedIndex() {
      return 0;
    }

    @Override
    public R apply(long index, byte[] command) {
      R result = machine.apply(index, command);
      persist().join();
      return result;
    }

    @Override
    public CompletableFuture<Void> persist() {
      return machine.persist();
    }

    @Override
    public CompletableFuture<Void> export(Path target) {
      return machine.export(target);
    }

    @Override
    public void close() {
      machine.close();
    }
  }
}
