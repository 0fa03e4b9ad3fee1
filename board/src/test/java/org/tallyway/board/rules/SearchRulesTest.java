package org.tallyway.board.rules;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.board.Cast;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.lead.Chain;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Level;

class SearchRulesTest {
  private static final Timing SHORT = new Timing(1_000, 500, 2_000, 10, 100_000);
  private static final Hash TAG = new Hash(1, 2, 3, 4);

  private final Chain chain = new Chain(3, SHORT);
  private final Cast cast = chain.cast;

  @Test
  void onlyACountUnderTheNamedSealAnswers() {
    pledged();
    Witness.SealedCount before = chain.sealCount(TAG, 1);
    Witness.SealedCount named = chain.sealCount(TAG, 2);
    Witness.SealedCount after = chain.sealCount(TAG, 3);
    Demand demand = countAt(1);
    assertThat(file(demand)).isEmpty();

    assertThat(answer(demand, before)).contains("not the answer");
    assertThat(answer(demand, after)).contains("not the answer");
    assertThat(answer(demand, named)).isEmpty();
    assertThat(chain.status().openDemands()).isZero();
  }

  @Test
  void noSealMayBeNamedThatAnOlderLogMayHaveMade() {
    chain.at(Level.THIRD).sealCount(TAG, 1);
    assertThat(file(countAt(0))).contains("not pledged");
    assertThat(chain.pledge(0, cast.signing)).contains("upgraded");
    chain.at(Level.FOURTH).sealCount(TAG, 1);
    assertThat(file(countAt(1))).contains("not pledged");

    chain.reserve();
    assertThat(chain.pledge(0, cast.union)).contains("not signed");
    assertThat(chain.pledge(0, cast.signing)).isEmpty();
    chain.seal(cast.emptySeal(0, 2));
    chain.sealCount(TAG, 1);

    assertThat(file(countAt(2))).contains("not pledged");
    assertThat(file(countAt(4))).contains("not sealed");
    assertThat(file(countAt(-1))).isNotEmpty();
    assertThat(file(countAt(3))).isEmpty();
  }

  @Test
  void aSealMayBeNamedOnlyForAsLongAsLogsKeepItsCounts() {
    pledged();
    Witness.SealedCount count = chain.sealCount(TAG, 1);
    chain.idle((int) (SHORT.countsReachMs() / 500) - 1, 500);
    assertThat(file(countAt(0))).isEmpty();
    assertThat(answer(countAt(0), count)).isEmpty();

    chain.idle(1, 500);

    assertThat(file(Demand.NthEntry.atSeal(0, TAG, 9, 0))).contains("too old");
  }

  @Test
  void eachAccountHasOneSearchOpenAndAReceiptBacksNone() {
    pledged();
    Witness.SealedCount count = chain.sealCount(TAG, 1);
    PublicPart receipt = chain.sealedWindow(1).receipt(0);
    var byWorker = Demand.NthEntry.atSeal(0, receipt.leaf().tag(), 1, 1);
    assertThat(chain.send(WriteKind.DEMANDS, new Filing(byWorker, new Filing.TagHolder(receipt))))
        .contains("only a board account");

    assertThat(file(countAt(0))).isEmpty();
    assertThat(file(countAt(0))).as("a repeat").isEmpty();
    assertThat(file(countAt(1))).contains("another demand open");
    assertThat(
            chain.send(
                WriteKind.DEMANDS,
                Filing.byAccount(
                    byWorker, "operator", Decoder.MAX_NUMBER, cast.account, cast.genesis)))
        .isEmpty();

    assertThat(answer(countAt(0), count)).isEmpty();
    assertThat(file(countAt(1))).isEmpty();
  }

  @Test
  void aNamedSealCostsOnlyTheBondThatBackedIt() {
    pledged();
    chain.sealCount(TAG, 1);
    chain.sealCount(TAG, 1);
    chain.miss(cast.byUnion(countAt(0)));
    assertThat(chain.order(new AccountOrder.PostBond(Cast.BOND))).isEmpty();

    chain.miss(cast.byUnion(countAt(1)));

    assertThat(chain.convictions()).map(Conviction::forfeited).containsExactly(Cast.BOND, 0L);
    assertThat(chain.convictions()).map(each -> each.charge().window()).containsExactly(0L, 1L);
  }

  @Test
  void aLaneThatNeverPledgesGetsNoWindowInTheEndButMayStillSeal() {
    chain.at(Level.FOURTH).idle((int) (SHORT.withdrawalMs() / 500) - 1, 500);
    chain.reserve();
    chain.idle(1, 500);

    assertThat(chain.reserve(cast.reservation(0, 1))).contains("upgrade the log");
    assertThat(chain.seal(cast.emptySeal(0, 0))).isEmpty();
    assertThat(chain.pledge(0, cast.signing)).isEmpty();
    assertThat(chain.reserve(cast.reservation(0, 1))).isEmpty();
    assertThat(chain.reserve(cast.reservation(1, 0))).contains("upgrade the log");
  }

  @ParameterizedTest
  @ValueSource(ints = {Level.FIFTH, Level.SIXTH})
  void aLaneWithNoWindowYetNeedsBothPledgesFromTheSixthLevel(int level) {
    chain.reserve();
    chain.raiseTo(level);

    assertThat(chain.reserve(cast.reservation(0, 1))).as("an older log's lane").isEmpty();
    assertThat(chain.reserve(cast.reservation(1, 0)).isEmpty()).isEqualTo(level == Level.FIFTH);
  }

  @Test
  void eitherPledgeAloneIsNotEnoughForAFirstWindow() {
    assertThat(chain.raiseTo(Level.SIXTH).pledge(0, cast.signing)).isEmpty();
    assertThat(chain.reserve(cast.reservation(0, 0))).contains("pledged to deliver");
    assertThat(chain.pledgeToDeliver(cast.signing)).isEmpty();
    assertThat(chain.reserve(cast.reservation(0, 0))).isEmpty();
  }

  private void pledged() {
    assertThat(chain.at(Level.FOURTH).pledge(0, cast.signing)).isEmpty();
  }

  private static Demand countAt(long window) {
    return Demand.NthEntry.atSeal(0, TAG, Decoder.MAX_NUMBER, window);
  }

  private String file(Demand demand) {
    return chain.send(WriteKind.DEMANDS, cast.byUnion(demand));
  }

  private String answer(Demand demand, Witness.SealedCount count) {
    return chain.send(
        WriteKind.ANSWERS,
        new DemandAnswer(demand.id(), new Answer.Count(0, count.window(), count.proof())));
  }
}
