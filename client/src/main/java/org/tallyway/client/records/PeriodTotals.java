package org.tallyway.client.records;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/** What the rows of one period add up to. The totals of periods that adjoin add up too. */
public record PeriodTotals(List<Line> totals, Coverage coverage) {
  /**
   * What reached an outcome, less what left it. A payout that comes back stays in {@code paid}, as
   * on a bank's statement.
   */
  public record Line(
      String bank,
      String currency,
      Kind kind,
      PaymentOutcome outcome,
      long count,
      BigInteger amountMinor) {
    static Line read(JsonValue json) {
      return new Line(
          json.text("bank"),
          json.text("currency"),
          Codes.read(json, "kind", Kind.values()),
          Codes.read(json, "outcome", PaymentOutcome.values()),
          json.number("count"),
          json.get("amount_minor").bigNumber());
    }

    static void write(JsonGenerator out, Line line) throws IOException {
      out.writeStartObject();
      out.writeStringField("bank", line.bank);
      out.writeStringField("currency", line.currency);
      out.writeStringField("kind", line.kind.code());
      out.writeStringField("outcome", line.outcome.code());
      out.writeNumberField("count", line.count);
      out.writeNumberField("amount_minor", line.amountMinor);
      out.writeEndObject();
    }
  }

  public static PeriodTotals read(JsonValue json) {
    return new PeriodTotals(json.list("totals", Line::read), Coverage.read(json));
  }

  public void writeFields(JsonGenerator out) throws IOException {
    Json.writeList(out, "totals", totals, Line::write);
    coverage.writeFields(out);
  }
}
