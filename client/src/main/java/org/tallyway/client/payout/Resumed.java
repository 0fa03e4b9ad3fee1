package org.tallyway.client.payout;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * The answer to a request to resume payouts.
 *
 * @param count how many the log has taken up again
 * @param results one for each id, in order
 */
public record Resumed(long count, List<Result> results) {
  public enum Status {
    RESUMED,
    /** It is not a payout that waits for a person and was never sent. A look-up says what it is. */
    UNCHANGED,
    NO_SUCH_ID
  }

  public record Result(String id, Status status) {
    public void writeFields(JsonGenerator out) throws IOException {
      out.writeStringField("id", id);
      out.writeStringField("status", Codes.of(status));
    }
  }

  static Resumed read(JsonValue json) {
    return new Resumed(
        json.number("resumed"),
        json.list(
            "results",
            each -> new Result(each.text("id"), Codes.read(each, "status", Status.values()))));
  }

  public void writeFields(JsonGenerator out) throws IOException {
    out.writeNumberField("resumed", count);
    Json.writeList(
        out,
        "results",
        results,
        (list, result) -> {
          list.writeStartObject();
          result.writeFields(list);
          list.writeEndObject();
        });
  }
}
