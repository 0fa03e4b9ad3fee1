package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.log.RefRig.decision;
import static org.tallyway.log.RefRig.successor;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;

/** A payment in a bank's file that nobody has fetched has not left, so its source still counts. */
class FollowersInFilesTest {
  private static final Decision WAGE = decision("wage", Kind.PAY, 100, null);

  /** Seconds. One that was taken back is parked until all earlier tries have died down. */
  static final int UNTIL_IT_GOES_ON = 90;

  private final RefRig log = new RefRig(1, 1).withUsualAgeLimit();

  @Test
  void aReplacementIsRecalledOnceItsFirstIsPaidAfterAll() {
    replaceTheWage();
    log.undo("wage");

    assertIsLeftToAPerson("again");
    new Caller(log.rig).cancel(log.rig.node(2), "again");
    assertThat(log.listed()).isEmpty();
  }

  @Test
  void soItIsAheadOfAPaydaysRoutineReviews() {
    List<Integer> workers = IntStream.range(0, 4000).boxed().toList();
    log.engine().send(workers.stream().map(n -> ofWorker(n, Kind.PAY, null)).toList());
    List<Long> slots =
        log
            .engine()
            .send(workers.stream().map(n -> ofWorker(n, Kind.CLAWBACK, "pay-" + n)).toList())
            .stream()
            .map(result -> ((PayoutResult.Logged) result).issued().slot())
            .toList();
    replaceTheWage();
    log.undo("wage");
    while (unreviewed() == 0) {
      log.rig.run(0.001);
    }
    // As if the claw-backs had all ended in that moment.
    byte[] marking = new Command.ReviewOlder(slots, StoredBook.ALL_REVIEWED).toBytes();
    log.rig.clock.await(log.rig.node(0).core.lane().submit(marking));
    assertThat(log.rig.gateway.wantedBack).isEmpty();

    for (int millis = 0; log.rig.gateway.wantedBack.isEmpty(); millis++) {
      assertThat(millis).isLessThan(30_000);
      log.rig.run(0.001);
    }

    assertThat(unreviewed()).isGreaterThan(2000);
  }

  private int unreviewed() {
    RigNode node = log.rig.node(0);
    return log.rig
        .clock
        .await(
            node.core
                .lane()
                .consult(
                    book -> book.written().dueFor(StoredBook.Review.ALL, 0, Integer.MAX_VALUE),
                    (_, found) -> found.items().size(),
                    node.loop))
        .orElseThrow();
  }

  private static Decision ofWorker(int n, Kind kind, @Nullable String ref) {
    return new Decision(
        kind.code() + "-" + n, "w" + n, kind, 10, "EUR", Rig.BANK, "A" + n, null, null, ref);
  }

  @Test
  void aRecallThatFailsHoldsUpNoListingAndIsRepeated() {
    replaceTheWage();
    log.rig.gateway.takesNoParking = true;
    log.undo("wage");
    assertThat(log.listed()).containsExactly("wage paid_and_replaced");

    log.rig.gateway.takesNoParking = false;
    assertIsLeftToAPerson("again");
  }

  @Test
  void aPaymentIsRecalledOnlyOnceItNoLongerFitsItsHold() {
    log.pay("hold", Kind.HOLD, 100, null);
    putInFile(decision("out", Kind.PAY, 60, "hold"));
    log.giveBack("hold", 40);
    assertThat(log.listed()).isEmpty();
    assertThat(log.outcome("out")).isEqualTo("at_bank");

    log.giveBack("hold");
    assertIsLeftToAPerson("out");
  }

  @Test
  void aReleaseIsRecalledOnceAnEarlierOneIsPaidAfterAll() {
    log.pay("hold", Kind.HOLD, 60, null);
    log.pay("first", Kind.RELEASE, 60, "hold");
    log.giveBack("first");
    log.rig.run(3);
    putInFile(decision("again", Kind.RELEASE, 60, "hold"));

    log.undo("first");

    assertThat(log.listed()).isEmpty();
    assertThat(log.outcome("again")).isEqualTo("cancelled");
  }

  @Test
  void aReplacementThatIsClaimedJustAfterTheReviewIsRecalled() {
    log.pay(WAGE);
    log.giveBack("wage");
    log.rig.run(3);
    log.turnedAway.add("again");
    log.pay(successor("again", WAGE));
    log.undo("wage");
    assertThat(log.listed()).contains("wage paid_and_replaced");
    assertThat(log.outcome("again")).isEqualTo("not_sent");

    claimForAFile("again");

    assertIsLeftToAPerson("again");
  }

  @Test
  void aReplacementIsRecalledOnceItsFirstIsAcceptedAfterAll() {
    replaceAndReopenTheWage();
    assertThat(log.outcome("again")).isEqualTo("not_sent");

    log.rig.gateway.recordExecution(log.keyOf("wage"));

    assertIsLeftToAPerson("again");
  }

  /** Release 0.4.0 made no fact of a late acceptance. */
  @Test
  void aReplacementIsRecalledThoughItsFirstWasAcceptedBeforeTheUpgrade() {
    log.end(WAGE, PaymentOutcome.REJECTED);
    putInFile(successor("again", WAGE));
    log.rig.gateway.reports.put(log.keyOf("wage"), PaymentReport.UNKNOWN);
    log.rig.run(30);

    log.rig.gateway.ledgerDown = true;
    log.withUsualAgeLimit();
    log.rig.run(10);
    log.rig.replaceLeader(0);
    log.rig.gateway.ledgerDown = false;
    log.rig.run(30);

    assertThat(log.outcome("again")).isEqualTo("not_sent");
  }

  @Test
  void aReplacementThatWasTakenBackIsPaidIfItsFirstFailsAfterAll() {
    replaceAndReopenTheWage();
    assertThat(log.executed).isEmpty();

    log.rig.gateway.reports.put(log.keyOf("wage"), PaymentReport.of(PaymentOutcome.REJECTED));
    log.rig.run(UNTIL_IT_GOES_ON);

    assertThat(log.executed).containsExactly("again");
    assertThat(log.listed()).isEmpty();
  }

  @Test
  void aReleaseIsTakenBackWhileAnEarlierOneIsAcceptedAfterAll() {
    log.pay("hold", Kind.HOLD, 60, null);
    log.end(decision("first", Kind.RELEASE, 60, "hold"), PaymentOutcome.REJECTED);
    putInFile(decision("again", Kind.RELEASE, 60, "hold"));

    log.rig.gateway.reopen(log.keyOf("first"));
    log.rig.run(UNTIL_IT_GOES_ON);

    assertThat(log.outcome("again")).isEqualTo("not_sent");
  }

  @Test
  void aSoundRelativeStaysInItsFileBesideAMisfitThatHasLeft() {
    log.pay(WAGE);
    log.pay("hold", Kind.HOLD, 30, "wage");
    log.pay("other", Kind.HOLD, 30, "wage");
    putInFile(decision("misfit", Kind.RELEASE, 30, "hold"));
    putInFile(decision("sound", Kind.RELEASE, 30, "other"));
    log.rig.gateway.inUnfetchedFile.remove(log.keyOf("misfit"));

    log.giveBack("hold");
    log.rig.run(20);

    assertThat(log.rig.gateway.wantedBack).containsExactly(log.keyOf("misfit"));
  }

  private void replaceAndReopenTheWage() {
    log.end(WAGE, PaymentOutcome.REJECTED);
    putInFile(successor("again", WAGE));
    log.rig.gateway.reopen(log.keyOf("wage"));
    log.rig.run(30);
  }

  /** Only a person knows whether a {@code pay} is still due. */
  private void assertIsLeftToAPerson(String id) {
    log.rig.run(UNTIL_IT_GOES_ON);
    assertThat(log.outcome(id)).isEqualTo("not_sent");
    assertThat(log.listed()).contains(id + " awaiting_ref");
    assertThat(log.executed).doesNotContain(id);
  }

  private void replaceTheWage() {
    log.pay(WAGE);
    log.giveBack("wage");
    log.rig.run(3);
    putInFile(successor("again", WAGE));
  }

  private void putInFile(Decision payment) {
    log.turnedAway.add(payment.id());
    log.pay(payment);
    claimForAFile(payment.id());
    assertThat(log.outcome(payment.id())).isEqualTo("at_bank");
    log.turnedAway.remove(payment.id());
  }

  private void claimForAFile(String id) {
    long key = log.keyOf(id);
    log.rig.gateway.reports.put(key, PaymentReport.of(PaymentOutcome.AT_BANK));
    log.rig.gateway.inUnfetchedFile.add(key);
    log.rig.run(8);
  }
}
