package org.tallyway.client.engine;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.Families;
import org.tallyway.client.payout.PayoutJson;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/** Sends each payout to its lane's leader. One that is logged is the log's to finish. */
record PayoutsApi(
    DecisionsApi lanes, String token, Priority priority, boolean wantsReceipts, String batch)
    implements ListApi<Decision, PayoutResult> {
  /** The log must answer before the request's time is up, or a pending payout would be unknown. */
  private static final Duration ANSWER_MARGIN = Duration.ofMillis(800);

  @Override
  public Route routeOf(Decision decision) {
    return lanes.routeOf(decision);
  }

  @Override
  public List<List<Integer>> familiesIn(List<Decision> decisions) {
    return Families.in(decisions);
  }

  @Override
  public List<Route> routes() {
    return lanes.routes();
  }

  @Override
  public Request request(URI server, List<Decision> decisions, Duration timeout) {
    byte[] body =
        Json.object(
            out -> {
              out.writeNumberField("wait_ms", Math.max(0, timeout.minus(ANSWER_MARGIN).toMillis()));
              out.writeStringField("priority", Codes.of(priority));
              if (!batch.isEmpty()) {
                out.writeStringField("batch", batch);
              }
              if (!wantsReceipts) {
                out.writeBooleanField("receipts", false);
              }
              Json.writeList(out, "decisions", decisions, DecisionJson::write);
            });
    return lanes.located(Request.post(server, "/v1/payouts", body, timeout).withToken(token));
  }

  @Override
  public PayoutResult read(JsonValue result) {
    return PayoutJson.read(result);
  }

  @Override
  public Optional<Again> judge(Decision decision, PayoutResult result, Server from) {
    // Unlike a receipt, a payout never waits for its own caller.
    if (result instanceof PayoutResult.NotLogged(DecisionResult.Retry retry)
        && retry.reason() == DecisionResult.Delay.AWAITING_REF) {
      return Optional.of(new Again(Codes.of(retry.reason()), retry.afterMillis(), false));
    }
    return result instanceof PayoutResult.NotLogged(DecisionResult why)
        ? lanes.judge(decision, why, from)
        : Optional.empty();
  }

  @Override
  public boolean speaksOfLane(PayoutResult result) {
    return result instanceof PayoutResult.NotLogged(DecisionResult why) && lanes.speaksOfLane(why);
  }

  @Override
  public void learn(Route route, Server from, Response response) {
    lanes.learn(route, from, response);
  }

  @Override
  public String toString() {
    return "PayoutsApi[priority=%s, batch=%s]".formatted(priority, batch);
  }
}
