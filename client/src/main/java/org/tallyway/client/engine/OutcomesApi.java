package org.tallyway.client.engine;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.tallyway.client.archive.SlotList;
import org.tallyway.client.gateway.ReportJson;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.JsonValue;

/** Asks any gateway what the ledger has for some slots, perhaps after parking them. */
record OutcomesApi(String path, Route gateways, String token)
    implements ListApi<SlotId, PaymentReport> {
  private static final long PAUSE_MILLIS = 250;

  @Override
  public Route routeOf(SlotId slot) {
    return gateways;
  }

  @Override
  public List<Route> routes() {
    return List.of(gateways);
  }

  @Override
  public Request request(URI server, List<SlotId> slots, Duration timeout) {
    byte[] body = SlotList.json(slots);
    return Request.post(server, path, body, timeout).withToken(token);
  }

  @Override
  public PaymentReport read(JsonValue result) {
    return ReportJson.read(result);
  }

  @Override
  public Optional<Again> judge(SlotId slot, PaymentReport report, Server from) {
    PaymentOutcome outcome = report.outcome();
    return outcome == PaymentOutcome.UNKNOWN
        ? Optional.of(new Again(outcome.code(), PAUSE_MILLIS, false))
        : Optional.empty();
  }

  @Override
  public String toString() {
    return "OutcomesApi[path=%s]".formatted(path);
  }
}
