package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.log.RefRig.decision;
import static org.tallyway.log.RefRig.successor;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.brakes.BatchSums;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Note;
import org.tallyway.log.book.Origin;
import org.tallyway.log.ref.TurnOrder;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.wire.Decoder;

/** What may still be taken of a wage, and what a person is told, as money comes back. */
class ChangedOutcomesTest {
  private static final Decision WAGE = decision("wage", Kind.PAY, 100, null);
  private static final Decision BACK = decision("back", Kind.CLAWBACK, 40, "wage");

  private final RefRig log = new RefRig(1, 1);

  @BeforeEach
  void payTheWage() {
    log.pay(WAGE);
  }

  @Test
  void nothingNamesAClawBackAndAHoldNamesOnlyAPayment() {
    log.pay(BACK);
    log.pay("hold", Kind.HOLD, 10, null);

    assertThat(log.pay("a", Kind.CLAWBACK, 10, "back")).isEqualTo("invalid");
    assertThat(log.pay("b", Kind.HOLD, 10, "back")).isEqualTo("invalid");
    assertThat(log.pay("c", Kind.HOLD, 10, "hold")).isEqualTo("invalid");
    assertThat(log.pay("d", Kind.HOLD, 101, "wage")).isEqualTo("over_ref");
  }

  @Test
  void clawBacksThroughHoldsAndReleasesTakeNoMoreThanTheWage() {
    log.pay("second", Kind.HOLD, 100, "wage");
    log.pay("freed", Kind.RELEASE, 100, "second");
    log.pay("first", Kind.HOLD, 100, "wage");

    assertThat(log.pay("a", Kind.CLAWBACK, 60, "first")).isEqualTo("paid");
    assertThat(log.pay("b", Kind.CLAWBACK, 41, "freed")).isEqualTo("over_ref");
    assertThat(log.pay("c", Kind.CLAWBACK, 40, "freed")).isEqualTo("paid");
    assertThat(log.pay("d", Kind.CLAWBACK, 1, "wage")).isEqualTo("over_ref");
    assertThat(log.pay("e", Kind.CLAWBACK, 40, "first")).isEqualTo("over_ref");
    assertThat(log.pay("f", Kind.RELEASE, 40, "first")).isEqualTo("paid");
    assertThat(log.listed()).isEmpty();
  }

  @Test
  void holdsOnOneWageFitInItTogetherLessWhatWasReleased() {
    log.pay("first", Kind.HOLD, 60, "wage");
    assertThat(log.pay("a", Kind.HOLD, 41, "wage")).isEqualTo("over_ref");
    assertThat(log.pay("b", Kind.HOLD, 40, "wage")).isEqualTo("paid");

    log.pay("kept", Kind.CLAWBACK, 30, "first");
    log.pay("freed", Kind.RELEASE, 30, "first");
    assertThat(log.pay("c", Kind.HOLD, 31, "wage")).isEqualTo("over_ref");
    assertThat(log.pay("d", Kind.HOLD, 30, "wage")).isEqualTo("paid");
    assertThat(log.listed()).isEmpty();
  }

  @Test
  void ofHoldsInOneListOnlyThoseThatFitAreExecutedThoughTheirWageComesLater() {
    for (String wage : List.of("wage", "later")) {
      log.engine()
          .send(
              Stream.of("a", "b", "c")
                  .map(id -> decision(wage + id, Kind.HOLD, 40, wage))
                  .toList());
    }
    log.pay("later", Kind.PAY, 100, null);

    assertThat(log.listed()).isEmpty();
    assertThat(log.executed).containsOnly("wage", "wagea", "wageb", "later", "latera", "laterb");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "first"})
  void anUnsentPayoutIsNotSaidToWaitInABatchThatLacksIt(String own) {
    List<Decision> early = List.of(decision("release", Kind.RELEASE, 10, "later"));
    log.engine().send(new Origin("engine", own), early);

    assertThat(log.engine().send(new Origin("engine", "second"), early).getFirst())
        .isInstanceOfSatisfying(
            PayoutResult.NotLogged.class,
            refused ->
                assertThat(refused.toString()).contains("ID_CONFLICT", "outside this batch"));
    assertThat(log.engine().send(new Origin("engine", own), early).getFirst())
        .isInstanceOf(PayoutResult.Logged.class);
  }

  @Test
  void aHoldWaitsForAReleaseThatWouldMakeRoomForIt() {
    log.pay("first", Kind.HOLD, 100, "wage");
    log.turnedAway.add("freed");
    log.pay("freed", Kind.RELEASE, 100, "first");
    assertThat(log.pay("second", Kind.HOLD, 100, "wage")).isEqualTo("not_sent");

    log.turnedAway.clear();

    assertThat(log.listed()).isEmpty();
    assertThat(log.executed).containsExactly("wage", "first", "freed", "second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"wage", "bonus"})
  void aHoldFollowsAReleaseInTheSameListAsItsHold(String payment) {
    log.turnedAway.add("first");
    log.engine()
        .send(
            List.of(
                decision("bonus", Kind.PAY, 100, null),
                decision("first", Kind.HOLD, 100, payment),
                decision("freed", Kind.RELEASE, 100, "first"),
                decision("second", Kind.HOLD, 60, payment),
                decision("freed too", Kind.RELEASE, 60, "second"),
                decision("third", Kind.HOLD, 70, payment)));
    log.rig.run(3);

    log.turnedAway.clear();
    log.rig.run(10);

    assertThat(log.listed()).isEmpty();
    assertThat(log.executed)
        .containsExactly("wage", "bonus", "first", "freed", "second", "freed too", "third");
  }

  @ParameterizedTest
  @CsvSource({
    "b, bonus first freed second",
    "b, bonus first|freed second",
    "b, bonus first freed|second",
    "b, bonus|first freed|second",
    "b, bonus freed first second",
    "'', bonus first|freed second",
    "'', bonus|first freed|second"
  })
  void aHoldFollowsAReleaseHoweverTheRowsAreCutIntoRequests(String batch, String requests) {
    Map<String, Decision> rows =
        Map.of(
            "bonus", decision("bonus", Kind.PAY, 100, null),
            "first", decision("first", Kind.HOLD, 100, "bonus"),
            "freed", decision("freed", Kind.RELEASE, 100, "first"),
            "second", decision("second", Kind.HOLD, 100, "bonus"));
    log.turnedAway.add("bonus");
    for (String ids : requests.split("\\|", -1)) {
      log.engine()
          .send(new Origin("engine", batch), Stream.of(ids.split(" ", -1)).map(rows::get).toList());
    }
    if (!batch.isEmpty()) {
      log.engine().approve(batch, 4);
    }
    log.turnedAway.clear();
    log.rig.run(15);

    assertThat(rows.keySet()).map(log::outcome).containsOnly("paid");
    assertThat(log.executed).containsExactly("wage", "bonus", "first", "freed", "second");
  }

  @Test
  void ofTwoHoldsInABatchThatReserveOutOfOrderOnlyOneIsPresentedWhileItCanBePaid() {
    var batch = new Origin("engine", "b");
    // It gets no turn, and its rival comes before its leader has made up for that.
    log.rig.commands = ChangedOutcomesTest::storingNoTurn;
    RigNode node = log.rig.node(2);
    node.core
        .payouts()
        .pay(
            node.loop,
            batch,
            List.of(decision("first", Kind.HOLD, 100, "bonus")),
            Priority.BULK.urgency(),
            Duration.ZERO,
            (_, _) -> {});
    log.rig.run(2);
    log.engine().send(batch, List.of(decision("bonus", Kind.PAY, 100, null)));
    log.engine().send(batch, List.of(decision("second", Kind.HOLD, 100, "bonus")));
    List<String> payable = new ArrayList<>();
    log.rig.gateway.script =
        receipt -> {
          long key = StandInGateway.key(receipt.publicPart().lane(), receipt.publicPart().slot());
          if (!PaymentReport.of(PaymentOutcome.CANCELLED)
              .equals(log.rig.gateway.reports.get(key))) {
            payable.add(receipt.open().id());
          }
          return Optional.empty();
        };

    log.engine().approve("b", 3);
    log.rig.run(15);

    assertThat(payable).containsOnly("bonus", "second");
    assertThat(List.of("first", "second")).map(log::outcome).containsExactly("cancelled", "paid");
  }

  private static byte[] storingNoTurn(byte[] command) {
    return Decoder.parse(command, Command::decode)
                instanceof Command.Dated(long at, Command.Reserve(var all))
            && all.stream()
                .anyMatch(each -> each.key() == TurnOrder.keyOf(Decision.hashOfId("bonus")))
        ? new Command.Dated(at, new Command.Reserve(List.of())).toBytes()
        : command;
  }

  @Test
  void aReleaseThatFitsDoesNotWaitForAPaymentThatNoLongerDoes() {
    log.pay("hold", Kind.HOLD, 100, null);
    log.pay("first", Kind.RELEASE, 60, "hold");
    log.giveBack("first");
    log.engine().send(new Origin("engine", "b"), List.of(decision("large", Kind.PAY, 80, "hold")));
    log.undo("first");
    log.rig.run(8);
    assertThat(log.outcome("large")).isEqualTo("not_sent");

    log.pay("rest", Kind.RELEASE, 40, "hold");

    assertThat(log.pay("rest", Kind.RELEASE, 40, "hold")).isEqualTo("paid");
    assertThat(log.outcome("large")).isEqualTo("not_sent");

    log.engine().approve("b", new BatchSums(1, Map.of("EUR", 80L)));
    log.rig.run(60);
    assertThat(log.listed()).containsExactly("large awaiting_ref");
    assertThat(log.executed).containsExactly("wage", "hold", "first", "rest");
  }

  @Test
  void aPaymentThatNoLongerFitsKeepsItsPartUntilItIsListedAndNeedsItBackToGo() {
    log.pay("hold", Kind.HOLD, 100, null);
    log.pay("first", Kind.RELEASE, 60, "hold");
    log.giveBack("first");
    log.turnedAway.add("large");
    log.pay("large", Kind.PAY, 80, "hold");
    log.undo("first");
    log.rig.run(8);
    assertThat(log.pay("rest", Kind.RELEASE, 40, "hold")).startsWith("Retry");
    log.rig.run(60);
    log.turnedAway.clear();

    assertThat(log.pay("rest", Kind.RELEASE, 40, "hold")).isEqualTo("paid");
    assertThat(log.listed()).containsExactly("large awaiting_ref");

    log.giveBack("first");
    log.resume("large");
    log.rig.run(60);
    assertThat(log.listed()).as("60 are left").containsExactly("large awaiting_ref");

    log.giveBack("rest");
    log.resume("large");
    assertThat(log.listed()).isEmpty();
    assertThat(log.executed).containsExactly("wage", "hold", "first", "rest", "large");
    assertThat(log.pay("more", Kind.RELEASE, 21, "hold")).isEqualTo("over_ref");
  }

  @Test
  void aHoldInDoubtIsNotPresentedAheadOfAnEarlierOne() {
    log.turnedAway.addAll(List.of("first", "second"));
    log.pay("first", Kind.HOLD, 100, "wage");
    log.pay("freed", Kind.RELEASE, 100, "first");
    log.pay("second", Kind.HOLD, 100, "wage");

    // The gateway takes it while it still reads as in doubt, as when that crosses its ruling.
    log.rig.gateway.reports.put(log.keyOf("second"), PaymentReport.of(PaymentOutcome.IN_DOUBT));
    log.turnedAway.remove("second");
    log.rig.run(8);
    log.rig.gateway.reports.remove(log.keyOf("second"));
    log.turnedAway.clear();
    log.rig.run(15);

    assertThat(log.executed).containsExactly("wage", "first", "freed", "second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLedgerIsToldOfADoubtThatTheLogHoldsBack(boolean forItsRef) {
    log.turnedAway.add("late");
    log.pay("late", forItsRef ? Kind.CLAWBACK : Kind.PAY, 10, forItsRef ? "absent" : null);
    log.rig.run(forItsRef ? 1 : 3.0 * RigNode.MAX_PAYOUT_AGE.toSeconds());

    log.rig.gateway.reports.put(log.keyOf("late"), PaymentReport.of(PaymentOutcome.IN_DOUBT));
    log.rig.run(15);

    assertThat(log.rig.gateway.followed).containsExactly(log.keyOf("late"));
  }

  @Test
  void aLoggedReissueOfAReleaseWaitsWhileARollbackCastsDoubtOnWhatItReplaces() {
    log.pay("hold", Kind.HOLD, 60, null);
    Decision release = decision("release", Kind.RELEASE, 60, "hold");
    log.pay(release);
    log.giveBack("release");
    log.turnedAway.add("again");
    log.pay(successor("again", release));
    log.rig.run(2);

    log.rig.gateway.reports.put(log.keyOf("release"), PaymentReport.of(PaymentOutcome.IN_DOUBT));
    log.rig.run(8);
    log.giveBack("release");
    log.turnedAway.clear();
    log.rig.run(8);

    assertThat(log.outcome("again")).isEqualTo("paid");
  }

  @Test
  void aHoldWaitsWhileARollbackCastsDoubtOnALaterOne() {
    log.turnedAway.addAll(List.of("first", "second"));
    log.pay("first", Kind.HOLD, 100, "wage");
    log.pay("freed", Kind.RELEASE, 100, "first");
    log.pay("second", Kind.HOLD, 100, "wage");

    log.rig.gateway.reports.put(log.keyOf("second"), PaymentReport.of(PaymentOutcome.IN_DOUBT));
    log.rig.run(8);
    log.rig.gateway.reports.remove(log.keyOf("second"));
    log.rig.run(8);
    log.turnedAway.clear();
    log.rig.run(15);

    assertThat(List.of("first", "freed", "second")).map(log::outcome).containsOnly("paid");
    assertThat(log.executed).containsExactly("wage", "first", "freed", "second");
  }

  @Test
  void holdsThatAnUndoPutsOverTheirWageAreListed() {
    log.pay("first", Kind.HOLD, 60, "wage");
    log.giveBack("first");
    assertThat(log.pay("second", Kind.HOLD, 60, "wage")).isEqualTo("paid");

    log.undo("first");
    assertThat(log.listed()).containsExactly("second over_ref");

    log.pay("freed", Kind.RELEASE, 20, "second");
    assertThat(log.listed()).isEmpty();
  }

  @Test
  void aClawBackThatFitsDoesNotWaitForAnUnapprovedOneThatNoLongerDoes() {
    log.engine()
        .send(
            new Origin("engine", "week-1"), List.of(decision("large", Kind.CLAWBACK, 80, "wage")));
    log.giveBack("wage", 30);

    log.pay(BACK);

    assertThat(log.pay(BACK)).isEqualTo("paid");
    assertThat(log.outcome("large")).isEqualTo("cancelled");
  }

  @ParameterizedTest
  @ValueSource(strings = {"rejected", "cancelled", "returned", "barred", "conflicting"})
  void aRowThatCanTakeNothingKeepsNothingFromTheNextInItsList(String how) {
    Decision first = decision("first", Kind.CLAWBACK, 100, "wage");
    switch (how) {
      case "barred" -> new Caller(log.rig).cancel(log.rig.node(2), "first");
      case "conflicting" -> log.pay("first", Kind.CLAWBACK, 10, "wage");
      case "returned" -> {
        log.pay(first);
        log.giveBack("first");
      }
      default -> log.end(first, PaymentOutcome.of(how));
    }

    log.engine().send(List.of(first, BACK));

    assertThat(log.listed()).isEmpty();
    assertThat(log.executed).contains("back");
  }

  @Test
  void aResumptionEndsOnlyTheListingThatThePersonSaw() {
    log.pay(BACK);
    log.giveBack("wage", 70);
    Payout first = theListing();
    assertThat(resumeAsSeen(first)).isOne();

    log.giveBack("wage", 80);
    Payout second = theListing();
    assertThat(resumeAsSeen(first)).as("a repeat").isZero();

    log.giveBack("wage");
    Payout third = theListing();
    assertThat(resumeAsSeen(second)).as("more is owed by now").isZero();
    assertThat(resumeAsSeen(third)).isOne();
    assertThat(log.listed()).isEmpty();
  }

  @Test
  void aHoldWhoseExcessWasReleasedIsListedAgainIfMoreComesBack() {
    log.pay("hold", Kind.HOLD, 100, "wage");
    log.giveBack("wage", 50);
    assertThat(log.listed()).containsExactly("hold ref_returned");
    log.resume("hold");
    log.pay("freed", Kind.RELEASE, 50, "hold");
    assertThat(log.listed()).isEmpty();

    log.giveBack("wage");

    assertThat(log.listed()).containsExactly("hold ref_returned");
  }

  @Test
  void aTakerThatIsLateIsNotBarredByOneThatFitsBesideIt() {
    log.pay("hold", Kind.HOLD, 10, "wage");
    log.rig.pause();
    assertThat(log.pay(BACK)).startsWith("Retry");
    assertThat(log.pay("late", Kind.HOLD, 10, "wage")).startsWith("Retry");
    log.rig.order(log.rig.node(0), Control.Order.RESUME);
    log.rig.run(8);

    assertThat(log.pay("other", Kind.CLAWBACK, 10, "wage")).isEqualTo("paid");
    assertThat(log.pay("more", Kind.HOLD, 10, "wage")).isEqualTo("paid");
    assertThat(log.pay("late", Kind.HOLD, 10, "wage")).isEqualTo("paid");
    assertThat(log.pay(BACK)).isEqualTo("paid");
  }

  @Test
  void aReissueThatIsStoppedInDoubtAndProvesUnsentAwaitsItsRef() {
    log.giveBack("wage");
    log.turnedAway.add("again");
    log.pay(successor("again", WAGE));
    log.rig.gateway.reports.put(log.keyOf("again"), PaymentReport.of(PaymentOutcome.IN_DOUBT));
    log.rig.run(5);
    log.undo("wage");
    log.rig.run(8);

    log.rig.gateway.reports.remove(log.keyOf("again"));
    log.rig.run(55);

    assertThat(log.listed()).contains("again awaiting_ref");
  }

  @Test
  void aListedWagesNewestReturnBoundsItsClawBacks() {
    log.giveBack("wage");
    log.pay(successor("again", WAGE));
    log.undo("wage");
    assertThat(log.listed()).contains("wage paid_and_replaced");

    log.giveBack("wage", 70);

    assertThat(log.pay(BACK)).isEqualTo("over_ref");
  }

  private Payout theListing() {
    assertThat(log.listed()).containsExactly("back ref_returned");
    return log.engine().needingPerson().getFirst();
  }

  private long resumeAsSeen(Payout line) {
    return log.rig.clock.await(log.engine().lookUps().resumeAsSeen(line)).count();
  }

  @Test
  void aReleaseCountsAgainFromTheMomentThatItsReturnIsUndone() {
    log.pay("hold", Kind.HOLD, 60, null);
    log.pay("first", Kind.RELEASE, 60, "hold");
    log.giveBack("first");
    log.turnedAway.add("second");
    log.pay("second", Kind.RELEASE, 30, "hold");
    log.rig.run(5);

    log.undo("first");
    log.pay("third", Kind.RELEASE, 30, "hold");
    log.rig.run(0.5);
    log.turnedAway.clear();

    assertThat(log.listed()).isEmpty();
    assertThat(log.pay("fourth", Kind.RELEASE, 1, "hold")).isEqualTo("over_ref");
    assertThat(log.executed).containsExactly("wage", "hold", "first");
  }

  @Test
  void aPartReturnStopsOnlyTheClawBacksThatNoLongerFit() {
    log.turnedAway.addAll(List.of("a", "b", "c"));
    log.pay("a", Kind.CLAWBACK, 30, "wage");
    log.pay("b", Kind.CLAWBACK, 30, "wage");
    log.pay("c", Kind.CLAWBACK, 10, "wage");
    log.pay("gone", Kind.CLAWBACK, 30, "wage");

    log.giveBack("wage", 20);
    assertThat(log.listed()).isEmpty();
    log.turnedAway.clear();

    assertThat(log.listed()).isEmpty();
    assertThat(List.of("a", "b", "c"))
        .map(log::outcome)
        .containsExactly("paid", "cancelled", "paid");
  }

  @Test
  void ofAnOlderReleasesWaitingClawBacksTheOneThatFitsIsExecuted() {
    var old = new RefRig(1, 1);
    old.turnedAway.add("wage");
    List.of(
            WAGE,
            decision("a", Kind.CLAWBACK, 60, "wage"),
            decision("b", Kind.CLAWBACK, 60, "wage"))
        .forEach(new Caller(old.rig)::issueUnreserved);
    old.pay(Rig.decision("new"));
    old.turnedAway.clear();
    old.rig.run(45);

    assertThat(List.of("a", "b")).map(old::outcome).containsExactly("paid", "cancelled");
  }

  @Test
  void aRefundIsAskedForOnceAndAgainOnlyIfMoreIsOwed() {
    log.pay(BACK);
    log.giveBack("wage", 70);
    assertThat(log.listed()).containsExactly("back ref_returned");
    log.resume("back");
    log.rig.replaceLeader(0);

    log.report("wage", PaymentReport.of(PaymentOutcome.PAID, 70, "AC04"));
    assertThat(log.listed()).isEmpty();

    log.giveBack("wage");
    assertThat(log.listed()).containsExactly("back ref_returned");
  }

  private static void refundAsAnOlderReleaseAsked(RefRig log) {
    log.pay(BACK);
    log.rig.run(5);
    var listing =
        new Note(
            log.keyOf("back"),
            PaymentOutcome.UNKNOWN,
            Note.Next.NO_CHANGE,
            Remarks.waiting(WaitReason.REF_RETURNED));
    // No review can end meanwhile, so this release makes no listing of its own.
    log.rig.gateway.reports.put(listing.slot(), PaymentReport.UNKNOWN);
    log.giveBack("wage", 70);
    log.rig.run(5);
    long now = log.rig.node(0).loop.utcMillis();
    var both =
        new Command.TakeNotes(now, List.of(listing, new Note(listing.slot(), Note.Next.RESUME)));
    log.rig.clock.await(
        log.rig.node(0).core.lane().replica().submit(new Command.Dated(now, both).toBytes()));
    log.rig.gateway.reports.remove(listing.slot());

    log.report("wage", PaymentReport.of(PaymentOutcome.PAID, 70, "AC04"));
    assertThat(log.listed()).isEmpty();
  }

  @Test
  void aRefundThatAnOlderReleaseAskedForIsAskedForAgainOnlyIfMoreComesBack() {
    refundAsAnOlderReleaseAsked(log);

    log.giveBack("wage");
    assertThat(log.listed()).containsExactly("back ref_returned");
  }

  @Test
  void aPersonHearsOnceOfAnUndoAfterARefundThatAnOlderReleaseAskedFor() {
    var old = new RefRig(1, 1);
    new Caller(old.rig).issueUnreserved(WAGE);
    old.pay(WAGE);
    old.pay(Rig.decision("new"));
    old.rig.run(3);
    refundAsAnOlderReleaseAsked(old);

    old.undo("wage");
    assertThat(old.listed()).containsExactly("back over_ref");

    old.resumeAsSeen("back");
    old.report("wage", PaymentReport.of(PaymentOutcome.PAID, 10, ""));
    assertThat(old.listed()).isEmpty();
  }

  @Test
  void whatAnOlderReleaseClawedBackThroughAHoldCounts() {
    var old = new RefRig(1, 1);
    List.of(
            WAGE,
            decision("hold", Kind.HOLD, 100, "wage"),
            decision("a", Kind.CLAWBACK, 60, "hold"))
        .forEach(new Caller(old.rig)::issueUnchecked);
    old.pay(WAGE);
    old.pay(Rig.decision("new"));
    old.rig.run(3);

    assertThat(old.pay("b", Kind.CLAWBACK, 41, "wage")).isEqualTo("over_ref");
    assertThat(old.pay("c", Kind.CLAWBACK, 40, "wage")).isEqualTo("paid");
  }

  @Test
  void aRefundThatWasMadeDoesNotMoveToAnotherClawBack() {
    Decision first = decision("first", Kind.CLAWBACK, 50, "wage");
    log.pay(first);
    log.pay("second", Kind.CLAWBACK, 50, "wage");
    log.giveBack("wage", 50);
    assertThat(log.listed()).containsExactly("second ref_returned");
    log.resume("second");

    log.giveBack("first");
    assertThat(log.pay(successor("again", first))).isEqualTo("over_ref");
    log.undo("first");

    assertThat(log.listed()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"wage, again", "again, wage"})
  void theClawBackOfADoublePaymentIsListedIfTheOtherPaymentComesBack(String taken, String other) {
    log.giveBack("wage");
    log.pay(successor("again", WAGE));
    log.undo("wage");
    log.listed();
    assertThat(log.pay("back", Kind.CLAWBACK, 100, taken)).isEqualTo("paid");
    log.resume("wage", "again");
    assertThat(log.listed()).isEmpty();

    log.giveBack(other);

    assertThat(log.listed()).containsExactly("back ref_returned");
    log.resume("back");
    assertThat(log.listed()).isEmpty();
  }

  @Test
  void aClawBackFromBeforeADoublePaymentIsNotListedWhenThatEnds() {
    log.giveBack("wage");
    log.pay(successor("again", WAGE));
    assertThat(log.pay("back", Kind.CLAWBACK, 40, "again")).isEqualTo("paid");
    log.listed();
    log.undo("wage");
    assertThat(log.listed()).hasSize(2);

    log.giveBack("wage");

    assertThat(log.listed()).isEmpty();
  }

  @Test
  void aWagePaidTwiceIsListedAgainWhenAPartReturnIsUndone() {
    log.giveBack("wage");
    log.pay(successor("again", WAGE));
    log.undo("wage");
    log.giveBack("again", 90);
    log.listed();
    log.resume("wage", "again");

    log.undo("again");

    assertThat(log.listed()).containsExactly("again paid_and_replaced", "wage paid_and_replaced");
  }

  @Test
  void aClawBackInAnotherCurrencyTakesOnlyTheHoldThatWasExchanged() {
    log.pay("hold", Kind.HOLD, 10, "wage");
    log.pay(new Decision("out", "w", Kind.PAY, 9, "GBP", Rig.BANK, "A1", null, null, "hold"));
    log.pay(new Decision("a", "w", Kind.CLAWBACK, 1, "GBP", Rig.BANK, "A1", null, null, "out"));

    assertThat(log.pay("b", Kind.CLAWBACK, 91, "wage")).isEqualTo("over_ref");
    assertThat(log.pay("c", Kind.CLAWBACK, 90, "wage")).isEqualTo("paid");
  }

  @Test
  void anUndoEndsTheListingWithAnEvent() {
    log.pay(BACK);
    log.giveBack("wage");
    assertThat(log.listed()).containsExactly("back ref_returned");

    log.undo("wage");

    assertThat(log.listed()).isEmpty();
    assertThat(log.engine().events().getLast().id()).isEqualTo("back");
    assertThat(log.engine().events().getLast().remarks()).isEqualTo(Remarks.NONE);
  }

  @Test
  void aPersonHearsOfAnUndoThatComesAfterTheRefund() {
    log.pay(BACK);
    log.giveBack("wage");
    log.listed();
    log.resume("back");

    log.undo("wage");
    assertThat(log.listed()).containsExactly("back over_ref");

    log.giveBack("wage");
    assertThat(log.listed()).isEmpty();
  }

  @Test
  void aWageThatARollbackLostIsNotClawedBackWhileReturnsMayBeLostToo() {
    log.rig.run(3);
    log.rig.gateway.reports.put(log.keyOf("wage"), PaymentReport.of(PaymentOutcome.IN_DOUBT));
    log.rig.gateway.mayLackReturns = true;

    assertThat(log.outcome("wage")).isEqualTo("unknown");
    assertThat(log.pay(BACK)).isEqualTo("not_sent");

    log.rig.gateway.mayLackReturns = false;
    log.rig.run(10);
    assertThat(List.of("wage", "back")).map(log::outcome).containsOnly("paid");
  }

  @Test
  void aLateExecutionIsNotListedForAnOutage() {
    log.end(BACK, PaymentOutcome.AT_BANK);
    log.rig.run((double) RigNode.MAX_PAYOUT_AGE.toSeconds() + 1);
    log.rig.gateway.reports.put(log.keyOf("wage"), PaymentReport.UNKNOWN);
    log.rig.gateway.recordExecution(log.keyOf("back"));
    assertThat(log.listed()).isEmpty();

    log.rig.gateway.reports.remove(log.keyOf("wage"));

    assertThat(log.listed()).isEmpty();
  }

  @Test
  void aHoldOfAReturnedWageIsListedWhileItHoldsAnything() {
    log.pay("hold", Kind.HOLD, 60, "wage");
    log.pay("kept", Kind.CLAWBACK, 20, "hold");
    log.giveBack("wage");
    assertThat(log.listed()).containsExactly("hold ref_returned", "kept ref_returned");

    assertThat(log.pay("more", Kind.CLAWBACK, 20, "hold")).isEqualTo("invalid");
    assertThat(log.pay("freed", Kind.RELEASE, 40, "hold")).isEqualTo("paid");
    assertThat(log.listed()).containsExactly("kept ref_returned");
  }

  @Test
  void everyPaymentInALineOfReplacementsIsListedUntilOneComesBack() {
    log.giveBack("wage");
    Decision second = successor("second", WAGE);
    log.end(second, PaymentOutcome.REJECTED);
    log.pay(successor("third", second));
    log.rig.run(5);

    log.undo("wage");
    assertThat(log.listed()).containsExactly("third paid_and_replaced", "wage paid_and_replaced");

    log.giveBack("third");
    assertThat(log.listed()).isEmpty();
  }

  @Test
  void aRecordedClawBackIsListedAndStaysRecorded() {
    Decision late = decision("late", Kind.CLAWBACK, 10, "wage");
    log.end(BACK, PaymentOutcome.RECORDED);
    log.end(late, PaymentOutcome.NOT_SENT);
    log.giveBack("wage");
    assertThat(log.listed()).containsExactly("back ref_returned");
    log.end(late, PaymentOutcome.RECORDED);
    assertThat(log.listed()).containsExactly("back ref_returned", "late ref_returned");

    log.resume("back", "late");

    assertThat(log.listed()).isEmpty();
    assertThat(log.engine().events())
        .filteredOn(event -> !event.id().equals("wage"))
        .hasSize(6)
        .allMatch(event -> event.outcome() == PaymentOutcome.RECORDED);
  }
}
