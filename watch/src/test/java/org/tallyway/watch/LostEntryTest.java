package org.tallyway.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Offence;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.protocol.window.Windows;

/** Entries of window 3 are lost everywhere, and a person gives them up after the conviction. */
class LostEntryTest {
  /** Accounts from here on get no decisions by chance. */
  private static final int QUIET = Rig.ACCOUNTS;

  private static final RawEntry VOID = new RawEntry(Windows.VOID_LEAF, Optional.empty());

  private static Rig rig(long seed) {
    var rig = new Rig(seed);
    rig.log.decide(QUIET + 1);
    rig.runHonestly(3);
    return rig;
  }

  private static void convictAndClear(Rig rig) {
    rig.runHonestly(30);
    assertEquals(List.of(Offence.MISSED_DEMAND), rig.board.offences());
    assertEquals(3, rig.report().auditedWindows());
    assertTrue(rig.clock.await(rig.watch.clear()));
  }

  private static void assertVouchesForAllBut(Rig rig, Vouch.Span... excluded) {
    assertEquals(rig.board.sealedWindows(0), rig.report().auditedWindows());
    assertEquals(List.of(excluded), rig.report().vouch().orElseThrow().message().excluded());
    assertEquals(List.of(), rig.board.groundless);
    assertEquals(excluded.length > 0, rig.report().lacksEntries());
    assertTrue(
        rig.board.convictions.stream()
            .allMatch(each -> each.facts().demand().orElseThrow().demand() instanceof Demand.Range),
        "the loss is charged for nothing else");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everyLaterWindowIsVouchedFor(long seed) {
    Rig rig = rig(seed);
    rig.decide(50);
    // A new account, an old one twice, one that comes again in this window, and a busy one.
    for (int account : List.of(QUIET, QUIET + 1, QUIET + 1, QUIET + 2, 0)) {
      rig.lose(rig.log.decide(account));
    }
    rig.log.decide(QUIET + 2);
    convictAndClear(rig);
    rig.runHonestly(90);
    assertVouchesForAllBut(rig, new Vouch.Span(3, 3));

    rig.crashWatch();
    rig.log.decide(QUIET);
    rig.log.decide(QUIET + 1);
    rig.runHonestly(3);

    assertVouchesForAllBut(rig, new Vouch.Span(3, 3));
  }

  @Test
  void lossesInTwoWindowsAreGivenUpTogether() {
    Rig rig = rig(1);
    rig.lose(rig.log.decide(QUIET));
    rig.runHonestly(1);
    rig.lose(rig.log.decide(QUIET + 1));
    convictAndClear(rig);
    rig.runHonestly(60);

    assertVouchesForAllBut(rig, new Vouch.Span(3, 4));
  }

  @Test
  void aLostEntrysLeafIsShownOnTheBoardAfterTheConvictionWithNoPerson() {
    Rig rig = rig(1);
    Entry lost = rig.log.decide(QUIET);
    rig.losePaid(lost);
    var shown =
        new Demand.Inclusion(Objects.requireNonNull(rig.ledger.unchecked.get(lost.leaf().slot())));
    rig.runHonestly(10);
    assertFalse(rig.board.demanded.contains(shown), "before the conviction it would free nothing");

    rig.runHonestly(20);

    assertEquals(List.of(Offence.MISSED_DEMAND), rig.board.offences());
    assertTrue(rig.board.demanded.contains(shown));
    assertTrue(rig.board.file(Filing.ofReceipt(shown.part())) instanceof Progress.Answered);
    assertEquals(3, rig.report().auditedWindows(), "the entry itself may yet turn up");
  }

  @Test
  void lostEntriesWhoseLeavesAreFoundCostNoCountDemandAndEndNoCensus() {
    Rig rig = rig(1);
    rig.decide(50);
    for (int account : List.of(QUIET, QUIET + 1, QUIET + 1, 0)) {
      rig.losePaid(rig.log.decide(account));
    }
    Hash tag = rig.log.decide(QUIET + 1).leaf().tag();
    convictAndClear(rig);
    rig.runHonestly(40);

    assertVouchesForAllBut(rig, new Vouch.Span(3, 3));
    assertTrue(rig.board.demanded.stream().noneMatch(Demand.NthEntry.class::isInstance));
    var lane = rig.watch.lanes().getFirst();
    assertEquals(Long.MAX_VALUE, lane.wholeWindows());
    assertEquals(4, lane.archive().prove(prover -> prover.census(tag, 9)).orElseThrow().leaves());
  }

  @Test
  void aLeafThatWasNeverClaimedIsTakenFromSomeoneElsesDemand() {
    Rig rig = rig(1);
    Entry lost = rig.log.decide(QUIET);
    PublicPart receipt = rig.log.receipt(lost.leaf());
    rig.lose(lost);
    rig.runHonestly(30);
    rig.log.answering = false;
    var _ = rig.board.file(Filing.ofReceipt(receipt));
    rig.runHonestly(1);
    rig.log.answering = true;

    convictAndClear(rig);
    rig.runHonestly(30);

    assertVouchesForAllBut(rig, new Vouch.Span(3, 3));
    assertEquals(Long.MAX_VALUE, rig.watch.lanes().getFirst().wholeWindows());
  }

  @Test
  void aLeafWhoseDemandTheWatchNeverSawIsTakenFromASource() {
    Rig rig = rig(1);
    Entry lost = rig.log.decide(QUIET);
    rig.lose(lost);
    rig.servers.getLast().shownSlots.add(lost.leaf().slot());

    convictAndClear(rig);
    rig.runHonestly(30);

    assertVouchesForAllBut(rig, new Vouch.Span(3, 3));
    assertEquals(Long.MAX_VALUE, rig.watch.lanes().getFirst().wholeWindows());
  }

  @Test
  void oneLostLeafAmongFoundOnesStillEndsTheCensus() {
    Rig rig = rig(1);
    rig.losePaid(rig.log.decide(QUIET));
    rig.lose(rig.log.decide(QUIET + 1));
    rig.losePaid(rig.log.decide(QUIET + 1));
    convictAndClear(rig);
    rig.runHonestly(90);

    assertVouchesForAllBut(rig, new Vouch.Span(3, 3));
    assertEquals(3, rig.watch.lanes().getFirst().wholeWindows());
  }

  @Test
  void aClaimedReceiptThatTheSealContradictsIsNotTakenForTheLostLeaf() {
    Rig rig = rig(1);
    Entry lost = rig.log.decide(QUIET);
    long slot = lost.leaf().slot();
    rig.ledger.unchecked.put(slot, rig.log.receipt(new Leaf(slot, Hash.ZERO, 1, Hash.ZERO)));
    rig.lose(lost);
    rig.runHonestly(30);
    assertTrue(rig.clock.await(rig.watch.clear()));
    rig.runHonestly(90);

    assertTrue(rig.board.offences().contains(Offence.RECEIPT_CONTRADICTS_SEAL));
    var census =
        rig.watch.lanes().getFirst().archive().prove(prover -> prover.census(Hash.ZERO, 9));
    assertEquals(0, census.orElseThrow().leaves());
  }

  @Test
  void nothingIsGivenUpWhileTheLogIsDown() {
    Rig rig = rig(1);
    Entry lost = rig.log.decide(QUIET);
    rig.losePaid(lost);
    rig.decide(300);
    rig.runHonestly(30);
    rig.servers.forEach(server -> server.down = true);
    rig.ledger.unchecked.clear();
    assertTrue(rig.clock.await(rig.watch.clear()));
    rig.runHonestly(35);
    assertEquals(3, rig.report().auditedWindows());

    rig.servers.forEach(server -> server.down = false);
    rig.runHonestly(5);

    assertVouchesForAllBut(rig, new Vouch.Span(3, 3));
    assertEquals(List.of(0), withoutBodies(rig));
  }

  @Test
  void anEntryThatOneReplicaDoesNotSayItLacksIsWaitedFor() {
    Rig rig = rig(1);
    rig.losePaid(rig.log.decide(QUIET));
    long slot = rig.log.decide(QUIET + 1).leaf().slot();
    rig.servers.getFirst().lostSlots.add(slot);
    rig.servers.forEach(server -> server.withheldSlot = slot);
    convictAndClear(rig);
    rig.runHonestly(5);

    rig.servers.forEach(server -> server.withheldSlot = -1);
    rig.runHonestly(2);

    assertVouchesForAllBut(rig, new Vouch.Span(3, 3));
    assertEquals(List.of(0), withoutBodies(rig));
  }

  /**
   * Under a bond, silence is waited out for half a deadline, and a hung source for a few seconds.
   */
  @ParameterizedTest
  @CsvSource({"true, false, 2", "true, true, 8", "false, false, 14", "false, true, 18"})
  void anyRunsOfLostEntriesArePassedInSecondsAndNoOtherIsGivenUp(
      boolean logSays, boolean oneHangs, int seconds) {
    Rig rig = rig(1);
    var lost = new ArrayList<Integer>();
    boolean losing = true;
    for (int index = 0; index < 1000; index++) {
      Entry entry = rig.log.decide(rig.random.nextInt(Rig.ACCOUNTS));
      if (losing) {
        rig.lose(entry);
        rig.servers.getLast().shownSlots.add(entry.leaf().slot());
        lost.add(index);
      }
      losing ^= rig.random.nextInt(60) == 0;
    }
    rig.servers.forEach(server -> server.saysWhatItLacks = logSays);
    convictAndClear(rig);
    rig.board.postBond();
    if (oneHangs) {
      rig.servers.getFirst().spoiler = _ -> new CompletableFuture<>();
    }

    rig.runHonestly(seconds);

    assertVouchesForAllBut(rig, new Vouch.Span(3, 3));
    assertEquals(lost, withoutBodies(rig));
    assertEquals(Long.MAX_VALUE, rig.watch.lanes().getFirst().wholeWindows());
  }

  /** The indexes of window 3 at which the mirror has no entry. */
  private static List<Integer> withoutBodies(Rig rig) {
    List<RawEntry> held =
        rig.watch.lanes().getFirst().archive().entries(Windows.firstSlot(3), Windows.SIZE);
    return IntStream.range(0, held.size())
        .filter(index -> held.get(index).body().isEmpty())
        .boxed()
        .toList();
  }

  @Test
  void theCensusGoesOnAsFarAsTheLostLeavesHaveCome() {
    Rig rig = rig(1);
    Entry first = rig.log.decide(QUIET);
    rig.lose(first);
    rig.runHonestly(1);
    Entry second = rig.log.decide(QUIET + 1);
    rig.lose(second);
    convictAndClear(rig);
    rig.runHonestly(60);
    LongSupplier whole = () -> rig.watch.lanes().getFirst().wholeWindows();
    assertEquals(3, whole.getAsLong());

    rig.servers.getLast().shownSlots.add(first.leaf().slot());
    rig.runHonestly(10);
    rig.servers.getLast().shownSlots.clear();
    rig.crashWatch();
    rig.runHonestly(10);
    assertEquals(4, whole.getAsLong());

    rig.servers.getLast().shownSlots.add(second.leaf().slot());
    rig.runHonestly(10);
    assertEquals(Long.MAX_VALUE, whole.getAsLong());
    assertVouchesForAllBut(rig, new Vouch.Span(3, 4));
  }

  @Test
  void nothingIsGivenUpBeforeTheConviction() {
    Rig rig = rig(1);
    rig.lose(rig.log.decide(QUIET));
    rig.runHonestly(10);

    assertFalse(rig.clock.await(rig.watch.clear()));
    rig.runHonestly(60);

    assertEquals(3, rig.report().auditedWindows());
  }

  @Test
  void aCrashMeanwhileLeavesTheMirrorReadyForTheTrueEntries() {
    Rig rig = rig(1);
    rig.lose(rig.log.decide(QUIET));
    rig.lose(rig.log.decide(QUIET + 1));
    rig.runHonestly(1);
    Hash tag = rig.log.decide(QUIET + 1).leaf().tag();
    convictAndClear(rig);
    rig.run(10);
    assertTrue(rig.watch.lanes().getFirst().archive().sealedWindows() > 4);

    rig.servers.forEach(server -> server.lostSlots.clear());
    rig.crashWatch();
    rig.runHonestly(5);

    assertVouchesForAllBut(rig);
    var lane = rig.watch.lanes().getFirst();
    assertEquals(Long.MAX_VALUE, lane.wholeWindows());
    assertEquals(3, lane.archive().prove(prover -> prover.census(tag, 9)).orElseThrow().leaves());
  }

  /** One lost ordinal takes several answers, and the watch never lives to see two. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void aWatchThatCrashesAfterEachLateAnswerGetsPastTheLoss(int lost) {
    Rig rig = rig(1);
    rig.decide(50);
    for (int account = QUIET; account < QUIET + lost; account++) {
      rig.lose(rig.log.decide(account));
    }
    convictAndClear(rig);
    rig.log.answering = false;

    for (int life = 0; life < 25 * lost && rig.report().auditedWindows() <= 3; life++) {
      rig.runHonestly(1);
      rig.run(11);
      answerOnce(rig);
      rig.run(2);
      rig.runHonestly(1);
      rig.run(2);
      rig.crashWatch();
      answerOnce(rig);
      rig.run(6);
      var _ = rig.clock.await(rig.watch.clear());
    }

    assertVouchesForAllBut(rig, new Vouch.Span(3, 3));
  }

  /** Nobody clears it. A deadline is 20 s, so the shorter life sees no late answer come. */
  @ParameterizedTest
  @CsvSource({"30, false", "15, true"})
  void aWatchThatNeverRunsForTwoDeadlinesGetsPastTheLoss(int lifeSeconds, boolean answersLate) {
    Rig rig = rig(1);
    rig.decide(50);
    rig.lose(rig.log.decide(QUIET));
    rig.runHonestly(30);
    rig.board.postBond();
    rig.log.spareMs = answersLate ? 1_000 : Long.MAX_VALUE;

    for (int life = 0; life < 50 && rig.report().auditedWindows() <= 3; life++) {
      rig.crashWatch();
      for (int second = 0; second < lifeSeconds; second += 3) {
        rig.runHonestly(1);
        rig.run(2);
      }
    }

    assertVouchesForAllBut(rig, new Vouch.Span(3, 3));
  }

  private static void answerOnce(Rig rig) {
    rig.log.answering = true;
    rig.log.answerDemands();
    rig.log.answering = false;
  }

  /** In a bond's first window, the reuse of a withheld ordinal costs nothing. */
  @ParameterizedTest
  @CsvSource({"0, 300, false", "300, 300, false", "300, 300, true"})
  void noNumberOfFreeReusesScreensOneThatIsNotFree(int before, int after, boolean crashes) {
    Rig rig = rig(1);
    int firstDecoy = QUIET + 2;
    IntStream.range(0, before + after).forEach(decoy -> rig.log.decide(firstDecoy + decoy));
    rig.runHonestly(1);
    IntStream.range(0, before + after)
        .forEach(decoy -> rig.lose(rig.log.decide(firstDecoy + decoy)));
    rig.runHonestly(30);
    assertTrue(rig.clock.await(rig.watch.clear()));
    rig.runHonestly(400);
    assertVouchesForAllBut(rig, new Vouch.Span(4, 4));
    rig.board.postBond();

    IntConsumer reuse = account -> rig.log.put(RawEntry.of(rig.log.entry(account, -1)));
    IntStream.range(firstDecoy, firstDecoy + before).forEach(reuse);
    reuse.accept(QUIET + 1);
    IntStream.range(firstDecoy + before, firstDecoy + before + after).forEach(reuse);
    rig.runHonestly(1);
    if (crashes) {
      rig.crashWatch();
    }
    rig.runHonestly(60);

    assertFalse(rig.board.bondStands());
    assertEquals(List.of(Offence.MISSED_DEMAND, Offence.ORDINAL_MISUSE), rig.board.offences());
    assertEquals(List.of(), rig.board.groundless);
  }

  @Test
  void aFalseCountThatIsSealedBeforeTheLossIsPassedCostsTheNextBond() {
    Rig rig = rig(1);
    rig.lose(rig.log.decide(QUIET));
    rig.runHonestly(30);
    rig.board.postBond();
    long window = rig.board.sealedWindows(0);
    rig.log.put(RawEntry.of(rig.log.entry(QUIET + 2, 0)), VOID);
    rig.runHonestly(1);
    rig.log.decide(QUIET + 2);
    rig.runHonestly(1);

    assertTrue(rig.clock.await(rig.watch.clear()));
    rig.runHonestly(90);

    assertEquals(OptionalLong.of(window), rig.report().stoppedAt());
    assertTrue(rig.board.offences().contains(Offence.COUNT_TOO_LOW));
  }

  @Test
  void theCountsAreStillAuditedAfterwards() {
    Rig rig = rig(1);
    rig.lose(rig.log.decide(QUIET));
    convictAndClear(rig);
    rig.runHonestly(40);
    long window = rig.board.sealedWindows(0);

    rig.board.postBond();
    rig.log.put(RawEntry.of(rig.log.entry(QUIET + 2, 0)), VOID);
    rig.runHonestly(20);

    assertEquals(OptionalLong.of(window), rig.report().stoppedAt());
    assertTrue(rig.board.offences().contains(Offence.COUNT_TOO_LOW));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void aLostOrdinalThatIsGivenToANewEntryCostsTheNextBond(
      boolean onceTheLossIsPassed, boolean afterASoundEntry) {
    var rig = new Rig(1);
    rig.log.decide(afterASoundEntry ? QUIET : QUIET + 1);
    rig.runHonestly(3);
    rig.lose(rig.log.decide(QUIET));
    rig.runHonestly(30);
    rig.board.postBond();
    rig.runHonestly(2);
    if (onceTheLossIsPassed) {
      assertTrue(rig.clock.await(rig.watch.clear()));
      rig.runHonestly(40);
      assertVouchesForAllBut(rig, new Vouch.Span(3, 3));
    }
    rig.log.put(RawEntry.of(rig.log.entry(QUIET, -1)));

    for (int second = 0; second < 400 && rig.board.bondStands(); second += 5) {
      rig.runHonestly(1);
      rig.run(4);
    }

    assertFalse(rig.board.bondStands());
    assertEquals(List.of(Offence.MISSED_DEMAND, Offence.ORDINAL_MISUSE), rig.board.offences());
    assertEquals(List.of(), rig.board.groundless);
  }

  @Test
  void aLostTileIsPassedWithoutASearchForEachEntry() {
    Rig rig = rig(1);
    for (int account = QUIET; account < QUIET + Demand.Range.MAX_SLOTS; account++) {
      rig.lose(rig.log.decide(account));
    }
    convictAndClear(rig);

    rig.runHonestly(40);

    assertVouchesForAllBut(rig, new Vouch.Span(3, 3));
  }

  @Test
  void aLostStretchOfManyWindowsIsGivenUpAtOnce() {
    Rig rig = rig(1);
    for (int window = 0; window < 20; window++) {
      rig.losePaid(rig.log.decide(QUIET + window));
      rig.runHonestly(1);
    }
    rig.runHonestly(20);
    convictAndClear(rig);

    rig.runHonestly(20);

    assertVouchesForAllBut(rig, new Vouch.Span(3, 22));
  }

  @Test
  void aLossExcusesNoUndercountWhileTheWatchLearns() {
    Rig rig = rig(1);
    rig.lose(rig.log.decide(QUIET));
    rig.runHonestly(1);
    rig.log.put(RawEntry.of(rig.log.entry(QUIET + 2, 0)), VOID);
    convictAndClear(rig);
    rig.runHonestly(60);

    assertTrue(rig.board.offences().contains(Offence.COUNT_TOO_LOW));
    assertEquals(3, rig.report().auditedWindows());
  }

  @Test
  void oneLostSlotExcusesOnlyOneOrdinal() {
    Rig rig = rig(1);
    Entry skipping = rig.log.entry(QUIET, 1);
    rig.log.put(RawEntry.of(skipping));
    rig.lose(skipping);
    convictAndClear(rig);
    rig.runHonestly(60);

    assertEquals(3, rig.report().auditedWindows());
  }

  @Test
  void spentReceiptsAreCheckedBeyondTheLoss() {
    Rig rig = rig(1);
    Entry lost = rig.log.decide(QUIET);
    rig.lose(lost);
    rig.ledger.unchecked.put(lost.leaf().slot(), rig.log.receipt(lost.leaf()));
    convictAndClear(rig);
    long slot = rig.log.decide(QUIET + 1).leaf().slot();
    rig.ledger.unchecked.put(slot, rig.log.receipt(new Leaf(slot, Hash.ZERO, 9, Hash.ZERO)));
    rig.runHonestly(60);

    assertEquals(Map.of(), rig.ledger.unchecked);
    assertTrue(rig.board.offences().contains(Offence.RECEIPT_CONTRADICTS_SEAL));
    assertEquals(List.of(), rig.board.groundless);
  }
}
