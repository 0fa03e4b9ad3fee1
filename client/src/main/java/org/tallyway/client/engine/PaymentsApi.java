package org.tallyway.client.engine;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.tallyway.client.gateway.OwnWait;
import org.tallyway.client.gateway.PaymentJson;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.gateway.Presented;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/** Spreads receipts over the gateways, and takes one that a gateway cannot carry to the others. */
final class PaymentsApi implements ListApi<Presented, PaymentResult> {
  private static final long IN_DOUBT_PAUSE_MILLIS = 50;
  private static final long NO_GATEWAY_PAUSE_MILLIS = 500;

  private final String path;
  private final List<Server> servers;
  private final String token;
  private final UnaryOperator<Request> touch;
  private final Route anyGateway;
  private final Detours detours;

  PaymentsApi(String path, List<Server> servers, String token, int firstTurn) {
    touch = UnaryOperator.identity();
    this.path = path;
    this.servers = servers;
    this.token = token;
    anyGateway = new Route(servers, firstTurn);
    detours = new Detours(servers);
  }

  /** The same way to the gateways, with a last touch to each request. */
  PaymentsApi(PaymentsApi plain, UnaryOperator<Request> touch) {
    this.touch = touch;
    path = plain.path;
    servers = plain.servers;
    token = plain.token;
    anyGateway = plain.anyGateway;
    detours = plain.detours;
  }

  boolean hasGateways() {
    return !servers.isEmpty();
  }

  @Override
  public Route routeOf(Presented receipt) {
    return detours.routeOf(receipt.receipt()).orElse(anyGateway);
  }

  @Override
  public List<Route> routes() {
    return hasGateways() ? List.of(anyGateway) : List.of();
  }

  @Override
  public Request request(URI server, List<Presented> receipts, Duration timeout) {
    byte[] body = Json.list("receipts", receipts, Presented::write);
    return touch.apply(Request.post(server, path, body, timeout).withToken(token));
  }

  @Override
  public PaymentResult read(JsonValue result) {
    return PaymentJson.read(result);
  }

  @Override
  public Optional<Again> judge(Presented receipt, PaymentResult result, Server from) {
    if (result instanceof PaymentResult.Retry retry) {
      if (retry.reason() == PaymentResult.Delay.STALE_STATUS
          || retry.reason() == PaymentResult.Delay.LEDGER_UNREACHABLE) {
        // It may be the one that is cut off.
        from.avoid();
      } else if (retry.reason() == PaymentResult.Delay.OVERLOADED) {
        from.turnedWorkAway();
      } else if (retry.reason() == PaymentResult.Delay.BANK_DOWN && OwnWait.in(retry).isEmpty()) {
        detours.bankDown(receipt.receipt(), from);
      }
      return Optional.of(new Again(Codes.of(retry.reason()), retry.afterMillis(), false));
    }
    if (result instanceof PaymentResult.Refused refused
        && refused.reason() == PaymentResult.Refusal.WRONG_BANK
        && detours.refused(receipt.receipt(), from)) {
      return Optional.of(
          detours.anyUpFor(receipt.receipt())
              ? new Again(Codes.of(refused.reason()), 0, false)
              : new Again(Progress.NO_GATEWAY, NO_GATEWAY_PAUSE_MILLIS, false));
    }
    detours.forget(receipt.receipt());
    return result.isFinal()
        ? Optional.empty()
        : Optional.of(new Again("in_doubt", IN_DOUBT_PAUSE_MILLIS, true));
  }

  @Override
  public boolean looksFinal(PaymentResult result) {
    return result.isFinal();
  }

  /** Naming its own attempt lets a later answer tell this caller's payment from a rival's. */
  @Override
  public Presented again(Presented receipt, JsonValue result) {
    OptionalLong own = PaymentReply.attemptIn(result);
    return own.isPresent() ? new Presented(receipt.receipt(), own) : receipt;
  }
}
