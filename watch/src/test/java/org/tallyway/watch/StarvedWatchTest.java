package org.tallyway.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.evidence.Offence;
import org.tallyway.protocol.window.Windows;

/** The operator has lost a bond for entries that it still keeps back, and answers when it must. */
class StarvedWatchTest {
  private static final RawEntry VOID = new RawEntry(Windows.VOID_LEAF, Optional.empty());

  /** Its one entry is in the mirror. */
  private static final int MIRRORED = Rig.ACCOUNTS;

  /** Its one entry is kept back. */
  private static final int WITHHELD = MIRRORED + 1;

  private static final int NEW = 1000;

  private final Rig rig = new Rig(1);

  StarvedWatchTest() {
    rig.log.decide(MIRRORED);
    rig.runHonestly(3);
    for (int account = WITHHELD; account < WITHHELD + 100; account++) {
      rig.lose(rig.log.decide(account));
    }
    rig.runHonestly(1);
    // These it gives only on the board, so the mirror is held up after it has passed the loss too.
    for (int entry = 0; entry < EntryPage.MAX_ENTRIES; entry++) {
      long slot = rig.log.decide(0).leaf().slot();
      rig.servers.forEach(server -> server.lostSlots.add(slot));
    }
    rig.log.spareMs = 1_000;
    rig.runHonestly(29);
    assertFalse(rig.board.bondStands());
    rig.board.postBond();
  }

  @Test
  void anHonestLogKeepsItsBondAndTheWatchDropsTheCountsOnceItHasCaughtUp() {
    pass(5, 0);
    assertTrue(rig.forward.exists());
    rig.crashWatch();
    pass(3, 0);

    rig.servers.forEach(server -> server.lostSlots.clear());
    pass(3, 0);

    assertFalse(rig.forward.exists());
    assertTrue(rig.board.bondStands());
    assertEquals(List.of(), rig.board.groundless);
  }

  @Test
  void aFalseCountConvictsThoughDeliveriesAreLateAndTheWatchRestartsAfterTheCountsAreGone() {
    pass(4, 0);
    rig.servers.forEach(
        server -> server.spoiler = _ -> CompletableFuture.completedFuture(Optional.empty()));
    rig.decide(EntryPage.MAX_ENTRIES);
    rig.runHonestly(1);
    undercountForOneSeal();

    for (int round = 0; round < 16; round++) {
      pass(5, 47);
      rig.crashWatch();
    }

    assertLostTo(Offence.COUNT_TOO_LOW);
  }

  @Test
  void theNextBondIsAuditedTooThoughTheLastCountsWereJustDelivered() {
    undercountForOneSeal();
    pass(5, 0);
    assertLostTo(Offence.COUNT_TOO_LOW);
    rig.board.postBond();
    rig.runHonestly(2);
    rig.log.put(VOID);

    pass(5, 0);

    assertLostTo(Offence.MALFORMED_LEAF);
  }

  @Test
  void aCrowdedBucketConvicts() {
    pass(5, 0);
    assertTrue(rig.forward.exists());
    rig.log.crowd(NEW, CountsTree.MAX_BUCKET_ROWS + 1);

    pass(5, 0);

    assertLostTo(Offence.MISSED_DEMAND);
  }

  @Test
  void firstCountsThatAreBelowTheMirrorsConvict() {
    rig.log.uncount(MIRRORED);

    pass(5, 0);

    assertLostTo(Offence.COUNT_TOO_LOW);
  }

  @Test
  void firstCountsThatLeaveOutAWithheldEntryConvictOnceItIsCountedAgain() {
    rig.log.uncount(WITHHELD);
    rig.runHonestly(1);
    rig.log.decide(WITHHELD);
    rig.log.lostSlots.remove(Collections.min(rig.log.lostSlots));

    pass(6, 0);

    assertLostTo(Offence.COUNT_TOO_LOW);
  }

  @ParameterizedTest
  @ValueSource(ints = {MIRRORED, WITHHELD, NEW})
  void aReusedOrdinalConvictsWhereverItsFirstUseLies(int account) {
    rig.log.decide(NEW);
    rig.runHonestly(2);
    rig.log.put(RawEntry.of(rig.log.entry(account, -1)));
    rig.log.lostSlots.remove(Collections.min(rig.log.lostSlots));

    pass(6, 0);

    assertLostTo(Offence.ORDINAL_MISUSE);
  }

  @Test
  void anOrdinalThatIsReusedInTheVeryFirstWindowConvicts() {
    rig.log.put(RawEntry.of(rig.log.entry(MIRRORED, -1)));
    holdTheMirror();

    pass(5, 0);

    assertLostTo(Offence.ORDINAL_MISUSE);
  }

  @Test
  void reusesInWindowAfterWindowDoNotSetThePace() {
    rig.runHonestly(1);
    for (int window = 0; window < 10; window++) {
      rig.log.put(RawEntry.of(rig.log.entry(WITHHELD + window, -1)));
      rig.runHonestly(1);
    }
    rig.log.put(VOID);
    holdTheMirror();

    pass(5, 0);

    assertLostTo(Offence.ORDINAL_MISUSE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reusesThatCostNothingDelayNoLaterConviction(boolean ofAFalseCount) {
    for (int account = WITHHELD; account < WITHHELD + 60; account++) {
      rig.log.put(RawEntry.of(rig.log.entry(account, -1)));
    }
    holdTheMirror();
    rig.runHonestly(2);
    if (ofAFalseCount) {
      undercountForOneSeal();
    } else {
      rig.log.put(VOID);
    }

    // A search is many demands in turn, and each is answered just in time.
    pass(ofAFalseCount ? 30 : 5, 0);

    assertLostTo(ofAFalseCount ? Offence.COUNT_TOO_LOW : Offence.MALFORMED_LEAF);
  }

  @Test
  void aSearchGoesOnAfterARestartWithItsFirstDemandOpen() {
    auditForwardOnly();
    rig.decide(200);
    undercountForOneSeal();
    awaitNamedDemand();
    rig.crashWatch();

    pass(30, 0);

    assertLostTo(Offence.COUNT_TOO_LOW);
  }

  @Test
  void manyReusesBuyAFalseCountNoTimeThoughTheWatchRestarts() {
    auditForwardOnly();
    for (int window = 0; window < 60; window++) {
      rig.log.put(RawEntry.of(rig.log.entry(WITHHELD + window, -1)));
      rig.log.seal();
    }
    rig.crashWatch();
    undercountForOneSeal();

    pass(3, 0);

    assertLostTo(Offence.ORDINAL_MISUSE);
  }

  @Test
  void aReuseIsPursuedThoughAnothersDemandIsOpen() {
    auditForwardOnly();
    rig.log.put(RawEntry.of(rig.log.entry(WITHHELD + 1, -1)));
    rig.runHonestly(1);
    rig.log.put(RawEntry.of(rig.log.entry(WITHHELD, -1)));
    rig.log.lostSlots.remove(Collections.min(rig.log.lostSlots));

    pass(8, 0);

    assertLostTo(Offence.ORDINAL_MISUSE);
  }

  @Test
  void aReusedOrdinalConvictsThoughItsFirstUseHasCostABond() {
    auditForwardOnly();
    rig.log.put(RawEntry.of(rig.log.entry(WITHHELD, -1)));

    pass(8, 0);

    assertLostTo(Offence.ORDINAL_MISUSE);
  }

  /**
   * A limit, in docs/limits.md: to the board, this is a new bond putting right a count that was too
   * high, which must cost nothing.
   */
  @Test
  void aWithheldOrdinalThatIsReusedInTheBondsFirstWindowCostsNoSecondBond() {
    rig.log.put(RawEntry.of(rig.log.entry(WITHHELD, -1)));
    auditForwardOnly();

    pass(3, 0);

    assertTrue(rig.board.bondStands());
    assertEquals(List.of(), rig.board.groundless);
  }

  private void auditForwardOnly() {
    holdTheMirror();
    pass(5, 0);
    assertTrue(rig.forward.exists());
  }

  private void awaitNamedDemand() {
    for (int second = 0; second < 100 && !rig.board.hasNamedDemandOpen(); second++) {
      rig.runHonestly(1);
      rig.board.deliver(rig.log.archive, 0);
    }
    assertTrue(rig.board.hasNamedDemandOpen());
  }

  /** Sources that never answer leave the audit to what is delivered. */
  private void holdTheMirror() {
    rig.servers.forEach(server -> server.spoiler = _ -> new CompletableFuture<>());
  }

  private void undercountForOneSeal() {
    rig.log.put(RawEntry.of(rig.log.entry(NEW, 0)), VOID);
    rig.runHonestly(1);
    rig.log.decide(NEW);
  }

  /** Lets up to this many demand deadlines pass, each with a window, while the bond stands. */
  private void pass(int deadlines, int deadlinesToDeliver) {
    for (int round = 0; round < deadlines && rig.board.bondStands(); round++) {
      rig.runHonestly(1);
      rig.run(19);
      rig.board.deliver(
          rig.log.archive, deadlinesToDeliver * rig.board.genesis.timing().demandMs());
    }
  }

  private void assertLostTo(Offence offence) {
    assertFalse(rig.board.bondStands());
    assertEquals(
        offence,
        rig.board.convictions.stream()
            .filter(its -> its.charge().bond() == rig.board.bondNumber())
            .findFirst()
            .orElseThrow()
            .evidence()
            .offence());
    assertEquals(List.of(), rig.board.groundless);
  }
}
