package org.tallyway.client.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * The next changes to what came back of one lane's payments: a return, a further part, or an undo.
 * The changes to one payment come in the order in which they were made.
 *
 * @param next the cursor to go on from. It can be stored, and is good at any gateway for ever.
 * @param more whether others are already waiting
 */
public record ReturnChanges(List<Change> changes, String next, boolean more) {
  public static final String PATH = ReturnState.PATH + "/changes";

  /** The cursor before the first change. */
  public static final String START = "";

  /**
   * One change.
   *
   * @param number is higher for each later change to the same payment
   * @param after what the ledger said of the payment just afterwards
   * @param executionOnly whether the news is only that it was executed. That undoes no return,
   *     though a rollback may have lost one.
   */
  public record Change(long number, long slot, PaymentReport after, boolean executionOnly)
      implements Wire {
    private static final String EXECUTION_ONLY = "execution_only";

    @Override
    public void encode(Encoder out) {
      out.number(number).number(slot).put(after).bool(executionOnly);
    }

    public static Change decode(Decoder in) {
      return new Change(in.number(), in.number(), PaymentReport.decode(in), in.bool());
    }

    private static void write(JsonGenerator out, Change change) throws IOException {
      out.writeStartObject();
      out.writeNumberField("number", change.number);
      out.writeNumberField("slot", change.slot);
      ReportJson.writeFields(out, change.after);
      if (change.executionOnly) {
        out.writeBooleanField(EXECUTION_ONLY, true);
      }
      out.writeEndObject();
    }

    private static Change read(JsonValue json) {
      return new Change(
          json.number("number"),
          json.number("slot"),
          ReportJson.read(json),
          json.has(EXECUTION_ONLY) && json.bool(EXECUTION_ONLY));
    }
  }

  public void writeFields(JsonGenerator out) throws IOException {
    Json.writeList(out, "changes", changes, Change::write);
    out.writeStringField("next", next);
    out.writeBooleanField("more", more);
  }

  public static ReturnChanges read(JsonValue json) {
    return new ReturnChanges(
        json.list("changes", Change::read), json.text("next"), json.bool("more"));
  }
}
