package org.tallyway.client.records;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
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
 */
public record SearchPage(
    List<PayoutEvent> payouts, Optional<String> next, Instant until, Optional<Instant> keptFrom) {
  public static SearchPage read(JsonValue json) {
    return new SearchPage(
        json.list("payouts", PayoutEvent::read),
        Optional.ofNullable(json.textOrNull("next")),
        Times.parse("until", json.text("until")),
        Optional.ofNullable(json.textOrNull("kept_from"))
            .map(text -> Times.parse("kept_from", text)));
  }

  public void writeFields(JsonGenerator out) throws IOException {
    Json.writeList(out, "payouts", payouts, PayoutEvent::write);
    out.writeStringField("next", next.orElse(null));
    out.writeStringField("until", until.toString());
    if (keptFrom.isPresent()) {
      out.writeStringField("kept_from", keptFrom.get().toString());
    }
  }
}
