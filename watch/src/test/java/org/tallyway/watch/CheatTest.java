package org.tallyway.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.evidence.Offence;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Encoder;

/** Each cheat is played in window 3, among honest decisions. */
class CheatTest {
  private static final int VICTIM = 7;
  private static final RawEntry VOID = new RawEntry(Windows.VOID_LEAF, Optional.empty());

  private static Rig rig(long seed) {
    var rig = new Rig(seed);
    rig.log.decide(VICTIM);
    rig.runHonestly(3);
    return rig;
  }

  private static void assertConvictedOf(Offence offence, Rig rig) {
    assertEquals(List.of(offence), rig.board.offences());
    assertEquals(List.of(), rig.board.groundless);
  }

  private static void assertOnlyWindowThreeIsExcluded(Rig rig) {
    assertEquals(
        List.of(new Vouch.Span(3, 3)), rig.report().vouch().orElseThrow().message().excluded());
    assertTrue(rig.vouchesFor(4));
  }

  @Test
  void aVoidAmongTheUsedSlotsIsAMalformedLeaf() {
    Rig rig = rig(1);
    rig.log.put(VOID);
    rig.runHonestly(2);

    assertConvictedOf(Offence.MALFORMED_LEAF, rig);
    assertOnlyWindowThreeIsExcluded(rig);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 110, 130, 150, 170, 250})
  void aReusedOrdinalConvictsWheneverTheWatchCrashes(int crashAfterMs) {
    Rig rig = rig(crashAfterMs);
    rig.log.put(RawEntry.of(rig.log.entry(VICTIM, -1)));
    rig.log.seal();
    rig.clock.runFor(Duration.ofMillis(crashAfterMs));
    rig.crashWatch();
    rig.runHonestly(2);

    assertConvictedOf(Offence.ORDINAL_MISUSE, rig);
    assertOnlyWindowThreeIsExcluded(rig);
  }

  @Test
  void aSkippedOrdinalLeavesADemandThatNobodyCanAnswer() {
    Rig rig = rig(1);
    rig.log.put(RawEntry.of(rig.log.entry(VICTIM, 1)));
    rig.runHonestly(25);

    assertConvictedOf(Offence.MISSED_DEMAND, rig);
    assertOnlyWindowThreeIsExcluded(rig);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void anUndercountIsPinnedDownInAtMostTwentyOneDemands(long seed) {
    Rig rig = rig(seed);
    rig.log.put(RawEntry.of(rig.log.entry(Rig.ACCOUNTS, 0)), VOID);
    rig.runHonestly(20);

    assertConvictedOf(Offence.COUNT_TOO_LOW, rig);
    assertTrue(rig.board.demanded.size() <= CountsTree.DEPTH + 1);
  }

  @Test
  void anUndercountBehindSilenceIsAMissedDemand() {
    Rig rig = rig(1);
    rig.log.answering = false;
    rig.log.put(RawEntry.of(rig.log.entry(Rig.ACCOUNTS, 0)), VOID);
    rig.runHonestly(25);

    assertConvictedOf(Offence.MISSED_DEMAND, rig);
  }

  @Test
  void anOvercountIsAMissedDemandForTheEntryThatIsNotThere() {
    Rig rig = rig(1);
    Entry entry = rig.log.entry(Rig.ACCOUNTS, 0);
    Leaf leaf = entry.leaf();
    rig.log.put(
        RawEntry.of(entry),
        RawEntry.of(
            new Entry(new Leaf(leaf.slot(), leaf.tag(), 5, leaf.commitment()), entry.body())));
    rig.runHonestly(40);

    assertConvictedOf(Offence.MISSED_DEMAND, rig);
    var unanswered = assertInstanceOf(Demand.NthEntry.class, rig.board.demanded.getLast());
    assertEquals(List.of(leaf.tag(), 5L), List.of(unanswered.tag(), unanswered.ordinal()));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aCountsRootThatIsWrongForOneSealConvicts(long seed) {
    Rig rig = rig(seed);
    undercountForOneSeal(rig);
    rig.runHonestly(60);

    assertEquals(OptionalLong.of(3), rig.report().stoppedAt());
    assertConvictedOf(Offence.COUNT_TOO_LOW, rig);
    assertEquals(3, rig.board.convictions.getFirst().charge().window());
  }

  @Test
  void aRootThatWasWrongForOneSealIsSearchedAgainAfterTheWatchRestarts() {
    Rig rig = rig(1);
    rig.log.answering = false;
    undercountForOneSeal(rig);
    rig.runHonestly(3);
    rig.crashWatch();
    rig.log.answering = true;
    rig.runHonestly(60);

    assertConvictedOf(Offence.COUNT_TOO_LOW, rig);
  }

  @Test
  void aSearchOutlastsClearingAndARestart() {
    Rig rig = rig(1);
    rig.log.answering = false;
    undercountForOneSeal(rig);
    rig.runHonestly(3);
    rig.clock.await(rig.watch.clear());
    rig.crashWatch();
    rig.log.answering = true;
    rig.runHonestly(60);

    assertConvictedOf(Offence.COUNT_TOO_LOW, rig);
  }

  @Test
  void falseCountsUnderTheNextBondCostThatTooWithNoRightRootBetween() {
    Rig rig = rig(1);
    rig.log.put(RawEntry.of(rig.log.entry(Rig.ACCOUNTS, 0)), VOID);
    rig.runHonestly(20);
    assertFalse(rig.board.bondStands());

    rig.board.postBond();
    rig.log.put(RawEntry.of(rig.log.entry(Rig.ACCOUNTS + 1, 0)), VOID);
    rig.runHonestly(60);

    assertFalse(rig.board.bondStands());
  }

  @Test
  void aRootThatHasCostItsBondIsNotSearchedAfterARestart() {
    Rig rig = rig(1);
    undercountForOneSeal(rig);
    rig.runHonestly(20);
    assertFalse(rig.board.bondStands());
    rig.board.answers.clear();
    rig.board.demanded.clear();

    rig.crashWatch();
    rig.runHonestly(5);
    rig.board.postBond();
    rig.crashWatch();
    rig.runHonestly(40);

    assertEquals(List.of(), rig.board.demanded);
    assertTrue(rig.board.bondStands());
  }

  @Test
  void aCountThatIsTooHighForOneSealIsAMissedDemand() {
    Rig rig = rig(1);
    rig.log.answering = false;
    Entry entry = rig.log.entry(Rig.ACCOUNTS, 0);
    Leaf leaf = entry.leaf();
    rig.log.put(
        RawEntry.of(entry),
        RawEntry.of(
            new Entry(new Leaf(leaf.slot(), leaf.tag(), 2, leaf.commitment()), entry.body())));
    rig.runHonestly(1);
    rig.log.decide(Rig.ACCOUNTS);
    rig.runHonestly(1);
    rig.log.answering = true;
    rig.runHonestly(60);

    assertConvictedOf(Offence.MISSED_DEMAND, rig);
    assertEquals(Demand.NthEntry.atSeal(0, leaf.tag(), 2, 3), rig.board.demanded.getLast());
  }

  @Test
  void whereNoSealMayBeNamedARootThatStaysWrongStillConvicts() {
    Rig rig = rig(1);
    rig.board.takesNamedSeals = false;
    rig.log.put(RawEntry.of(rig.log.entry(Rig.ACCOUNTS, 0)), VOID);
    rig.runHonestly(20);

    assertConvictedOf(Offence.COUNT_TOO_LOW, rig);
  }

  /** The cheat gives entries and answers only when it must, and the watch crashes now and then. */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 47", "3, 70"})
  void aCheatThatSetsThePaceOfEveryAnswerAndDeliveryLosesItsBond(
      long seed, int deadlinesToDeliver) {
    Rig rig = rig(seed);
    rig.servers.forEach(server -> server.spoiler = _ -> completedFuture(Optional.empty()));
    rig.log.spareMs = 1_000;
    rig.decide(EntryPage.MAX_ENTRIES);
    rig.runHonestly(1 + rig.random.nextInt(60));
    undercountForOneSeal(rig);

    for (int round = 0; round < 250 && rig.board.bondStands(); round++) {
      answerAtTheLastMoment(rig);
      rig.board.deliver(
          rig.log.archive, deadlinesToDeliver * rig.board.genesis.timing().demandMs());
      if (rig.random.nextInt(8) == 0) {
        rig.crashWatch();
      }
    }

    assertConvictedOf(Offence.COUNT_TOO_LOW, rig);
    assertFalse(rig.board.bondStands());
  }

  @Test
  void aWrongRootThatGivesEveryAccountItsTrueCountCostsTheBondAndSoScreensNoOther() {
    var rig = new Rig(1);
    // Every bucket holds one row that counts nothing.
    byte[] row = new Encoder().put(Hash.ZERO).i64(0).toArray();
    List<Hash> subtrees =
        Stream.iterate(CountsTree.bucketHash(row, 0, row.length), hash -> Merkle.node(hash, hash))
            .limit(CountsTree.DEPTH + 1)
            .toList();
    rig.board.seal(new Seal(0, 0, Frontier.EMPTY, subtrees.getLast()));
    rig.log.answering = false;

    for (int second = 0; second < 30; second++) {
      rig.run(1);
      for (OpenDemand open : rig.board.open()) {
        var proof =
            new CountProof(
                ((Demand.NthEntry) open.demand()).tag(),
                Bytes.wrap(row),
                subtrees.subList(0, CountsTree.DEPTH));
        rig.board.take(open.demand().id(), new Answer.Count(0, 0, proof));
      }
    }

    assertConvictedOf(Offence.MISSED_DEMAND, rig);
  }

  @Test
  void aFalseCountBehindAWindowThatIsGivenOnlyByLateAnswersConvicts() {
    Rig rig = rig(1);
    for (int i = 0; i < 40 * Demand.Range.MAX_SLOTS; i++) {
      long slot = rig.log.decide(VICTIM).leaf().slot();
      rig.servers.forEach(server -> server.lostSlots.add(slot));
    }
    rig.runHonestly(1);
    undercountForOneSeal(rig);
    for (int round = 0; round < 70; round++) {
      rig.log.answering = false;
      rig.runHonestly(1);
      rig.run(14);
      rig.log.answering = true;
      rig.log.answerDemands();
    }

    assertEquals(OptionalLong.of(4), rig.report().stoppedAt());
    assertConvictedOf(Offence.COUNT_TOO_LOW, rig);
    assertFalse(rig.board.bondStands());
  }

  @Test
  void aSearchGoesOnWhereARestartFoundIt() {
    Rig rig = rig(1);
    rig.log.answering = false;
    rig.decide(2000);
    undercountForOneSeal(rig);

    for (int round = 0; round <= CountsTree.DEPTH + 1; round++) {
      rig.log.answering = true;
      rig.log.answerDemands();
      rig.log.answering = false;
      rig.runHonestly(2);
      rig.crashWatch();
    }

    assertConvictedOf(Offence.COUNT_TOO_LOW, rig);
  }

  @Test
  void aFalseCountBehindAWindowThatHasCostABondCostsTheNext() {
    Rig rig = rig(1);
    rig.lose(rig.log.decide(VICTIM));
    rig.runHonestly(30);
    assertConvictedOf(Offence.MISSED_DEMAND, rig);

    rig.board.postBond();
    undercountForOneSeal(rig);
    rig.runHonestly(120);

    assertFalse(rig.board.bondStands());
  }

  @Test
  void aFalseCountBehindManyEntriesThatHaveCostABondCostsTheNext() {
    Rig rig = rig(1);
    for (int account = 1; account <= Demand.Range.MAX_SLOTS; account++) {
      rig.lose(rig.log.decide(Rig.ACCOUNTS + account));
    }
    rig.runHonestly(30);
    rig.board.postBond();
    long window = rig.board.sealedWindows(0);
    undercountForOneSeal(rig);

    while (rig.board.bondStands() && rig.board.reachOf(0).canName(window)) {
      answerAtTheLastMoment(rig);
      rig.board.deliver(rig.log.archive, 0);
    }

    assertFalse(rig.board.bondStands());
    assertEquals(Offence.COUNT_TOO_LOW, rig.board.offences().getLast());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOrdinalThatWasPaidForInAdvanceCannotBeSkippedOrCountedForFree(boolean skipped) {
    Rig rig = rig(1);
    rig.board.postBond();
    rig.runHonestly(1);
    if (skipped) {
      rig.log.put(RawEntry.of(rig.log.entry(VICTIM, 1)));
    } else {
      overcount(rig, Rig.ACCOUNTS);
    }
    rig.runHonestly(60);

    assertFalse(rig.board.bondStands());
  }

  @Test
  void aFalseCountThatHasCostOneBondScreensNoneUnderTheNext() {
    Rig rig = rig(1);
    overcount(rig, Rig.ACCOUNTS + 1);
    rig.runHonestly(40);
    assertFalse(rig.board.bondStands());
    rig.board.postBond();
    rig.runHonestly(60);
    assertTrue(rig.report().countsDiffer());
    undercountForOneSeal(rig);

    for (int round = 0; round < 4; round++) {
      rig.runHonestly(20);
      rig.board.deliver(rig.log.archive, 0);
    }

    assertFalse(rig.board.bondStands());
  }

  @Test
  void anOldFalseCountScreensNoneThoughTheNextBondsFirstWindowIsLate() {
    Rig rig = rig(1);
    overcount(rig, Rig.ACCOUNTS + 1);
    rig.runHonestly(40);
    rig.board.postBond();
    rig.servers.forEach(server -> server.spoiler = _ -> completedFuture(Optional.empty()));
    rig.log.spareMs = 1_000;
    rig.decide(EntryPage.MAX_ENTRIES);
    for (int window = 0; window < 60; window++) {
      rig.log.seal();
    }
    undercountForOneSeal(rig);

    for (int round = 0; round < 30 && rig.board.bondStands(); round++) {
      answerAtTheLastMoment(rig);
      rig.board.deliver(rig.log.archive, 0);
    }

    assertFalse(rig.board.bondStands());
  }

  private static void overcount(Rig rig, int account) {
    Entry entry = rig.log.entry(account, 0);
    Leaf leaf = entry.leaf();
    var counted = new Leaf(leaf.slot(), leaf.tag(), 5, leaf.commitment());
    rig.log.put(RawEntry.of(entry), RawEntry.of(new Entry(counted, entry.body())));
  }

  /** Lets most of a demand deadline pass, with one more window if the board gives one. */
  private static void answerAtTheLastMoment(Rig rig) {
    rig.log.spareMs = 1_000;
    if (!rig.board.reachOf(0).isDeliveryOverdue()) {
      rig.runHonestly(1);
    }
    rig.run(18);
  }

  /** The account's next entry puts its count right again. */
  private static void undercountForOneSeal(Rig rig) {
    rig.log.put(RawEntry.of(rig.log.entry(Rig.ACCOUNTS, 0)), VOID);
    rig.runHonestly(1);
    rig.log.decide(Rig.ACCOUNTS);
  }

  @Test
  void aWrongRootStopsTheVouchingUntilAPersonClearsIt() {
    Rig rig = rig(1);
    rig.log.put(RawEntry.of(rig.log.entry(Rig.ACCOUNTS, 0)), VOID);
    rig.runHonestly(1);
    // The account's next entry puts its count right again.
    rig.log.decide(Rig.ACCOUNTS);
    rig.runHonestly(2);
    rig.crashWatch();
    rig.runHonestly(1);
    assertEquals(OptionalLong.of(3), rig.report().stoppedAt());
    assertEquals(3, rig.report().auditedWindows());
    assertFalse(rig.report().countsDiffer());

    rig.clock.await(rig.watch.clear());
    rig.crashWatch();
    rig.runHonestly(1);
    assertEquals(8, rig.report().auditedWindows());
    assertOnlyWindowThreeIsExcluded(rig);
  }

  @Test
  void aWithheldEntryIsAMissedDemandAndItsWindowIsNotVouchedForUntilItIsPublished() {
    Rig rig = rig(1);
    rig.log.answering = false;
    rig.decide(50);
    long slot = rig.log.decide(VICTIM).leaf().slot();
    rig.servers.forEach(server -> server.withheldSlot = slot);
    rig.runHonestly(30);
    assertConvictedOf(Offence.MISSED_DEMAND, rig);
    assertEquals(3, rig.report().auditedWindows());

    rig.servers.getLast().withheldSlot = -1;
    rig.run(3);
    assertEquals(33, rig.report().auditedWindows());
  }

  @Test
  void spentReceiptsThatTheSealAltersOrLeavesOutEachConvict() {
    Rig rig = rig(1);
    Leaf sealed = rig.log.decide(VICTIM).leaf();
    for (long slot : List.of(sealed.slot(), sealed.slot() + 5000)) {
      rig.ledger.unchecked.put(slot, rig.log.receipt(new Leaf(slot, sealed.tag(), 9, Hash.ZERO)));
    }
    rig.runHonestly(6);

    assertConvictedOf(Offence.RECEIPT_CONTRADICTS_SEAL, rig);
    assertEquals(2, rig.board.convictions.size());
    assertEquals(Map.of(), rig.ledger.unchecked);
  }

  @Test
  void aStrayThatTheSealContradictsConvictsAndOneThatItHoldsDoesNot() {
    Rig rig = rig(1);
    Leaf sealed = rig.log.decide(VICTIM).leaf();
    rig.ledger.strays.add(rig.log.receipt(sealed));
    rig.ledger.strays.add(rig.log.receipt(new Leaf(sealed.slot() + 1, sealed.tag(), 9, Hash.ZERO)));
    rig.runHonestly(6);

    assertConvictedOf(Offence.RECEIPT_CONTRADICTS_SEAL, rig);
    assertEquals(1, rig.board.convictions.size());
    assertEquals(List.of(), rig.ledger.strays);
  }

  @Test
  void anUnsealedWindowConvictsAfterItsDeadlineAndNotBefore() {
    Rig rig = rig(1);
    rig.board.reserve(0);
    rig.run(9);
    assertEquals(List.of(), rig.board.convictions);

    rig.run(2);
    assertConvictedOf(Offence.MISSED_SEAL, rig);
  }
}
