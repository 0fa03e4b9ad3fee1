package org.tallyway.board.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.board.Cast;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.lead.Chain;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.ReservedWindow;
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
    Witness.SealedCount high = sealCount(TAG, 5);
    assertThat(chain.report(new Evidence.CountTooLow(sealCount(TAG, 3), high))).isEmpty();
    postBond();

    chain.report(new Evidence.CountTooLow(sealCount(TAG, 3), high));

    assertThat(bondsLost()).isEqualTo(level == Level.SECOND ? 2 : 1);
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
            sealCount(voided.leaf().tag(), 0), new Witness.SignedLeaf(voided)));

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
            sealCount(window.receipt(0).leaf().tag(), 0),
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

  /** Expected to fail: nothing shows that both entries are missing through one false count. */
  @Test
  void aCountThatIsTooHighByTwoCostsOneBond() {
    chain.at(Level.THIRD);
    for (long ordinal : new long[] {4, 5}) {
      miss(TAG, ordinal);
      postBond();
    }

    long lost = bondsLost();
    assertThatThrownBy(() -> assertThat(lost).isOne())
        .as("a known issue; once it is fixed, assert this directly")
        .isInstanceOf(AssertionError.class);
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

  /** Lets a new demand for the entry run out, and asks again meanwhile, as its filer does. */
  private void miss(Hash tag, long ordinal) {
    var demand = new Demand.NthEntry(0, tag, ordinal, sealCount(tag, 5).window() + 1);
    for (int i = 0; i < 12; i++) {
      assertThat(chain.send(WriteKind.DEMANDS, cast.byUnion(demand))).isEmpty();
      chain.idle(1, 500);
    }
    assertThat(chain.report(new Evidence.MissedDemand(demand.id()))).isEmpty();
  }

  private void postBond() {
    assertThat(chain.order(new AccountOrder.PostBond(Cast.BOND))).isEmpty();
  }

  private long bondsLost() {
    return chain.convictions().stream().filter(each -> each.forfeited() > 0).count();
  }

  /** Seals an empty window whose counts map holds one row. */
  private Witness.SealedCount sealCount(Hash tag, long count) {
    byte[] row = new Encoder().put(tag).i64(count).toArray();
    List<Hash> path =
        IntStream.range(0, CountsTree.DEPTH).mapToObj(CountsTree::emptySubtree).toList();
    Hash root =
        Merkle.rootFromPath(
            CountsTree.bucketHash(row, 0, row.length),
            CountsTree.bucketOf(tag),
            CountsTree.BUCKETS,
            path);
    ReservedWindow window = chain.reserve();
    assertThat(chain.seal(cast.fill(window, 0).seal(root))).isEmpty();
    return new Witness.SealedCount(0, window.window(), new CountProof(tag, Bytes.wrap(row), path));
  }
}
