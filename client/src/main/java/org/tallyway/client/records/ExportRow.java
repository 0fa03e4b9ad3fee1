package org.tallyway.client.records;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A decision as it was logged, or one later change to it.
 *
 * @param after its time is the row's
 */
public record ExportRow(
    int lane,
    String reference,
    LoggedDecision logged,
    boolean isChange,
    DatedOutcome before,
    DatedOutcome after)
    implements Wire {
  static ExportRow decode(Decoder in) {
    return new ExportRow(
        Genesis.decodeLane(in),
        in.text(in.remaining()),
        LoggedDecision.decode(in),
        in.bool(),
        DatedOutcome.decode(in),
        DatedOutcome.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.number(lane).text(reference).put(logged).bool(isChange).put(before).put(after);
  }

  public Decision decision() {
    return logged.decision();
  }

  /** What this row adds to the total that is {@code paid}. */
  public long paidChangeMinor() {
    return after.paidMinor(decision()) - before.paidMinor(decision());
  }

  /** What this row adds to the total that is {@code returned}. An undo makes it negative. */
  public long returnedChangeMinor() {
    return after.returnedMinor(decision()) - before.returnedMinor(decision());
  }

  static void write(JsonGenerator out, ExportRow row) throws IOException {
    out.writeStartObject();
    row.writeFields(out);
    out.writeEndObject();
  }

  /** Leaves out the columns that are empty. */
  public void writeFields(JsonGenerator out) throws IOException {
    for (ExportColumn column : ExportColumn.ALL) {
      switch (column.value().apply(this)) {
        case null -> {}
        case Long number -> out.writeNumberField(column.name(), number);
        case Object text -> out.writeStringField(column.name(), text.toString());
      }
    }
  }
}
