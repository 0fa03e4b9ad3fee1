package org.tallyway.sandbox.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.gateway.PaymentJson;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.client.payout.PayoutJson;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Remarks;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.http.HttpServer;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.metrics.Metrics;

/**
 * A server inside the generator whose answers have the right shape and no meaning. The generator
 * runs on it until its own code is compiled, so that its slow start is not charged to the cluster,
 * and the cluster is sent nothing that was not asked for. Nothing from it is reported.
 */
final class StubServer {
  private static final DecisionResult.Issued ISSUED =
      new DecisionResult.Issued("id", 0, 1, 0, "tw1." + "A".repeat(500));
  private static final PayoutResult PAID =
      new PayoutResult.Logged(
          ISSUED, "reference", PaymentOutcome.PAID, Remarks.NONE, Optional.empty());
  private static final PaymentResult EXECUTED = new PaymentResult.Executed("reference");
  private static final PaymentResult LATER =
      new PaymentResult.Retry(PaymentResult.Delay.AWAITING_AUDIT, "", 1);

  private StubServer() {}

  /** Serves until the loops stop. */
  static Endpoints start(List<Loop> loops) {
    var server = new HttpServer(new Metrics(), 1, _ -> _ -> true);
    serve(server, "/v1/decisions", "decisions", _ -> ISSUED, DecisionResultJson::write);
    serve(server, "/v1/payouts", "decisions", _ -> PAID, PayoutJson::write);
    serve(
        server,
        "/v1/payments",
        "receipts",
        _ -> ThreadLocalRandom.current().nextInt(10) == 0 ? LATER : EXECUTED,
        PaymentJson::write);
    Address address = freeAddress();
    server.listen(address, null, loops);
    var service = new Endpoints.Service(List.of(address.url()), "token");
    return new Endpoints(Optional.empty(), service, service);
  }

  private static <R> void serve(
      HttpServer server,
      String path,
      String field,
      Function<JsonValue, R> answer,
      Json.Writer<R> writer) {
    var form =
        new ListRequest.Form<R, R>(
            field,
            Set.of("wait_ms", "priority", "receipts"),
            answer,
            (item, _) -> answer.apply(item),
            writer);
    server
        .routes()
        .post(path, Routes.Access.TOKEN, form.sinkHandler((results, done) -> done.accept(results)));
  }

  private static Address freeAddress() {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Address("127.0.0.1", socket.getLocalPort());
    } catch (IOException noPort) {
      throw new UncheckedIOException(noPort);
    }
  }
}
