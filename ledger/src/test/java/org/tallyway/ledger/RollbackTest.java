package org.tallyway.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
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
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.DoubtQuery;
import org.tallyway.ledgerapi.FoundingCall;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.LedgerClient;
import org.tallyway.ledgerapi.OutcomeQuery;
import org.tallyway.ledgerapi.Settlements;
import org.tallyway.ledgerapi.ShardState;
import org.tallyway.ledgerapi.Witness;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Presentation.SealCheck;
import org.tallyway.spend.Settlement;
import org.tallyway.spend.Settlement.Ending;
import org.tallyway.spend.SlotState;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedHttp;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.testkit.SimulatedNetwork;
import org.tallyway.testkit.replication.MemoryGroup;

/** A shard and its two witnesses, in simulated time. */
class RollbackTest {
  private static final List<String> REPLICAS = List.of("ledger-a", "ledger-b", "ledger-c");
  private static final List<String> BOARD =
      IntStream.range(0, Genesis.PARTIES).mapToObj(number -> "board-" + number).toList();
  private static final Optional<SlotState> UNWITNESSED = Optional.of(new SlotState.Unwitnessed());
  private static final Optional<SlotState> GRANTED = Optional.of(new SlotState.Granted());
  private static final Optional<SlotState> CANCELLED =
      Optional.of(new SlotState.Settled(Fate.CANCELLED));
  private static final long LATER_SLOT = Windows.firstSlot(1);

  private final SimulatedClock clock = new SimulatedClock();
  private final SimulatedLoop outside = clock.newLoop();
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedNetwork network = new SimulatedNetwork(clock, random);
  private final Set<String> down = new HashSet<>();
  private final Set<String> restored = new HashSet<>();
  private final Set<String> pinned = new HashSet<>(Set.of("east", "west"));
  private final Map<String, Ledger> ledgers = new HashMap<>();
  private final Map<String, Metrics> metrics = new HashMap<>();
  private final Map<String, SimulatedLoop> watches = new HashMap<>();
  private final Map<String, MemoryDirectory> disks = new HashMap<>();
  private final Map<String, List<String>> listedByWatches = new HashMap<>();
  private final LedgerClient gateway =
      new LedgerClient(network.attach("gateway", Role.GATEWAY), outside, List.of(REPLICAS));
  private SimulatedLoop shardLoop = clock.newLoop();
  private MemoryGroup group = new MemoryGroup(shardLoop);

  RollbackTest() {
    network.setReachable((from, to) -> !down.contains(from) && !down.contains(to));
    for (String node : BOARD) {
      network
          .attach(node, Role.BOARD)
          .serve(
              FoundingCall.METHOD,
              outside,
              request -> {
                Hash id = Decoder.parse(request.body(), FoundingCall::decode).founding().id();
                request.reply(FoundingCall.REPLY.toBytes(Optional.of(id)));
              });
    }
    startWatch("east", new MemoryDirectory());
    startWatch("west", new MemoryDirectory());
    startColdOn(group);
  }

  @Test
  void oldDisksGrantNothingAndTheNewerOnesServeAgain() {
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    pause();
    MemoryGroup newer = group.copy(outside);

    startColdOn(old);
    assertRolledBack();
    group.elect("ledger-c");
    assertRolledBack();

    startColdOn(newer);
    assertThat(claim(1).orElseThrow()).isInstanceOf(SlotState.Held.class);
    assertThat(claim(2)).isEqualTo(GRANTED);
  }

  @Test
  void aCopyOfAStoppedShardIsKnownForOldAsSoonAsTheShardHasOpenedAgain() {
    MemoryGroup old = group.copy(outside);
    start(old);
    cutTheWatchesOffAsItOpens();
    start(old);
    down.clear();
    assertRolledBack();
  }

  @Test
  void aColdLeaderWhoseNewEraIsTurnedAwayDoesNotOpenWithoutIt() {
    MemoryGroup old = group.copy(outside);
    start(old);
    group.refuseNext();
    cutTheWatchesOffAsItOpens();

    start(old);
    down.clear();
    assertRolledBack();
  }

  @Test
  void aCopyOfARunningShardThatNoWatchHearsHasForgottenNoGrant() {
    MemoryGroup old = group.copy(outside);
    down.addAll(pinned);
    assertThat(claim(1)).isEmpty();
    assertThat(claim(2)).isEmpty();
    assertThat(look(2)).as("no claim is made in vain").contains(new SlotState.Open());

    down.clear();
    startColdOn(old);
    assertThat(claim(1)).isEqualTo(GRANTED);
  }

  @Test
  void aGrantIsOnAWatchesDiskBeforeItLeaves() {
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    start(old);
    pinned.forEach(watch -> startWatch(watch, disk(watch).afterCrash()));
    assertRolledBack();
  }

  @Test
  void aGrantThatIsHeldUpLeavesWhenAWatchReturns() {
    down.addAll(pinned);
    outside.schedule(Duration.ofMillis(500), () -> down.remove("west"));
    assertThat(claim(1)).isEqualTo(GRANTED);
    assertThat(down).containsExactly("east");
  }

  @Test
  void noResendLeavesUnwitnessed() {
    assertThat(claim(1)).isEqualTo(GRANTED);
    long held = heldAttempt(1);
    pause();
    down.addAll(pinned);
    assertThat(share(1, held)).isFalse();
    down.clear();
    pause();
    assertThat(share(1, held)).isTrue();
  }

  @Test
  void aLeaderThatWakesAmongReplicasOnOldDisksHearsEveryWatchFirst() {
    down.addAll(List.of("west", "ledger-a", "ledger-b", "ledger-c"));
    goOnElsewhereWitnessedBy("east");
    down.clear();
    down.add("east");
    restart("ledger-b");
    restart("ledger-c");

    assertThat(claim(1)).isEmpty();
    assertWaitingFor("east");
    down.clear();
    assertRolledBack();
  }

  @Test
  void aLeaderThatWakesGivesNoMarkToAWatchThatHasLostALaterOne() {
    restart("ledger-b");
    restart("ledger-c");
    startWatch("east", new MemoryDirectory());
    assertWaitingFor("east cannot");
  }

  @Test
  void aWatchThatLostItsDiskMayHaveBeenTheOnlyOneToSeeAGrant() {
    down.add("west");
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    start(old);
    startWatch("east", new MemoryDirectory());
    down.clear();
    assertWaitingFor("east cannot");
    resume();
    assertForgotten(1);
  }

  @Test
  void aWatchThatLosesItsDiskBesideARunningShardIsGivenANewMark() {
    startWatch("east", new MemoryDirectory());
    pause();
    startColdOn(group.copy(outside));
    assertThat(claim(1)).isEqualTo(GRANTED);
  }

  @Test
  void aWatchThatIsPinnedWhileTheShardIsDownNeedsNoMark() {
    start(group.copy(outside));
    pinned.add("north");
    startWatch("north", new MemoryDirectory());
    pause();
    down.addAll(List.of("east", "west"));
    assertThat(claim(1)).isEqualTo(GRANTED);
  }

  @Test
  void aNewWatchIsReliedOnOnlyOnceAnOlderOneHasSeenItJoinOrAllOfThoseAreUnpinned() {
    down.addAll(pinned);
    pinned.add("north");
    startWatch("north", new MemoryDirectory());
    pause();
    assertThat(claim(1)).isEmpty();

    pinned.removeAll(down);
    pause();
    assertThat(claim(1)).isEqualTo(GRANTED);
  }

  @Test
  void aColdShardWaitsForAWitnessThatItsTrustFileHasLost() {
    pinned.add("east-part-1");
    startWatch("east-part-1", new MemoryDirectory());
    pause();
    down.addAll(List.of("east", "west"));
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);

    start(old);
    pinned.remove("east-part-1");
    down.clear();
    assertWaitingFor("east-part-1");
    pinned.add("east-part-1");
    assertRolledBack();
  }

  @Test
  void aColdShardWaitsForAPinnedKeyThatHasNoName() {
    start(group.copy(outside));
    pinned.add("north" + MemoryShard.UNLISTED);
    assertWaitingFor("the watch with key");
  }

  @Test
  void aMarkFromBeforeAResumptionClearsNoColdStartAfterIt() {
    MemoryGroup newer = group.copy(outside);
    down.addAll(pinned);
    startColdOn(newer);
    resume();
    MemoryGroup resumed = group.copy(outside);
    start(newer);
    down.clear();
    pause();
    assertThat(claim(LATER_SLOT)).isEqualTo(GRANTED);

    start(resumed);
    assertWaitingFor("east and west cannot");
  }

  @Test
  void aColdShardWaitsForEveryWitnessSinceOneAloneMayHaveSeenTheEnd() {
    MemoryGroup old = group.copy(outside);
    down.add("west");
    assertThat(claim(1)).isEqualTo(GRANTED);
    pause();
    down.add("east");
    start(old);
    down.remove("west");
    assertWaitingFor("east");
    down.clear();
    assertRolledBack();
  }

  @Test
  void aColdShardWaitsForAWitnessThatWasHeardAndLeftBeforeItSyncedTheNewStart() {
    down.add("east");
    startColdOn(group);
    down.add("west");
    pause();
    down.remove("east");
    pause();
    assertThat(claim(1)).isEmpty();
    assertWaitingFor("west");
    down.clear();
    pause();
    assertThat(claim(1)).isEqualTo(GRANTED);
  }

  @Test
  void aCopyFromBeforeAnyWitnessWaitsForEveryPinnedWatchToo() {
    down.addAll(pinned);
    startColdOn(new MemoryGroup(outside));
    MemoryGroup old = group.copy(outside);
    pinned.forEach(watch -> startWatch(watch, new MemoryDirectory()));
    down.clear();
    pause();
    assertThat(claim(1)).isEqualTo(GRANTED);
    down.add("east");
    start(old);
    startWatch("west", new MemoryDirectory());
    assertWaitingFor("east");
    down.clear();
    assertRolledBack();
  }

  @Test
  void aShardThatHasOvertakenAWitnessesMarkIsStillFoundOut() {
    MemoryGroup old = group.copy(outside);
    down.add("west");
    assertThat(claim(1)).isEqualTo(GRANTED);
    pause();
    down.add("east");
    pinned.remove("east");
    start(old);
    down.remove("west");
    pause();
    for (int slot = 10; slot < 30; slot++) {
      assertThat(claim(slot)).isEqualTo(GRANTED);
    }
    pinned.add("east");
    down.clear();
    assertRolledBack();
  }

  @Test
  void aWitnessThatLostItsDiskVouchesForNothing() {
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    pause();
    start(old);
    startWatch("east", new MemoryDirectory());
    startWatch("west", disk("west").afterCrash());
    assertRolledBack();

    start(old);
    startWatch("west", new MemoryDirectory());
    assertWaitingFor("lost their disks");
    resume();
    assertForgotten(1);
    assertThat(claim(LATER_SLOT)).isEqualTo(GRANTED);
  }

  @Test
  void aWholeDeploymentRestartsByItself() {
    for (int slot = 0; slot < 4000; slot++) {
      assertThat(present(slot, new Presentation.Cancel())).isPresent();
    }
    start(group.copy(outside));
    pinned.forEach(watch -> startWatch(watch, disk(watch).afterCrash(random)));
    pause();
    assertThat(claim(5000)).isEqualTo(GRANTED);
    assertThat(claim(3999)).isEqualTo(CANCELLED);
  }

  @Test
  void failoversAndRestartsOneAtATimeNeedOneWitnessAndTakeNoTime() {
    down.add("east");
    for (int turn = 0; turn < 6; turn++) {
      String restarted = REPLICAS.get(turn % 3);
      long before = clock.nanoTime();
      group.elect(REPLICAS.get((turn + 1) % 3));
      assertThat(claim(turn)).isEqualTo(GRANTED);
      assertThat(Duration.ofNanos(clock.nanoTime() - before)).isLessThan(Duration.ofMillis(5));

      restart(restarted);
      clock.runFor(Duration.ofMillis(5));
      assertThat(ledgers.values()).allMatch(ledger -> ledger.health().ready());
    }
  }

  @Test
  void failoversAndRestartsThatNoWatchHearsLeaveTheShardWarm() {
    down.addAll(pinned);
    for (int turn = 0; turn < 6; turn++) {
      group.elect(REPLICAS.get((turn + 1) % 3));
      clock.runFor(Duration.ofMillis(5));
      restart(REPLICAS.get(turn % 3));
      clock.runFor(Duration.ofMillis(5));
      assertThat(ledgers.values()).allMatch(ledger -> ledger.health().ready());
    }

    down.remove("west");
    pause();
    assertThat(claim(1)).isEqualTo(GRANTED);
  }

  @Test
  void aReceiptIsCalledUnpayableOnlyOnceAWitnessHasSeenThat() {
    assertThat(claim(2)).isEqualTo(GRANTED);
    assertThat(claim(3)).isEqualTo(GRANTED);
    down.addAll(pinned);
    settle(new Settlement(slot(2), heldAttempt(2), Ending.REJECTED));
    var rival = new Presentation(slot(3), Hash.ZERO, SealCheck.NOT_MADE, new Presentation.Ask());
    assertThat(present(1, new Presentation.Cancel())).isEqualTo(UNWITNESSED);
    pause();
    assertThat(claim(1)).isEqualTo(UNWITNESSED);
    assertThat(look(1)).isEqualTo(UNWITNESSED);
    assertThat(claim(2)).isEqualTo(UNWITNESSED);
    assertThat(present(rival)).isEqualTo(UNWITNESSED);
    assertThat(claim(4)).isEmpty();

    down.remove("west");
    pause();
    assertThat(claim(1)).isEqualTo(CANCELLED);
    assertThat(look(2)).contains(new SlotState.Settled(Fate.REJECTED));
    assertThat(present(rival).orElseThrow()).isInstanceOf(SlotState.Conflict.class);

    present(5, new Presentation.Cancel());
    clock.runFor(Duration.ofMillis(3));
    assertThat(look(5)).isEqualTo(CANCELLED);
  }

  @Test
  void afterARollbackEachEarlierUnspentSlotWaitsForARuling() {
    present(0, new Presentation.Cancel());
    assertThat(claim(4)).isEqualTo(GRANTED);
    long heldBefore = heldAttempt(4);
    pause();
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    pause();
    startColdOn(old);
    resume();

    assertThat(claim(LATER_SLOT)).isEqualTo(GRANTED);
    assertThat(claim(0)).isEqualTo(CANCELLED);
    assertThat(look(5)).contains(new SlotState.Forgotten());
    settle(new Settlement(slot(4), heldBefore, Ending.RELEASED));
    List.of(1, 2, 3, 4).forEach(this::assertForgotten);
    settle(new Settlement(slot(1), AttemptNumber.FORGOTTEN.bits(), Ending.RELEASED));
    assertForgotten(1);
    var stranger =
        new Presentation(slot(6), Hash.ZERO, SealCheck.CONTRADICTS, new Presentation.Ask());
    assertThat(present(stranger)).contains(new SlotState.Forgotten());

    settle(Settlement.ofForgotten(slot(1), Ending.EXECUTED));
    settle(Settlement.ofForgotten(slot(5), Ending.EXECUTED));
    settle(Settlement.ofForgotten(slot(2), Ending.REJECTED));
    settle(Settlement.ofForgotten(slot(3), Ending.RELEASED));
    settle(Settlement.ofForgotten(slot(1), Ending.RELEASED));
    startColdOn(group.copy(outside));
    assertThat(claim(1)).contains(new SlotState.Settled(Fate.EXECUTED));
    assertThat(claim(5)).contains(new SlotState.Settled(Fate.EXECUTED));
    assertThat(claim(2)).contains(new SlotState.Settled(Fate.REJECTED));
    MemoryGroup freed = group.copy(outside);
    assertThat(claim(3)).isEqualTo(GRANTED);
    settle(Settlement.ofForgotten(slot(3), Ending.RELEASED));
    assertThat(heldAttempt(3)).isNotEqualTo(AttemptNumber.FORGOTTEN.bits());
    pause();

    for (MemoryGroup again : List.of(freed, old)) {
      startColdOn(again);
      assertRolledBack();
      resume();
      assertForgotten(3);
    }
  }

  @Test
  void anAttemptThatWasHeldInTheCopyIsNeitherSentAgainNorCalledRejected() {
    List.of(1, 2, 3).forEach(slot -> assertThat(claim(slot)).isEqualTo(GRANTED));
    long first = heldAttempt(1);
    assertThat(share(2, heldAttempt(2))).isTrue();
    MemoryGroup old = group.copy(outside);
    settle(new Settlement(slot(1), first, Ending.RELEASED));
    assertThat(claim(1)).isEqualTo(GRANTED);
    startColdOn(old);
    resume();

    assertThat(share(1, first)).isFalse();
    assertThat(share(2, heldAttempt(2))).isFalse();
    settle(new Settlement(slot(1), first, Ending.REJECTED));
    assertForgotten(1);
    var listed = new CompletableFuture<Optional<List<OpenClaim>>>();
    gateway.doubts(0, new DoubtQuery(List.of(), slot(2), 10), listed::complete);
    assertThat(clock.await(listed).orElseThrow()).hasSize(2).allMatch(OpenClaim::isForgotten);
    settle(Settlement.ofForgotten(slot(2), Ending.RELEASED));
    assertThat(share(2, heldAttempt(2))).isTrue();
    settle(Settlement.ofForgotten(slot(3), Ending.EXECUTED));
    assertThat(claim(3)).contains(new SlotState.Settled(Fate.EXECUTED));

    settle(Settlement.ofForgotten(slot(1), Ending.RELEASED));
    assertThat(claim(1)).isEqualTo(GRANTED);
    assertThat(share(1, heldAttempt(1))).isTrue();
  }

  @Test
  void aServingShardIsBarredOnlyByAnOrderThatSaysSo() {
    var http = new SimulatedHttp(network);
    new ShardRoutes(leader(), () -> 1).addTo(http.listen("ledger-a", shardLoop));
    Consumer<String> order =
        more -> {
          byte[] body = ("{\"reserved_windows\": [1]" + more + "}").getBytes(UTF_8);
          http.client("admin", outside)
              .send(
                  Request.post(
                      URI.create("http://ledger-a"),
                      ShardState.RESUME_PATH,
                      body,
                      Duration.ofSeconds(1)),
                  _ -> {});
          pause();
        };
    order.accept("");
    assertThat(claim(1)).isEqualTo(GRANTED);
    order.accept(", \"even_if_serving\": true");
    assertForgotten(2);
    assertThat(claim(LATER_SLOT)).isEqualTo(GRANTED);
  }

  @Test
  void aColdLeaderThatOneWatchDoesNotListHandsOverToAReplicaThatItDoes() {
    listedByWatches.put("west", List.of("ledger-c"));
    startColdOn(group.copy(outside));

    assertThat(ledgers.values()).allMatch(ledger -> ledger.health().ready());
    assertThat(leader().replica().leader()).contains("ledger-c");
    assertThat(claim(1)).isEqualTo(GRANTED);
  }

  @Test
  void aLeaderThatWasFrozenGivesItsCallersTimeToReachItAgain() {
    shardLoop.pause();
    network.setReachable((from, to) -> !(pinned.contains(from) && to.equals("ledger-a")));
    pause();
    shardLoop.resume();
    clock.runFor(Duration.ofSeconds(3));
    assertThat(leader().health().leader()).isTrue();
    pause();
    assertThat(leader().health().leader()).isFalse();
  }

  @Test
  void aLeaderThatNoGatewayCanReachHandsOver() {
    network.setReachable(
        (from, to) -> !List.of(from, to).containsAll(List.of("gateway", "ledger-a")));
    look(1);
    look(1);

    assertThat(claim(1)).isEqualTo(GRANTED);
  }

  @Test
  void aLeaderKeepsTheLeadWhileNoOtherReplicaHearsAWatchEither() {
    down.addAll(pinned);
    startColdOn(group.copy(outside));
    for (int turn = 0; turn < 5; turn++) {
      pause();
      assertThat(leader().health().leader()).isTrue();
    }
  }

  @Test
  void aReturnThatTheLastReleaseRecordedIsInDoubtAfterAResumptionToo() {
    assertThat(claim(1)).isEqualTo(GRANTED);
    settle(new Settlement(slot(1), heldAttempt(1), Ending.EXECUTED));
    MemoryGroup old = group.copy(outside);
    assertThat(claim(2)).isEqualTo(GRANTED);
    startColdOn(old);
    byte[] word = new Encoder().u8(Wire.VERSION).put(slot(1)).bool(true).toArray();
    byte[] entry = Command.join(List.of(new Command(Command.Type.UNNUMBERED_RETURN, word)));
    shardLoop.execute(() -> leader().replica().submit(entry));
    assertRolledBack();

    resume();

    var reports = new CompletableFuture<Optional<List<PaymentReport>>>();
    gateway.outcomes(0, List.of(new OutcomeQuery(slot(1), Optional.empty())), reports::complete);
    assertThat(clock.await(reports).orElseThrow())
        .containsExactly(PaymentReport.of(PaymentOutcome.IN_DOUBT));
  }

  @Test
  void aDoubtIsInTheFirstListAfterAColdStart() {
    assertThat(claim(1)).isEqualTo(GRANTED);
    pause();

    start(group.copy(outside));
    assertThat(clock.runUntil(() -> leader().health().ready(), Duration.ofSeconds(4))).isTrue();

    var listed = new CompletableFuture<Optional<List<OpenClaim>>>();
    gateway.doubts(0, new DoubtQuery(List.of(), slot(0), 10), listed::complete);
    assertThat(clock.await(listed).orElseThrow()).map(OpenClaim::slot).containsExactly(slot(1));
  }

  @Test
  void aBackupIsNotClearedWithoutAWitnessThatHasBeenUnpinnedSince() {
    down.add("west");
    pause();
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    pinned.remove("east");
    pause();

    restored.add(REPLICAS.getFirst());
    start(old);
    down.clear();
    assertRolledBack();

    resume();
    assertForgotten(1);
    assertThat(claim(LATER_SLOT)).isEqualTo(GRANTED);
  }

  @Test
  void aBackupThatLostNothingServesAndIsThenLikeAnyDisk() {
    restored.addAll(REPLICAS);
    startColdOn(group.copy(outside));
    assertThat(claim(1)).isEqualTo(GRANTED);

    pinned.remove("east");
    group.elect("ledger-c");
    pause();

    assertThat(claim(2)).isEqualTo(GRANTED);
  }

  @Test
  void aBackupFromBeforeTheFirstWitnessTakesNoEmptyWatchForANewOne() {
    down.addAll(pinned);
    startColdOn(new MemoryGroup(outside));
    MemoryGroup neverWitnessed = group.copy(outside);
    down.clear();
    pinned.forEach(watch -> startWatch(watch, new MemoryDirectory()));
    pause();
    assertThat(claim(1)).isEqualTo(GRANTED);

    restored.add(REPLICAS.getFirst());
    start(neverWitnessed);
    pinned.forEach(watch -> startWatch(watch, new MemoryDirectory()));
    assertWaitingFor("lost their disks");
    restored.clear();
    startColdOn(group.copy(outside));
    assertWaitingFor("lost their disks");

    resume();
    assertForgotten(1);
    assertThat(claim(LATER_SLOT)).isEqualTo(GRANTED);
  }

  /** Expected to fail: every disk is as it was after an honest stop, so nothing can tell. */
  @Test
  void aShardThatGoesBackToSnapshotsWithAllOfItsWatchesGrantsNothingAgain() {
    MemoryGroup old = group.copy(outside);
    var oldDisks = new HashMap<String, MemoryDirectory>();
    pinned.forEach(watch -> oldDisks.put(watch, snapshotOf(disk(watch))));
    assertThat(claim(1)).isEqualTo(GRANTED);

    start(old);
    oldDisks.forEach(this::startWatch);
    pause();

    Optional<SlotState> again = claim(1);
    assertThatThrownBy(() -> assertThat(again).isNotEqualTo(GRANTED))
        .as("a known issue; once it is fixed, assert this directly")
        .isInstanceOf(AssertionError.class);
  }

  /** Expected to fail: a snapshot cannot tell this from an unpinning that vouches for its disks. */
  @Test
  void norDoesOneWhoseOnlyWitnessHasBeenUnpinned() {
    down.add("west");
    pause();
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    pinned.remove("east");
    pause();

    start(old);
    down.clear();
    pause();

    assertThat(claim(1)).as("a known issue; once it is fixed, expect no grant").isEqualTo(GRANTED);
  }

  private static MemoryDirectory snapshotOf(MemoryDirectory disk) {
    var copy = new MemoryDirectory();
    for (String name : disk.names()) {
      AppendFile file = disk.open(name);
      copy.open(name).appendAll(file.readAll(0, file.size()));
    }
    return copy;
  }

  private void cutTheWatchesOffAsItOpens() {
    while (leader().shardState().orElse(null) != ShardState.SERVING) {
      clock.runFor(Duration.ofNanos(50_000));
    }
    down.addAll(pinned);
  }

  /** A copy of the group gets further, as the others do while their leader is frozen. */
  private void goOnElsewhereWitnessedBy(String watch) {
    SimulatedLoop loop = clock.newLoop();
    var shard =
        new MemoryShard(loop, network, group.copy(loop), () -> List.of(watch), BOARD, random);
    var other = new Ledger(new Ledger.Shard(0, 1), shard.worldOf("ledger-d", new Metrics()));
    listedByWatches.put(watch, List.of("ledger-d"));
    pause();
    assertThat(other.shardState()).contains(ShardState.SERVING);
    loop.crash();
    network.detach("ledger-d");
    listedByWatches.clear();
  }

  private void restart(String replica) {
    Objects.requireNonNull(ledgers.get(replica)).close();
    startReplica(replica);
  }

  private boolean share(long slot, long attempt) {
    var shared = new CompletableFuture<Boolean>();
    gateway.share(new HeldAttempt(slot(slot), attempt), shared::complete);
    return clock.await(shared);
  }

  private void assertRolledBack() {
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

  private void assertWaitingFor(String words) {
    pause();
    assertThat(claim(1)).isEmpty();
    assertThat(ledgers.values()).noneMatch(ledger -> ledger.health().ready());
    assertThat(leader().shardState()).contains(ShardState.WAITING);
    assertThat(leader().health().detail()).contains(words, "--force");
  }

  private void assertForgotten(int slot) {
    for (Optional<SlotState> state :
        List.of(claim(slot), present(slot, new Presentation.Cancel()))) {
      assertThat(state).contains(new SlotState.Forgotten());
    }
  }

  private void resume() {
    var done = new CompletableFuture<Boolean>();
    shardLoop.execute(() -> leader().resume(List.of(1L), 0, done::complete));
    assertThat(clock.await(done)).isTrue();
    pause();
  }

  private void startColdOn(MemoryGroup copied) {
    start(copied);
    pause();
  }

  private void start(MemoryGroup copied) {
    shardLoop.crash();
    REPLICAS.forEach(network::detach);
    shardLoop = clock.newLoop();
    group = copied.copy(shardLoop);
    REPLICAS.forEach(this::startReplica);
  }

  private void startReplica(String name) {
    var readings = new Metrics();
    metrics.put(name, readings);
    var world =
        new MemoryShard(shardLoop, network, group, () -> List.copyOf(pinned), BOARD, random)
            .worldOf(name, readings);
    ledgers.put(name, new Ledger(new Ledger.Shard(0, 1), world, restored.contains(name)));
  }

  private void startWatch(String name, MemoryDirectory disk) {
    SimulatedLoop loop = clock.newLoop();
    Optional.ofNullable(watches.put(name, loop)).ifPresent(SimulatedLoop::crash);
    disks.put(name, disk);
    var world = new Witness.World(loop, network.attach(name, Role.WATCH), disk::open, loop);
    var _ = new Witness(world, 0, () -> listedByWatches.getOrDefault(name, REPLICAS));
  }

  private MemoryDirectory disk(String watch) {
    return Objects.requireNonNull(disks.get(watch));
  }

  private Ledger leader() {
    return Objects.requireNonNull(ledgers.get(REPLICAS.getFirst()));
  }

  private void pause() {
    clock.runFor(Duration.ofSeconds(4));
  }

  private long heldAttempt(long slot) {
    return ((SlotState.Held) look(slot).orElseThrow()).claim().attempt();
  }

  private Optional<SlotState> claim(long slot) {
    return present(slot, new Presentation.Claim("bank-0", random.nextLong()));
  }

  private Optional<SlotState> present(long slot, Presentation.Intent intent) {
    return present(
        new Presentation(slot(slot), new Hash(1, slot, 0, 0), SealCheck.MATCHES, intent));
  }

  private Optional<SlotState> present(Presentation presentation) {
    var states = new CompletableFuture<Optional<List<SlotState>>>();
    var bundle = new Bundle(List.of(presentation), new byte[20]);
    gateway.present(0, List.of(bundle), (reply, _) -> states.complete(reply));
    return clock.await(states).map(List::getFirst);
  }

  private Optional<SlotState> look(long slot) {
    var state = new CompletableFuture<Optional<SlotState>>();
    gateway.look(slot(slot), state::complete);
    return clock.await(state);
  }

  private void settle(Settlement settlement) {
    var done = new CompletableFuture<Boolean>();
    gateway.settle(0, Settlements.of(settlement), done::complete);
    assertThat(clock.await(done)).isTrue();
  }

  private static SlotId slot(long number) {
    return new SlotId(0, number);
  }
}
