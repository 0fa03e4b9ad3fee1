package org.tallyway.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.control.Freeze;
import org.tallyway.ledgerapi.DoubtQuery;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.ledgerapi.OutcomeQuery;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.ledgerapi.ShardState;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.http.Request;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Presentation.SealCheck;
import org.tallyway.spend.Settlement;
import org.tallyway.spend.Settlement.Ending;
import org.tallyway.spend.SlotState;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.SimulatedHttp;
import org.tallyway.testkit.replication.MemoryGroup;

/** What the witnesses guard against, before the board keeps marks and after. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class RollbackTest extends WitnessedShard {
  RollbackTest(boolean boardKeepsMarks) {
    super(boardKeepsMarks);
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
  void oldDisksConfirmNoFreezeSinceTheNewerOnesWouldLackIt() {
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    startColdOn(old);
    assertRolledBack();

    assertThat(freeze()).isEmpty();
    assertThat(freeze()).as("a repeat").isEmpty();
  }

  @Test
  void aCopyThatLacksAConfirmedFreezeGrantsNothing() {
    MemoryGroup old = group.copy(outside);
    assertThat(freeze()).isPresent();
    start(old);

    assertRolledBack();
  }

  private Optional<ShardFreezes> freeze() {
    var answer = new CompletableFuture<Optional<ShardFreezes>>();
    var freezes = Freezes.of(new Freeze("f", "", "why", "ann", 1, 0));
    gateway.freezes(
        0, new ShardFreezes.Offer(freezes, ShardFreezes.Lack.NONE, "f"), answer::complete);
    return clock.await(answer);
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
  void aGrantIsOnAWatchesDiskBeforeItLeaves() {
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    start(old);
    pinned.forEach(watch -> startWatch(watch, disk(watch).afterCrash()));
    assertRolledBack();
  }

  @Test
  void aGrantThatIsHeldUpLeavesWhenEnoughWatchesReturn() {
    down.addAll(pinned);
    keepTheBoardFromRecording();
    outside.schedule(Duration.ofMillis(500), () -> down.removeAll(enoughWatches()));
    assertThat(claim(1)).isEqualTo(GRANTED);
    assertThat(down).doesNotContainAnyElementsOf(enoughWatches());
  }

  /** The fewest whose word lets a grant leave with no new mark on the board. */
  private List<String> enoughWatches() {
    return board.keepsMarks ? List.of("east", "west") : List.of("west");
  }

  @Test
  void noResendLeavesUnwitnessed() {
    assertThat(claim(1)).isEqualTo(GRANTED);
    long held = heldAttempt(1);
    pause();
    down.addAll(pinned);
    keepTheBoardFromRecording();
    assertThat(share(1, held)).isFalse();
    down.clear();
    pause();
    assertThat(share(1, held)).isTrue();
  }

  @Test
  void aLeaderThatWakesAmongReplicasOnOldDisksHearsEveryWatchFirst() {
    down.addAll(List.of("west", "ledger-a", "ledger-b", "ledger-c"));
    goOnElsewhereWitnessedByEast();
    down.clear();
    down.add("east");
    restart("ledger-b");
    restart("ledger-c");

    assertThat(claim(1)).isEmpty();
    assertFoundOutByTheBoardOrWaitingFor("east");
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
  void aColdShardWaitsForEveryWitnessSinceOneAloneMayHaveSeenTheEnd() {
    MemoryGroup old = group.copy(outside);
    down.add("west");
    assertThat(claim(1)).isEqualTo(GRANTED);
    pause();
    down.add("east");
    start(old);
    down.remove("west");
    assertFoundOutByTheBoardOrWaitingFor("east");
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
    assertFoundOutByTheBoardOrWaitingFor("lost their disks");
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
  void failoversAndRestartsOneAtATimeTakeNoTime() {
    down.addAll(pinned);
    down.removeAll(enoughWatches());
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
    keepTheBoardFromRecording();
    settle(new Settlement(slot(2), heldAttempt(2), Ending.REJECTED));
    var rival = new Presentation(slot(3), Hash.ZERO, SealCheck.NOT_MADE, new Presentation.Ask());
    assertThat(present(1, new Presentation.Cancel())).isEqualTo(UNWITNESSED);
    pause();
    assertThat(claim(1)).isEqualTo(UNWITNESSED);
    assertThat(look(1)).isEqualTo(UNWITNESSED);
    assertThat(claim(2)).isEqualTo(UNWITNESSED);
    assertThat(present(rival)).isEqualTo(UNWITNESSED);
    assertThat(claim(4)).isEmpty();

    down.removeAll(enoughWatches());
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
  void aBarredSlotThatTheLogAsksAfterIsListedOnceUntilItsRuling() {
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    startColdOn(old);
    resume();

    gateway.unattended(0, List.of(slot(2), slot(3), slot(4), slot(LATER_SLOT)), _ -> {});
    pause();
    assertThat(doubtsFrom(0)).containsExactly(slot(2), slot(3), slot(4));
    assertThat(doubtsFrom(3)).containsExactly(slot(3), slot(4));

    assertForgotten(2);
    settle(Settlement.ofForgotten(slot(3), Ending.RELEASED));
    pause();
    assertThat(doubtsFrom(0)).containsExactly(slot(2), slot(4));
  }

  @Test
  void aRulingEndsAForgottenCancellationAsCancelledWhateverTheCopyHeld() {
    assertThat(claim(2)).isEqualTo(GRANTED);
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    startColdOn(old);
    resume();
    assertForgotten(3);
    assertThat(claim(LATER_SLOT)).isEqualTo(GRANTED);

    for (long number : List.of(2L, 3L, 4L, LATER_SLOT)) {
      settle(Settlement.ofForgottenCancellation(slot(number)));
    }
    pause();

    assertThat(List.of(look(2), look(3), look(4))).containsOnly(CANCELLED);
    assertThat(look(LATER_SLOT).orElseThrow()).isInstanceOf(SlotState.Held.class);
  }

  private List<SlotId> doubtsFrom(long first) {
    var listed = new CompletableFuture<Optional<List<OpenClaim>>>();
    gateway.doubts(0, new DoubtQuery(List.of(), slot(first), 10), listed::complete);
    List<OpenClaim> doubts = clock.await(listed).orElseThrow();
    assertThat(doubts).allMatch(OpenClaim::isForgotten);
    return doubts.stream().map(OpenClaim::slot).toList();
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
    if (board.keepsMarks) {
      assertRolledBack();
      awaitStillness();
      order.accept(", \"still_since\": \"earlier\"");
      assertRolledBack();
      order.accept("");
    }
    assertForgotten(2);
    assertThat(claim(LATER_SLOT + 1).isPresent())
        .as("only the board can show that it has lost no freeze")
        .isEqualTo(board.keepsMarks);
    gateway.freezes(
        0, new ShardFreezes.Offer(Freezes.NONE, ShardFreezes.Lack.RESUMED, ""), _ -> {});
    pause();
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
        .containsExactly(PaymentReport.of(PaymentOutcome.UNKNOWN));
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
  void unpinningTheOnlyWatchThatSawAGrantClearsNoColdShard() {
    down.add("west");
    pause();
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    pinned.remove("east");
    pause();

    start(old);
    down.clear();
    pause();

    assertFoundOutByTheBoardOrWaitingFor("east");
  }

  @Test
  void aSoleWitnessThatSyncsInTwoSecondsLetsAGrantLeave() {
    down.add("west");
    syncs.put("east", Duration.ofSeconds(2));
    for (int slot = 0; slot < 3; slot++) {
      assertThat(claim(slot)).isEqualTo(GRANTED);
    }
    assertThat(leader().health().concerns()).noneMatch(concern -> concern.contains("witness"));
  }

  @Test
  void aWitnessWhoseDiskHangsHoldsUpNoCancellationAndIsNamed() {
    syncs.put("east", Duration.ofHours(1));
    present(1, new Presentation.Cancel());
    pause();

    assertThat(look(1)).isEqualTo(CANCELLED);
    assertThat(leader().health().concerns()).singleElement().asString().contains("east", "disk");
  }

  /** It makes no block, and takes too few notes to stand in for a watch. */
  private void keepTheBoardFromRecording() {
    if (board.keepsMarks) {
      board.unanswered.addAll(REPLICAS);
      down.addAll(MemoryBoard.NAMES.subList(0, 3));
    }
  }

  private void assertFoundOutByTheBoardOrWaitingFor(String words) {
    if (board.keepsMarks) {
      assertRolledBack();
    } else {
      assertWaitingFor(words);
    }
  }
}
