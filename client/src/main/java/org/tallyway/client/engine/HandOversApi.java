package org.tallyway.client.engine;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.gateway.Presented;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.json.JsonValue;

/** Pays receipts, and is done with each once its bank has it. */
record HandOversApi(ListApi<Presented, PaymentResult> payments, String token)
    implements ListApi<Presented, PaymentReply> {
  @Override
  public Route routeOf(Presented receipt) {
    return payments.routeOf(receipt);
  }

  @Override
  public List<Route> routes() {
    return payments.routes();
  }

  @Override
  public Request request(URI server, List<Presented> receipts, Duration timeout) {
    return SameRelease.authorize(payments.request(server, receipts, timeout), token)
        .withHeader(Presented.FOR_LOG_HEADER, "true");
  }

  @Override
  public PaymentReply read(JsonValue result) {
    return PaymentReply.read(result);
  }

  @Override
  public Optional<Again> judge(Presented receipt, PaymentReply reply, Server from) {
    return reply.atBank() ? Optional.empty() : payments.judge(receipt, reply.result(), from);
  }

  @Override
  public boolean looksFinal(PaymentReply reply) {
    return payments.looksFinal(reply.result());
  }

  @Override
  public Presented again(Presented receipt, JsonValue result) {
    return payments.again(receipt, result);
  }

  @Override
  public String toString() {
    return "HandOversApi";
  }
}
