package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.EventPage;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.payout.PayoutFilter;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Note;
import org.tallyway.log.state.Banks;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.http.Problem;

/** What the feed and the look-up say of a payout's ending, and when. */
class FeedTest {
  private final Rig rig = new Rig(1, 1);
  private final RigEngine engine = new RigEngine(rig, rig.node(2));
  private final Decision decision = Rig.decision("x");

  @Test
  void aLeaderThatLacksABanksKeyGivesNoEventOrRowWithoutItsId() {
    engine.pay(Rig.decision("paid"));
    rig.gateway.bankDown = true;
    engine.pay(Rig.decision("waiting"));
    rig.run(1);
    Banks whole = rig.node(0).operator.banksNow();
    rig.nodes.forEach(node -> node.operator.updateBanks(new Banks(Map.of(), Map.of())));

    var unsent = new PayoutFilter(Optional.of(PaymentOutcome.NOT_SENT), false, Duration.ZERO);
    List<CompletableFuture<?>> asked =
        List.of(
            engine.lookUps().events(Optional.empty()),
            engine.lookUps().list(unsent, Optional.empty()));
    rig.run(1);

    assertThat(asked)
        .allSatisfy(each -> assertThat(each.exceptionNow()).hasMessageContaining("lacks a bank"));
    rig.nodes.forEach(node -> node.operator.updateBanks(whole));
    assertThat(engine.events()).extracting(PayoutEvent::id).contains("paid");
  }

  @Test
  void aLaneThatMayHaveBeenReplacedGivesNoFeedOrListUntilTheBoardHasSpoken() {
    engine.pay(Rig.decision("paid"));
    rig.run(1);
    rig.node(0).group.setMayBeReplaced(true);

    var unsent = new PayoutFilter(Optional.of(PaymentOutcome.NOT_SENT), false, Duration.ZERO);
    List<CompletableFuture<?>> asked =
        List.of(
            engine.lookUps().events(Optional.empty()),
            engine.lookUps().list(unsent, Optional.empty()));
    rig.run(6);

    assertThat(asked)
        .allSatisfy(each -> assertThat(each.exceptionNow()).hasMessageContaining("the board"));
    rig.node(0).group.setMayBeReplaced(false);
    assertThat(engine.events()).extracting(PayoutEvent::id).contains("paid");
  }

  @Test
  void aCancelledPayoutIsNotCalledInDoubtWhileTheLedgerIsSilent() {
    rig.gateway.bankDown = true;
    long slot = engine.pay(decision).issued().slot();
    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.CANCELLED));
    rig.gateway.ledgerDown = true;
    int before = rig.gateway.presented;
    rig.gateway.script = _ -> Optional.of(new PaymentReply(new PaymentResult.InDoubt("r")));

    assertThat(engine.pay(decision).outcome()).isEqualTo(PaymentOutcome.UNKNOWN);
    assertThat(rig.gateway.presented).isGreaterThan(before);
  }

  @Test
  void aPayoutsOutcomeIsReplicatedOnce() {
    var commands = new AtomicInteger();
    rig.commands =
        command -> {
          if (Decoder.parse(command, Command::decode) instanceof Command.ForBook) {
            commands.incrementAndGet();
          }
          return command;
        };
    engine.pay(decision);
    rig.run(3);

    assertThat(commands).hasValue(1);
  }

  @Test
  void aRejectionAfterPendingKeepsTheBanksCodeWhoeverHearsOfIt() {
    Decision asked = Rig.decision("heard from the ledger");
    rig.gateway.bankDown = true;
    engine.pay(decision);
    long slot = engine.pay(asked).issued().slot();
    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.REJECTED, 0, "AC04"));
    var refused = new PaymentResult.Refused(PaymentResult.Refusal.BANK_REJECTED, "", false);
    rig.gateway.script =
        receipt ->
            Optional.of(new PaymentReply(refused, OptionalLong.empty(), false, "AC04"))
                .filter(_ -> receipt.open().equals(decision));
    rig.run(3);
    rig.gateway.ledgerDown = true;

    assertThat(engine.events())
        .hasSize(2)
        .allMatch(event -> event.outcome() == PaymentOutcome.REJECTED)
        .allMatch(event -> event.remarks().bankCode().equals("AC04"));
    rig.gateway.ledgerDown = false;
    rig.gateway.reports.put(
        engine.lookUp("x").slot(), PaymentReport.of(PaymentOutcome.REJECTED, 0, "AC04"));
    assertThat(engine.lookUp("x").remarks().bankCode()).isEqualTo("AC04");
    assertThat(engine.pay(asked).remarks().bankCode()).isEqualTo("AC04");
  }

  @Test
  void everyChangeToWhatCameBackHasOneEventThroughAChangeOfLeader() {
    long slot = engine.pay(decision).issued().slot();
    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.RETURNED, 0, "AC01"));
    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.PAID));
    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.PAID, 5, ""));
    rig.run(3);
    assertThat(engine.lookUp("x").remarks().returnedMinor()).isEqualTo(5);
    rig.node(0).crash();
    rig.node(1).lead();
    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.RETURNED, 0, "AC04"));
    rig.run(3);

    assertThat(engine.events())
        .extracting(PayoutEvent::outcome, PayoutEvent::remarks)
        .containsExactly(
            tuple(PaymentOutcome.PAID, Remarks.NONE),
            tuple(PaymentOutcome.RETURNED, Remarks.ofBank("AC01", 0)),
            tuple(PaymentOutcome.PAID, Remarks.NONE),
            tuple(PaymentOutcome.PAID, Remarks.ofBank("", 5)),
            tuple(PaymentOutcome.RETURNED, Remarks.ofBank("AC04", 0)));
    assertThat(engine.pay(decision))
        .matches(again -> again.isReturned() && !again.isExecuted() && !again.isPending());
  }

  @Test
  void aGatewaysDoubtOfWhatTheLedgerHasAtTheBankMakesNoStreamOfEvents() {
    rig.gateway.script =
        receipt -> {
          rig.gateway.reports.put(
              receipt.publicPart().slot(), PaymentReport.of(PaymentOutcome.AT_BANK));
          return Optional.of(new PaymentReply(new PaymentResult.InDoubt("r")));
        };
    engine.pay(decision);
    rig.run(60);

    assertThat(engine.events())
        .extracting(PayoutEvent::outcome)
        .containsExactly(PaymentOutcome.IN_DOUBT, PaymentOutcome.AT_BANK);
  }

  @Test
  void aCursorBeyondTheFeedsEndIsRefused() {
    engine.pay(decision);
    assertThat(rig.clock.await(engine.lookUps().events(Optional.of("1"))).events()).isEmpty();
    CompletableFuture<EventPage> invented = engine.lookUps().events(Optional.of("2"));
    rig.run(1);
    assertThat(invented.exceptionNow())
        .isInstanceOfSatisfying(
            Problem.class, problem -> assertThat(problem.status()).isEqualTo(400));
  }

  @Test
  void aLookUpJustAfterTheAnswerDoesNotSayThatItIsStillAtTheBank() {
    // A gateway answers first, and tells the ledger a moment later.
    long slot = ((DecisionResult.Issued) rig.decide(decision)).slot();
    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.AT_BANK));
    rig.clock
        .newLoop()
        .schedule(
            Duration.ofMillis(100),
            () -> rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.PAID)));

    assertThat(engine.lookUp("x").outcome()).isEqualTo(PaymentOutcome.PAID);
  }

  @Test
  void aRepeatWhoseLookUpFailsGetsADocumentedReason() {
    rig.decide(decision);
    rig.run(10);
    LaneMachine leaders = rig.node(0).core.lane().machine().orElseThrow();
    long entries = leaders.bookEntries();
    var answer = new CompletableFuture<PayoutResult>();
    RigNode node = engine.node();
    node.core
        .payouts()
        .pay(
            node.loop,
            List.of(decision),
            Priority.INSTANT.urgency(),
            Duration.ZERO,
            (_, result) -> answer.complete(result));
    rig.clock.runUntil(() -> leaders.bookEntries() > entries, Duration.ofSeconds(1));
    rig.node(0).leaveLaneWithoutLeader();

    assertThat(((PayoutResult.NotLogged) rig.clock.await(answer)).why())
        .isInstanceOfSatisfying(
            DecisionResult.Unknown.class,
            unknown -> assertThat(unknown.reason()).isEqualTo("leader_changed"));
  }

  @Test
  void oneBanksBacklogDelaysNoOtherBanksEvents() {
    rig.nodes.forEach(
        node -> node.operator.updateBanks(Map.of(Rig.BANK, rig.bankKey, "slow", rig.bankKey)));
    rig.gateway.script =
        receipt -> {
          if (receipt.open().bank().equals("slow")) {
            return Optional.of(
                new PaymentReply(new PaymentResult.Retry(PaymentResult.Delay.BANK_DOWN, "", 0)));
          }
          rig.gateway.reports.put(
              receipt.publicPart().slot(), PaymentReport.of(PaymentOutcome.AT_BANK));
          return Optional.of(
              new PaymentReply(new PaymentResult.InDoubt("r"), OptionalLong.empty(), true));
        };
    List<Decision> backlog = RigEngine.decisions("slow", 40_000);
    for (int from = 0; from < backlog.size(); from += 5000) {
      engine.send(backlog.subList(from, from + 5000));
    }
    for (int i = 0; i < 3; i++) {
      var settling = Rig.decision("settles " + i);
      PayoutResult.Logged atBank = engine.pay(settling);
      rig.gateway.reports.put(atBank.issued().slot(), PaymentReport.of(PaymentOutcome.PAID));
      rig.run(2.3);
      assertThat(engine.events().getLast())
          .extracting(PayoutEvent::id, PayoutEvent::outcome)
          .containsExactly(settling.id(), PaymentOutcome.PAID);
    }
  }

  @Test
  void aLaneWithNothingUnfinishedAsksAboutNothingAndWritesNoNotes() {
    engine.pay(decision);
    rig.run(5);
    long entries = rig.node(0).core.lane().machine().orElseThrow().bookEntries();
    rig.gateway.presented = 0;
    rig.gateway.askedAbout = 0;
    rig.run(60);

    assertThat(rig.gateway.presented + rig.gateway.askedAbout).isZero();
    assertThat(rig.node(0).core.lane().machine().orElseThrow().bookEntries()).isEqualTo(entries);
  }

  @Test
  void withoutTheLedgerNoPayoutReadsReturnedSinceThatMayHaveBeenUndone() {
    long slot = engine.pay(decision).issued().slot();
    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.RETURNED));
    rig.run(3);
    assertThat(engine.lookUp("x").outcome()).isEqualTo(PaymentOutcome.RETURNED);
    rig.gateway.ledgerDown = true;

    assertThat(engine.lookUp("x").outcome()).isEqualTo(PaymentOutcome.UNKNOWN);
    assertThat(engine.pay(decision).isReturned()).as("a repeat, within its wait").isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"PAID", "RETURNED", "UNKNOWN"})
  void aRepeatThatFindsItsReceiptSpentTellsWhatTheLedgerThenSays(PaymentOutcome now) {
    rig.gateway.bankDown = true;
    long slot = engine.pay(decision).issued().slot();
    rig.gateway.ledgerDown = true;
    rig.gateway.script =
        _ -> {
          rig.gateway.ledgerDown = false;
          rig.gateway.reports.put(slot, PaymentReport.of(now));
          return Optional.of(new PaymentReply(new PaymentResult.AlreadySpent("r")));
        };

    assertThat(engine.pay(decision).outcome()).isEqualTo(now);
  }

  @Test
  void withoutTheLedgerNoPayoutReadsPaidSinceItMayHaveComeBackUnheard() {
    long slot = engine.pay(decision).issued().slot();
    rig.run(3);
    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.RETURNED));
    rig.gateway.ledgerDown = true;

    assertThat(engine.lookUp("x").outcome()).isEqualTo(PaymentOutcome.UNKNOWN);
    assertThat(engine.pay(decision).isExecuted()).as("a repeat").isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"REJECTED", "CANCELLED"})
  void withoutTheLedgerNoPayoutReadsUnpaidForGoodSinceItsBankMayHaveSettledIt(PaymentOutcome end) {
    rig.gateway.bankDown = true;
    rig.gateway.reports.put(engine.pay(decision).issued().slot(), PaymentReport.of(end));
    rig.run(3);
    assertThat(engine.events()).extracting(PayoutEvent::outcome).containsExactly(end);

    rig.gateway.ledgerDown = true;

    assertThat(engine.lookUp("x").outcome()).isEqualTo(PaymentOutcome.UNKNOWN);
    assertThat(engine.pay(decision).refusal()).as("a repeat").isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"REJECTED", "CANCELLED"})
  void anEndingThatTheLedgerHasForgottenStandsUntilItSaysPaid(PaymentOutcome end) {
    rig.gateway.bankDown = true;
    long slot = engine.pay(decision).issued().slot();
    rig.gateway.reports.put(slot, PaymentReport.of(end));
    rig.run(3);

    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.IN_DOUBT));
    assertThat(engine.lookUp("x").outcome()).isEqualTo(end);
    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.PAID));
    assertThat(engine.lookUp("x").outcome()).isEqualTo(PaymentOutcome.PAID);
  }

  @Test
  void aReturnThatTheLedgerHasLostReadsUnknownUntilItIsUndone() {
    long slot = engine.pay(decision).issued().slot();
    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.RETURNED));
    rig.run(3);

    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.PAID));
    assertThat(engine.lookUp("x").outcome()).isEqualTo(PaymentOutcome.UNKNOWN);

    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.PAID));
    rig.run(3);
    assertThat(engine.lookUp("x").outcome()).isEqualTo(PaymentOutcome.PAID);
  }

  @ParameterizedTest
  @CsvSource({"REJECTED, PAID", "CANCELLED, PAID", "RETURNED, RETURNED"})
  void anExecutionThatIsFoundAfterARollbackOverturnsAnEndingButNoReturn(
      PaymentOutcome had, PaymentOutcome last) {
    rig.gateway.bankDown = true;
    long slot = engine.pay(decision).issued().slot();
    if (had == PaymentOutcome.RETURNED) {
      rig.gateway.recordReturn(slot, PaymentReport.of(had));
    } else {
      rig.gateway.reports.put(slot, PaymentReport.of(had));
    }
    rig.run(3);
    assertThat(engine.events().getLast().outcome()).isEqualTo(had);

    rig.gateway.recordExecution(slot);
    rig.run(3);

    assertThat(engine.events().getLast().outcome()).isEqualTo(last);
  }

  @Test
  void suchAReturnOutlastsAReplicasFirstLead() {
    assertThat(lastEventOfALostReturnUnderANewLeader()).isEqualTo(PaymentOutcome.RETURNED);
  }

  @Test
  void soItDoesInALaneThatHasReturnsOfTheLastRelease() {
    returnAsTheLastReleaseDid(Rig.decision("old"));

    assertThat(lastEventOfALostReturnUnderANewLeader()).isEqualTo(PaymentOutcome.RETURNED);
  }

  @Test
  void andSoDoesAReturnOfTheLastReleaseThatTheUpgradedLedgerHasListed() {
    long slot = returnAsTheLastReleaseDid(decision);
    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.RETURNED));
    rig.run(3);

    assertThat(lastEventUnderANewLeaderOnceLost(slot)).isEqualTo(PaymentOutcome.RETURNED);
  }

  @Test
  void anOldReturnThatTheLedgerLacksGoesToAPersonAndReadsUnknown() {
    long slot = returnAsTheLastReleaseDid(decision);

    assertThat(lastEventUnderANewLeaderOnceLost(slot)).isEqualTo(PaymentOutcome.RETURNED);
    assertThat(engine.needingPerson())
        .singleElement()
        .satisfies(
            listed -> {
              assertThat(listed.outcome()).isEqualTo(PaymentOutcome.UNKNOWN);
              assertThat(listed.remarks().reason()).contains(WaitReason.RETURN_DISPUTED);
            });
    assertThat(engine.list(new PayoutFilter(Optional.empty(), false, Duration.ZERO))).isEmpty();

    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.RETURNED));
    rig.run(3);
    assertThat(engine.needingPerson()).isEmpty();
    assertThat(engine.lookUp("x").outcome()).isEqualTo(PaymentOutcome.RETURNED);
  }

  private PaymentOutcome lastEventOfALostReturnUnderANewLeader() {
    long slot = engine.pay(decision).issued().slot();
    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.RETURNED));
    rig.run(3);
    return lastEventUnderANewLeaderOnceLost(slot);
  }

  private PaymentOutcome lastEventUnderANewLeaderOnceLost(long slot) {
    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.PAID));
    rig.node(0).crash();
    rig.node(1).lead();
    rig.run(3);
    return engine.events().getLast().outcome();
  }

  private long returnAsTheLastReleaseDid(Decision paid) {
    long slot = engine.pay(paid).issued().slot();
    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.RETURNED));
    rig.run(3);
    var notes =
        new Command.TakeUndatedNotes(
            List.of(new Note(slot, PaymentOutcome.RETURNED, Note.Next.NO_CHANGE)));
    rig.clock.await(rig.node(0).core.lane().replica().submit(notes.toBytes()));
    rig.run(3);
    return slot;
  }

  @Test
  void withoutTheLedgerNoPartReadsReturnedEither() {
    long slot = engine.pay(decision).issued().slot();
    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.PAID, 1, ""));
    rig.run(3);
    rig.gateway.ledgerDown = true;

    assertThat(engine.lookUp("x").outcome()).isEqualTo(PaymentOutcome.UNKNOWN);
    assertThat(engine.lookUp("x").remarks().returnedMinor()).isZero();
  }

  @Test
  void anOldUndoGetsItsEventOnceAPersonHasConfirmedIt() {
    long slot = returnAsTheLastReleaseDid(decision);
    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.PAID));
    // This replica has never led, and so has compared none of its returns.
    rig.node(0).crash();
    rig.node(1).lead();
    rig.run(3);
    assertThat(rig.clock.await(engine.lookUps().resume(List.of("x"))).count()).isOne();

    assertThat(engine.events())
        .extracting(
            event -> event.outcome().code() + event.remarks().reason().map(_ -> "?").orElse(""))
        .containsExactly("paid", "returned", "returned?", "paid");
    assertThat(engine.lookUp("x").outcome()).isEqualTo(PaymentOutcome.PAID);
    assertThat(engine.needingPerson()).isEmpty();
  }
}
