package org.tallyway.client.payout;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Set;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.json.JsonValue;

/**
 * The spelling in which a table is about to send a worker's id.
 *
 * @param keep whether the log is to remember it, since no look-up would guess it
 */
public record Spelling(String id, String worker, boolean keep) {
  public static Spelling read(JsonValue json) {
    JsonValue row = json.only(Set.of("id", "worker", "keep"));
    return new Spelling(Decision.checkId(row.text("id")), row.text("worker"), row.bool("keep"));
  }

  static void write(JsonGenerator out, Spelling spelling) throws IOException {
    out.writeStartObject();
    out.writeStringField("id", spelling.id);
    out.writeStringField("worker", spelling.worker);
    out.writeBooleanField("keep", spelling.keep);
    out.writeEndObject();
  }
}
