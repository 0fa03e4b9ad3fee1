package org.tallyway.client.payout;

import com.fasterxml.jackson.core.JsonGenerator;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.tallyway.client.gateway.InTurn;
import org.tallyway.client.gateway.PaymentJson;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * Asks the log about payouts, trying each node in turn. Calls block, so make them on no loop. Each
 * throws a {@link Problem} if a node refuses it, or the last one's if none can answer.
 */
public final class PayoutQueries {
  /** The reason of the 404 for an id with no slot. */
  public static final String NO_SUCH_ID = "no_such_id";

  /** The reason of the 403 for a caller who resumes only what it sent over a limit itself. */
  public static final String OWN_PAYOUT = "own_payout";

  public static final String EXACT = "exact";

  public static final String SEEN = "seen_at_ms";

  /** Longer than the log waits for an event, or for a gateway. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final InTurn logs;
  private final String reason;

  public PayoutQueries(HttpClient http, List<URI> logs, String token) {
    this(new InTurn(http, logs, token), "");
  }

  private PayoutQueries(InTurn logs, String reason) {
    this.logs = logs;
    this.reason = reason;
  }

  /** The same, with the reason that the audit feed gives for each cancellation and resumption. */
  public PayoutQueries because(String why) {
    return new PayoutQueries(logs, why);
  }

  /** Empty if the id has no slot. Nothing is issued or paid. */
  public Optional<Payout> find(String id) {
    try {
      return Optional.of(Payout.read(get("/v1/payouts?id=" + escaped(id))));
    } catch (Problem problem) {
      if (problem.status() == 404 && problem.reason().equals(NO_SUCH_ID)) {
        return Optional.empty();
      }
      throw problem;
    }
  }

  /** Those of up to 10,000 ids that have slots or are barred, just as they are written. */
  public Set<String> loggedAmong(List<String> ids) {
    byte[] body = Json.list("ids", ids, JsonGenerator::writeString);
    JsonValue found = ask(log -> Request.post(log, "/v1/payouts/logged", body, TIMEOUT));
    var taken = new HashSet<>(found.list("ids", JsonValue::text));
    if (found.has("barred")) {
      taken.addAll(found.list("barred", JsonValue::text));
    }
    return taken;
  }

  /** Those of up to 10,000 new ids that the log holds in another spelling. */
  public Respelt respeltAmong(List<Spelling> rows) {
    byte[] body = Json.list("rows", rows, Spelling::write);
    return Respelt.read(ask(log -> Request.post(log, "/v1/payouts/spellings", body, TIMEOUT)));
  }

  public PayoutPage list(PayoutFilter filter, Optional<String> after) {
    return PayoutPage.read(
        get(
            "/v1/payouts?"
                + filter.asQuery()
                + after.map(cursor -> "&after=" + escaped(cursor)).orElse("")));
  }

  /** The events after a cursor, or from the first. If there are none, it waits up to 10 s. */
  public EventPage events(Optional<String> after) {
    return EventPage.read(
        get("/v1/events" + after.map(cursor -> "?after=" + escaped(cursor)).orElse("")));
  }

  /** The same for one lane's events. The cursor keeps its places in the others. */
  public EventPage events(int lane, Optional<String> after) {
    return EventPage.read(
        get(
            "/v1/events?lane="
                + lane
                + after.map(cursor -> "&after=" + escaped(cursor)).orElse("")));
  }

  /** The cursor after every event that the feed has now. */
  public String endOfEvents() {
    return events(Optional.of(EventPage.NOW)).next();
  }

  /** Spends the receipts of these ids without paying them. Gives a result for each, in order. */
  public List<PaymentResult> cancel(List<String> ids) {
    return cancel(ids, false);
  }

  /** The same. With {@code exact}, it bars a free id even if that may be a mistyped one. */
  public List<PaymentResult> cancel(List<String> ids, boolean exact) {
    byte[] body =
        order(
            out -> {
              Json.writeList(out, "ids", ids, JsonGenerator::writeString);
              if (exact) {
                out.writeBooleanField(EXACT, true);
              }
            });
    return ask(log -> Request.post(log, "/v1/cancellations", body, TIMEOUT))
        .list(ListRequest.RESULTS, PaymentJson::read);
  }

  /** Has the log pay those of these payouts that wait for a person and were never sent. */
  public Resumed resume(List<String> ids) {
    return resume(order(out -> Json.writeList(out, "ids", ids, JsonGenerator::writeString)));
  }

  /**
   * The same, but it leaves alone each payout that has had a later event than the person has seen.
   *
   * @param seenAtMs for some of the ids, the {@code outcome_at_ms} with which they were listed
   */
  public Resumed resume(List<String> ids, Map<String, Long> seenAtMs) {
    return resume(
        order(
            out -> {
              Json.writeList(out, "ids", ids, JsonGenerator::writeString);
              out.writeObjectFieldStart(SEEN);
              for (var each : seenAtMs.entrySet()) {
                out.writeNumberField(each.getKey(), each.getValue());
              }
              out.writeEndObject();
            }));
  }

  /** One bank's payouts that could be resumed: those that are over a limit, or the others. */
  public WaitingPayouts waitingAt(String bank, boolean overLimit) {
    var filter = new PayoutFilter(Optional.empty(), true, Duration.ZERO, Optional.of(bank));
    return WaitingPayouts.read(after -> list(filter, after), overLimit);
  }

  private byte[] order(Json.Fields subject) {
    return Json.object(
        out -> {
          subject.write(out);
          if (!reason.isEmpty()) {
            out.writeStringField("reason", reason);
          }
        });
  }

  private Resumed resume(byte[] body) {
    return Resumed.read(ask(log -> Request.post(log, "/v1/payouts/resume", body, TIMEOUT)));
  }

  private JsonValue get(String path) {
    return ask(log -> Request.get(log, path, TIMEOUT));
  }

  private JsonValue ask(Function<URI, Request> request) {
    return logs.ask(request, "No log node answers.");
  }

  static String escaped(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8);
  }
}
