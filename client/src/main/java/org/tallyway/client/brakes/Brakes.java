package org.tallyway.client.brakes;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.tallyway.client.gateway.InTurn;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * Sets the log's limits, and approves or cancels its batches, trying each node in turn. Calls
 * block, and are safe to repeat. Each throws a {@code Problem} if a node refuses it, or the last
 * one's if none can answer.
 */
public final class Brakes {
  public static final String LIMITS_PATH = "/v1/limits";

  /** The reason of the 409 for an order that would remove a limit which it does not name. */
  public static final String WOULD_LIFT = "would_lift";

  public static final String OPEN_PATH = "/v1/batches";
  public static final String BATCHES_PATH = OPEN_PATH + "/";

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final InTurn logs;

  public Brakes(HttpClient http, List<URI> logs, String token) {
    this.logs = new InTurn(http, logs, token);
  }

  public Limits limits() {
    return Limits.read(ask(log -> Request.get(log, LIMITS_PATH, TIMEOUT)));
  }

  /**
   * For each bank and currency that has an hourly limit and was paid. Empty if a lane or the board
   * is out of reach.
   */
  public Optional<List<HourUsed>> used() {
    JsonValue answer = ask(log -> Request.get(log, LIMITS_PATH, TIMEOUT));
    return answer.has(HourUsed.FIELD)
        ? Optional.of(answer.list(HourUsed.FIELD, HourUsed::read))
        : Optional.empty();
  }

  /**
   * Changes the limits, and returns those in force once every lane has them. A reason may be empty.
   */
  public Limits setLimits(LimitsOrder order, String reason) {
    return Limits.read(send("PUT", LIMITS_PATH, order::writeFields, reason));
  }

  /** The same for all limits at once. The log refuses it if one that is in force is left out. */
  public Limits setLimits(Limits limits, String reason) {
    return setLimits(new LimitsOrder(limits, List.of(), false), reason);
  }

  /** The names of the batches that are neither approved nor cancelled. */
  public List<String> openBatches() {
    return ask(log -> Request.get(log, OPEN_PATH, TIMEOUT)).list("open", JsonValue::text);
  }

  public BatchReport batch(String name) {
    return BatchReport.read(ask(log -> Request.get(log, pathOf(name), TIMEOUT)));
  }

  /** Has the log pay a batch, if it holds just this and the caller sent none of it. */
  public BatchReport approve(String name, BatchSums expected, String reason) {
    return BatchReport.read(send("POST", pathOf(name) + "/approve", expected::writeFields, reason));
  }

  /** Cancels all of a batch that has not left for a bank. */
  public BatchReport cancel(String name, String reason) {
    return BatchReport.read(send("POST", pathOf(name) + "/cancel", _ -> {}, reason));
  }

  private static String pathOf(String name) {
    return BATCHES_PATH + BatchReport.checkName(name);
  }

  private JsonValue send(String method, String path, Json.Fields fields, String reason) {
    byte[] body =
        Json.object(
            out -> {
              fields.write(out);
              if (!reason.isEmpty()) {
                out.writeStringField("reason", reason);
              }
            });
    return ask(
        log ->
            new Request(
                method, log, path, Map.of("content-type", "application/json"), body, TIMEOUT));
  }

  private JsonValue ask(Function<URI, Request> request) {
    return logs.ask(request, "No log node answers.");
  }
}
