package org.tallyway.gateway.doubt;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.spend.OpenClaim;

/**
 * Some payments in doubt, as {@code GET /v1/doubts} lists them.
 *
 * @param more whether others may follow the last one
 */
public record DoubtPage(List<Listed> doubts, boolean more) {
  private static final String CAME_BACK = "came_back";

  /** A doubt, with the reference that its bank knows it by. */
  public record Listed(OpenClaim doubt, String reference) {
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
      if (doubt.cameBack()) {
        out.writeBooleanField(CAME_BACK, true);
      }
    }

    private static Listed read(JsonValue json) {
      var slot = new SlotId(json.count("lane"), json.number("slot"));
      long attempt = PaymentReply.requiredAttempt(json);
      return new Listed(
          new OpenClaim(
              slot,
              json.text("bank"),
              attempt,
              json.number("age_ms"),
              json.has(CAME_BACK) && json.bool(CAME_BACK)
                  ? OpenClaim.Attention.CAME_BACK
                  : OpenClaim.Attention.OVERDUE),
          json.text("reference"));
    }
  }

  public static DoubtPage of(List<OpenClaim> doubts, int limit, Genesis genesis) {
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
