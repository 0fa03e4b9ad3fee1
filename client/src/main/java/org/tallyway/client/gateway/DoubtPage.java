package org.tallyway.client.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.tallyway.client.ledger.Doubt;
import org.tallyway.client.ledger.SlotId;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/**
 * Some payments in doubt, as {@code GET /v1/doubts} lists them.
 *
 * @param more whether others may follow the last one
 */
public record DoubtPage(List<Listed> doubts, boolean more) {
  private static final Pattern ATTEMPT = Pattern.compile("[0-9a-f]{16}");

  /** A doubt, with the reference that its bank knows it by. */
  public record Listed(Doubt doubt, String reference) {
    public String attempt() {
      return HexFormat.of().toHexDigits(doubt.attempt());
    }

    public void writeFields(JsonGenerator out) throws IOException {
      out.writeStringField("reference", reference);
      out.writeNumberField("lane", doubt.slot().lane());
      out.writeNumberField("slot", doubt.slot().slot());
      out.writeStringField("bank", doubt.bank());
      out.writeStringField("attempt", attempt());
      out.writeNumberField("age_ms", doubt.ageMillis());
    }

    private static Listed read(JsonValue json) {
      var slot = new SlotId(json.count("lane"), json.number("slot"));
      long attempt = attemptIn(json);
      return new Listed(
          new Doubt(slot, json.text("bank"), attempt, json.number("age_ms")),
          json.text("reference"));
    }
  }

  /** The attempt number in an object's {@code attempt} field. */
  public static long attemptIn(JsonValue json) {
    if (!ATTEMPT.matcher(json.text("attempt")).matches()) {
      throw new JsonException("'attempt' must be the 16 hex digits that the list of doubts shows.");
    }
    return HexFormat.fromHexDigitsToLong(json.text("attempt"));
  }

  public static DoubtPage of(List<Doubt> doubts, int limit, Genesis genesis) {
    return new DoubtPage(
        doubts.stream().map(doubt -> new Listed(doubt, doubt.slot().reference(genesis))).toList(),
        doubts.size() == limit);
  }

  public void writeFields(JsonGenerator out) throws IOException {
    Json.writeList(
        out,
        "doubts",
        doubts,
        (to, listed) -> {
          to.writeStartObject();
          listed.writeFields(to);
          to.writeEndObject();
        });
    out.writeBooleanField("more", more);
  }

  public static DoubtPage read(JsonValue json) {
    return new DoubtPage(json.list("doubts", Listed::read), json.bool("more"));
  }
}
