package org.tallyway.client.records;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * Some of a period's batches, newest first.
 *
 * @param next where the list goes on, unless this is its end
 * @param until it covers all that the log recorded before this time
 */
public record BatchPage(List<Batch> batches, Optional<String> next, Instant until, Gaps gaps) {
  /**
   * @param loggedAtMs that of its first decision
   * @param totals how its decisions stand now
   */
  public record Batch(String name, long loggedAtMs, List<PeriodTotals.Line> totals) {
    private static Batch read(JsonValue json) {
      return new Batch(
          json.text("name"),
          json.number("logged_at_ms"),
          json.list("totals", PeriodTotals.Line::read));
    }

    public static void write(JsonGenerator out, Batch batch) throws IOException {
      out.writeStartObject();
      out.writeStringField("name", batch.name);
      out.writeNumberField("logged_at_ms", batch.loggedAtMs);
      Json.writeList(out, "totals", batch.totals, PeriodTotals.Line::write);
      out.writeEndObject();
    }
  }

  public static BatchPage read(JsonValue json) {
    return new BatchPage(
        json.list("batches", Batch::read),
        Optional.ofNullable(json.textOrNull("next")),
        Times.parse("until", json.text("until")),
        Gaps.read(json));
  }

  public void writeFields(JsonGenerator out) throws IOException {
    Json.writeList(out, "batches", batches, Batch::write);
    out.writeStringField("next", next.orElse(null));
    out.writeStringField("until", until.toString());
    gaps.writeFields(out);
  }
}
