package org.tallyway.board.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.board.Cast;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.lead.Chain;
import org.tallyway.client.board.Report;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Reservation;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Level;
import org.tallyway.protocol.wire.Wire;

/** The receipts that convict from the fifth level, and that the fourth must pass over. */
class FifthLevelTest {
  private static final Timing SHORT = new Timing(1_000, 500, 2_000, 10, 5_000);
  private static final AccountOrder.Action POST = new AccountOrder.PostBond(Cast.BOND);

  private final Chain chain = new Chain(2, SHORT).at(Level.FOURTH);
  private final Cast cast = chain.cast;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReceiptForALaneThatDoesNotExistCostsOneBond(boolean byDemand) {
    chain.at(Level.FIFTH);
    PublicPart receipt = madeUpIn(7);
    assertThat(show(receipt, byDemand)).isEmpty();
    assertThat(chain.order(POST)).isEmpty();
    show(receipt, !byDemand);

    assertThat(forfeits()).containsExactly(Cast.BOND);
    assertThat(chain.status().openDemands()).isZero();
  }

  @Test
  void aRotationDoesNotDisownIt() {
    chain.at(Level.FIFTH);
    rotate();
    show(madeUpIn(7), false);
    assertThat(forfeits()).containsExactly(Cast.BOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetiredKeysReceiptInTheNewKeysWindowCostsOneBond(boolean byDemand) {
    chain.at(Level.FIFTH);
    ReservedWindow window = reserveWith(rotate());
    assertThat(show(cast.fill(window, 1).receipt(0), byDemand)).isEmpty();

    assertThat(forfeits()).containsExactly(Cast.BOND);
    assertThat(chain.status().openDemands()).isZero();
  }

  @Test
  void aKeyThatIsNoLongerLiableConvictsNobody() {
    chain.upgrade();
    SigningKey next = rotate();
    chain.idle(11, 500);
    for (PublicPart stolen : List.of(madeUpIn(7), cast.fill(reserveWith(next), 1).receipt(0))) {
      assertThat(show(stolen, false)).isNotEmpty();
      assertThat(show(stolen, true)).isNotEmpty();
    }
    assertThat(forfeits()).isEmpty();
  }

  @Test
  void trueReceiptsOfBothKeysAndAStrangersConvictNobody() {
    PublicPart before = cast.fill(chain.at(Level.FIFTH).reserve(), 1).receipt(0);
    SigningKey next = rotate();
    PublicPart after = signedWith(next, cast.fill(reserveWith(next), 1).receipt(0));
    for (PublicPart each : List.of(before, after)) {
      assertThat(show(each, false)).contains("inside");
      assertThat(show(each, true)).isEmpty();
    }
    for (PublicPart each : List.of(before, after, madeUpIn(7))) {
      assertThat(show(signedWith(cast.newKey(), each), false)).isNotEmpty();
    }
    assertThat(chain.status().openDemands()).isEqualTo(2);
    assertThat(forfeits()).isEmpty();
  }

  @Test
  void aFreeConvictionOfARetiredKeyDoesNotStandInForTheNewKeysSignatureOnThatBatch() {
    chain.at(Level.FIFTH);
    show(madeUpIn(0), false);
    SigningKey next = rotate();
    assertThat(chain.order(POST)).isEmpty();
    PublicPart decoy = madeUpIn(0);
    show(decoy, false);
    show(signedWith(next, decoy), false);
    assertThat(forfeits()).containsExactly(Cast.BOND, 0L, Cast.BOND);

    assertThat(chain.order(POST)).isEmpty();
    show(decoy, false);
    show(signedWith(next, decoy), true);
    assertThat(forfeits()).hasSize(3);
  }

  @Test
  void aReceiptThatCostABondAtTheFourthLevelCostsNoOtherAtTheFifth() {
    PublicPart receipt = madeUpIn(0);
    show(receipt, false);
    assertThat(chain.at(Level.FIFTH).order(POST)).isEmpty();
    show(receipt, false);
    assertThat(chain.report(new Evidence.DoubleReceipt(receipt, madeUpIn(0)))).isNotEmpty();
    assertThat(forfeits()).containsExactly(Cast.BOND);
  }

  @Test
  void theFourthLevelPassesOverBothKinds() {
    for (PublicPart each : List.of(madeUpIn(7), cast.fill(reserveWith(rotate()), 1).receipt(0))) {
      var report = new Report(new Evidence.ReceiptOutsideWindow(each), null);
      assertThat(passedOver(WriteKind.EVIDENCE, report)).isOne();
      assertThat(passedOver(WriteKind.DEMANDS, Filing.ofReceipt(each))).isOne();
    }
  }

  private String show(PublicPart receipt, boolean byDemand) {
    return byDemand
        ? chain.send(WriteKind.DEMANDS, Filing.ofReceipt(receipt))
        : chain.report(new Evidence.ReceiptOutsideWindow(receipt));
  }

  private List<Long> forfeits() {
    return chain.convictions().stream().map(Conviction::forfeited).toList();
  }

  private int passedOver(WriteKind kind, Wire item) {
    return chain.run(chain.forge(Block.MIN_GAP_MS, kind, List.of(item.toBytes())).toBytes());
  }

  private SigningKey rotate() {
    SigningKey next = cast.newKey();
    assertThat(chain.order(new AccountOrder.RotateKey(next.publicKey()))).isEmpty();
    return next;
  }

  private ReservedWindow reserveWith(SigningKey key) {
    var asked = new Reservation(0, chain.status().lane(0).reservedWindows(), Decoder.MAX_NUMBER);
    assertThat(chain.reserve(Signed.sign(asked, cast.genesis, key))).isEmpty();
    return chain.status().lane(0).open().getLast();
  }

  /** Signed with the founding key, for a reservation that was never made. */
  private PublicPart madeUpIn(int lane) {
    var madeUp =
        new ReservedWindow(lane, 0, Hash.random(cast.random), cast.signing.publicKey(), 1, 0, 0);
    return cast.fill(madeUp, 1).receipt(0);
  }

  private PublicPart signedWith(SigningKey key, PublicPart only) {
    return PublicPart.of(
        Signed.sign(only.header(), cast.genesis, key), 0, only.leafBytes(), only.path());
  }
}
