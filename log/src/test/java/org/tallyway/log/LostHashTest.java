package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Origin;
import org.tallyway.log.book.PayoutRules;
import org.tallyway.protocol.decision.Decision;

/** An entry is given up with its hash, so its signed batch can never be made again. */
class LostHashTest {
  /** The lost one and 31 others share a tile of hashes. The last is beside it only in its batch. */
  private static final List<Decision> ROWS =
      IntStream.range(0, 33)
          .mapToObj(i -> Rig.decision(i == 0 ? "lost" : "beside-" + i, i + 10, 100))
          .toList();

  private final Rig rig = new Rig(1, 1);
  private final RigEngine engine = new RigEngine(rig, rig.node(0));

  @BeforeEach
  void payoutsDoNotGrowOldMeanwhile() {
    rig.nodes.forEach(node -> node.maxPayoutAge = PayoutRules.USUAL_MAX_AGE);
  }

  @Test
  void theRestOfItsBatchIsPaidAndThoseWithNoProofAreListedAtOnce() {
    rig.gateway.bankDown = true;
    engine.send(ROWS);
    giveUpTheFirst();

    rig.gateway.bankDown = false;

    assertPaidAndListed(1, 32);
  }

  @Test
  void itsReceiptHasAllItsNeighboursPaid() {
    rig.gateway.bankDown = true;
    engine.send(ROWS);
    rig.run(2);
    giveUpTheFirst(engine.lookUp("lost").receipt());

    rig.gateway.bankDown = false;

    assertPaidAndListed(32, 1);
  }

  @Test
  void thoseWhoseWindowTheWatchesExcludeAreListedAtOnce() {
    rig.gateway.bankDown = true;
    engine.send(ROWS);
    rig.run(2);
    giveUpTheFirst(engine.lookUp("lost").receipt());

    rig.gateway.script =
        _ ->
            Optional.of(
                new PaymentReply(
                    new PaymentResult.Retry(PaymentResult.Delay.AWAITING_AUDIT, "", 500)));
    rig.gateway.bankDown = false;
    rig.run((double) PayoutRules.USUAL_FIRST_TRY.toSeconds());

    assertPaidAndListed(0, 33);
  }

  @Test
  void aReceiptThatTurnsUpLaterLetsItsNeighboursBeResumed() {
    rig.gateway.bankDown = true;
    engine.send(ROWS);
    rig.run(2);
    String receipt = engine.lookUp("lost").receipt();
    giveUpTheFirst();
    rig.gateway.bankDown = false;
    assertPaidAndListed(1, 32);

    RigWriteOff.of(rig, receipt);
    rig.clock.await(engine.lookUps().resume(ROWS.stream().map(Decision::id).toList()));

    assertPaidAndListed(32, 1);
  }

  @Test
  void inAnApprovedBatchItIsListedAndItsNeighboursArePaid() {
    engine.setLimits(LimitsTest.limits("EUR", -1, 5000));
    engine.send(new Origin("engine", "week"), ROWS);
    rig.run(2);
    giveUpTheFirst(engine.lookUp("lost").receipt());

    engine.approve("week", ROWS.size());

    assertPaidAndListed(32, 1);
  }

  @Test
  void inAnApprovedBatchThoseWithNoProofAreListedToo() {
    engine.setLimits(LimitsTest.limits("EUR", -1, 5000));
    engine.send(new Origin("engine", "week"), ROWS);
    giveUpTheFirst();

    engine.approve("week", ROWS.size());

    assertPaidAndListed(1, 32);
  }

  @Test
  void ifItWasPaidItsCancellationSaysSo() {
    engine.send(ROWS);
    giveUpTheFirst();

    assertThat(new Caller(rig).cancel(rig.node(0), "lost"))
        .isInstanceOf(PaymentResult.AlreadySpent.class);
  }

  private void assertPaidAndListed(int paid, int listed) {
    rig.run(3.0 * PayoutRules.USUAL_FIRST_TRY.toSeconds());
    assertThat(rig.gateway.paidSlots).hasSize(paid);
    long first = engine.lookUp("lost").slot();
    assertThat(engine.needingPerson())
        .allMatch(each -> each.remarks().equals(Remarks.waiting(WaitReason.ENTRY_LOST)))
        .map(Payout::slot)
        .isEqualTo(LongStream.range(first, first + listed).boxed().toList());
  }

  private void giveUpTheFirst(String... receipts) {
    rig.run(2);
    rig.decide(Rig.decision("later", 3, 100));
    rig.run(2);
    for (RigNode node : rig.nodes) {
      node.persist();
      node.objectTileBytes = 1;
    }
    rig.nodes.forEach(RigNode::crash);
    rig.node(0).group.allowFlaws();
    rig.nodes.forEach(RigNode::restart);
    for (RigNode node : rig.nodes) {
      node.files.open("entries-0000000000000000.seg").damage(40);
      node.files.open("tiles-0000000000000000.seg").damage(40);
    }
    rig.watch.lacksEntries = true;
    rig.node(0).lead();
    rig.run(3);
    RigWriteOff.of(rig, receipts);
  }
}
