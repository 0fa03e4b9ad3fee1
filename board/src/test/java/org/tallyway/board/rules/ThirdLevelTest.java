package org.tallyway.board.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.board.Cast;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.lead.Chain;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Reservation;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Level;

/** The rules that the third level adds, none of which the second may follow. */
class ThirdLevelTest {
  private static final Timing SHORT = new Timing(1_000, 500, 2_000, 10, 5_000);
  private static final AccountOrder.Action POST = new AccountOrder.PostBond(Cast.BOND);

  private final Chain chain = new Chain(2, SHORT);
  private final Cast cast = chain.cast;

  @Test
  void aRefusedOrderCannotBeHandedInOnceItHasExpired() {
    Cast.Filled window = cast.fill(chain.at(Level.THIRD).reserve(), 1);
    Signed<AccountOrder> refused = withdrawalWithin(300);
    assertThat(chain.send(WriteKind.ORDERS, refused)).contains("open windows");
    chain.idle(1, 500);
    chain.seal(window.seal());

    assertThat(passedOver(WriteKind.ORDERS, refused.toBytes())).isOne();
    assertThat(chain.send(WriteKind.ORDERS, withdrawalWithin(300))).isEmpty();
    assertThat(chain.funds().withdrawing()).isTrue();
  }

  @Test
  void theSecondLevelPassesOverAnOrderThatExpires() {
    chain.at(Level.SECOND);
    assertThat(passedOver(WriteKind.ORDERS, withdrawalWithin(300).toBytes())).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRotationDisownsNoReceiptOutsideAWindow(boolean byDemand) {
    chain.at(Level.THIRD);
    SigningKey next = rotate();
    rotate(next);

    assertThat(
            byDemand
                ? chain.send(WriteKind.DEMANDS, Filing.ofReceipt(strayReceipt()))
                : chain.report(new Evidence.ReceiptOutsideWindow(strayReceipt())))
        .isEmpty();
    assertThat(chain.convictions()).extracting(Conviction::forfeited).containsExactly(Cast.BOND);
  }

  @Test
  void aRetiredKeyCostsNoLaterBondAndAtLastNothing() {
    chain.at(Level.THIRD);
    rotate();
    chain.report(new Evidence.ReceiptOutsideWindow(strayReceipt()));
    assertThat(chain.order(POST)).isEmpty();
    chain.report(new Evidence.ReceiptOutsideWindow(strayReceipt()));
    chain.idle(10, 500);

    assertThat(chain.report(new Evidence.ReceiptOutsideWindow(strayReceipt()))).isNotEmpty();
    assertThat(chain.convictions())
        .extracting(Conviction::forfeited)
        .containsExactly(Cast.BOND, 0L);
  }

  @Test
  void aTrueReceiptOfARetiredKeyConvictsNobody() {
    PublicPart receipt = chain.at(Level.THIRD).sealedWindow(1).receipt(0);
    rotate();
    assertThat(chain.report(new Evidence.ReceiptOutsideWindow(receipt))).contains("inside");
  }

  @Test
  void onlySoManyRetiredKeysAreLiableAtOnce() {
    chain.at(Level.THIRD);
    for (int i = 0; i < 8; i++) {
      rotate();
    }
    assertThat(chain.order(new AccountOrder.RotateKey(cast.newKey().publicKey())))
        .contains("8 times");
    chain.idle(10, 500);
    rotate();
  }

  @Test
  void atTheSecondLevelARetiredKeyAnswersOnlyForItsWindows() {
    chain.at(Level.SECOND);
    rotate();
    assertThat(chain.report(new Evidence.ReceiptOutsideWindow(strayReceipt()))).isNotEmpty();
  }

  @Test
  void aMalformedLeafEndsEveryRangeDemandThatHoldsItAndCostsOneBond() {
    Cast.Filled window = spoiledWindow(Level.THIRD);
    for (int count = 3; count <= 5; count++) {
      var range = new Demand.Range(0, 0, count);
      chain.send(WriteKind.DEMANDS, cast.byUnion(range));
      assertThat(chain.send(WriteKind.ANSWERS, leafFor(range, window, 1)))
          .contains("not the answer");
      assertThat(chain.send(WriteKind.ANSWERS, leafFor(range, window, 2))).isEmpty();
      assertThat(chain.status().openDemands()).isZero();
      chain.order(POST);
    }
    assertThat(chain.convictions()).extracting(Conviction::forfeited).containsExactly(Cast.BOND);

    var beside = new Demand.Range(0, 0, 2);
    chain.send(WriteKind.DEMANDS, cast.byUnion(beside));
    assertThat(chain.send(WriteKind.ANSWERS, leafFor(beside, window, 2)))
        .contains("not the answer");
  }

  @Test
  void aSignedLeafThatWasConvictedFirstDoesNotHideTheSealedOne() {
    Cast.Filled window = spoiledWindow(Level.THIRD);
    chain.report(new Evidence.MalformedLeaf(new Witness.SignedLeaf(window.receipt(2))));
    chain.order(POST);

    for (int count = 3; count <= 4; count++) {
      var range = new Demand.Range(0, 0, count);
      chain.send(WriteKind.DEMANDS, cast.byUnion(range));
      chain.send(WriteKind.ANSWERS, leafFor(range, window, 2));
      assertThat(chain.state().dockets().find(range.id()).orElseThrow().conviction()).contains(1L);
    }

    assertThat(chain.convictions())
        .extracting(Conviction::forfeited)
        .containsExactly(Cast.BOND, 0L);
    assertThat(((Evidence.MalformedLeaf) chain.convictions().getLast().evidence()).leaf())
        .isInstanceOf(Witness.SealedLeaf.class);
  }

  @Test
  void theSecondLevelPassesOverSuchAnAnswer() {
    Cast.Filled window = spoiledWindow(Level.SECOND);
    var range = new Demand.Range(0, 0, 3);
    chain.send(WriteKind.DEMANDS, cast.byUnion(range));
    assertThat(passedOver(WriteKind.ANSWERS, leafFor(range, window, 2).toBytes())).isOne();
  }

  private Cast.Filled spoiledWindow(int level) {
    Cast.Filled window = cast.fillSpoiling(chain.at(level).reserve(), 5, 2);
    chain.seal(window.seal());
    return window;
  }

  private static DemandAnswer leafFor(Demand range, Cast.Filled window, int index) {
    return new DemandAnswer(range.id(), window.answer(window.demand(index).demand()).answer());
  }

  private int passedOver(WriteKind kind, byte[] item) {
    return chain.run(chain.forge(Block.MIN_GAP_MS, kind, List.of(item)).toBytes());
  }

  private Signed<AccountOrder> withdrawalWithin(long ms) {
    var order =
        new AccountOrder(
            0, new AccountOrder.WithdrawBond(), OptionalLong.of(chain.status().timeMs() + ms));
    return Signed.sign(order, cast.genesis, cast.account);
  }

  private SigningKey rotate() {
    SigningKey next = cast.newKey();
    assertThat(chain.order(new AccountOrder.RotateKey(next.publicKey()))).isEmpty();
    return next;
  }

  /** Rotates again, once the key in force has reserved the stray receipt's window. */
  private void rotate(SigningKey inForce) {
    var reservation = new Reservation(0, 0, Decoder.MAX_NUMBER);
    assertThat(chain.reserve(Signed.sign(reservation, cast.genesis, inForce))).isEmpty();
    rotate();
  }

  /** Signed with the founding key, for a reservation that was never made. */
  private PublicPart strayReceipt() {
    var madeUp =
        new ReservedWindow(0, 0, Hash.random(cast.random), cast.signing.publicKey(), 1, 0, 0);
    return cast.fill(madeUp, 1).receipt(0);
  }
}
