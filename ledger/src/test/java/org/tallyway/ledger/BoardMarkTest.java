package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.control.Freeze;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.ledgerapi.ShardState;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.SlotState;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.replication.MemoryGroup;

/** A shard whose board keeps its mark. */
class BoardMarkTest extends WitnessedShard {
  BoardMarkTest() {
    super(true);
  }

  @Test
  void aShardThatMayHaveBeenReplacedAnswersNothingUntilTheBoardHasSpoken() {
    assertThat(claim(1)).isEqualTo(GRANTED);

    group.setMayBeReplaced(true);
    assertThat(claim(1)).isEmpty();

    group.setMayBeReplaced(false);
    assertThat(claim(1).orElseThrow()).isInstanceOf(SlotState.Held.class);
  }

  @Test
  void aShardThatGoesBackToSnapshotsWithAllOfItsWatchesGrantsNothingAgain() {
    Runnable putBack = snapshotOfTheSite();
    assertThat(claim(1)).isEqualTo(GRANTED);
    clock.runFor(Duration.ofMillis(1200));

    putBack.run();
    assertRolledBack();

    resume();
    assertForgotten(1);
    assertThat(claim(LATER_SLOT)).isEqualTo(GRANTED);
  }

  @Test
  void aShardThatGoesBackAfterItsOnlyWitnessWasUnpinnedGrantsNothingAgain() {
    down.add("west");
    pause();
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    pinned.remove("east");
    pause();

    start(old);
    down.clear();
    assertRolledBack();
  }

  @Test
  void aSnapshotOfAStoppedSiteIsKnownForOldAsSoonAsTheShardHasOpenedAgain() {
    Runnable putBack = snapshotOfTheSite();
    putBack.run();
    cutTheWatchesOffAsItOpens();

    putBack.run();
    down.clear();
    assertRolledBack();
  }

  @Test
  void theNewerDisksServeAgainAfterTheBoardHasStoppedTheOldOnes() {
    Runnable putOldBack = snapshotOfTheSite();
    assertThat(claim(1)).isEqualTo(GRANTED);
    pause();
    Runnable putNewerBack = snapshotOfTheSite();
    putOldBack.run();
    assertRolledBack();

    putNewerBack.run();
    pause();
    assertThat(claim(1).orElseThrow()).isInstanceOf(SlotState.Held.class);
    assertThat(claim(2)).isEqualTo(GRANTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void offersOfFreezesDoNotCarryAnOldCopyPastItsMarks(boolean areNews) {
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    pause();
    down.addAll(MemoryBoard.NAMES);
    down.addAll(pinned);
    start(old);
    for (int i = 0; i < 20; i++) {
      Freezes offered =
          areNews ? Freezes.of(new Freeze("f" + i, "bank-1", "why", "ann", 1, 0)) : Freezes.NONE;
      gateway.freezes(0, new ShardFreezes.Offer(offered, ShardFreezes.Lack.NONE, ""), _ -> {});
      clock.runFor(Duration.ofMillis(500));
    }

    down.clear();
    assertRolledBack();
  }

  @Test
  void aWatchStillFindsOutARollbackThatTheBoardHasNotHeardOf() {
    Runnable forget = makeTheBoardForget();
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);

    start(old);
    forget.run();
    assertRolledBack();
  }

  @Test
  void aWatchThatIsMerelySlowToStartIsHeardBeforeTheBoardStandsIn() {
    Runnable forget = makeTheBoardForget();
    MemoryGroup old = group.copy(outside);
    grantThatOnlyEastRemembers(1);
    start(old);
    forget.run();
    down.add("east");
    clock.runFor(Duration.ofSeconds(30));
    down.remove("west");
    clock.runFor(Duration.ofSeconds(3));
    assertThat(leader().shardState()).contains(ShardState.WAITING);

    down.clear();
    assertRolledBack();
  }

  @Test
  void aShardThatHasOvertakenTheMarkOfAWatchThatWasPassedOverIsStillFoundOut() {
    Runnable forget = makeTheBoardForget();
    MemoryGroup old = group.copy(outside);
    grantThatOnlyEastRemembers(1);
    start(old);
    forget.run();
    down.clear();
    down.add("east");
    clock.runFor(Duration.ofSeconds(6));
    for (int slot = 10; slot < 30; slot++) {
      assertThat(claim(slot)).isEqualTo(GRANTED);
    }

    down.clear();
    assertRolledBack();
  }

  /** Five notes let a grant leave, and renew no lease. */
  @Test
  void grantsEndOneLeaseAfterTheBoardLastRenewedItWhoeverLeads() {
    clock.runFor(Duration.ofSeconds(2));
    assertThat(claim(99)).isEqualTo(GRANTED);
    board.unanswered.addAll(REPLICAS);
    down.addAll(MemoryBoard.NAMES.subList(0, 2));
    long cutAt = clock.nanoTime();
    int slot = 0;
    while (clock.nanoTime() - cutAt < Lease.LENGTH.minusSeconds(2).toNanos()) {
      group.elect(REPLICAS.get((slot + 1) % 3));
      restart(REPLICAS.get(slot % 3));
      assertThat(claim(slot++)).isEqualTo(GRANTED);
      clock.runFor(Duration.ofMillis(500));
    }
    clock.runFor(Lease.LENGTH.minusNanos(clock.nanoTime() - cutAt));
    group.elect(REPLICAS.get((slot + 1) % 3));

    assertThat(claim(100)).isEmpty();
    assertThat(look(100)).as("no claim is made in vain").contains(new SlotState.Open());
    assertThat(present(101, new Presentation.Cancel())).isEqualTo(UNWITNESSED);
    pause();
    assertThat(look(101)).isEqualTo(UNWITNESSED);
    assertThat(ledgers.values().stream().flatMap(ledger -> ledger.health().concerns().stream()))
        .anyMatch(concern -> concern.contains("has not reached the board"));

    down.clear();
    board.unanswered.clear();
    clock.runFor(Duration.ofSeconds(4));
    assertThat(claim(100)).isEqualTo(GRANTED);
    assertThat(look(101)).isEqualTo(CANCELLED);
  }

  @Test
  void aColdShardWaitsForTheBoard() {
    down.addAll(MemoryBoard.NAMES.subList(3, 7));
    startColdOn(group.copy(outside));
    assertThat(claim(1)).isEmpty();
    assertThat(leader().health().detail()).contains("The board must be running");

    down.remove("board-3");
    pause();
    assertThat(claim(1)).isEqualTo(GRANTED);
  }

  @Test
  void aBoardThatIsSlowToTakeMarksMovesNoLead() {
    assertThat(claim(1)).isEqualTo(GRANTED);
    board.behindUntil = clock.nanoTime() + Duration.ofSeconds(20).toNanos();

    assertThat(leadersDuring(25)).hasSize(1);
    assertThat(claim(2)).isEqualTo(GRANTED);
  }

  @Test
  void aBoardThatIsSlowToTakeMarksStopsNoPayment() {
    assertThat(claim(1)).isEqualTo(GRANTED);
    board.behindUntil = clock.nanoTime() + Duration.ofSeconds(28).toNanos();
    clock.runFor(Duration.ofSeconds(16));

    assertThat(claim(2)).isEqualTo(GRANTED);
  }

  /** Those that answer this leader may be liars. */
  @Test
  void aLeaderWhoseMarkIsAnsweredAndNeverTakenHandsOverInTheEnd() {
    assertThat(claim(1)).isEqualTo(GRANTED);
    board.behindUntil = Long.MAX_VALUE;

    assertThat(leadersDuring(40)).hasSizeGreaterThan(1);
  }

  private Set<String> leadersDuring(int seconds) {
    Set<String> seen = new HashSet<>();
    for (int second = 0; second < seconds; second++) {
      leader().replica().leader().ifPresent(seen::add);
      clock.runFor(Duration.ofSeconds(1));
    }
    return seen;
  }

  @Test
  void aLeaderThatCannotReachTheBoardHandsOverBeforeAnyClaimFails() {
    network.setReachable((from, to) -> !(to.startsWith("board") && !from.equals("ledger-c")));
    for (int slot = 0; slot < 40; slot++) {
      assertThat(claim(slot)).isEqualTo(GRANTED);
      clock.runFor(Duration.ofSeconds(1));
    }
    assertThat(leader().replica().leader()).contains("ledger-c");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gone", "emptied", "unpinned"})
  void oneLostWatchKeepsNoColdShardWaiting(String fate) {
    assertThat(claim(1)).isEqualTo(GRANTED);
    start(group.copy(outside));
    loseEast(fate);
    clock.runFor(Duration.ofSeconds(6));

    assertThat(claim(1).orElseThrow()).isInstanceOf(SlotState.Held.class);
    assertThat(claim(2)).isEqualTo(GRANTED);
  }

  /** East alone remembers the grants. The board's last mark is past the first one only. */
  @ParameterizedTest
  @ValueSource(strings = {"gone", "emptied", "unpinned"})
  void aLostWatchHidesNoCopyFromBeforeTheLastLease(String fate) {
    down.add("west");
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    clock.runFor(Duration.ofMillis(500));
    Runnable forget = makeTheBoardForget();
    grantThatOnlyEastRemembers(2);

    start(old);
    forget.run();
    down.addAll(MemoryBoard.NAMES);
    down.remove("west");
    loseEast(fate);
    clock.runFor(Duration.ofSeconds(30));
    assertThat(claim(1)).as("while the board is away").isEmpty();
    down.removeAll(MemoryBoard.NAMES);
    assertRolledBack();
  }

  @Test
  void aWatchOfSeveralProcessesIsOneWatch() {
    pinned.add("east-part-1");
    startWatch("east-part-1", new MemoryDirectory());
    pause();
    down.addAll(List.of("east", "east-part-1"));
    startColdOn(group.copy(outside));
    pause();

    assertThat(claim(1)).isEqualTo(GRANTED);
  }

  @Test
  void aGrantThatOneWatchAloneHasSeenIsOnTheBoardWithinHalfASecond() {
    down.add("west");
    int writes = board.writes;
    clock.runUntil(() -> board.writes > writes, Duration.ofSeconds(2));
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    clock.runFor(Duration.ofMillis(500));

    start(old);
    startWatch("east", new MemoryDirectory());
    down.clear();
    assertRolledBack();
  }

  @Test
  void theBoardStandsInForNoSecondWatch() {
    start(group.copy(outside));
    down.add("east");
    startWatch("west", new MemoryDirectory());
    clock.runFor(Duration.ofSeconds(30));

    assertWaitingFor("east");
  }

  @Test
  void theBoardStandsInForNoWatchOfAShardThatCameFromABackup() {
    restored.addAll(REPLICAS);
    start(group.copy(outside));
    down.add("east");
    clock.runFor(Duration.ofSeconds(30));

    assertWaitingFor("east");
  }

  @Test
  void aResumptionThatTheBoardNeverRecordedIsVoid() {
    MemoryGroup before = group.copy(outside);
    down.addAll(MemoryBoard.NAMES);
    down.add("east");
    resume();
    start(group.copy(outside));
    down.removeAll(MemoryBoard.NAMES);
    clock.runFor(Duration.ofSeconds(30));
    assertRolledBack();

    down.clear();
    resume();
    startColdOn(before);
    assertRolledBack();
  }

  @Test
  void aGrantThatNoWatchWitnessesIsOnTheBoardBeforeItLeaves() {
    Runnable putBack = snapshotOfTheSite();
    down.addAll(pinned);
    clock.runFor(Duration.ofSeconds(11));
    assertThat(claim(1)).isEqualTo(GRANTED);
    assertThat(leader().health().concerns())
        .anyMatch(concern -> concern.contains("No pinned watch"));

    putBack.run();
    down.clear();
    assertRolledBack();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 60})
  void aSlowWitnessOnlyDelaysGrants(int syncSeconds) {
    down.add("west");
    syncs.put("east", Duration.ofSeconds(syncSeconds));
    for (int slot = 0; slot < 40; slot++) {
      assertThat(claim(slot)).isEqualTo(GRANTED);
    }
    pause();

    assertThat(leader().health().concerns().stream().anyMatch(each -> each.startsWith("east")))
        .isEqualTo(syncSeconds > 2);
  }

  @Test
  void whileItsWitnessesKeepUpAShardWritesOnceASecond() {
    int before = board.writes;
    for (int slot = 0; slot < 1000; slot++) {
      assertThat(claim(slot)).isEqualTo(GRANTED);
      clock.runFor(Duration.ofMillis(9));
    }

    assertThat(board.writes - before).isBetween(8, 11);
  }

  @Test
  void aServingShardBeginsToRecordWhenTheBoardsLevelRises() {
    var early = new WitnessedShard(false) {};
    Runnable putBack = early.snapshotOfTheSite();
    assertThat(early.claim(1)).isEqualTo(GRANTED);
    early.board.keepsMarks = true;
    early.pause();

    putBack.run();
    early.assertRolledBack();
  }
}
