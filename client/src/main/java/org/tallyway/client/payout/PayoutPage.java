package org.tallyway.client.payout;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * Part of a list of payouts.
 *
 * @param next where the list goes on, unless this is its end
 */
public record PayoutPage(List<Payout> payouts, Optional<String> next) {
  static PayoutPage read(JsonValue json) {
    return new PayoutPage(
        json.list("payouts", Payout::read), Optional.ofNullable(json.textOrNull("next")));
  }

  public void writeFields(JsonGenerator out, long nowMs) throws IOException {
    Json.writeList(
        out,
        "payouts",
        payouts,
        (to, payout) -> {
          to.writeStartObject();
          payout.writeFields(to, nowMs);
          to.writeEndObject();
        });
    out.writeStringField("next", next.orElse(null));
  }
}
