package org.tallyway.log.link;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.gateway.PaymentJson;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.gateway.Presented;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * Gives each receipt of one cancellation its own outcome, even if a gateway refuses this node. That
 * refusal is not the engine's, and the log may already have barred other ids of the same list.
 */
public final class CancelRequest implements ListQuestion.Form<String, PaymentResult> {
  /** So many leave in one request. */
  public static final int MAX_RECEIPTS = ListQuestion.MOST_IN_REQUEST;

  private static final long IN_DOUBT_PAUSE_MILLIS = 50;

  /** At a bank with keys a cancelled doubt may never end, and the leader goes on cancelling it. */
  private static final Duration PATIENCE_FOR_DOUBT = Duration.ofSeconds(2);

  /** How long a cancellation is pursued. */
  public enum Effort {
    /** It waits a moment for a doubt to end. */
    INSISTING(Duration.ofSeconds(10)),
    /** A gateway's "in doubt" is the end. */
    ONCE(Duration.ofSeconds(10)),
    /** The same, for one that is soon made again. */
    BRIEF(Gateways.QUERY_PATIENCE);

    private final Duration patience;

    Effort(Duration patience) {
      this.patience = patience;
    }
  }

  private final BooleanSupplier insists;

  /**
   * Spends receipts without paying them. Call it on the loop, if the gateways are known. It never
   * fails. The ledger's own word, which tells a rejection from a cancellation, reaches the book
   * later.
   */
  public static CompletableFuture<List<Outcome<PaymentResult>>> send(
      Gateways gateways, Loop loop, List<String> receipts, Effort effort) {
    if (receipts.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    var all = new CompletableFuture<List<Outcome<PaymentResult>>>();
    long until = loop.nanoTime() + PATIENCE_FOR_DOUBT.toNanos();
    var form = new CancelRequest(() -> effort == Effort.INSISTING && loop.nanoTime() - until < 0);
    ListQuestion.ask(loop, gateways.link(loop), form, receipts, effort.patience, all::complete);
    return all;
  }

  private CancelRequest(BooleanSupplier insists) {
    this.insists = insists;
  }

  /** The mark says that the log has recorded who gave the order. */
  @Override
  public Request request(URI gateway, List<String> receipts, Duration timeout) {
    byte[] body = Json.list("receipts", receipts, Json::writeLongText);
    return Request.post(gateway, "/v1/cancellations", body, timeout)
        .withHeader(Presented.FOR_LOG_HEADER, "1");
  }

  @Override
  public PaymentResult read(JsonValue result) {
    return PaymentJson.read(result);
  }

  @Override
  public OptionalLong pauseMillisAfter(PaymentResult result) {
    return switch (result) {
      case PaymentResult.Retry retry -> OptionalLong.of(retry.afterMillis());
      case PaymentResult.InDoubt _ when insists.getAsBoolean() ->
          OptionalLong.of(IN_DOUBT_PAUSE_MILLIS);
      default -> OptionalLong.empty();
    };
  }

  @Override
  public boolean isDoubt(PaymentResult result) {
    return result instanceof PaymentResult.InDoubt;
  }
}
