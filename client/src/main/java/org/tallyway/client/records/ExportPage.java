package org.tallyway.client.records;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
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
    boolean more = in.bool();
    String next = in.text(in.remaining());
    return new ExportPage(
        in.list(in.remaining(), ExportRow::decode), next, more, Coverage.decode(in));
  }

  /** Reads only where a page goes on, if it does. */
  static Optional<String> goesOnAt(byte[] page) {
    var in = new Decoder(page).at(1);
    return in.bool() ? Optional.of(in.text(in.remaining())) : Optional.empty();
  }

  @Override
  public void encode(Encoder out) {
    out.bool(more).text(next).list(rows).put(coverage);
  }

  public void writeFields(JsonGenerator out) throws IOException {
    Json.writeList(out, "rows", rows, ExportRow::write);
    out.writeStringField("next", next);
    out.writeBooleanField("more", more);
    coverage.writeFields(out);
  }
}
