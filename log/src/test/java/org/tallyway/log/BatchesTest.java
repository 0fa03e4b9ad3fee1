package org.tallyway.log;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.client.brakes.BatchReport;
import org.tallyway.client.brakes.BatchReport.State;
import org.tallyway.client.brakes.BatchSums;
import org.tallyway.client.brakes.Limits;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutFilter;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Origin;
import org.tallyway.log.brakes.Batches;
import org.tallyway.log.brakes.LaneBatches;
import org.tallyway.log.clearing.ClearingCommand;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.http.Problem;

class BatchesTest {
  private static final String NAME = "week-1";
  private static final Origin IN_BATCH = new Origin("engine", NAME);

  private final Rig rig = new Rig(1, 2);
  private final RigEngine engine = new RigEngine(rig, rig.node(2));
  private final List<Decision> all = RigEngine.decisions(Rig.BANK, 60);
  private final List<Decision> file = all.subList(0, 40);
  private final List<Decision> more = all.subList(40, 60);

  @Test
  void aPayoutThatHasJustBeenPaidSaysSoWhenItIsRepeatedInABatch() {
    for (Decision each : file) {
      engine.pay(each);

      assertThat(engine.send(IN_BATCH, List.of(each)))
          .singleElement()
          .isInstanceOfSatisfying(
              PayoutResult.Logged.class,
              repeat -> assertThat(repeat.outcome()).isEqualTo(PaymentOutcome.PAID));
    }
  }

  @Test
  void nothingLeavesOrAgesUntilASecondCallerApprovesAndThenAllLeavesInFrames() {
    assertThat(engine.send(IN_BATCH, file)).allMatch(RigEngine::isWithheld);
    rig.run(200);
    assertThat(rig.gateway.presented).isZero();
    assertThat(rig.gateway.askedAbout).isZero();
    assertThat(engine.needingPerson()).isEmpty();
    assertThat(show().sums()).isEqualTo(sums(40));
    assertThat(statusOf(approve("engine", sums(40)))).isEqualTo(403);

    assertThat(rig.clock.await(approve("ana", sums(40))).state()).isEqualTo(State.APPROVED);
    rig.run(3);

    assertThat(rig.gateway.frames.stream().mapToInt(size -> size).sum()).isEqualTo(40);
    assertThat(rig.gateway.presented).isEqualTo(40);
    assertThat(show().count(PaymentOutcome.PAID)).isEqualTo(40);
    assertThat(engine.lookUp(file.getFirst().id()).hasWholeReceipt()).isTrue();
    assertThat(rig.clock.await(approve("ana", sums(40)))).isEqualTo(show());
  }

  @Test
  void noRouteGivesAWholeReceiptAndNoRepeatMovesOrSendsAPayout() {
    engine.send(IN_BATCH, file);

    assertThat(engine.send(IN_BATCH, file)).allMatch(RigEngine::isWithheld);
    assertThat(engine.send(new Origin("engine", "other"), file))
        .allMatch(result -> isRefused(result, DecisionResult.Refusal.ID_CONFLICT));
    assertThat(engine.send(file)).allMatch(RigEngine::isWithheld);
    assertThat(rig.clock.await(rig.send(rig.node(1), file))).allMatch(RigEngine::isWithheld);
    assertThat(
            engine.list(
                new PayoutFilter(Optional.of(PaymentOutcome.NOT_SENT), false, Duration.ZERO)))
        .hasSize(40)
        .noneMatch(Payout::hasWholeReceipt);
    assertThat(engine.lookUp(file.getFirst().id()).hasWholeReceipt()).isFalse();
    assertThat(rig.clock.await(engine.lookUps().resume(List.of(file.getFirst().id()))).count())
        .isZero();

    assertThat(rig.gateway.presented).isZero();
    assertThat(show().sums()).isEqualTo(sums(40));
    assertThat(statusOf(batches().approve("other", "ana", BatchSums.NONE, BatchesTest::recorded)))
        .isEqualTo(409);
  }

  @Test
  void aDecisionThatHasItsReceiptIsNotPaidByNamingABatch() {
    rig.decide(file.getFirst());

    assertThat(engine.send(IN_BATCH, file.subList(0, 1)))
        .allMatch(result -> isRefused(result, DecisionResult.Refusal.ID_CONFLICT));
    rig.run(40);
    assertThat(rig.gateway.presented).isZero();
  }

  @Test
  void aClawBackInABatchStillFollowsItsPayment() {
    var clawBack =
        new Decision("taking", "w", Kind.CLAWBACK, 100, "EUR", Rig.BANK, "A1", null, null, "wage");
    engine.send(new Origin("engine", "later"), List.of(Rig.decision("wage")));
    engine.send(IN_BATCH, List.of(clawBack));

    engine.approve(NAME, 1);
    assertThat(rig.gateway.presented).isZero();
    engine.approve("later", 1);
    rig.run(5);

    assertThat(show().count(PaymentOutcome.PAID)).isOne();
  }

  @Test
  void anEngineThatNamesANewBatchEachTimeIsStoppedUntilOneEnds() {
    for (int i = 0; i < LaneBatches.MAX_OPEN; i++) {
      rig.clock.await(batches().lanes().open("stray-" + i));
    }
    assertThat(engine.send(IN_BATCH, file))
        .allMatch(result -> isRefused(result, DecisionResult.Refusal.INVALID));

    rig.clock.await(batches().cancel("stray-0", BatchesTest::recorded));

    assertThat(engine.send(IN_BATCH, file)).allMatch(RigEngine::isWithheld);
  }

  @Test
  void aBatchThatStaysOpenIsListedAndAfterAnHourIsAConcern() {
    engine.send(IN_BATCH, file);
    assertThat(rig.clock.await(batches().open())).containsExactly(NAME);
    rig.run(3500);
    rig.node(1).lead();
    assertThat(rig.node(1).core.concerns()).isEmpty();
    rig.run(110);
    assertThat(rig.node(1).core.concerns()).singleElement().asString().contains(NAME);

    engine.approve(NAME, 40);

    assertThat(rig.node(1).core.concerns()).isEmpty();
    assertThat(rig.clock.await(batches().open())).isEmpty();
  }

  @Test
  void anApproverWhoDisagreesLaterIsToldThatTheBatchWasApproved() {
    engine.send(IN_BATCH, file);
    engine.approve(NAME, 40);

    CompletableFuture<BatchReport> second = approve("ben", sums(1));

    assertThat(statusOf(second)).isEqualTo(409);
    assertThat(second.exceptionNow().getMessage())
        .contains("was approved", "40.00 EUR")
        .doesNotContain("open");
  }

  @Test
  void aCancellationWhoseTurnIsLostGetsNoAnswerThatItSucceeded() {
    engine.send(IN_BATCH, file);
    rig.commands = BatchesTest::losingTurns;
    CompletableFuture<BatchReport> answer = batches().cancel(NAME, BatchesTest::recorded);
    rig.run(20);
    assertThat(statusOf(answer)).isEqualTo(503);

    rig.commands = command -> command;
    assertThat(rig.clock.await(batches().cancel(NAME, BatchesTest::recorded)).state())
        .isEqualTo(State.CANCELLED);
  }

  @Test
  void aBatchWhoseOpeningIsLostRefusesNoPayout() {
    rig.commands = BatchesTest::losingTurns;
    assertThat(rig.clock.await(batches().lanes().open(NAME))).isEmpty();

    rig.commands = command -> command;
    assertThat(engine.send(IN_BATCH, file)).allMatch(RigEngine::isWithheld);
  }

  @Test
  void whatALimitStopsIsDatedAfterTheApproval() {
    engine.setLimits(
        new Limits(List.of(new Limits.Limit("EUR", OptionalLong.of(50), OptionalLong.empty()))));
    engine.send(IN_BATCH, file.subList(0, 1));
    rig.run(20);
    long approvedMs = RigNode.FOUNDED.plusNanos(rig.clock.nanoTime()).toEpochMilli();
    engine.approve(NAME, 1);

    assertThat(engine.events().getLast().particulars().outcomeAtMs())
        .isGreaterThanOrEqualTo(approvedMs);
  }

  @Test
  void anUnknownBatchIsNotFound() {
    assertThat(statusOf(batches().show(NAME))).isEqualTo(404);
    assertThat(statusOf(approve("ana", sums(1)))).isEqualTo(404);
    assertThat(statusOf(batches().cancel(NAME, BatchesTest::recorded))).isEqualTo(404);
  }

  @Test
  void aMismatchLeavesItOpenAndAnApprovedOneTakesNoMoreEvenInALaneAddedSince() {
    engine.send(IN_BATCH, file.subList(0, 30));
    assertThat(statusOf(approve("ana", sums(40)))).isEqualTo(409);
    assertThat(statusOf(approve("ana", new BatchSums(30, Map.of("USD", 3000L))))).isEqualTo(409);
    engine.send(IN_BATCH, file);
    rig.clock.await(approve("ana", sums(40)));

    rig.startLanes(4);
    rig.board.addLanes(4);
    rig.run(5);

    assertThat(engine.send(IN_BATCH, more))
        .allMatch(result -> isRefused(result, DecisionResult.Refusal.BATCH_CLOSED));
    assertThat(engine.send(IN_BATCH, file))
        .allMatch(result -> ((PayoutResult.Logged) result).isExecuted());
    assertThat(rig.gateway.paidSlots).hasSize(40);
  }

  @Test
  void aPayoutThatRacesTheApprovalIsEitherRefusedOrMakesItFail() {
    Set<State> endings = new HashSet<>();
    for (int lead = 0; lead < 30; lead++) {
      var origin = new Origin("engine", "race-" + lead);
      engine.send(origin, List.of(Rig.decision("first-" + lead)));
      int paid = rig.gateway.paidSlots.size();
      var _ = batches().approve(origin.batch(), "ana", sums(1), BatchesTest::recorded);
      rig.clock.runFor(Duration.ofNanos(lead * 200_000L));
      engine.send(origin, List.of(Rig.decision("late-" + lead)));
      engine.send(origin, List.of(Rig.decision("late-" + lead)));

      BatchReport report = rig.clock.await(batches().show(origin.batch()));
      boolean approved = report.state() == State.APPROVED;
      assertThat(report.sums()).isEqualTo(sums(approved ? 1 : 2));
      assertThat(rig.gateway.paidSlots).hasSize(paid + (approved ? 1 : 0));
      endings.add(report.state());
    }
    assertThat(endings).containsExactlyInAnyOrder(State.OPEN, State.APPROVED);
  }

  @Test
  void anApprovalThatStandsStillIsUndoneAndCannotCountLater() {
    engine.send(IN_BATCH, file);
    var stuck = new CompletableFuture<Boolean>();
    CompletableFuture<BatchReport> approval = batches().approve(NAME, "ana", sums(40), () -> stuck);
    rig.run(1);
    assertThat(engine.send(IN_BATCH, more))
        .allMatch(result -> result instanceof PayoutResult.NotLogged(DecisionResult.Retry _));

    rig.run(11);
    assertThat(engine.send(IN_BATCH, more)).allMatch(RigEngine::isWithheld);
    stuck.complete(true);

    assertThat(statusOf(approval)).isEqualTo(503);
    assertThat(rig.gateway.presented).isZero();
  }

  @Test
  void aLaneThatMissedTheApprovalLearnsOfItAndANewLeaderPays() {
    engine.send(IN_BATCH, file);
    rig.nodes.forEach(RigNode::persist);
    rig.clock.await(
        batches()
            .approve(
                NAME,
                "ana",
                sums(40),
                () -> {
                  rig.node(3).leaveLaneWithoutLeader();
                  return recorded();
                }));
    rig.run(3);
    assertThat(rig.gateway.paidSlots).hasSizeBetween(1, 39);

    rig.node(4).crash();
    rig.node(4).restart();
    rig.node(4).lead();
    rig.run(5);

    assertThat(rig.gateway.paidSlots).hasSize(40);
    assertThat(show().sums()).isEqualTo(sums(40));
  }

  @Test
  void aNewLeaderDoesNotTakeWhatItHasJustReleasedForItsPredecessors() {
    engine.send(IN_BATCH, file);
    rig.node(1).lead();
    rig.run(10);
    rig.gateway.takesNoPayments = true;

    rig.clock.await(approve("ana", sums(40)));
    rig.run(5);

    assertThat(show().uncleared()).isZero();
    assertThat(rig.gateway.askedAbout).isZero();
  }

  @Test
  void cancellingAnOpenBatchSpendsEveryReceiptAndItCanNeverBeApproved() {
    engine.send(IN_BATCH, file);

    BatchReport report = rig.clock.await(batches().cancel(NAME, BatchesTest::recorded));

    assertThat(report.count(PaymentOutcome.CANCELLED)).isEqualTo(40);
    assertThat(statusOf(approve("ana", sums(40)))).isEqualTo(409);
    assertThat(engine.lookUp(file.getFirst().id()).hasWholeReceipt()).isFalse();
    DecisionResult repeat = rig.decide(file.getFirst());
    assertThat(repeat).matches(RigEngine::isWithheld);
    assertThat(((DecisionResult.Pending) repeat).cancelled()).isTrue();
    assertThat(rig.gateway.presented).isZero();
  }

  @Test
  void cancellingAnApprovedBatchStopsItsBacklogEvenWhileNoGatewayCancels() {
    engine.send(IN_BATCH, file);
    rig.gateway.script =
        _ -> {
          rig.gateway.bankDown = rig.gateway.paidSlots.size() >= 15;
          return Optional.empty();
        };
    rig.clock.await(approve("ana", sums(40)));
    rig.run(3);
    rig.gateway.takesNoCancellations = true;

    BatchReport first = rig.clock.await(batches().cancel(NAME, BatchesTest::recorded));
    rig.gateway.script = _ -> Optional.empty();
    rig.gateway.bankDown = false;
    engine.send(file);
    rig.run(10);
    rig.gateway.takesNoCancellations = false;
    rig.run(15);

    assertThat(first.alreadyLeft()).isEqualTo(15);
    assertThat(first.unconfirmed()).isEqualTo(25);
    assertThat(rig.gateway.paidSlots).hasSize(15);
    assertThat(show().count(PaymentOutcome.CANCELLED)).isEqualTo(25);
  }

  @Test
  void whatCouldNotLeaveWithinTheAgeLimitOfItsApprovalGoesToAPerson() {
    engine.send(IN_BATCH, file);
    rig.pause();
    rig.clock.await(approve("ana", sums(40)));
    rig.run(70);
    rig.order(rig.node(0), Control.Order.RESUME);
    rig.run(70);

    assertThat(rig.gateway.presented).isZero();
    assertThat(engine.needingPerson())
        .hasSize(40)
        .allMatch(payout -> payout.remarks().equals(Remarks.waiting(WaitReason.TOO_OLD)));
  }

  @Test
  void rowsThatWereLoggedOverSomeTimeAllAgeFromTheApproval() {
    engine.send(IN_BATCH, file.subList(0, 1));
    rig.board.running = false;
    file.stream().gather(Gatherers.windowFixed(10)).forEach(list -> engine.send(IN_BATCH, list));
    rig.board.running = true;
    rig.run(100);

    assertThat(engine.approve(NAME, 40).count(PaymentOutcome.PAID)).isEqualTo(40);
  }

  @Test
  void theTimeForWhichAnApprovedBatchStoodIsPartOfItsAge() {
    engine.send(IN_BATCH, file);
    rig.pause();
    rig.clock.await(approve("ana", sums(40)));
    rig.run(50);
    rig.gateway.bankDown = true;
    rig.order(rig.node(0), Control.Order.RESUME);
    rig.run(20);
    rig.gateway.bankDown = false;
    rig.run(60);

    assertThat(rig.gateway.paidSlots).isEmpty();
    assertThat(engine.needingPerson()).hasSize(40);
  }

  @Test
  void aDoubtThatProvesUnsentAfterItsBatchWasCancelledIsCancelledToo() {
    engine.send(IN_BATCH, file.subList(0, 1));
    rig.gateway.script =
        receipt -> {
          var part = receipt.publicPart();
          rig.gateway.reports.put(
              (long) part.lane() << 53 | part.slot(), PaymentReport.of(PaymentOutcome.IN_DOUBT));
          return Optional.of(new PaymentReply(new PaymentResult.InDoubt("r")));
        };
    engine.approve(NAME, 1);
    rig.run(30);
    assertThat(show().count(PaymentOutcome.IN_DOUBT)).isOne();
    rig.clock.await(batches().cancel(NAME, BatchesTest::recorded));
    rig.run(3);

    rig.gateway.script = _ -> Optional.empty();
    rig.gateway.bankDown = true;
    rig.gateway.reports.clear();
    rig.run(10);

    assertThat(show().outcomes()).containsEntry(PaymentOutcome.CANCELLED, 1L);
  }

  @ParameterizedTest
  @CsvSource({"22, 5000", "40, 4096"})
  void aBatchAgesOnlyWhileItStandsStill(int secondPause, int paid) {
    var one = new Rig(1, 1);
    var its = new RigEngine(one, one.node(0));
    RigEngine.decisions(Rig.BANK, 5000).stream()
        .gather(Gatherers.windowFixed(1000))
        .forEach(list -> its.send(IN_BATCH, list));
    one.pause();
    its.approve(NAME, 5000);
    one.run(40);
    one.commands =
        command -> {
          if (Decoder.parse(command, Command::decode) instanceof Command.Clear) {
            one.node(0)
                .loop
                .execute(
                    () ->
                        one.node(0)
                            .core
                            .lane()
                            .replica()
                            .submit(new Command.SetPaused(true).toBytes()));
          }
          return command;
        };
    one.order(one.node(0), Control.Order.RESUME);
    one.run(secondPause);
    assertThat(one.gateway.paidSlots).hasSize(4096);

    one.order(one.node(0), Control.Order.RESUME);
    one.run(10);

    assertThat(one.gateway.paidSlots).hasSize(paid);

    one.run(55);

    assertThat(one.gateway.paidSlots).hasSize(paid);
    assertThat(its.needingPerson())
        .hasSize(5000 - paid)
        .allSatisfy(row -> assertThat(row.remarks().reason()).contains(WaitReason.TOO_OLD))
        .noneMatch(row -> one.gateway.paidSlots.contains(row.slot()));
  }

  @Test
  void aTotalThatOverflowsCannotBeApproved() {
    engine.send(
        IN_BATCH,
        IntStream.range(0, 2049)
            .mapToObj(i -> Rig.decision("big-" + i, i, Decoder.MAX_NUMBER))
            .toList());

    assertThat(show().sums()).isEqualTo(new BatchSums(2049, Map.of("EUR", BatchSums.TOO_LARGE)));
    assertThat(statusOf(approve("ana", show().sums()))).isEqualTo(409);
  }

  private static boolean isRefused(PayoutResult result, DecisionResult.Refusal reason) {
    return result instanceof PayoutResult.NotLogged(DecisionResult.Refused refused)
        && refused.reason() == reason;
  }

  /** As when a leader steps down before a turn commits, and then leads again. */
  private static byte[] losingTurns(byte[] command) {
    return Decoder.parse(command, Command::decode)
            instanceof Command.Clear(ClearingCommand.Turn(long seen, String batch, var next))
        ? new Command.Clear(new ClearingCommand.Turn(seen + 1, batch, next)).toBytes()
        : command;
  }

  private static CompletableFuture<?> recorded() {
    return completedFuture(true);
  }

  private static BatchSums sums(long count) {
    return new BatchSums(count, Map.of("EUR", 100 * count));
  }

  private CompletableFuture<BatchReport> approve(String caller, BatchSums sums) {
    return batches().approve(NAME, caller, sums, BatchesTest::recorded);
  }

  private BatchReport show() {
    return rig.clock.await(batches().show(NAME));
  }

  private int statusOf(CompletableFuture<BatchReport> answer) {
    rig.run(3);
    return ((Problem) answer.exceptionNow()).status();
  }

  private Batches batches() {
    return rig.node(2).core.batches();
  }
}
