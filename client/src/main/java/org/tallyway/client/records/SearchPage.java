package org.tallyway.client.records;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * Part of what a search found, newest first.
 *
 * @param payouts how each stands, in the form of an event. A look-up by id gives its receipt.
 * @param next where the search goes on, unless this is its end
 * @param until the search covers all that the log recorded before this time
 * @param keptFrom present once the index has dropped the payouts that were logged before it
 * @param replacedBy by the id of a payout that failed, that of its reissue
 */
public record SearchPage(
    List<PayoutEvent> payouts,
    Optional<String> next,
    Instant until,
    Optional<Instant> keptFrom,
    Map<String, String> replacedBy) {
  public SearchPage(
      List<PayoutEvent> payouts, Optional<String> next, Instant until, Optional<Instant> keptFrom) {
    this(payouts, next, until, keptFrom, Map.of());
  }

  public static SearchPage read(JsonValue json) {
    Map<String, String> replacedBy = new HashMap<>();
    for (JsonValue payout : json.get("payouts").list()) {
      if (payout.has("replaced_by")) {
        replacedBy.put(payout.text("id"), payout.text("replaced_by"));
      }
    }
    return new SearchPage(
        json.list("payouts", PayoutEvent::read),
        Optional.ofNullable(json.textOrNull("next")),
        Times.parse("until", json.text("until")),
        Optional.ofNullable(json.textOrNull("kept_from"))
            .map(text -> Times.parse("kept_from", text)),
        replacedBy);
  }

  /** One of its payouts. */
  public void write(JsonGenerator out, PayoutEvent payout) throws IOException {
    out.writeStartObject();
    payout.writeFields(out);
    if (replacedBy.containsKey(payout.id())) {
      out.writeStringField("replaced_by", replacedBy.get(payout.id()));
    }
    out.writeEndObject();
  }

  public void writeFields(JsonGenerator out) throws IOException {
    Json.writeList(out, "payouts", payouts, this::write);
    out.writeStringField("next", next.orElse(null));
    out.writeStringField("until", until.toString());
    if (keptFrom.isPresent()) {
      out.writeStringField("kept_from", keptFrom.get().toString());
    }
  }
}
