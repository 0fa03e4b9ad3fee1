package org.tallyway.board.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.board.Cast;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.lead.Chain;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Stretches;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Level;

/** A false count, a voided receipt or a missing entry costs one bond, and no later one. */
class OneBondTest {
  private static final Timing SHORT = new Timing(1_000, 500, 2_000, 10, 5_000);
  private static final Hash TAG = new Hash(0, 0, 0, 1);

  private final Chain chain = new Chain(2, SHORT);
  private final Cast cast = chain.cast;

  @ParameterizedTest
  @ValueSource(ints = {Level.SECOND, Level.THIRD})
  void aCountThatWasTooHighCanBePutRight(int level) {
    chain.at(level);
    Witness.SealedCount high = chain.sealCount(TAG, 5);
    assertThat(chain.report(new Evidence.CountTooLow(chain.sealCount(TAG, 3), high))).isEmpty();
    postBond();

    chain.report(new Evidence.CountTooLow(chain.sealCount(TAG, 3), high));

    assertThat(bondsLost()).isEqualTo(level == Level.SECOND ? 2 : 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {Level.FOURTH, Level.FIFTH})
  void anOrdinalThatWasMissedBeforeItWasCountedCostsTheBondThatCountsIt(int level) {
    chain.at(level).pledge(0, cast.signing);
    chain.pledgeToDeliver(cast.signing);
    miss(TAG, 6);
    postBond();
    Witness.SealedCount lower = chain.sealCount(TAG, 5);
    Filing filing =
        cast.byUnion(new Demand.NthEntry(0, TAG, 6, chain.sealCount(TAG, 6).window() + 1));
    miss(filing);
    assertThat(bondsLost()).isEqualTo(1);

    assertThat(isOpenAgainAfter(lower, filing)).isEqualTo(level == Level.FIFTH);
    miss(filing);

    assertThat(bondsLost()).isEqualTo(level == Level.FIFTH ? 2 : 1);
  }

  @Test
  void noCountMakesAnEntryThatWasDueUnderTheBondThatPaidCostAnother() {
    Witness.SealedCount beforeItWasDue = chain.upgrade().sealCount(TAG, 4);
    miss(TAG, 5);
    postBond();
    Witness.SealedCount unchanged = chain.sealCount(TAG, 5);
    Filing filing = entryDemand(TAG, 5);
    miss(filing);

    assertThat(isOpenAgainAfter(beforeItWasDue, filing)).isFalse();
    assertThat(isOpenAgainAfter(unchanged, filing)).isFalse();
    assertThat(bondsLost()).isEqualTo(1);
  }

  private boolean isOpenAgainAfter(Witness.SealedCount count, Filing missed) {
    var answer = new Answer.Count(0, count.window(), count.proof());
    chain.send(WriteKind.ANSWERS, new DemandAnswer(missed.demand().id(), answer));
    chain.send(WriteKind.DEMANDS, missed);
    return chain.status().openDemands() == 1;
  }

  @Test
  void aCountThatCostABondBeforeTheUpgradeCostsNoOther() {
    chain.at(Level.SECOND);
    Witness.SealedCount high = chain.sealCount(TAG, 5);
    assertThat(chain.report(new Evidence.CountTooLow(chain.sealCount(TAG, 3), high))).isEmpty();
    postBond();
    chain.at(Level.THIRD).at(Level.FOURTH);

    chain.report(new Evidence.CountTooLow(chain.sealCount(TAG, 3), high));

    assertThat(bondsLost()).isEqualTo(1);
  }

  @Test
  void anEntryThatCostABondBeforeTheUpgradeCostsNoOtherThoughManyConvictionsCameFirst() {
    chain.at(Level.SECOND).sealCount(TAG, 5);
    Cast.Filled voided = cast.fill(chain.reserve(), RiseRules.REVIEWED_PER_BLOCK + 1);
    assertThat(chain.seal(cast.emptySeal(0, 1))).isEmpty();
    for (int i = 0; i <= RiseRules.REVIEWED_PER_BLOCK; i++) {
      chain.report(new Evidence.ReceiptContradictsSeal(voided.receipt(i), Optional.empty()));
    }
    postBond();
    miss(TAG, 5);
    postBond();
    chain.at(Level.FOURTH).idle(1, 50);

    miss(TAG, 5);

    assertThat(chain.convictions()).hasSize(RiseRules.REVIEWED_PER_BLOCK + 3);
    assertThat(bondsLost()).isEqualTo(2);
  }

  @Test
  void aVoidedReceiptMakesNoLaterCountTooLow() {
    ReservedWindow window = chain.at(Level.THIRD).reserve();
    PublicPart voided = cast.fill(window, 1).receipt(0);
    chain.seal(cast.emptySeal(0, window.window()));
    chain.report(new Evidence.ReceiptContradictsSeal(voided, Optional.empty()));
    postBond();

    chain.report(
        new Evidence.CountTooLow(
            chain.sealCount(voided.leaf().tag(), 0), new Witness.SignedLeaf(voided)));

    assertThat(bondsLost()).isOne();
  }

  @Test
  void aLeafThatWasSealedUnderALostBondMustStillBeCounted() {
    Cast.Filled window = chain.at(Level.THIRD).sealedWindow(1);
    miss(TAG, 1);
    postBond();
    var leaves = (Answer.Leaves) window.answer(window.demand(0).demand()).answer();

    chain.report(
        new Evidence.CountTooLow(
            chain.sealCount(window.receipt(0).leaf().tag(), 0),
            new Witness.SealedLeaf(0, 0, leaves.proof())));

    assertThat(bondsLost()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {Level.SECOND, Level.THIRD})
  void aMissingEntryCostsOneBondHoweverItIsAskedFor(int level) {
    chain.at(level);
    miss(TAG, 4);
    postBond();

    miss(TAG, 4);

    assertThat(chain.convictions()).hasSize(2);
    assertThat(bondsLost()).isEqualTo(level == Level.SECOND ? 2 : 1);
  }

  @Test
  void aCountThatIsTooHighByTwoCostsOneBondOnceItIsPutRight() {
    chain.at(Level.THIRD);
    Witness.SealedCount high = chain.sealCount(TAG, 5);
    miss(TAG, 4);
    postBond();
    var other = new Demand.NthEntry(0, TAG, 5, high.window() + 1);
    chain.send(WriteKind.DEMANDS, cast.byUnion(other));

    Witness.SealedCount right = chain.sealCount(TAG, 3);
    var answer = new Answer.Count(0, right.window(), right.proof());
    assertThat(chain.send(WriteKind.ANSWERS, new DemandAnswer(other.id(), answer))).isEmpty();
    chain.report(new Evidence.CountTooLow(right, high));

    assertThat(chain.status().openDemands()).isZero();
    assertThat(bondsLost()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {Level.FOURTH, Level.FIFTH})
  void anOrdinalThatHasCostABondCostsTheOneThatCountsItAndUsesItAgain(int level) {
    chain.at(level).pledge(0, cast.signing);
    chain.pledgeToDeliver(cast.signing);
    miss(TAG, 5);
    postBond();
    Witness.SealedCount count = chain.sealCount(TAG, 5);
    Witness.SealedCount again = chain.sealCount(TAG, 5);
    Witness.SealedLeaf reuse = sealLeaf(TAG, 5);

    assertThat(chain.report(new Evidence.OrdinalMisuse(count, reuse)))
        .isEqualTo(level == Level.FIFTH ? "" : "not every board node has been upgraded");
    chain.order(new AccountOrder.PostBond(Cast.BOND));
    chain.report(new Evidence.OrdinalMisuse(again, reuse));
    chain.report(new Evidence.OrdinalMisuse(count, sealLeaf(TAG, 4)));

    assertThat(bondsLost()).isEqualTo(level == Level.FIFTH ? 2 : 1);
  }

  @Test
  void aCountIsHeldOnlyAgainstALaterLeafOfItsOwnAccountAndBondThatItHasCounted() {
    Witness.SealedCount high = chain.upgrade().sealCount(TAG, 5);
    miss(TAG, 5);
    postBond();
    Witness.SealedLeaf mended = sealLeaf(TAG, 5);
    Witness.SealedCount count = chain.sealCount(TAG, 5);

    assertThat(
            List.of(
                new Evidence.OrdinalMisuse(high, mended),
                new Evidence.OrdinalMisuse(count, mended),
                new Evidence.OrdinalMisuse(count, sealLeaf(TAG, 6)),
                new Evidence.OrdinalMisuse(count, sealLeaf(new Hash(0, 0, 0, 2), 1))))
        .noneMatch(evidence -> chain.report(evidence).isEmpty());
    assertThat(bondsLost()).isOne();
  }

  /** Such a count cannot be put right, since the sealed leaf would then convict. */
  @ParameterizedTest
  @ValueSource(ints = {Level.SECOND, Level.THIRD})
  void aLeafThatSkipsSeveralOrdinalsCostsOneBond(int level) {
    chain.at(level);
    Answer sixth = sealEntry(TAG, 6);
    for (long ordinal : new long[] {4, 5, 3}) {
      missShowing(sixth, TAG, ordinal);
      postBond();
    }
    assertThat(chain.convictions()).hasSize(3);
    assertThat(bondsLost()).isEqualTo(level == Level.SECOND ? 3 : 1);
  }

  @Test
  void aGapThatIsPaidForFreesNoLaterGapAndNoOtherAccount() {
    chain.at(Level.THIRD);
    Hash other = new Hash(0, 0, 0, 2);
    Answer sixth = sealEntry(TAG, 6);
    Answer others = sealEntry(other, 6);
    miss(TAG, 4);
    postBond();

    missShowing(sealEntry(TAG, 9), TAG, 8);
    postBond();
    missShowing(sixth, TAG, 7);
    postBond();
    missShowing(others, TAG, 5);
    postBond();
    missShowing(others, other, 5);

    assertThat(bondsLost()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {Level.SECOND, Level.THIRD})
  void aWindowWithLostSlotsCostsOneBondHoweverTheyAreAskedFor(int level) {
    Cast.Filled window = chain.at(level).sealedWindow(40);
    for (Filing filing :
        List.of(
            cast.byUnion(new Demand.Range(0, 0, 32)),
            cast.byUnion(new Demand.Range(0, 7, 1)),
            window.demand(7))) {
      miss(filing);
      postBond();
    }
    assertThat(chain.convictions()).hasSize(3);
    assertThat(bondsLost()).isEqualTo(level == Level.SECOND ? 3 : 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {Level.SECOND, Level.THIRD})
  void aLostEntryCostsOneBondOnceItsLeafIsShown(int level) {
    Cast.Filled window = chain.at(level).sealedWindow(1);
    miss(cast.byUnion(new Demand.Range(0, 0, 1)));
    showLeaf(window, 0);
    postBond();

    miss(window.receipt(0).leaf().tag(), 1);

    assertThat(chain.convictions()).as("the worker has a certificate").hasSize(2);
    assertThat(bondsLost()).isEqualTo(level == Level.SECOND ? 2 : 1);
  }

  @Test
  void aLeafThatWasShownBeforeItsWindowWasPaidForCanBeShownAgain() {
    Cast.Filled window = chain.at(Level.THIRD).sealedWindow(1);
    showLeaf(window, 0);
    miss(cast.byUnion(new Demand.Range(0, 0, 1)));
    postBond();
    showLeaf(window, 0);
    chain.send(WriteKind.DEMANDS, window.demand(0));
    assertThat(chain.status().openDemands()).as("but only once").isZero();

    miss(window.receipt(0).leaf().tag(), 1);

    assertThat(bondsLost()).isOne();
  }

  @Test
  void aLeafCanBeShownWhileItsEntryIsBeingDemanded() {
    Cast.Filled window = chain.at(Level.THIRD).sealedWindow(1);
    miss(cast.byUnion(new Demand.Range(0, 0, 1)));
    postBond();
    Filing filing = entryDemand(window.receipt(0).leaf().tag(), 1);
    chain.send(WriteKind.DEMANDS, filing);

    showLeaf(window, 0);
    miss(filing);

    assertThat(chain.convictions()).hasSize(2);
    assertThat(bondsLost()).isOne();
  }

  @Test
  void onlyTheSealedLeafOfAWindowThatIsPaidForFreesAnEntry() {
    Cast.Filled paid = chain.at(Level.THIRD).sealedWindow(1);
    Cast.Filled unpaid = chain.sealedWindow(2);
    miss(cast.byUnion(new Demand.Range(0, 0, 1)));
    showLeaf(paid, 0);
    showLeaf(unpaid, 1);

    postBond();
    miss(unpaid.receipt(1).leaf().tag(), unpaid.receipt(1).leaf().ordinal());
    postBond();
    miss(paid.receipt(0).leaf().tag(), 2);

    assertThat(bondsLost()).isEqualTo(3);
  }

  @Test
  void aReceiptThatTheSealContradictsFreesNoEntry() {
    ReservedWindow window = chain.at(Level.THIRD).reserve();
    Cast.Filled sealed = cast.fill(window, 1);
    Cast.Filled forged = cast.fill(window, 1);
    chain.seal(sealed.seal(CountsTree.EMPTY_ROOT));
    miss(cast.byUnion(new Demand.Range(0, 0, 1)));
    chain.send(WriteKind.DEMANDS, forged.demand(0));
    chain.send(WriteKind.ANSWERS, sealed.answer(forged.demand(0).demand()));
    postBond();

    miss(forged.receipt(0).leaf().tag(), 1);

    assertThat(chain.convictions()).hasSize(3);
    assertThat(bondsLost()).isEqualTo(2);
  }

  /**
   * Only the leaf can show that the entry stood in the range, and a watch files any that is left.
   */
  @Test
  void aLostEntryWhoseLeafNobodyHasIsNotExcusedByItsWindowsBond() {
    Hash tag = chain.at(Level.THIRD).sealedWindow(1).receipt(0).leaf().tag();
    miss(cast.byUnion(new Demand.Range(0, 0, 1)));
    postBond();
    miss(tag, 1);

    assertThat(bondsLost()).isEqualTo(2);
  }

  @Test
  void aMissedRangeFreesNoOtherWindowAndAMissedReceiptFreesNoOtherSlot() {
    chain.at(Level.THIRD).sealedWindow(1);
    Cast.Filled next = chain.sealedWindow(2);
    for (Filing filing :
        List.of(cast.byUnion(new Demand.Range(0, 0, 1)), next.demand(0), next.demand(1))) {
      miss(filing);
      postBond();
    }
    assertThat(bondsLost()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {Level.FOURTH, Level.FIFTH})
  void aLostStretchCostsOneBondThoughItSpansWindows(int level) {
    chain.at(level).pledge(0, cast.signing);
    chain.pledgeToDeliver(cast.signing);
    chain.sealedWindow(1);
    chain.sealedWindow(1);
    Cast.Filled last = chain.sealedWindow(1);
    miss(rangeOf(1));
    miss(rangeOf(0));
    showLeaf(last, 0);

    postBond();
    miss(last.receipt(0).leaf().tag(), last.receipt(0).leaf().ordinal());
    for (Filing filing : List.of(rangeOf(0), rangeOf(2))) {
      chain.order(new AccountOrder.PostBond(Cast.BOND));
      miss(filing);
    }

    assertThat(bondsLost()).isEqualTo(level == Level.FIFTH ? 1 : 4);
  }

  @Test
  void aMissedRangeFreesNoWindowThatIsFarFromItOrUnderALaterBond() {
    chain.upgrade().sealedWindow(1);
    chain.idle((int) (SHORT.countsReachMs() / 500) + 1, 500);
    chain.sealedWindow(1);
    miss(rangeOf(1));
    postBond();
    chain.sealedWindow(1);

    miss(rangeOf(2));
    postBond();
    miss(rangeOf(0));

    assertThat(bondsLost()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {Level.FOURTH, Level.FIFTH})
  void aRangeThatIsMissedJustAfterTheBondHasGonePaysForItsStretch(int level) {
    chain.at(level).pledge(0, cast.signing);
    chain.pledgeToDeliver(cast.signing);
    Cast.Filled first = chain.sealedWindow(1);
    Cast.Filled lost = chain.sealedWindow(2);
    miss(first.demand(0));
    miss(rangeOf(1));

    showAndMissEach(lost, 2);

    assertThat(bondsLost()).isEqualTo(level == Level.FIFTH ? 1 : 3);
  }

  @Test
  void aBondThatNoRangeWasMissedAgainstPaysForNoStretch() {
    Cast.Filled window = chain.upgrade().sealedWindow(1);
    chain.sealedWindow(1);
    miss(window.demand(0));
    postBond();

    miss(rangeOf(1));

    assertThat(bondsLost()).isEqualTo(2);
  }

  @Test
  void freeRangesBuyOneStretchAndNoEntryWhoseLeafIsKeptBack() {
    Cast.Filled first = chain.upgrade().sealedWindow(1);
    chain.idle((int) (SHORT.countsReachMs() / 500) + 1, 500);
    Cast.Filled hidden = chain.sealedWindow(2);
    miss(first.demand(0));
    miss(rangeOf(1));
    miss(rangeOf(0));

    postBond();
    miss(hidden.receipt(1).leaf().tag(), hidden.receipt(1).leaf().ordinal());
    postBond();
    miss(rangeOf(0));

    assertThat(bondsLost()).isEqualTo(3);
  }

  @Test
  void aRangeThatTookABondBeforeTheFifthLevelPaysForItsStretchAfterTheRise() {
    chain.at(Level.FOURTH).sealedWindow(1);
    Cast.Filled next = chain.sealedWindow(2);
    miss(rangeOf(0));
    chain.upgrade();

    showAndMissEach(next, 2);

    assertThat(bondsLost()).isOne();
  }

  @Test
  void aSecondStretchWhoseLeavesAreShownCostsOneMoreBond() {
    Cast.Filled far = chain.upgrade().sealedWindow(2);
    chain.idle((int) (SHORT.countsReachMs() / 500) + 1, 500);
    chain.sealedWindow(1);
    miss(rangeOf(1));
    miss(rangeOf(0));

    writeOff(List.of(0L, 1L));
    showAndMissEach(far, 2);

    assertThat(bondsLost()).isEqualTo(2);
  }

  /** The fifth level found no stretch for it, since a later bond had been lost by then. */
  @ParameterizedTest
  @ValueSource(ints = {Level.SECOND, Level.THIRD, Level.FOURTH})
  void aRangeThatWasMissedForNothingBelowTheFifthLevelPaysForItsStretch(int level) {
    chain.at(level).pledge(0, cast.signing);
    chain.sealedWindow(1);
    Cast.Filled near = chain.sealedWindow(2);
    miss(TAG, 98);
    miss(rangeOf(0));
    postBond();
    miss(TAG, 99);
    chain.at(Level.FIFTH).idle(2, 500);
    chain.at(Level.SIXTH).idle(2, 500);
    assertThat(stretches().toMiss(sealsOf(List.of(1L)))).isEmpty();

    showAndMissEach(near, 2);

    assertThat(bondsLost()).isEqualTo(2);
  }

  /** The board itself is the judge of what {@link Stretches} says is paid for. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void afterAWriteOffNoLostEntryWithALeafCostsABond(int seed) {
    var random = new Random(seed);
    chain.upgrade();
    List<Cast.Filled> windows = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      windows.add(chain.sealedWindow(1));
      chain.idle(random.nextInt((int) (SHORT.stretchMs() / 500)), 500);
    }
    if (random.nextBoolean()) {
      miss(TAG, 99);
    }
    random.longs(random.nextInt(3), 0, 5).distinct().forEach(window -> miss(rangeOf(window)));
    List<Long> lost = LongStream.range(0, 5).boxed().toList();
    Stretches before = stretches();
    long foreseen =
        bondsLost() + before.toMiss(sealsOf(lost)).size() - (before.isOwedOne(1) ? 1 : 0);

    writeOff(lost);
    windows.forEach(window -> showAndMissEach(window, 1));

    assertThat(bondsLost()).isEqualTo(foreseen);
  }

  /** What {@code tallyway write-off} does on the board, with a bond posted wherever it asks. */
  private void writeOff(List<Long> windows) {
    for (WindowRecord window : stretches().toMiss(sealsOf(windows))) {
      if (chain.status().bond() == 0 && !stretches().isOwedOne(bondsLost())) {
        postBond();
      }
      miss(rangeOf(window.window()));
    }
  }

  private Stretches stretches() {
    return new Stretches(
        chain.convictions(),
        range -> chain.state().sealed(0, Windows.windowOf(range.firstSlot())),
        SHORT);
  }

  private List<WindowRecord> sealsOf(List<Long> windows) {
    return windows.stream().map(window -> chain.state().sealed(0, window)).toList();
  }

  private void showAndMissEach(Cast.Filled window, int entries) {
    for (int i = 0; i < entries; i++) {
      showLeaf(window, i);
    }
    for (int i = 0; i < entries; i++) {
      chain.order(new AccountOrder.PostBond(Cast.BOND));
      miss(window.receipt(i).leaf().tag(), window.receipt(i).leaf().ordinal());
    }
  }

  private Filing rangeOf(long window) {
    return cast.byUnion(new Demand.Range(0, Windows.firstSlot(window), 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {Level.SECOND, Level.THIRD})
  void aReceiptForAnUnreservedWindowCostsNotTheBondThatReservesIt(int level) {
    PublicPart stray = stray();
    chain.at(level).report(new Evidence.ReceiptOutsideWindow(stray));
    postBond();
    Witness.SealedCount none = chain.sealCount(stray.leaf().tag(), 0);

    chain.report(new Evidence.ReceiptContradictsSeal(stray, Optional.empty()));
    chain.report(new Evidence.CountTooLow(none, new Witness.SignedLeaf(stray)));

    assertThat(bondsLost()).isEqualTo(level == Level.SECOND ? 2 : 1);
  }

  @Test
  void twoSuchReceiptsForOneSlotCostOneBond() {
    PublicPart first = stray();
    PublicPart second = stray();
    chain.at(Level.THIRD).report(new Evidence.DoubleReceipt(first, second));
    postBond();

    chain.report(new Evidence.ReceiptOutsideWindow(first));
    chain.send(WriteKind.DEMANDS, Filing.ofReceipt(second));
    chain.report(new Evidence.DoubleReceipt(cast.fill(chain.reserve(), 1).receipt(0), second));

    assertThat(chain.convictions()).as("each holder has a certificate").hasSize(3);
    assertThat(bondsLost()).isOne();
  }

  @Test
  void payingForOneEntryFreesNoOtherAndNeverTheCount() {
    chain.at(Level.THIRD);
    for (long ordinal : new long[] {4, 3, Decoder.MAX_NUMBER, Decoder.MAX_NUMBER}) {
      miss(TAG, ordinal);
      postBond();
    }

    assertThat(bondsLost()).isEqualTo(4);
  }

  /**
   * Expected to fail: no answer can hold a crowded bucket, and nothing tells the board that it is
   * one.
   */
  @Test
  void aCrowdedBucketCostsOneBond() {
    chain.at(Level.NEWEST_OF_BOARD).pledge(0, cast.signing);
    chain.pledgeToDeliver(cast.signing);
    var rows = new Encoder();
    for (int row = 1; row <= CountsTree.MAX_BUCKET_ROWS + 1; row++) {
      rows.put(new Hash(0, 0, 0, row)).i64(1);
    }
    long crowded = chain.sealBucket(TAG, rows.toArray()).window();
    miss(cast.byUnion(Demand.NthEntry.atSeal(0, Hash.ZERO, Decoder.MAX_NUMBER, crowded)));
    assertThat(bondsLost()).isOne();
    postBond();
    long next = chain.sealBucket(TAG, rows.toArray()).window();

    miss(cast.byUnion(new Demand.NthEntry(0, TAG, Decoder.MAX_NUMBER, next + 1)));

    assertThatThrownBy(() -> assertThat(bondsLost()).isOne()).isInstanceOf(AssertionError.class);
  }

  /** Lets a new demand for the entry run out, and asks again meanwhile, as its filer does. */
  private void miss(Hash tag, long ordinal) {
    miss(entryDemand(tag, ordinal));
  }

  private void miss(Filing filing) {
    chain.miss(filing);
  }

  private void showLeaf(Cast.Filled window, int index) {
    Filing filing = window.demand(index);
    assertThat(chain.send(WriteKind.DEMANDS, filing)).isEmpty();
    assertThat(chain.send(WriteKind.ANSWERS, window.answer(filing.demand()))).isEmpty();
  }

  private void missShowing(Answer later, Hash tag, long ordinal) {
    Filing filing = entryDemand(tag, ordinal);
    chain.send(WriteKind.DEMANDS, filing);
    for (int i = 0; i < 2; i++) {
      chain.send(WriteKind.ANSWERS, new DemandAnswer(filing.demand().id(), later));
    }
    assertThat(chain.status().openDemands()).isOne();
    miss(filing);
  }

  private Filing entryDemand(Hash tag, long ordinal) {
    return cast.byUnion(new Demand.NthEntry(0, tag, ordinal, chain.sealCount(tag, 5).window() + 1));
  }

  /** For the first slot of window 0, under a block that never was. */
  private PublicPart stray() {
    var window = new ReservedWindow(0, 0, Hash.ZERO, cast.signing.publicKey(), 1, 0, 0);
    return cast.fill(window, 1).receipt(0);
  }

  /** Seals a window of one entry, and gives its proof. */
  private Answer sealEntry(Hash tag, long ordinal) {
    long window = chain.reserve().window();
    var body = new Body(Hash.ZERO, Bytes.wrap(new byte[Body.SALT_BYTES]), Bytes.wrap(new byte[40]));
    var leaf = new Leaf(Windows.firstSlot(window), tag, ordinal, body.commitment());
    MemoryTree tree = new MemoryTree().add(leaf.hash());
    var seal = new Seal(0, window, Frontier.of(1, tree), CountsTree.EMPTY_ROOT);
    assertThat(chain.seal(Signed.sign(seal, cast.genesis, cast.signing))).isEmpty();
    var proof = WindowProof.of(List.of(new WindowProof.Placed(0, leaf.bytes())), 1, tree);
    return new Answer.Entries(0, window, proof, List.of(body));
  }

  private Witness.SealedLeaf sealLeaf(Hash tag, long ordinal) {
    var entry = (Answer.Entries) sealEntry(tag, ordinal);
    return new Witness.SealedLeaf(0, entry.window(), entry.proof());
  }

  private void postBond() {
    assertThat(chain.order(new AccountOrder.PostBond(Cast.BOND))).isEmpty();
  }

  private long bondsLost() {
    return chain.convictions().stream().filter(each -> each.forfeited() > 0).count();
  }
}
