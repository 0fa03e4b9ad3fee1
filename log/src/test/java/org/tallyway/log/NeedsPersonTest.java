package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.tallyway.client.control.Freeze;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutFilter;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.Resumed;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.log.book.Origin;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.json.Codes;

/** Whatever leaves a payout to a person, every place that tells of it says the same. */
class NeedsPersonTest {
  private static final String OTHER_BANK = "bank-1";

  /** The age limit, the wait for trips to die down, and a little more. */
  private static final int LISTED_AFTER_S = 115;

  private final Rig rig = new Rig(1, 1);
  private final RigEngine engine = new RigEngine(rig, rig.node(2));
  private final List<Decision> three = RigEngine.decisions(Rig.BANK, 3);

  @Test
  void payoutsPastTheAgeLimitAreToldOfEverywhereByAnyLeaderAndOneCallPaysThem() {
    rig.gateway.bankDown = true;
    engine.send(three);
    assertTold(Map.of());
    rig.run(65);
    assertThat(rig.node(0).core.concerns())
        .singleElement()
        .asString()
        .contains("stopped sending 3");
    assertTold(Map.of());
    rig.run(50);
    rig.gateway.bankDown = false;
    assertTold(all(three, WaitReason.TOO_OLD));

    rig.node(0).crash();
    rig.node(1).lead();
    rig.node(0).restart();
    assertThat(engine.pay(three.getFirst()).remarks().reason()).contains(WaitReason.TOO_OLD);
    rig.run(10);
    assertTold(all(three, WaitReason.TOO_OLD));
    assertThat(rig.gateway.paidSlots).isEmpty();

    assertThat(rig.clock.await(engine.lookUps().resumeBank(Rig.BANK)).count()).isEqualTo(3);
    rig.run(1);
    assertThat(rig.gateway.paidSlots).hasSize(3);
    assertTold(Map.of());
  }

  @Test
  void aRequestThatIsHeldUpBeyondTheAgeLimitFindsItsSlotParkedLongBeforeTheListing() {
    rig.gateway.bankDown = true;
    engine.send(three);
    rig.run(55);
    assertThat(rig.gateway.parked).isEmpty();
    rig.run(10);
    assertThat(rig.gateway.parked).hasSize(3);
    assertThat(engine.needingPerson()).isEmpty();
  }

  @Test
  void aDoubtIsListedWhenItsTimeIsUpAndNotAtTheNextPoll() {
    rig.gateway.bankDown = true;
    engine.pay(three.getFirst());
    rig.run(1);
    setReport(three.getFirst(), PaymentOutcome.IN_DOUBT);
    rig.run(60);

    List<Long> times =
        engine.events().stream().map(event -> event.particulars().outcomeAtMs()).toList();
    assertThat(times).hasSize(2);
    assertThat(times.getLast() - times.getFirst()).isBetween(50_000L, 50_500L);
  }

  @Test
  void oneBanksFreezeKeepsOnlyItsOwnRowsOfABatchYoung() {
    addBank();
    var inBatch = new Origin("engine", "week-1");
    engine.send(inBatch, RigEngine.decisions(OTHER_BANK, 1));
    engine.send(inBatch, three);
    rig.gateway.freezes =
        Freezes.of(new Freeze("f", OTHER_BANK, "why", "ann", RigNode.FOUNDED.toEpochMilli(), 0));
    rig.pause();
    engine.approve(inBatch.batch(), 4);
    rig.run(70);
    rig.order(rig.node(0), Control.Order.RESUME);
    rig.run(60);

    assertTold(all(three, WaitReason.TOO_OLD));
  }

  @Test
  void aYoungPayThatWasStoppedGoesOnceItsRivalForAHoldIsCancelled() {
    Function<String, Decision> taker =
        id -> new Decision(id, "w", Kind.PAY, 60, "EUR", Rig.BANK, "A1", null, null, "hold");
    engine.send(List.of(taker.apply("first"), taker.apply("second")));
    rig.gateway.script =
        receipt -> {
          rig.gateway.bankDown = receipt.open().id().equals("first");
          return Optional.empty();
        };
    engine.pay(new Decision("hold", "w", Kind.HOLD, 60, "EUR", Rig.BANK, "A1", null, null, null));
    rig.run(8);
    assertThat(rig.gateway.parked).containsExactly(engine.lookUp("second").slot());
    rig.clock.await(engine.lookUps().cancel(engine.node().loop, List.of("first")));
    rig.run(60);

    assertTold(Map.of());
    assertThat(engine.lookUp("second").outcome()).isEqualTo(PaymentOutcome.PAID);
  }

  @Test
  void roundsThatFailAreTakenUpAgain() {
    rig.commands =
        command -> {
          if (isNewsForTheBook(command)) {
            throw new IllegalStateException("a fault in a round");
          }
          return command;
        };
    engine.pay(Rig.decision("paid"));
    rig.gateway.bankDown = true;
    engine.send(three);
    rig.run(65);
    rig.commands = command -> command;
    rig.gateway.recordReturn(
        engine.lookUp("paid").slot(), PaymentReport.of(PaymentOutcome.RETURNED));
    rig.run(60);

    assertTold(all(three, WaitReason.TOO_OLD));
    assertThat(engine.events()).anyMatch(event -> event.outcome() == PaymentOutcome.RETURNED);
  }

  @Test
  void aSlotThatCouldNotBeParkedAtTheAgeLimitIsParkedAsSoonAsItCanBeByAnyLeader() {
    rig.gateway.bankDown = true;
    rig.gateway.takesNoParking = true;
    engine.send(three);
    rig.run(65);
    rig.node(0).crash();
    rig.node(1).lead();
    rig.gateway.takesNoParking = false;
    rig.run(5);
    assertThat(rig.gateway.parked).hasSize(3);
  }

  @Test
  void aPayoutIsListedAsUnsentOnlyOnceTheLedgerHasParkedItsSlot() {
    rig.gateway.bankDown = true;
    rig.gateway.takesNoParking = true;
    engine.send(three);
    rig.run(LISTED_AFTER_S);
    assertThat(engine.needingPerson()).isEmpty();

    rig.gateway.takesNoParking = false;
    rig.run(LISTED_AFTER_S);
    assertTold(all(three, WaitReason.TOO_OLD));
    assertThat(rig.gateway.parked).hasSize(3);
  }

  @Test
  void aRefusedPayoutIsParkedAndOneWhoseParkingComesLateCanBeResumedAgain() {
    rig.gateway.firstAnswers.add(
        new PaymentResult.Refused(PaymentResult.Refusal.WRONG_BANK, "", true));
    long slot = engine.pay(three.getFirst()).issued().slot();
    rig.run(1);
    assertThat(rig.gateway.parked).containsExactly(slot);

    rig.gateway.script =
        _ -> {
          rig.gateway.parked.add(slot);
          rig.gateway.script = _ -> Optional.empty();
          return Optional.empty();
        };
    assertThat(rig.clock.await(engine.lookUps().resumeBank(Rig.BANK)).count()).isOne();
    rig.run(LISTED_AFTER_S);
    assertThat(rig.gateway.paidSlots).isEmpty();
    assertThat(rig.clock.await(engine.lookUps().resumeBank(Rig.BANK)).count()).isOne();
    rig.run(1);
    assertThat(rig.gateway.paidSlots).containsExactly(slot);
  }

  @Test
  void resumingTakesUpOnlyWhatWasNamedAndNeverSentAndGivesItTheWholeAgeLimitAgain() {
    addBank();
    List<Decision> other = RigEngine.decisions(OTHER_BANK, 1);
    rig.gateway.bankDown = true;
    engine.send(three);
    engine.send(other);
    setReport(three.get(2), PaymentOutcome.IN_DOUBT);
    rig.run(LISTED_AFTER_S);
    var ofOther = new PayoutFilter(Optional.empty(), true, Duration.ZERO, Optional.of(OTHER_BANK));
    assertThat(engine.list(ofOther)).extracting(Payout::id).containsExactly("bank-1/0");

    List<String> ids = List.of("bank-0/0", "bank-0/2", "mistyped");
    assertThat(rig.clock.await(engine.lookUps().resume(ids)).results())
        .extracting(Resumed.Result::id, Resumed.Result::status)
        .containsExactly(
            tuple("bank-0/0", Resumed.Status.RESUMED),
            tuple("bank-0/2", Resumed.Status.UNCHANGED),
            tuple("mistyped", Resumed.Status.NO_SUCH_ID));
    assertThat(rig.clock.await(engine.lookUps().resumeBank(OTHER_BANK)).count()).isEqualTo(1);
    rig.run(50);
    rig.gateway.bankDown = false;
    rig.run(3);

    assertThat(rig.gateway.paidSlots).hasSize(2);
    assertTold(Map.of("bank-0/1", WaitReason.TOO_OLD, "bank-0/2", WaitReason.IN_DOUBT));
  }

  @Test
  void aPayoutThatAGatewayStillHasInItsQueueIsNotListedAsUnsent() {
    var queues = rig.clock.newLoop();
    Set<Long> listed = new HashSet<>();
    Set<Long> paidAfterListing = new HashSet<>();
    long from = rig.clock.nanoTime() + RigNode.MAX_PAYOUT_AGE.minusSeconds(3).toNanos();
    rig.gateway.script =
        receipt -> {
          long slot = receipt.publicPart().slot();
          if (rig.clock.nanoTime() > from && receipt.open().id().equals("bank-0/0")) {
            queues.schedule(
                Duration.ofSeconds(45),
                () -> {
                  if (rig.gateway.paidSlots.add(slot) && listed.contains(slot)) {
                    paidAfterListing.add(slot);
                  }
                });
          }
          return Optional.of(retry(PaymentResult.Delay.OVERLOADED));
        };
    engine.send(three);
    for (int second = 0; second < 2 * LISTED_AFTER_S; second++) {
      rig.run(1);
      engine.needingPerson().forEach(payout -> listed.add(payout.slot()));
    }

    assertThat(rig.gateway.paidSlots).hasSize(1);
    assertThat(paidAfterListing).isEmpty();
    assertTold(all(three.subList(1, 3), WaitReason.TOO_OLD));
  }

  @Test
  void noTryAndNoRepeatSendsAPayoutAfterItsAgeLimit() {
    rig.gateway.script = _ -> Optional.of(retry(PaymentResult.Delay.OVERLOADED));
    engine.send(three);
    rig.run(50);
    engine.send(three);
    rig.run(8.5);
    assertThat(rig.gateway.presented).isPositive();
    rig.gateway.presented = 0;
    rig.run(60);

    assertThat(rig.gateway.presented).isZero();
  }

  @Test
  void aDoubtBehindItsBanksBacklogIsFoundPresentedAndListed() {
    List<Decision> many = RigEngine.decisions(Rig.BANK, 3000);
    String lost = many.get(2500).id();
    Set<String> presented = new HashSet<>();
    rig.gateway.bankDown = true;
    engine.send(many);
    // The bank's rate is used up by what is ahead, and a gateway died with this one's claim.
    rig.gateway.script =
        receipt -> {
          presented.add(receipt.open().id());
          return Optional.of(
              receipt.open().id().equals(lost)
                  ? new PaymentReply(new PaymentResult.InDoubt("r"))
                  : new PaymentReply(
                      new PaymentResult.Retry(PaymentResult.Delay.OVERLOADED, "", 2000)));
        };
    setReport(many.get(2500), PaymentOutcome.IN_DOUBT);
    rig.run(5);
    assertThat(presented).contains(lost).hasSizeLessThan(200);
    assertTold(Map.of());

    rig.run(52);
    assertTold(Map.of(lost, WaitReason.IN_DOUBT));
    assertThat(
            engine.list(
                new PayoutFilter(Optional.of(PaymentOutcome.IN_DOUBT), false, Duration.ZERO)))
        .singleElement()
        .matches(Payout::needsPerson);

    setReport(many.get(2500), PaymentOutcome.PAID);
    rig.run(3);
    assertTold(Map.of());
  }

  @Test
  void aRefusalIsListedAtOnceWithTheGatewaysReason() {
    var wrong = new PaymentResult.Refused(PaymentResult.Refusal.OUTSIDE_WINDOW, "", true);
    rig.gateway.firstAnswers.add(wrong);
    assertThat(engine.pay(three.getFirst()).remarks().reason()).contains(WaitReason.OUTSIDE_WINDOW);
    assertTold(all(three.subList(0, 1), WaitReason.OUTSIDE_WINDOW));
  }

  @Test
  void withoutTheLedgersWordAStoppedPayoutIsListedButNotAsUnsent() {
    rig.gateway.bankDown = true;
    rig.gateway.ledgerDown = true;
    engine.send(three);
    rig.run(LISTED_AFTER_S + 15);
    assertTold(all(three, WaitReason.UNKNOWN));
    assertThat(rig.clock.await(engine.lookUps().resumeBank(Rig.BANK)).count()).isZero();

    rig.gateway.ledgerDown = false;
    rig.run(6);
    assertTold(all(three, WaitReason.TOO_OLD));
  }

  @Test
  void aLeaderThatLacksAnOldSigningKeySaysWhyPayoutsWaitUntilItHasIt() {
    rig.gateway.bankDown = true;
    engine.send(three);
    rig.rotateKey();
    rig.run(5);
    RigNode leader = rig.node(0);
    leader.operator.updateSigningKeys(List.of(rig.signingKeys.getLast()));
    rig.run(1);
    rig.gateway.bankDown = false;
    rig.run(5);
    assertThat(rig.gateway.paidSlots).isEmpty();
    assertThat(leader.core.concerns()).singleElement().asString().contains("keys/signing");

    leader.operator.updateSigningKeys(rig.signingKeys);
    rig.run(3);
    assertThat(rig.gateway.paidSlots).hasSize(3);
    assertThat(leader.core.concerns()).isEmpty();
  }

  private void assertTold(Map<String, WaitReason> expected) {
    Map<String, WaitReason> listed = new HashMap<>();
    for (Payout payout : engine.needingPerson()) {
      listed.put(payout.id(), payout.remarks().reason().orElseThrow());
      assertThat(engine.lookUp(payout.id())).isEqualTo(payout);
    }
    assertThat(listed).as("the list").isEqualTo(expected);

    Map<String, Remarks> lastFed = new HashMap<>();
    engine.events().forEach(event -> lastFed.put(event.id(), event.remarks()));
    Map<String, WaitReason> fed = new HashMap<>();
    lastFed.forEach((id, remarks) -> remarks.reason().ifPresent(reason -> fed.put(id, reason)));
    assertThat(fed).as("the feed").isEqualTo(expected);

    List<String> concerns =
        rig.nodes.stream().flatMap(node -> node.core.concerns().stream()).toList();
    for (WaitReason reason : WaitReason.values()) {
      long count = expected.values().stream().filter(reason::equals).count();
      assertThat(gauge(reason)).as("the gauge of %s", reason).isEqualTo(count);
      assertThat(concerns.stream().anyMatch(line -> line.contains("(" + Codes.of(reason) + ")")))
          .as("%s among %s", reason, concerns)
          .isEqualTo(count > 0);
    }
  }

  private long gauge(WaitReason reason) {
    String series = "tallyway_log_payouts_needing_person{reason=\"" + Codes.of(reason) + "\"} ";
    return rig.nodes.stream()
        .flatMap(node -> node.metrics.scrape().lines())
        .filter(line -> line.startsWith(series))
        .mapToLong(line -> Long.parseLong(line.substring(series.length())))
        .sum();
  }

  private static boolean isNewsForTheBook(byte[] command) {
    return Decoder.parse(command, Command::decode) instanceof Command.Dated;
  }

  private void setReport(Decision decision, PaymentOutcome outcome) {
    rig.gateway.reports.put(engine.lookUp(decision.id()).slot(), PaymentReport.of(outcome));
  }

  private void addBank() {
    rig.nodes.forEach(
        node -> node.operator.updateBanks(Map.of(Rig.BANK, rig.bankKey, OTHER_BANK, rig.bankKey)));
  }

  private static PaymentReply retry(PaymentResult.Delay why) {
    return new PaymentReply(new PaymentResult.Retry(why, "", 500));
  }

  private static Map<String, WaitReason> all(List<Decision> decisions, WaitReason reason) {
    return decisions.stream().collect(Collectors.toMap(Decision::id, _ -> reason));
  }
}
