package org.tallyway.runtime.http;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/**
 * The three statuses that mean the same in every role's results. The writers add fields to an
 * object that the caller has opened.
 */
public final class Results {
  public static final String REFUSED = "refused";
  public static final String RETRY = "retry";
  public static final String UNKNOWN = "unknown";

  private Results() {}

  /** The request did nothing, and repeating it will not help. */
  public static void refused(JsonGenerator out, String reason, String detail) throws IOException {
    write(out, REFUSED, reason, detail);
  }

  /** The request did nothing; send it again later. */
  public static void retry(JsonGenerator out, String reason, String detail, long retryAfterMillis)
      throws IOException {
    write(out, RETRY, reason, detail);
    out.writeNumberField("retry_after_ms", retryAfterMillis);
  }

  /** It may have happened; send the same item again to find out. */
  public static void unknown(JsonGenerator out, String reason, String detail) throws IOException {
    write(out, UNKNOWN, reason, detail);
  }

  /**
   * Reads the answer to a list request.
   *
   * @throws JsonException unless it holds exactly one readable result for each item sent
   */
  public static <R> List<R> read(byte[] body, int itemsSent, Function<JsonValue, R> reader) {
    var results = new ArrayList<R>(itemsSent);
    Json.readList(body, ListRequest.RESULTS, result -> results.add(reader.apply(result.sound())));
    requireOneForEach(results.size(), itemsSent);
    return results;
  }

  static void requireOneForEach(int results, int itemsSent) {
    if (results != itemsSent) {
      throw new JsonException(results + " results came back for " + itemsSent + " items.");
    }
  }

  private static void write(JsonGenerator out, String status, String reason, String detail)
      throws IOException {
    out.writeStringField("status", status);
    out.writeStringField("reason", reason);
    out.writeStringField("detail", detail);
  }
}
