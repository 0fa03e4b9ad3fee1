package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.log.RefRig.decision;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.control.Freeze;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.log.book.Origin;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.genesis.IdLanes;

/** Which of the decisions that name one other comes first. */
class TurnsTest {
  private static final Origin BATCH = new Origin("engine", "b");

  private RefRig log = new RefRig(1, 2);

  @Test
  void aLaterRequestDoesNotTakeThePartOfAReleaseThatCameWithItsHold() {
    log.turnedAway.add("hold");
    log.engine()
        .send(
            List.of(
                decision("hold", Kind.HOLD, 100, null),
                decision("freed", Kind.RELEASE, 100, "hold")));

    assertThat(log.pay("kept", Kind.CLAWBACK, 100, "hold")).isEqualTo("over_ref");

    log.turnedAway.clear();
    log.rig.run(8);
    assertThat(log.executed).containsExactly("hold", "freed");
  }

  @Test
  void aHoldThatCameBeforeItsPaymentKeepsItsTurn() {
    log.engine().send(BATCH, List.of(decision("first", Kind.HOLD, 100, "wage")));
    log.pay("wage", Kind.PAY, 100, null);

    assertThat(log.pay("second", Kind.HOLD, 100, "wage")).isEqualTo("over_ref");
  }

  /** It is logged, and then has no turn, like one that release 0.4.0 logged. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aClawBackGetsItsTurnOnceTheLaneOfItsPaymentAnswers(boolean inBatch) {
    log.withUsualAgeLimit();
    String wage = idInLane(0, 1);
    log.rig.network.setReachable(
        (from, to) -> !isAcrossLanes(from, to) && !isAcrossLanes(to, from));
    Decision first = decision(idInLane(1, 0), Kind.CLAWBACK, 100, wage);
    assertThat(notLogged(inBatch ? BATCH : Origin.OPERATOR, List.of(first))).containsExactly(first);
    log.rig.run(30);
    log.rig.network.setReachable((_, _) -> true);
    log.rig.run(30);
    log.turnedAway.add(wage);
    log.pay(wage, Kind.PAY, 100, null);

    assertThat(log.pay("second", Kind.CLAWBACK, 100, wage)).isEqualTo("over_ref");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReleaseIsAcknowledgedOnlyOnceNoLaterOneCanTakeItsPart(boolean holdIsLogged) {
    log.withUsualAgeLimit();
    Decision hold = decision(idInLane(0, 1), Kind.HOLD, 100, null);
    Decision first = decision(idInLane(1, 0), Kind.RELEASE, 100, hold.id());
    log.turnedAway.add(hold.id());
    if (holdIsLogged) {
      log.pay(hold);
    }
    log.rig.network.setReachable(
        (from, to) -> !isAcrossLanes(from, to) && !isAcrossLanes(to, from));
    List<Decision> toSendAgain = notLogged(BATCH, List.of(first));
    log.rig.network.setReachable((_, _) -> true);
    log.rig.run(1);
    if (!toSendAgain.isEmpty()) {
      assertThat(notLogged(BATCH, toSendAgain)).isEmpty();
    }
    log.pay(hold);

    assertThat(log.pay("second", Kind.RELEASE, 100, hold.id())).isEqualTo("over_ref");
  }

  /** A bank can keep an outcome unknown for days. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReleaseIsAcknowledgedAndKeepsItsPartThoughItsHoldsOutcomeIsUnknown(boolean ledgerDown) {
    log.withUsualAgeLimit();
    log.pay("hold", Kind.HOLD, 100, null);
    log.rig.gateway.ledgerDown = ledgerDown;
    log.rig.gateway.reports.put(log.keyOf("hold"), PaymentReport.UNKNOWN);
    assertThat(notLogged(BATCH, List.of(decision("first", Kind.RELEASE, 100, "hold")))).isEmpty();
    log.rig.gateway.ledgerDown = false;
    log.rig.gateway.reports.remove(log.keyOf("hold"));
    log.rig.run(2);

    assertThat(log.pay("second", Kind.RELEASE, 100, "hold")).isEqualTo("over_ref");
  }

  @Test
  void aTurnOutlastsARestartAndHoldsInEitherUnicodeForm() {
    log.engine().send(BATCH, List.of(decision("first", Kind.CLAWBACK, 100, "cafe\u0301")));
    log.rig.nodes.forEach(RigNode::crash);
    log.rig.nodes.forEach(RigNode::restart);
    log.rig.node(0).lead();
    log.rig.node(Rig.REPLICAS).lead();
    log.rig.run(5);
    log.pay("caf\u00e9", Kind.PAY, 100, null);

    assertThat(log.pay("second", Kind.CLAWBACK, 1, "caf\u00e9")).isEqualTo("over_ref");
  }

  @ParameterizedTest
  @ValueSource(strings = {"back hold wage", "back wage hold", "hold back wage", "wage back hold"})
  void aClawBackKeepsItsTurnAtThePaymentAboveItsHold(String order) {
    for (String id : order.split(" ", -1)) {
      switch (id) {
        case "back" -> log.engine().send(BATCH, List.of(decision(id, Kind.CLAWBACK, 100, "hold")));
        case "hold" -> log.pay(id, Kind.HOLD, 100, "wage");
        default -> log.pay(id, Kind.PAY, 100, null);
      }
    }

    assertThat(log.pay("second", Kind.CLAWBACK, 1, "wage")).isEqualTo("over_ref");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cancelled", "too large", "of another account"})
  void anEarlyRowThatCanTakeNothingKeepsNothing(String how) {
    long minor = how.equals("too large") ? 101 : 100;
    String account = how.equals("of another account") ? "A2" : "A1";
    var first =
        new Decision(
            "first", "w", Kind.CLAWBACK, minor, "EUR", Rig.BANK, account, null, null, "wage");
    log.engine().send(BATCH, List.of(first));
    if (how.equals("cancelled")) {
      new Caller(log.rig).cancel(log.rig.node(2), "first");
    }
    log.pay("wage", Kind.PAY, 100, null);

    assertThat(log.pay("second", Kind.CLAWBACK, 100, "wage")).isEqualTo("paid");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void clawBacksGetTheirPartsInTheOrderOfTheirRequestsWhereverTheirPaymentComes(int seed) {
    log = new RefRig(seed, 3).withUsualAgeLimit();
    var dice = new SplittableRandom(seed);
    String wage = "wage-" + seed;
    int wageAt = dice.nextInt(2, 8);
    List<String> fitting = new ArrayList<>(List.of(wage));
    long left = 100;
    for (int i = 0; i < 8; i++) {
      if (i == wageAt) {
        log.engine().send(List.of(decision(wage, Kind.PAY, 100, null)));
      }
      long minor = dice.nextLong(10, 60);
      String id = "back-" + seed + "-" + i;
      log.pay(id, Kind.CLAWBACK, minor, wage);
      if (minor <= left) {
        left -= minor;
        fitting.add(id);
      }
    }
    log.rig.run(30);

    assertThat(log.executed).containsExactlyInAnyOrderElementsOf(fitting);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aListLosesNoRowThoughTheLaneOfOneIsDownAtFirst(int unlucky) {
    List<String> ids =
        IntStream.range(0, 4).mapToObj(row -> idInLane(row, row == unlucky ? 1 : 0)).toList();
    List<Decision> rows =
        List.of(
            decision(ids.get(0), Kind.PAY, 100, null),
            decision(ids.get(1), Kind.HOLD, 100, ids.get(0)),
            decision(ids.get(2), Kind.RELEASE, 100, ids.get(1)),
            decision(ids.get(3), Kind.HOLD, 60, ids.get(0)));
    log.turnedAway.addAll(ids);
    log.rig.network.setReachable(
        (from, to) -> !isAcrossLanes(from, to) && !isAcrossLanes(to, from));
    List<Decision> left = notLogged(rows);
    assertThat(left).contains(rows.get(unlucky));

    log.rig.network.setReachable((_, _) -> true);
    log.rig.run(5);
    assertThat(notLogged(left)).isEmpty();
    log.turnedAway.clear();
    log.rig.run(20);

    assertThat(log.executed).containsExactlyElementsOf(ids);
  }

  private static boolean isAcrossLanes(String from, String to) {
    return Rig.names(0).contains(from) && Rig.names(1).contains(to);
  }

  @Test
  void aHoldThatFitsDoesNotWaitForAnUnapprovedOneThatNoLongerDoes() {
    log.pay("wage", Kind.PAY, 100, null);
    log.engine().send(BATCH, List.of(decision("large", Kind.HOLD, 80, "wage")));
    log.giveBack("wage", 50);
    log.rig.run(3);

    log.pay("small", Kind.HOLD, 20, "wage");

    assertThat(log.pay("small", Kind.HOLD, 20, "wage")).isEqualTo("paid");
    assertThat(log.outcome("large")).isEqualTo("cancelled");
  }

  /** The later is in a fetched file or a plain outbox, or is pending at a bank without files. */
  @Test
  void aReleaseThatHasLeftCountsBeforeAnEarlierOneInAnUnfetchedFile() {
    sendTwoReleasesInPlaceOfOne(30, 30);
    log.rig.gateway.inUnfetchedFile.add(log.keyOf("earlier"));

    assertThat(outcomesAfterTheUndo()).containsExactly("not_sent", "at_bank");

    log.rig.gateway.recordExecution(log.keyOf("later"));
    log.rig.run(30);
    assertThat(log.outcome("earlier")).isEqualTo("cancelled");
    assertThat(log.executed).doesNotContain("earlier");
    assertThat(log.listed()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"30, 30, paid, cancelled", "40, 10, cancelled, paid", "40, 50, cancelled, cancelled"})
  void releasesThatAreTakenBackTogetherGoOnInTurnAsFarAsTheyFit(
      long earlier, long later, String ofEarlier, String ofLater) {
    sendTwoReleasesInPlaceOfOne(earlier, later);
    log.rig.gateway.inUnfetchedFile.addAll(List.of(log.keyOf("earlier"), log.keyOf("later")));

    assertThat(outcomesAfterTheUndo()).containsExactly(ofEarlier, ofLater);
  }

  @ParameterizedTest
  @CsvSource({
    "30, 30, earlier, later, earlier",
    "30, 30, later, earlier, earlier",
    "20, 40, earlier, later, earlier",
    "40, 10, later, earlier, later"
  })
  void theSameReleaseIsPaidHoweverLongTheOtherTakesToComeBack(
      long earlier, long later, String quick, String slow, String paid) {
    sendTwoReleasesInPlaceOfOne(earlier, later);
    log.rig.gateway.inUnfetchedFile.add(log.keyOf(quick));
    outcomesAfterTheUndo();
    assertThat(log.rig.gateway.wantedBack).contains(log.keyOf(slow));

    log.rig.gateway.inUnfetchedFile.add(log.keyOf(slow));
    log.rig.gateway.takeBack(log.keyOf(slow));
    log.rig.run(2 * FollowersInFilesTest.UNTIL_IT_GOES_ON);

    assertThat(log.executed).containsExactly("hold", "first", paid);
    assertThat(log.outcome(paid.equals(quick) ? slow : quick)).isEqualTo("cancelled");
    assertThat(log.listed()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"PAID, cancelled, paid", "REJECTED, paid, cancelled"})
  void aFurtherReleaseWaitsWithOneThatMayYetFit(PaymentOutcome ofLater, String own, String third) {
    sendTwoReleasesInPlaceOfOne(30, 20);
    log.rig.gateway.inUnfetchedFile.add(log.keyOf("earlier"));
    outcomesAfterTheUndo();

    assertThat(log.pay("third", Kind.RELEASE, 10, "hold")).isEqualTo("not_sent");
    log.rig.run(20);
    log.rig.gateway.reports.put(log.keyOf("later"), PaymentReport.of(ofLater));
    log.rig.run(2 * FollowersInFilesTest.UNTIL_IT_GOES_ON);

    assertThat(List.of("earlier", "third")).map(log::outcome).containsExactly(own, third);
  }

  @ParameterizedTest
  @CsvSource({
    "30, 30, later, earlier, NOT_SENT, paid, cancelled",
    "30, 30, later, earlier, PAID, cancelled, paid",
    "40, 10, earlier, later, NOT_SENT, cancelled, paid"
  })
  void aReleaseIsNotCancelledForARivalInDoubt(
      long earlier,
      long later,
      String doubtful,
      String unsent,
      PaymentOutcome provesToBe,
      String ofEarlier,
      String ofLater) {
    sendTwoReleasesInPlaceOfOne(earlier, later);
    log.turnedAway.add(doubtful);
    log.rig.gateway.takesNoCancellations = true;
    log.rig.gateway.reports.put(log.keyOf(doubtful), PaymentReport.of(PaymentOutcome.IN_DOUBT));
    log.rig.gateway.inUnfetchedFile.add(log.keyOf(unsent));
    log.undo("first");
    log.rig.run(FollowersInFilesTest.UNTIL_IT_GOES_ON);

    log.rig.gateway.takesNoCancellations = false;
    if (provesToBe == PaymentOutcome.PAID) {
      log.rig.gateway.recordExecution(log.keyOf(doubtful));
    } else {
      log.rig.gateway.reports.remove(log.keyOf(doubtful));
    }
    log.rig.run(2 * FollowersInFilesTest.UNTIL_IT_GOES_ON);

    assertThat(List.of("earlier", "later")).map(log::outcome).containsExactly(ofEarlier, ofLater);
  }

  /** Both read as at the bank. */
  private void sendTwoReleasesInPlaceOfOne(long earlier, long later) {
    log = new RefRig(1, 1).withUsualAgeLimit();
    log.pay("hold", Kind.HOLD, 90, null);
    log.pay("first", Kind.RELEASE, 60, "hold");
    log.giveBack("first");
    log.rig.run(3);
    for (String id : List.of("earlier", "later")) {
      log.turnedAway.add(id);
      log.pay(id, Kind.RELEASE, id.equals("earlier") ? earlier : later, "hold");
      log.rig.gateway.reports.put(log.keyOf(id), PaymentReport.of(PaymentOutcome.AT_BANK));
    }
    log.rig.run(30);
    log.turnedAway.clear();
  }

  private List<String> outcomesAfterTheUndo() {
    log.undo("first");
    log.rig.run(FollowersInFilesTest.UNTIL_IT_GOES_ON);
    assertThat(log.listed()).isEmpty();
    return List.of(log.outcome("earlier"), log.outcome("later"));
  }

  @Test
  void aReleaseIsLoggedThoughAPaymentThatNoLongerFitsIsFrozen() {
    log = new RefRig(1, 1);
    log.pay("hold", Kind.HOLD, 100, null);
    log.rig.gateway.freezes =
        Freezes.of(new Freeze("f", Rig.BANK, "why", "ann", RigNode.FOUNDED.toEpochMilli(), 0));
    log.rig.run(5);
    log.pay("large", Kind.PAY, 80, "hold");
    log.giveBack("hold", 60);
    log.rig.run(3);
    log.pay("rest", Kind.RELEASE, 40, "hold");
    log.rig.run(70);
    log.pay("rest", Kind.RELEASE, 40, "hold");

    assertThat(log.pay("rest", Kind.RELEASE, 40, "hold")).isEqualTo("not_sent");

    log.rig.gateway.freezes =
        log.rig.gateway.freezes.with(
            Freezes.of(
                new Freeze(
                    "f",
                    Rig.BANK,
                    "why",
                    "ann",
                    RigNode.FOUNDED.toEpochMilli(),
                    RigNode.FOUNDED.toEpochMilli() + 1)));
    log.rig.run(20);
    assertThat(log.outcome("rest")).isEqualTo("paid");
    assertThat(log.outcome("large")).isEqualTo("not_sent");
    assertThat(log.listed()).containsExactly("large awaiting_ref");
  }

  /** Those that an engine would send again. */
  private List<Decision> notLogged(List<Decision> rows) {
    return notLogged(Origin.OPERATOR, rows);
  }

  private List<Decision> notLogged(Origin origin, List<Decision> rows) {
    Map<Integer, PayoutResult> results = new TreeMap<>();
    RigNode node = log.rig.node(2);
    node.core
        .payouts()
        .pay(node.loop, origin, rows, Priority.BULK.urgency(), Duration.ZERO, results::put);
    assertThat(log.rig.clock.runUntil(() -> results.size() == rows.size(), Duration.ofSeconds(60)))
        .isTrue();
    return IntStream.range(0, rows.size())
        .filter(row -> results.get(row) instanceof PayoutResult.NotLogged)
        .mapToObj(rows::get)
        .toList();
  }

  private String idInLane(int row, int lane) {
    return IntStream.range(0, 100)
        .mapToObj(number -> row + "-" + number)
        .filter(id -> IdLanes.laneOf(log.rig.board.genesis, Decision.hashOfId(id), 2) == lane)
        .findFirst()
        .orElseThrow();
  }
}
