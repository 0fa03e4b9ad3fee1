package org.tallyway.client.payout;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Optional;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.json.JsonValue;

/**
 * What was decided, by whom and when.
 *
 * @param decision absent if release 0.1.0 logged it and it was never sent as a payout
 * @param caller the name of the token that logged it, or empty text if that was not recorded
 * @param batch empty text if it is in none
 * @param loggedAtMs UTC, or 0 if unknown. For an earlier release's, when its window was sealed.
 * @param outcomeAtMs the date of its last event, or when it was logged, or 0 if unknown
 */
public record Particulars(
    Optional<Decision> decision, String caller, String batch, long loggedAtMs, long outcomeAtMs) {
  public static final Particulars NONE = new Particulars(Optional.empty(), "", "", 0, 0);

  static Particulars read(JsonValue json) {
    return new Particulars(
        json.has("decision")
            ? Optional.of(DecisionJson.read(json.get("decision")))
            : Optional.empty(),
        json.has("caller") ? json.text("caller") : "",
        json.has("batch") ? json.text("batch") : "",
        json.has("logged_at_ms") ? json.number("logged_at_ms") : 0,
        json.has("outcome_at_ms") ? json.number("outcome_at_ms") : 0);
  }

  void writeFields(JsonGenerator out) throws IOException {
    out.writeFieldName("decision");
    if (decision.isPresent()) {
      DecisionJson.write(out, decision.get());
    } else {
      out.writeNull();
    }
    out.writeStringField("batch", batch.isEmpty() ? null : batch);
    out.writeStringField("caller", caller.isEmpty() ? null : caller);
    writeTime(out, "logged_at_ms", loggedAtMs);
    writeTime(out, "outcome_at_ms", outcomeAtMs);
  }

  private static void writeTime(JsonGenerator out, String field, long utcMs) throws IOException {
    if (utcMs == 0) {
      out.writeNullField(field);
    } else {
      out.writeNumberField(field, utcMs);
    }
  }
}
