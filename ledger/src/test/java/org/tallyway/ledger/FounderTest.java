package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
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
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.Check;
import org.tallyway.ledgerapi.FoundingCall;
import org.tallyway.ledgerapi.LedgerClient;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.Witness;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.replication.Replica;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Presentation.SealCheck;
import org.tallyway.spend.SlotState;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.testkit.SimulatedNetwork;
import org.tallyway.testkit.replication.MemoryGroup;

class FounderTest {
  private static final List<String> REPLICAS = List.of("ledger-a", "ledger-b", "ledger-c");
  private static final List<String> BOARD =
      IntStream.range(0, Genesis.PARTIES).mapToObj(number -> "board-" + number).toList();
  private static final Ledger.Shard SHARD = new Ledger.Shard(0, 1);

  private final SimulatedClock clock = new SimulatedClock();
  private final SimulatedLoop loop = clock.newLoop();
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedNetwork network = new SimulatedNetwork(clock, random);
  private final Set<String> down = new HashSet<>();
  private boolean recording = true;
  private final Set<String> confirmingAll = new HashSet<>();
  private final Map<String, Ledger> ledgers = new HashMap<>();
  private final LedgerClient gateway =
      new LedgerClient(network.attach("gateway", Role.GATEWAY), loop, List.of(REPLICAS));
  private final Map<String, Metrics> metrics = new HashMap<>();
  private MemoryGroup group = new MemoryGroup(loop);
  private SimulatedLoop watch = clock.newLoop();
  private @Nullable Hash recorded;

  FounderTest() {
    network.setReachable((from, to) -> !down.contains(from) && !down.contains(to));
    for (String node : BOARD) {
      network
          .attach(node, Role.BOARD)
          .serve(FoundingCall.METHOD, loop, request -> answer(node, request));
    }
    restartWitness();
  }

  @Test
  void aNewGroupWaitsForFourBoardNodesAndAChangeOfLeaderKeepsItsId() {
    down.addAll(BOARD.subList(0, 4));
    start();
    assertThat(recorded).isNotNull();
    assertGrantsNothing("until the board has recorded");

    group.elect("ledger-b");
    down.remove("board-0");
    clock.runFor(Duration.ofSeconds(5));
    assertGrants();
  }

  @Test
  void aSecondGroupGrantsNothingThoughThreeBoardNodesLieAndItsLeaderChanges() {
    start();
    assertGrants();
    assertAllReport("tallyway_ledger_founded_again 0\n");

    group = new MemoryGroup(loop);
    confirmingAll.addAll(BOARD.subList(0, 3));
    start();
    assertGrantsNothing("founded a second time");
    assertAllReport("tallyway_ledger_founded_again 1\n");
    confirmingAll.addAll(BOARD);
    group.elect("ledger-c");
    clock.runFor(Duration.ofSeconds(5));
    assertGrantsNothing("founded a second time");
  }

  @Test
  void aRecordedGroupServesThoughTheBoardHasForgottenItsFoundingAndTellsItAgain() {
    start();
    Hash first = recorded;

    recorded = null;
    recording = false;
    start();
    assertGrants();
    recording = true;
    clock.runFor(Duration.ofSeconds(10));
    assertThat(recorded).isNotNull().isEqualTo(first);
  }

  @Test
  void aStateWithNoIdServesAtOnceAndIsRecordedOnceEveryBoardNodeKnowsTheCall() {
    beginWithNoId();
    down.add("board-6");
    start();
    assertGrants();
    assertThat(recorded).isNull();
    clock.runFor(Duration.ofSeconds(11));
    assertThat(Objects.requireNonNull(ledgers.get("ledger-a")).health().concerns())
        .anyMatch(said -> said.contains("founding"));

    down.clear();
    clock.runFor(Duration.ofSeconds(10));
    assertThat(Objects.requireNonNull(ledgers.get("ledger-a")).health().concerns())
        .noneMatch(said -> said.contains("founding"));
    group = new MemoryGroup(loop);
    start();
    assertGrantsNothing("founded a second time");

    group = new MemoryGroup(loop);
    beginWithNoId();
    restartWitness();
    start();
    assertGrants();
  }

  private void restartWitness() {
    watch.crash();
    watch = clock.newLoop();
    var disk = new MemoryDirectory();
    var world = new Witness.World(watch, network.attach("watch", Role.WATCH), disk::open, watch);
    var _ = new Witness(world, 0, () -> REPLICAS);
  }

  private void answer(String node, RpcRequest request) {
    FoundingCall call = Decoder.parse(request.body(), FoundingCall::decode);
    if (recorded == null && recording && call.mayRecord()) {
      recorded = call.founding().id();
    }
    request.reply(
        FoundingCall.REPLY.toBytes(
            Optional.ofNullable(confirmingAll.contains(node) ? call.founding().id() : recorded)));
  }

  @Test
  void aReplicaThatLeadsBeforeItsLedgerIsPutTogetherFoundsItsShard() {
    var early = new AtomicBoolean(true);
    var hasty =
        new MemoryGroup(task -> (early.get() ? (Executor) Runnable::run : loop).execute(task));
    var shard = new MemoryShard(loop, network, hasty, () -> List.of("watch"), BOARD, random);

    var ledger = new Ledger(SHARD, shard.worldOf(REPLICAS.getFirst(), new Metrics()));
    early.set(false);
    clock.runFor(Duration.ofSeconds(5));

    assertThat(ledger.shardState()).isPresent();
  }

  /** Gives the group the first entry that a ledger of release 0.1.0 usually has. */
  private void beginWithNoId() {
    try (var old =
        group
            .seat(REPLICAS.getFirst(), Path.of("old"))
            .open(
                _ -> new LedgerMachine(SHARD, new MemoryKeyValue(), loop, loop, _ -> true),
                Replica.Listener.NONE)) {
      clock.runFor(Duration.ofSeconds(1));
      byte[] check = LedgerWire.BEGIN_CHECK.encode(new Check.Begin(0, 0));
      clock.await(old.submit(Command.join(List.of(new Command(Command.Type.BEGIN_CHECK, check)))));
    }
  }

  /** Starts every replica anew, on whatever the group's log holds. */
  private void start() {
    ledgers.values().forEach(Ledger::close);
    for (String name : REPLICAS) {
      var readings = new Metrics();
      metrics.put(name, readings);
      ledgers.put(
          name,
          new Ledger(
              SHARD,
              new MemoryShard(loop, network, group, () -> List.of("watch"), BOARD, random)
                  .worldOf(name, readings)));
    }
    clock.runFor(Duration.ofSeconds(5));
  }

  private void assertAllReport(String line) {
    assertThat(metrics.values()).allSatisfy(each -> assertThat(each.scrape()).contains(line));
  }

  private void assertGrants() {
    assertThat(claim()).contains(List.of(new SlotState.Granted()));
    assertThat(ledgers.values()).allMatch(ledger -> ledger.health().ready());
  }

  private void assertGrantsNothing(String why) {
    assertThat(claim()).isEmpty();
    var state = new CompletableFuture<Optional<SlotState>>();
    gateway.look(SlotId.FIRST, state::complete);
    assertThat(clock.await(state)).isEmpty();
    for (Ledger ledger : ledgers.values()) {
      assertThat(ledger.health().ready()).isFalse();
      assertThat(ledger.health().detail()).contains(why);
    }
  }

  private Optional<List<SlotState>> claim() {
    var claim =
        new Presentation(
            SlotId.FIRST, Hash.ZERO, SealCheck.NOT_MADE, new Presentation.Claim("bank-0", 1));
    var states = new CompletableFuture<Optional<List<SlotState>>>();
    gateway.present(
        0, List.of(new Bundle(List.of(claim), new byte[20])), (reply, _) -> states.complete(reply));
    return clock.await(states);
  }
}
