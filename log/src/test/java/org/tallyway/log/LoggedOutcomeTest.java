package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.LoggedOutcome;
import org.tallyway.log.node.LoggedOutcomeRoute;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;

/** What a lane tells a gateway that takes a ruling after a rollback. */
class LoggedOutcomeTest {
  private final Rig rig = new Rig(1, 1);
  private final RigEngine engine = new RigEngine(rig, rig.node(2));
  private long slot;

  LoggedOutcomeTest() {
    rig.gateway.bankDown = true;
    engine.pay(Rig.decision("wage"));
    slot = engine.lookUp("wage").slot();
  }

  @Test
  void aCancellationCountsBeforeAnyNewsOfItComesFromTheLedger() {
    assertThat(outcome()).isEqualTo("not_sent");
    rig.gateway.takesNoCancellations = true;

    var answer = engine.lookUps().cancel(engine.node().loop, List.of("wage"));
    rig.run(1);

    assertThat(answer).isNotDone();
    assertThat(outcome()).isEqualTo("cancelled");
  }

  @Test
  void soDoesOneThatWasAnsweredWhileTheLedgerGaveNoReports() {
    rig.gateway.ledgerDown = true;

    rig.clock.await(engine.lookUps().cancel(engine.node().loop, List.of("wage")));

    assertThat(outcome()).isEqualTo("cancelled");
  }

  @Test
  void soDoesOneThatGetsNoAnswerWhileTheLedgerGivesNoReports() {
    rig.gateway.ledgerDown = true;
    rig.gateway.takesNoCancellations = true;

    var answer = engine.lookUps().cancel(engine.node().loop, List.of("wage"));
    rig.run(6);

    assertThat(answer).isNotDone();
    assertThat(outcome()).isEqualTo("cancelled");
  }

  @Test
  void soDoesOneThatTheLogMakesForADecisionThatCannotFollowItsRef() {
    engine.pay(RefRig.decision("back", Kind.CLAWBACK, 1, "late"));
    slot = engine.lookUp("back").slot();
    rig.gateway.takesNoCancellations = true;

    new Caller(rig).cancel(engine.node(), "late");
    rig.run(5);

    assertThat(outcome()).isEqualTo("cancelled");
  }

  @Test
  void oneThatIsAnsweredRetryLeavesNothingDone() {
    rig.gateway.refusesTheToken = true;

    assertThat(rig.clock.await(engine.lookUps().cancel(engine.node().loop, List.of("wage"))))
        .singleElement()
        .isInstanceOf(PaymentResult.Retry.class);
    assertThat(outcome()).isEqualTo("not_sent");
  }

  @Test
  void aRestoredLaneThatCannotKeepACancellationPassesNoneOn() {
    restoreAnOldCopy();

    var answer = new Caller(rig).startCancel(rig.node(2), List.of("wage"));
    rig.run(15);

    assertThat(answer).isCompletedExceptionally();
    assertThat(rig.gateway.reports).isEmpty();
  }

  @Test
  void aRestoredLaneSaysNothingUntilItHasCaughtUp() {
    restoreAnOldCopy();

    assertThat(ask().status()).isEqualTo(503);
  }

  private void restoreAnOldCopy() {
    var backups = new Backups(rig);
    List<RigNode> old = backups.take();
    rig.decide(Rig.decision("later"));
    rig.pause();
    rig.run(2);
    rig.watch.running = false;
    backups.restore(old);
  }

  private String outcome() {
    return Json.parse(ask().body()).text("outcome");
  }

  private Response ask() {
    RigNode node = rig.node(0);
    var http = new RigHttp(rig);
    http.moreRoutes = new LoggedOutcomeRoute(node.core.lane(), node.loop)::addTo;
    return http.call(node, "GET", LoggedOutcome.path(new SlotId(0, slot)), "", "");
  }
}
