package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.payout.PayoutJson;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/** What an engine may conclude from the JSON of an answer. */
class AnswersAndEventsTest {
  private final Rig rig = new Rig(1, 1);
  private final RigHttp http = new RigHttp(rig);
  private final RigEngine engine = new RigEngine(rig, rig.node(2));

  @Test
  void anAnswerIsNewerThanAnEventOnlyIfItReflectsALaterOne() {
    JsonValue first = post(Rig.decision("wage"));
    rig.run(3);
    assertThat(first.number("outcome_at_ms")).isZero();
    assertThat(logged(post(Rig.decision("wage")))).isEqualTo(logged(first));

    rig.gateway.recordReturn(first.number("slot"), PaymentReport.of(PaymentOutcome.RETURNED));
    rig.run(4);
    List<PayoutEvent> events = engine.events();
    JsonValue repeat = post(Rig.decision("wage"));

    assertThat(events)
        .extracting(PayoutEvent::outcome)
        .containsExactly(PaymentOutcome.PAID, PaymentOutcome.RETURNED);
    assertThat(events).noneMatch(logged(first)::isNewerThan);
    assertThat(events).map(logged(repeat)::isNewerThan).containsExactly(true, false);
    assertThat(repeat.number("outcome_at_ms"))
        .isEqualTo(events.getLast().particulars().outcomeAtMs());
  }

  @Test
  void aLookUpThatIsAheadOfTheFeedIsDatedByItsLastEvent() {
    long slot = post(Rig.decision("wage")).number("slot");
    rig.run(3);
    long paidAtMs = engine.events().getLast().particulars().outcomeAtMs();

    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.RETURNED));
    Payout ahead = engine.lookUp("wage");

    assertThat(ahead.outcome()).isEqualTo(PaymentOutcome.RETURNED);
    assertThat(ahead.particulars().outcomeAtMs()).isEqualTo(paidAtMs);
  }

  /** A client that was generated for release 0.4.0 refuses a whole list for one new status. */
  @Test
  void aClawBackThatMovedNoMoneySaysSoInItsOutcomeAndKeepsItsStatus() {
    Decision back = RefRig.decision("back", Kind.CLAWBACK, 40, null);
    Decision hold = RefRig.decision("hold", Kind.HOLD, 40, null);
    Decision taken = RefRig.decision("taken", Kind.CLAWBACK, 40, null);
    post(taken);
    rig.run(5);
    rig.gateway.bankDown = true;
    for (Decision decision : List.of(back, hold)) {
      rig.gateway.reports.put(
          post(decision).number("slot"), PaymentReport.of(PaymentOutcome.RECORDED));
    }
    rig.run(5);

    assertThat(List.of(back, hold, taken))
        .map(this::post)
        .map(result -> result.text("status") + " " + result.text("outcome"))
        .containsExactly("executed recorded", "executed recorded", "executed paid");
    assertThat(logged(post(back)))
        .matches(result -> result.isExecuted() && !result.isPaid() && !result.isPending());
    assertThat(logged(post(taken)).isPaid()).isTrue();
  }

  private static PayoutResult.Logged logged(JsonValue result) {
    return (PayoutResult.Logged) PayoutJson.read(result);
  }

  private JsonValue post(Decision decision) {
    byte[] list = Json.list("decisions", List.of(decision), DecisionJson::write);
    String body = new String(list, StandardCharsets.UTF_8);
    return Json.parse(http.call(rig.node(2), "POST", "/v1/payouts", RigHttp.OPERATOR, body).body())
        .get("results")
        .list()
        .getFirst();
  }
}
