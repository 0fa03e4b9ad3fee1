package org.tallyway.client.records;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.json.Json;

/**
 * Part of an export, oldest first.
 *
 * @param next the cursor from which the next page, or a later export, goes on
 * @param more whether the covered period may have further rows
 */
public record ExportPage(List<ExportRow> rows, String next, boolean more, Coverage coverage)
    implements Wire {
  /** Asks for, and marks, an answer in bytes. */
  public static final String BYTES = "application/octet-stream";

  public static ExportPage decode(Decoder in) {
    return new ExportPage(
        in.list(in.remaining(), ExportRow::decode),
        in.text(in.remaining()),
        in.bool(),
        Coverage.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.list(rows).text(next).bool(more).put(coverage);
  }

  public void writeFields(JsonGenerator out) throws IOException {
    Json.writeList(out, "rows", rows, ExportRow::write);
    out.writeStringField("next", next);
    out.writeBooleanField("more", more);
    coverage.writeFields(out);
  }
}
