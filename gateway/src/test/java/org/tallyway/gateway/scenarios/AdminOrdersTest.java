package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallyway.gateway.GatewayRoutes;
import org.tallyway.gateway.doubt.LogKeys;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.testkit.SimulatedHttp;

/** What an order of the payment side waits for, with a return as the order. */
class AdminOrdersTest {
  private final PaymentSide side = new PaymentSide(1);
  private final SimulatedHttp http = new SimulatedHttp(side.network);
  private final Receipt receipt = side.issue(Kind.PAY, "bank-0");

  AdminOrdersTest() {
    var log =
        new LogKeys(
            http.client("gateway", side.loopOf(0)),
            _ -> List.of(URI.create("http://log")),
            () -> "");
    new GatewayRoutes(Map.of(side.loopOf(0), side.gateway(0)), List.of(), log, new Metrics())
        .addTo(http.listen("routes", side.loopOf(0)));
    assertThat(side.pay(0, receipt)).isEqualTo("executed");
  }

  @Test
  void aReturnStraightAfterItsPaymentIsRecordedThoughNoLogRuns() {
    assertThat(side.clock.await(postReturn())).isEqualTo("returned");
  }

  @Test
  void anOrderWaitsUntilItsRecordIsWitnessed() {
    side.runFor(Duration.ofSeconds(1));
    side.cutOff.add("watch");

    CompletableFuture<String> outcome = postReturn();
    side.runFor(Duration.ofMillis(500));
    side.cutOff.remove("watch");
    assertThat(outcome).isNotDone();

    side.runFor(Duration.ofSeconds(3));
    assertThat(outcome).isCompletedWithValue("returned");
  }

  private CompletableFuture<String> postReturn() {
    SlotId slot = SlotId.of(receipt.publicPart());
    String path = "/v1/returns/" + slot.lane() + "/" + slot.slot();
    byte[] body = Json.object(out -> out.writeBooleanField("returned", true));
    return http.client("person", side.outside)
        .send(Request.post(URI.create("http://routes"), path, body, Duration.ofSeconds(10)))
        .thenApply(
            result -> Json.parse(((HttpResult.Answered) result).response().body()).text("outcome"));
  }
}
