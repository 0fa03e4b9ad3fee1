package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.LedgerClient;
import org.tallyway.ledgerapi.Settlements;
import org.tallyway.ledgerapi.ShardState;
import org.tallyway.ledgerapi.Witness;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Presentation.SealCheck;
import org.tallyway.spend.Settlement;
import org.tallyway.spend.SlotState;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.testkit.SimulatedNetwork;
import org.tallyway.testkit.replication.MemoryGroup;

/** A shard, its two witnesses and a board, in simulated time. */
abstract class WitnessedShard {
  static final List<String> REPLICAS = List.of("ledger-a", "ledger-b", "ledger-c");
  static final Optional<SlotState> UNWITNESSED = Optional.of(new SlotState.Unwitnessed());
  static final Optional<SlotState> GRANTED = Optional.of(new SlotState.Granted());
  static final Optional<SlotState> CANCELLED = Optional.of(new SlotState.Settled(Fate.CANCELLED));
  static final long LATER_SLOT = Windows.firstSlot(1);

  final SimulatedClock clock = new SimulatedClock();
  final SimulatedLoop outside = clock.newLoop();
  final SplittableRandom random = new SplittableRandom(1);
  final SimulatedNetwork network = new SimulatedNetwork(clock, random);
  final Set<String> down = new HashSet<>();
  final Set<String> restored = new HashSet<>();
  final Set<String> pinned = new HashSet<>(Set.of("east", "west"));
  final Map<String, Ledger> ledgers = new HashMap<>();
  final Map<String, Metrics> metrics = new HashMap<>();
  final Map<String, SimulatedLoop> watches = new HashMap<>();
  final Map<String, MemoryDirectory> disks = new HashMap<>();
  final Map<String, List<String>> listedByWatches = new HashMap<>();
  final LedgerClient gateway =
      new LedgerClient(network.attach("gateway", Role.GATEWAY), outside, List.of(REPLICAS));
  SimulatedLoop shardLoop = clock.newLoop();
  MemoryGroup group = new MemoryGroup(shardLoop);

  final Map<String, Rpc> watchRpcs = new HashMap<>();
  final MemoryBoard board;

  /** How long each sync of a watch's disk takes, by its name. */
  final Map<String, Duration> syncs = new HashMap<>();

  WitnessedShard(boolean boardKeepsMarks) {
    network.setReachable((from, to) -> !down.contains(from) && !down.contains(to));
    board = new MemoryBoard(network, outside, boardKeepsMarks);
    startWatch("east", new MemoryDirectory());
    startWatch("west", new MemoryDirectory());
    startColdOn(group);
  }

  /** Gives what puts the shard and every watch back to their disks of this moment. */
  Runnable snapshotOfTheSite() {
    MemoryGroup old = group.copy(outside);
    var oldDisks = new HashMap<String, MemoryDirectory>();
    pinned.forEach(watch -> oldDisks.put(watch, snapshotOf(disk(watch))));
    return () -> {
      start(old);
      oldDisks.forEach((watch, disk) -> startWatch(watch, snapshotOf(disk)));
    };
  }

  /** Until the result is run, no block takes a mark, and each node forgets the notes it takes. */
  Runnable makeTheBoardForget() {
    clock.runFor(Duration.ofSeconds(2));
    var before = new HashMap<String, MemoryDirectory>();
    board.disks.forEach((node, disk) -> before.put(node, snapshotOf(disk)));
    board.unanswered.addAll(REPLICAS);
    return () -> {
      before.forEach(board::startOn);
      board.unanswered.clear();
    };
  }

  static MemoryDirectory snapshotOf(MemoryDirectory disk) {
    var copy = new MemoryDirectory();
    for (String name : disk.names()) {
      AppendFile file = disk.open(name);
      copy.open(name).appendAll(file.readAll(0, file.size()));
    }
    return copy;
  }

  void cutTheWatchesOffAsItOpens() {
    while (leader().shardState().orElse(null) != ShardState.SERVING) {
      clock.runFor(Duration.ofNanos(50_000));
    }
    down.addAll(pinned);
  }

  /**
   * A copy of the group gets further, as the others do while their leader is frozen. Only east
   * remembers that.
   */
  void goOnElsewhereWitnessedByEast() {
    MemoryDirectory westBefore = snapshotOf(disk("west"));
    down.remove("west");
    SimulatedLoop loop = clock.newLoop();
    var shard =
        new MemoryShard(
            loop, network, group.copy(loop), () -> List.copyOf(pinned), MemoryBoard.NAMES, random);
    var other = new Ledger(new Ledger.Shard(0, 1), shard.worldOf("ledger-d", new Metrics()));
    pinned.forEach(watch -> listedByWatches.put(watch, List.of("ledger-d")));
    pause();
    assertThat(other.shardState()).contains(ShardState.SERVING);
    loop.crash();
    network.detach("ledger-d");
    listedByWatches.clear();
    startWatch("west", westBefore);
  }

  /** West sees the grant too. It then goes back to a snapshot from before, and is down. */
  void grantThatOnlyEastRemembers(long slot) {
    MemoryDirectory westBefore = snapshotOf(disk("west"));
    down.remove("west");
    assertThat(claim(slot)).isEqualTo(GRANTED);
    down.add("west");
    REPLICAS.forEach(network::loseRequestsTo);
    startWatch("west", westBefore);
  }

  void loseEast(String fate) {
    switch (fate) {
      case "gone" -> down.add("east");
      case "emptied" -> startWatch("east", new MemoryDirectory());
      default -> pinned.remove("east");
    }
  }

  void restart(String replica) {
    Objects.requireNonNull(ledgers.get(replica)).close();
    startReplica(replica);
  }

  boolean share(long slot, long attempt) {
    var shared = new CompletableFuture<Boolean>();
    gateway.share(new HeldAttempt(slot(slot), attempt), false, shared::complete);
    return clock.await(shared);
  }

  void assertRolledBack() {
    pause();
    assertThat(claim(1)).isEmpty();
    assertThat(look(1)).isEmpty();
    for (Ledger ledger : ledgers.values()) {
      assertThat(ledger.health().ready()).isFalse();
      assertThat(ledger.health().concerns())
          .anyMatch(concern -> concern.contains("doubts resume 0"));
    }
    assertThat(metrics.values())
        .allMatch(each -> each.scrape().contains("tallyway_ledger_rolled_back 1\n"));
  }

  void assertWaitingFor(String words) {
    pause();
    assertThat(claim(1)).isEmpty();
    assertThat(ledgers.values()).noneMatch(ledger -> ledger.health().ready());
    assertThat(leader().shardState()).contains(ShardState.WAITING);
    assertThat(leader().health().detail()).contains(words, "--force");
  }

  void assertForgotten(int slot) {
    for (Optional<SlotState> state :
        List.of(claim(slot), present(slot, new Presentation.Cancel()))) {
      assertThat(state).contains(new SlotState.Forgotten());
    }
  }

  /** Stops the shard, and waits until it may be resumed. */
  void awaitStillness() {
    for (int second = 0; second < 20 && leader().guard().stillSince().isEmpty(); second++) {
      shardLoop.execute(leader().guard()::stop);
      clock.runFor(Duration.ofSeconds(1));
    }
  }

  void resume() {
    awaitStillness();
    var done = new CompletableFuture<Boolean>();
    shardLoop.execute(() -> leader().guard().resume(List.of(1L), 0, List.of(), done::complete));
    assertThat(clock.await(done)).isTrue();
    pause();
  }

  void startColdOn(MemoryGroup copied) {
    start(copied);
    pause();
  }

  void start(MemoryGroup copied) {
    shardLoop.crash();
    REPLICAS.forEach(network::detach);
    shardLoop = clock.newLoop();
    group = copied.copy(shardLoop);
    REPLICAS.forEach(this::startReplica);
  }

  void startReplica(String name) {
    var readings = new Metrics();
    metrics.put(name, readings);
    var world =
        new MemoryShard(
                shardLoop, network, group, () -> List.copyOf(pinned), MemoryBoard.NAMES, random)
            .worldOf(name, readings);
    ledgers.put(name, new Ledger(new Ledger.Shard(0, 1), world, restored.contains(name)));
  }

  void startWatch(String name, MemoryDirectory disk) {
    startWatch(name, disk, UnaryOperator.identity());
  }

  void startWatch(String name, MemoryDirectory disk, UnaryOperator<Rpc> wiring) {
    SimulatedLoop loop = clock.newLoop();
    Optional.ofNullable(watches.put(name, loop)).ifPresent(SimulatedLoop::crash);
    disks.put(name, disk);
    Rpc rpc = wiring.apply(network.attach(name, Role.WATCH));
    watchRpcs.put(name, rpc);
    var world =
        new Witness.World(
            loop,
            rpc,
            disk::open,
            task -> loop.schedule(syncs.getOrDefault(name, Duration.ZERO), task));
    var _ = new Witness(world, 0, () -> listedByWatches.getOrDefault(name, REPLICAS));
  }

  MemoryDirectory disk(String watch) {
    return Objects.requireNonNull(disks.get(watch));
  }

  Ledger leader() {
    return Objects.requireNonNull(ledgers.get(REPLICAS.getFirst()));
  }

  void pause() {
    clock.runFor(Duration.ofSeconds(4));
  }

  long heldAttempt(long slot) {
    return ((SlotState.Held) look(slot).orElseThrow()).claim().attempt();
  }

  Optional<SlotState> claim(long slot) {
    return present(slot, new Presentation.Claim("bank-0", random.nextLong()));
  }

  Optional<SlotState> present(long slot, Presentation.Intent intent) {
    return present(
        new Presentation(slot(slot), new Hash(1, slot, 0, 0), SealCheck.MATCHES, intent));
  }

  Optional<SlotState> present(Presentation presentation) {
    var states = new CompletableFuture<Optional<List<SlotState>>>();
    var bundle = new Bundle(List.of(presentation), new byte[20]);
    gateway.present(0, List.of(bundle), (reply, _) -> states.complete(reply));
    return clock.await(states).map(List::getFirst);
  }

  Optional<SlotState> look(long slot) {
    var state = new CompletableFuture<Optional<SlotState>>();
    gateway.look(slot(slot), state::complete);
    return clock.await(state);
  }

  void settle(Settlement settlement) {
    var done = new CompletableFuture<Boolean>();
    gateway.settle(0, Settlements.of(settlement), done::complete);
    assertThat(clock.await(done)).isTrue();
  }

  static SlotId slot(long number) {
    return new SlotId(0, number);
  }
}
