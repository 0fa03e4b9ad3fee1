package org.tallyway.board.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.board.Cast;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.lead.Chain;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.ReservedWindow;

class BondRulesTest {
  private static final Timing SHORT = new Timing(1_000, 500, 2_000, 10, 5_000);
  private static final AccountOrder.Action POST = new AccountOrder.PostBond(Cast.BOND);
  private static final AccountOrder.Action WITHDRAW = new AccountOrder.WithdrawBond();

  private final Chain chain = new Chain(2, SHORT);
  private final Cast cast = chain.cast;

  @Test
  void aConvictionTakesOnlyTheBondThatBackedItsWindow() {
    ReservedWindow window = chain.reserve();
    Cast.Filled first = cast.fill(window, 2);
    Cast.Filled second = cast.fill(window, 2);
    assertThat(chain.report(new Evidence.DoubleReceipt(first.receipt(0), second.receipt(0))))
        .isEmpty();
    assertThat(chain.funds().balances())
        .containsExactly(Cast.OPERATOR_FUNDS - Cast.BOND, Cast.BOND / 100);
    assertThat(chain.funds().burned()).isEqualTo(Cast.BOND / 100 * 99);
    assertThat(chain.reserve(cast.reservation(1, 0))).contains("suspended");
    assertThat(chain.order(POST)).contains("must be sealed");
    chain.seal(first.seal());
    assertThat(chain.order(new AccountOrder.PostBond(Cast.BOND - 1))).contains("minimum");
    assertThat(chain.order(POST)).isEmpty();

    chain.report(new Evidence.DoubleReceipt(second.receipt(0), first.receipt(0)));
    chain.report(new Evidence.DoubleReceipt(first.receipt(1), second.receipt(1)));
    assertThat(chain.convictions())
        .extracting(Conviction::forfeited)
        .containsExactly(Cast.BOND, 0L);
    assertThat(chain.status().standing()).isEqualTo(Standing.ACTIVE);
    assertThat(chain.status().bondNumber()).isEqualTo(2);
  }

  @Test
  void withdrawalNeedsAClosedLogTheWaitAndNoOpenDemand() {
    Cast.Filled window = cast.fill(chain.reserve(), 1);
    assertThat(chain.order(WITHDRAW)).contains("open windows");
    chain.seal(window.seal());
    assertThat(chain.order(WITHDRAW)).isEmpty();
    assertThat(chain.reserve(cast.reservation(0, 1))).contains("suspended");
    assertThat(chain.order(WITHDRAW)).contains("not over");
    chain.idle(10, 500);
    chain.send(WriteKind.DEMANDS, window.demand(0));
    assertThat(chain.order(WITHDRAW)).contains("still open");
    chain.send(WriteKind.ANSWERS, window.answer(window.demand(0).demand()));
    assertThat(chain.order(WITHDRAW)).isEmpty();
    assertThat(chain.funds().balances()).containsExactly(Cast.OPERATOR_FUNDS, 0L);
  }

  @Test
  void aBondOnItsWayOutCanStillBeForfeited() {
    chain.sealedWindow(0);
    chain.order(WITHDRAW);
    PublicPart voided = cast.fill(chain.state().sealed(0, 0).reserved(), 1).receipt(0);
    chain.report(new Evidence.ReceiptContradictsSeal(voided, Optional.empty()));
    chain.idle(11, 500);
    assertThat(chain.order(WITHDRAW)).contains("no bond");
    assertThat(chain.funds().burned()).isPositive();
  }

  @Test
  void anOrderCountsOnceAndOnlyUnderTheAccountKey() {
    assertThat(
            chain.send(
                WriteKind.ORDERS,
                Signed.sign(new AccountOrder(0, POST), cast.genesis, cast.signing)))
        .contains("not signed");
    chain.send(WriteKind.ORDERS, cast.order(0, POST));
    chain.send(WriteKind.ORDERS, cast.order(0, POST));
    chain.order(POST);
    assertThat(chain.send(WriteKind.ORDERS, cast.order(0, POST))).contains("out of sequence");
    assertThat(chain.order(new AccountOrder.PostBond(Cast.OPERATOR_FUNDS))).contains("too low");
    assertThat(chain.status().bond()).isEqualTo(3 * Cast.BOND);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void noMixOfOrdersAndConvictionsChangesTheSum(long seed) {
    Random random = new Random(seed);
    for (int step = 0; step < 400; step++) {
      LaneStatus lane = chain.status().lane(0);
      switch (random.nextInt(8)) {
        case 0 -> chain.reserve(cast.reservation(0, lane.reservedWindows()));
        case 1, 2 -> chain.seal(cast.emptySeal(0, lane.sealedWindows()));
        case 3, 4 -> chain.order(new AccountOrder.PostBond(random.nextLong(2 * Cast.BOND)));
        case 5 -> chain.order(WITHDRAW);
        case 6 -> chain.report(new Evidence.MissedSeal(0, Math.max(0, lane.reservedWindows() - 1)));
        default -> chain.idle(random.nextInt(12), 500);
      }
      assertThat(chain.funds().total()).isEqualTo(Cast.OPERATOR_FUNDS);
      assertThat(chain.funds().balances()).allMatch(balance -> balance >= 0);
    }
    long forfeited = chain.convictions().stream().mapToLong(Conviction::forfeited).sum();
    assertThat(forfeited)
        .isPositive()
        .isEqualTo(chain.funds().burned() + chain.funds().balances().get(1));
  }
}
