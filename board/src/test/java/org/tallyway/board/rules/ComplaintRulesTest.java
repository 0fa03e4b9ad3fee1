package org.tallyway.board.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.board.Cast;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.lead.Chain;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.complaint.Complaint;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.complaint.Reach;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Level;

class ComplaintRulesTest {
  private static final Timing SHORT = new Timing(1_000, 500, 2_000, 4, 5_000);
  private static final List<String> ACCOUNTS = List.of("union", "operator");
  private static final Hash TAG = new Hash(1, 2, 3, 4);

  private final Chain chain = new Chain(4, SHORT);
  private final Cast cast = chain.cast;
  private long unaskedOrdinal = Decoder.MAX_NUMBER;

  @Test
  void anUndeliveredComplaintHoldsTheReachAndTheBondAndThenStopsTheLane() {
    chain.upgrade().sealedWindow(1);
    assertThat(complain("union", 0)).isEmpty();
    Witness.SealedCount later = chain.sealCount(TAG, 1);
    pass(SHORT.deliveryMs());
    assertThat(chain.reserve(cast.reservation(0, 2))).contains("not delivered");
    assertThat(chain.order(new AccountOrder.WithdrawBond())).isEmpty();
    pass(SHORT.searchMs());
    assertThat(chain.order(new AccountOrder.WithdrawBond())).contains("complained");

    assertThat(close(open().getFirst(), 4)).isEmpty();
    pass(SHORT.searchMs() - 1_000);
    assertThat(nameAndAnswer(later)).isEmpty();
    assertThat(chain.order(new AccountOrder.WithdrawBond())).contains("complained");

    pass(SHORT.lastAnswerMs() + 1_000);
    assertThat(nameAndAnswer(later)).contains("too old");
    assertThat(chain.order(new AccountOrder.WithdrawBond())).isEmpty();
    assertThat(chain.convictions()).isEmpty();
  }

  /** The log is slow to deliver, and drops counts as soon as the board lets it. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void hostileAccountsNeitherStopAnHonestLaneNorHoldItsCountsOrBondForEver(long seed) {
    var random = new Random(seed);
    List<Witness.SealedCount> counts = new ArrayList<>();
    long slowestMs = SHORT.deliveryMs() - 2 * SHORT.demandMs();
    long longestHoldMs =
        ACCOUNTS.size() * (SHORT.countsReachMs() + 2 * SHORT.deliveryMs())
            + SHORT.searchMs()
            + SHORT.lastAnswerMs();
    chain.upgrade();
    long dropped = 0;
    int complaints = 0;
    for (int round = 0; chain.funds().bond() > 0; round++) {
      if (round < 500) {
        counts.add(chain.sealCount(TAG, 1));
      } else {
        chain.order(new AccountOrder.WithdrawBond());
      }
      ReachReport told = reach().report();
      assertThat(told.firstKept()).isGreaterThanOrEqualTo(dropped);
      dropped = told.firstKept();
      assertThat(
              chain.status().timeMs()
                  - chain.state().sealed(0, Math.min(dropped, counts.size() - 1)).sealedAtMs())
          .isLessThan(longestHoldMs);
      if (dropped > 0) {
        assertThat(nameAndAnswer(counts.get((int) dropped - 1))).contains("too old");
      }
      for (String account : ACCOUNTS) {
        if (random.nextLong(seed * seed) == 0) {
          complaints +=
              complain(account, Math.max(0, told.firstComplainable() + random.nextInt(-1, 3)))
                      .isEmpty()
                  ? 1
                  : 0;
        }
      }
      for (Complaint each : open()) {
        if (chain.status().timeMs() - each.filedAtMs() > slowestMs || random.nextInt(30) == 0) {
          assertThat(close(each, 4)).isEmpty();
        }
      }
      pass(SHORT.demandMs());
    }
    assertThat(complaints).isGreaterThan(10);
    assertThat(chain.convictions()).isEmpty();
    assertThat(chain.funds().balances().getFirst()).isEqualTo(Cast.OPERATOR_FUNDS);
  }

  @Test
  void onlyAnAccountComplainsAndOnlyFourPartiesClose() {
    chain.upgrade().sealedWindow(1);
    assertThat(complain("stranger", 0)).contains("not signed");
    assertThat(complain("union", 1)).contains("no window");
    assertThat(complain("union", 0)).isEmpty();
    assertThat(complain("union", 0)).contains("open");
    Complaint first = open().getFirst();
    assertThat(close(first, 3)).contains("fewer than 4");
    assertThat(close(first, 4)).isEmpty();
    assertThat(close(first, 4)).contains("no such complaint");
    pass(SHORT.demandMs());
    assertThat(complain("union", 0)).contains("no window");
  }

  @Test
  void anOlderLogOwesNoDeliveryAndNoLongerReachButAtLastGetsNoWindows() {
    assertThat(chain.at(Level.FOURTH).pledge(0, cast.signing)).isEmpty();
    assertThat(chain.pledgeToDeliver(cast.signing)).contains("upgraded");
    Witness.SealedCount old = chain.at(Level.FIFTH).sealCount(TAG, 1);
    assertThat(complain("union", 0)).contains("not pledged");
    pass(SHORT.withdrawalMs());
    assertThat(chain.reserve(cast.reservation(0, 1))).contains("upgrade the log");

    assertThat(chain.pledgeToDeliver(cast.union)).contains("not signed");
    assertThat(chain.pledgeToDeliver(cast.signing)).isEmpty();
    Witness.SealedCount pledged = chain.sealCount(TAG, 1);
    assertThat(complain("union", 0)).isEmpty();
    pass(SHORT.countsReachMs());
    assertThat(nameAndAnswer(old)).contains("too old");
    assertThat(nameAndAnswer(pledged)).isEmpty();
  }

  @Test
  void aLostEntryThatHasCostTheBondStopsNoLaterWindow() {
    chain.upgrade().sealedWindow(1);
    assertThat(complain("union", 0)).isEmpty();
    chain.miss(cast.byUnion(new Demand.Range(0, 0, 1)));
    assertThat(chain.order(new AccountOrder.PostBond(Cast.BOND))).isEmpty();
    assertThat(complain("operator", 0)).contains("bond is gone");
    pass(SHORT.deliveryMs());
    assertThat(chain.reserve(cast.reservation(0, 1))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {Level.FOURTH, Level.FIFTH})
  void aWrongRootWithOnlyRightCountsHasEveryAnswerOnlyBelowTheFifthLevel(int level) {
    chain.at(level).pledge(0, cast.signing);
    Witness.SealedCount padded = chain.sealCount(TAG, 0);
    assertThat(nameAndAnswer(padded)).isEmpty();
    unaskedOrdinal = Answer.CANONICAL_ONLY;
    assertThat(nameAndAnswer(padded).isEmpty()).isEqualTo(level == Level.FOURTH);
  }

  @Test
  void aComplaintThatWasOpenWhenItsBondWentBarsNoLaterOne() {
    chain.upgrade().sealedWindow(1);
    assertThat(complain("union", 0)).isEmpty();
    chain.miss(cast.byUnion(new Demand.Range(0, 0, 1)));
    assertThat(chain.order(new AccountOrder.PostBond(Cast.BOND))).isEmpty();
    chain.sealCount(TAG, 1);

    assertThat(complain("union", 1)).isEmpty();
  }

  @Test
  void anAccountAsksForOneMapAtATimeAndOnlyForOneThatTheLogHasPledgedToKeep() {
    chain.at(Level.FOURTH).pledge(0, cast.signing);
    chain.at(Level.FIFTH).sealCount(TAG, 1);
    chain.pledgeToDeliver(cast.signing);
    ComplaintItem forCounts = cast.complaint("union", 0, true);
    assertThat(chain.send(WriteKind.COMPLAINTS, forCounts)).contains("no window");
    chain.sealCount(TAG, 1);

    assertThat(chain.send(WriteKind.COMPLAINTS, forCounts)).isEmpty();
    assertThat(open().getFirst().from()).isEqualTo(1);
    assertThat(close(open().getFirst(), 4)).isEmpty();
    chain.sealCount(TAG, 1);
    pass(SHORT.searchMs());
    chain.sealCount(TAG, 1);
    assertThat(chain.send(WriteKind.COMPLAINTS, forCounts)).contains("already asked");

    pass(SHORT.lastAnswerMs());
    assertThat(chain.send(WriteKind.COMPLAINTS, forCounts)).isEmpty();
    assertThat(open().getFirst().from()).isEqualTo(3);
  }

  @Test
  void aBucketHasOneForm() {
    var next = new Hash(1, 2, 3, -1);
    assertThat(isCanonical(new Encoder().put(TAG).i64(1).put(next).i64(2))).isTrue();
    assertThat(
            List.of(
                new Encoder().put(next).i64(2).put(TAG).i64(1),
                new Encoder().put(TAG).i64(1).put(TAG).i64(1),
                new Encoder().put(TAG).i64(1).put(new Hash(-1, 0, 0, 0)).i64(1),
                new Encoder().put(TAG).i64(1).u8(0)))
        .noneMatch(ComplaintRulesTest::isCanonical);
  }

  @ParameterizedTest
  @ValueSource(ints = {Level.FOURTH, Level.FIFTH})
  void anothersFilingOfAPrunedDemandHoldsUpASearchOnlyBelowTheFifthLevel(int level) {
    chain.at(level).pledge(0, cast.signing);
    assertThat(nameAndAnswer(chain.sealCount(TAG, 1))).isEmpty();
    pass(7 * SHORT.demandMs());
    Filing replayed =
        Filing.byAccount(countAt(0), "operator", Decoder.MAX_NUMBER, cast.account, cast.genesis);
    assertThat(chain.send(WriteKind.DEMANDS, replayed)).isEmpty();

    assertThat(
            chain
                .send(WriteKind.DEMANDS, cast.byUnion(Demand.NthEntry.atSeal(0, TAG, 9, 0)))
                .isEmpty())
        .isEqualTo(level == Level.FIFTH);
  }

  private static boolean isCanonical(Encoder rows) {
    return new CountProof(TAG, Bytes.wrap(rows.toArray()), List.of()).isCanonical();
  }

  private static Demand countAt(long window) {
    return Demand.NthEntry.atSeal(0, TAG, Decoder.MAX_NUMBER, window);
  }

  private String nameAndAnswer(Witness.SealedCount count) {
    Demand demand = Demand.NthEntry.atSeal(0, TAG, unaskedOrdinal--, count.window());
    String refusal = chain.send(WriteKind.DEMANDS, cast.byUnion(demand));
    var answer = new Answer.Count(0, count.window(), count.proof());
    return refusal.isEmpty()
        ? chain.send(WriteKind.ANSWERS, new DemandAnswer(demand.id(), answer))
        : refusal;
  }

  private String complain(String account, long from) {
    return chain.send(WriteKind.COMPLAINTS, cast.complaint(account, from));
  }

  private String close(Complaint complaint, int parties) {
    byte[] message = complaint.signedBytes(cast.genesis);
    List<PartySignature> holders =
        IntStream.range(0, parties)
            .mapToObj(seat -> new PartySignature(seat, cast.parties.get(seat).sign(message)))
            .toList();
    return chain.send(WriteKind.COMPLAINTS, new ComplaintItem.Close(complaint, holders));
  }

  private Reach reach() {
    return chain.state().reach(0, SHORT);
  }

  private List<Complaint> open() {
    return reach().report().open();
  }

  private void pass(long ms) {
    chain.idle((int) (ms / Block.MAX_GAP_MS), Block.MAX_GAP_MS);
  }
}
