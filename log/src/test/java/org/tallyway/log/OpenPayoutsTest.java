package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.runtime.flow.Urgency;

/** What a lane's leader sends to the gateways, and in what order. */
class OpenPayoutsTest {
  private final Rig rig = PlainPathTest.roomyRig(1);
  private final RigEngine engine = new RigEngine(rig, rig.node(0));
  private final List<PayoutResult> results = new ArrayList<>();

  private void start(int node, List<Decision> decisions, Urgency urgency) {
    RigNode at = rig.node(node);
    at.core
        .payouts()
        .pay(
            at.loop,
            decisions,
            urgency,
            Duration.ofSeconds(20),
            (_, result) -> results.add(result));
  }

  private static Optional<PaymentReply> putOff(PaymentResult.Delay why, long millis) {
    return Optional.of(new PaymentReply(new PaymentResult.Retry(why, "", millis)));
  }

  private Stream<PaymentOutcome> outcomes() {
    return results.stream().map(result -> ((PayoutResult.Logged) result).outcome());
  }

  @Test
  void repeatsOfAnOpenPayoutCallNoGatewayAndShareItsEnd() {
    List<Decision> one = List.of(Rig.decision("a"));
    rig.gateway.script = _ -> putOff(PaymentResult.Delay.LEDGER_UNREACHABLE, 2000);
    start(0, one, Urgency.INSTANT);
    rig.run(0.1);
    rig.gateway.script = _ -> Optional.empty();

    for (int node = 0; node < 3; node++) {
      start(node, one, Urgency.INSTANT);
      rig.run(0.5);
    }
    assertThat(rig.gateway.presented).isOne();
    rig.run(0.6);

    assertThat(outcomes()).hasSize(4).containsOnly(PaymentOutcome.PAID);
    assertThat(rig.gateway.presented).isEqualTo(2);
    assertThat(rig.gateway.askedAbout).isZero();
  }

  @Test
  void aCashOutThatHasLeftASlowGatewayEndsAsSoonAsThatHasPaidIt() {
    rig.gateway.firstIsLateBy = Duration.ofSeconds(1);
    rig.gateway.script =
        _ ->
            rig.gateway.presented == 1
                ? Optional.empty()
                : putOff(PaymentResult.Delay.LEDGER_UNREACHABLE, 2000);
    start(0, List.of(Rig.decision("a")), Urgency.INSTANT);
    rig.run(0.9);
    assertThat(rig.gateway.presented).isEqualTo(2);
    assertThat(results).isEmpty();

    rig.run(0.2);
    assertThat(outcomes()).containsExactly(PaymentOutcome.PAID);

    rig.run(10);
    assertThat(results).hasSize(1);
    assertThat(rig.gateway.presented).isEqualTo(2);
  }

  @Test
  void repeatsOfOpenPayoutsMakeNoCommandNoReadAndNoCall() {
    List<Decision> open = RigEngine.decisions(Rig.BANK, 100);
    rig.gateway.script = _ -> putOff(PaymentResult.Delay.LEDGER_UNREACHABLE, 2000);
    start(0, open, Urgency.INSTANT);
    rig.run(0.1);
    rig.gateway.script = _ -> Optional.empty();
    List<String> work = new ArrayList<>();
    rig.commands =
        command -> {
          work.add("command");
          return command;
        };
    RigNode leader = rig.node(0);
    Stream.of(leader.files, leader.prints).forEach(disk -> disk.onRead(() -> work.add("read")));
    Stream.of(leader.ids, leader.archiveIndex).forEach(db -> db.onRead(() -> work.add("look-up")));

    for (int i = 0; i < open.size(); i++) {
      start(i % 3, List.of(open.get(i)), Urgency.INSTANT);
    }
    rig.run(0.05);

    assertThat(work).isEmpty();
    assertThat(rig.gateway.presented + rig.gateway.askedAbout).isEqualTo(open.size());
    rig.run(2);
    assertThat(outcomes()).hasSize(2 * open.size()).containsOnly(PaymentOutcome.PAID);
  }

  @Test
  void cashOutsThatLeaveTheDoorUnclaimedEarnAFileNoRoom() {
    rig.gateway.takesNoPayments = true;
    for (int i = 0; i < 700; i++) {
      start(0, List.of(Rig.decision("a" + i)), Urgency.INSTANT);
      rig.run(0.01);
    }
    start(0, RigEngine.decisions(Rig.BANK, 5000), Urgency.BULK);
    rig.run(0.5);

    assertThat(rig.node(0).metrics.scrape()).contains("\ntallyway_log_file_room_rows 1024");
  }

  @Test
  void aRepeatDoesNotWaitForAnOpenPayoutThatWasCancelled() {
    List<Decision> one = List.of(Rig.decision("a"));
    rig.gateway.script = _ -> putOff(PaymentResult.Delay.LEDGER_UNREACHABLE, 2000);
    start(0, one, Urgency.INSTANT);
    rig.run(0.1);
    var _ = rig.clock.await(engine.lookUps().cancel(rig.node(0).loop, List.of("a")));

    start(0, one, Urgency.INSTANT);
    rig.run(0.2);

    assertThat(outcomes()).containsExactly(PaymentOutcome.CANCELLED);
  }

  @Test
  void aFileForAFullBankStaysUnsentAndThenLeavesOldestFirst() {
    List<Long> paid = new ArrayList<>();
    rig.gateway.room = 0;
    rig.gateway.script = _ -> putOff(PaymentResult.Delay.OVERLOADED, 100);
    start(0, RigEngine.decisions(Rig.BANK, 4000), Urgency.BULK);
    rig.run(0.3);
    assertThat(outcomes()).hasSize(4000).containsOnly(PaymentOutcome.NOT_SENT);
    assertThat(rig.gateway.presented).as("before the gateway's first report").isLessThan(1100);

    rig.gateway.presented = 0;
    rig.run(5);
    assertThat(rig.gateway.presented).as("probes").isBetween(1, 5 * 128 + 32);

    rig.gateway.room = 100;
    rig.gateway.script =
        receipt -> {
          paid.add(receipt.publicPart().slot());
          return Optional.empty();
        };
    rig.run(5);
    assertThat(paid).hasSize(4000);
    assertThat(paid.subList(100, 4000)).as("after the probes that were pausing").isSorted();
  }

  @Test
  void whenABankIsBackItsOldestPayoutsGoFirst() {
    rig.gateway.bankDown = true;
    engine.send(RigEngine.decisions(Rig.BANK, 4000));
    rig.run(3);
    List<Long> paid = new ArrayList<>();
    rig.gateway.script =
        receipt -> {
          paid.add(receipt.publicPart().slot());
          return Optional.empty();
        };

    rig.gateway.bankDown = false;
    rig.run(10);

    assertThat(paid).hasSize(4000);
    assertThat(paid.indexOf(Collections.min(paid))).isLessThan(200);
  }

  @Test
  void aClawBackDoesNotLeaveOnAVerdictFromBeforeItsBankHadRoom() {
    var refs = new RefRig(1, 1);
    assertThat(refs.pay("wage", Kind.PAY, 100, null)).isEqualTo("paid");
    // The file's frames keep the bank's room until they time out.
    refs.rig.gateway.takesNoPayments = true;
    RigNode leader = refs.rig.node(0);
    leader
        .core
        .payouts()
        .pay(
            leader.loop,
            RigEngine.decisions(Rig.BANK, 600),
            Urgency.BULK,
            Duration.ZERO,
            (_, _) -> {});
    refs.rig.run(3);
    refs.rig.gateway.takesNoPayments = false;
    refs.turnedAway.add("claw-back");
    assertThat(refs.pay("claw-back", Kind.CLAWBACK, 100, "wage")).isEqualTo("not_sent");
    refs.rig.run(5);

    refs.giveBack("wage");
    refs.rig.run(1);
    refs.turnedAway.clear();
    refs.rig.run(30);

    assertThat(refs.executed).hasSize(601).doesNotContain("claw-back");
  }

  @Test
  void aCashOutIsSentThoughAFileHasFilledItsBank() {
    rig.gateway.room = 0;
    rig.gateway.script =
        receipt ->
            receipt.open().id().equals("cash-out")
                ? Optional.empty()
                : putOff(PaymentResult.Delay.OVERLOADED, 100);
    engine.send(RigEngine.decisions(Rig.BANK, 2000));

    start(0, List.of(Rig.decision("cash-out")), Urgency.INSTANT);
    rig.run(0.05);

    assertThat(outcomes()).containsExactly(PaymentOutcome.PAID);
  }

  @Test
  void aNewLeaderSendsWhatNeverLeftAndMakesNoEventOfWhatIsAtItsBank() {
    rig.gateway.takesNoPayments = true;
    start(0, List.of(Rig.decision("left"), Rig.decision("stayed")), Urgency.INSTANT);
    rig.run(0.1);
    long left = engine.lookUp("left").slot();
    rig.gateway.reports.put(left, PaymentReport.of(PaymentOutcome.AT_BANK));

    rig.node(0).crash();
    rig.gateway.takesNoPayments = false;
    rig.node(1).lead();
    rig.run(0.5);
    assertThat(rig.gateway.paidSlots).containsExactly(left + 1);
    rig.run(1);
    rig.gateway.recordExecution(left);
    rig.run(3);

    assertThat(rig.gateway.presented).isOne();
    assertThat(new RigEngine(rig, rig.node(1)).events())
        .extracting(PayoutEvent::outcome)
        .containsExactly(PaymentOutcome.PAID, PaymentOutcome.PAID);
  }
}
