package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.ledger.MemoryBoard.NAMES;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Presentation.SealCheck;
import org.tallyway.spend.SlotState;
import org.tallyway.testkit.MemoryDirectory;

/** A stream of claims beside watches and board nodes that are 30 ms away, there and back. */
class FarWitnessesTest extends WitnessedShard {
  private final Map<String, Duration> distances = new HashMap<>();
  private long nextSlot;

  FarWitnessesTest() {
    super(true);
    network.setLinkDelay(
        (from, to) ->
            distances.getOrDefault(from, distances.getOrDefault(to, Duration.ZERO)).dividedBy(2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"watches", "board", "both"})
  void aGrantWaitsForOneRoundTripAndNotBehindTheLast(String far) {
    moveAway(far.equals("board") ? List.of() : List.copyOf(pinned));
    moveAway(far.equals("watches") ? List.of() : NAMES);
    settleDown();

    LongSummaryStatistics waits = waitsInMillis(500);
    assertThat(waits.getCount()).isEqualTo(500);
    assertThat(waits.getAverage()).isLessThan(35);
    assertThat(waits.getMax()).isLessThan(45);
  }

  @Test
  void aThirdThatIsLostAndComesBackHoldsNoGrant() {
    pinned.add("north");
    startWatch("north", new MemoryDirectory());
    moveAway(List.copyOf(pinned));
    moveAway(NAMES);
    settleDown();

    outside.schedule(Duration.ofSeconds(1), () -> down.add("west"));
    outside.schedule(Duration.ofSeconds(1), () -> down.addAll(NAMES.subList(0, 3)));
    outside.schedule(Duration.ofSeconds(6), down::clear);
    LongSummaryStatistics waits = waitsInMillis(2000);

    assertThat(waits.getCount()).isEqualTo(2000);
    assertThat(waits.getMax()).isLessThan(45);
  }

  @Test
  void slowDisksThatAreNearGetOneMarkAtATime() {
    pinned.forEach(watch -> syncs.put(watch, Duration.ofMillis(30)));
    board.sync = Duration.ofMillis(30);
    settleDown();

    int before = board.noteCalls;
    long began = clock.nanoTime();
    assertThat(waitsInMillis(500).getCount()).isEqualTo(500);
    long syncsInThatTime = (clock.nanoTime() - began) / board.sync.toNanos();
    assertThat((long) board.noteCalls - before).isLessThan(syncsInThatTime * NAMES.size());
  }

  @Test
  void howeverManyRoundsThereAreANodeGetsANoteOnlyEveryFiveMilliseconds() {
    settleDown();
    int before = board.noteCalls;
    for (int i = 0; i < 1000; i++) {
      claimInBackground(_ -> {});
      clock.runFor(Duration.ofMillis(1));
    }

    assertThat(board.noteCalls - before).isLessThanOrEqualTo(203 * NAMES.size());
  }

  @Test
  void roundsThatComeInShortBurstsWaitForNoMark() {
    settleDown();
    var waits = new ArrayList<Long>();
    for (int i = 0; i < 200; i++) {
      claimInBackground(waits::add);
      clock.runFor(Duration.ofMillis(i % 2 == 0 ? 2 : 10));
    }

    assertThat(waits).hasSize(200).filteredOn(nanos -> nanos > 2_000_000).isEmpty();
  }

  @Test
  void aFarNodeSyncsTheNotesThatGatherTogether() {
    moveAway(NAMES);
    settleDown();
    board.sync = Duration.ofMillis(20);

    assertThat(waitsInMillis(500).getMax()).isLessThan(90);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 17, 40, 41, 42, 43, 99})
  void aSnapshotFromJustBeforeTheLastGrantIsFoundOut(int claimsBefore) {
    moveAway(List.copyOf(pinned));
    moveAway(NAMES);
    settleDown();
    board.unanswered.addAll(REPLICAS);
    for (int i = 0; i < claimsBefore; i++) {
      claimInBackground(_ -> {});
      clock.runFor(Duration.ofMillis(3));
    }
    Runnable putBack = snapshotOfTheSite();
    assertThat(claim(nextSlot)).isEqualTo(GRANTED);

    NAMES.forEach(network::loseRequestsTo);
    putBack.run();
    board.disks.replaceAll((_, disk) -> disk.afterCrash());
    Map.copyOf(board.disks).forEach(board::startOn);
    board.unanswered.clear();
    assertRolledBack();
  }

  private void moveAway(List<String> nodes) {
    nodes.forEach(node -> distances.put(node, Duration.ofMillis(30)));
  }

  /** A new leader measures the distances afresh. */
  private void settleDown() {
    pause();
    group.elect(REPLICAS.get(1));
    pause();
    group.elect(REPLICAS.getFirst());
    pause();
    var _ = waitsInMillis(50);
  }

  private LongSummaryStatistics waitsInMillis(int claims) {
    var waits = new ArrayList<Long>();
    for (int i = 0; i < claims; i++) {
      claimInBackground(waits::add);
      clock.runFor(Duration.ofMillis(random.nextInt(1, 12)));
    }
    clock.runFor(Duration.ofMillis(150));
    return waits.stream().mapToLong(nanos -> nanos / 1_000_000).summaryStatistics();
  }

  private void claimInBackground(LongConsumer grantedAfter) {
    long slot = nextSlot++;
    long began = clock.nanoTime();
    var claim = new Presentation.Claim("bank-0", random.nextLong());
    var shown = new Presentation(slot(slot), new Hash(1, slot, 0, 0), SealCheck.NOT_MADE, claim);
    gateway.present(
        0,
        List.of(new Bundle(List.of(shown), new byte[20])),
        (reply, _) ->
            reply
                .filter(states -> states.contains(new SlotState.Granted()))
                .ifPresent(_ -> grantedAfter.accept(clock.nanoTime() - began)));
  }
}
