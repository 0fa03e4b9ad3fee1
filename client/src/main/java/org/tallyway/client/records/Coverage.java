package org.tallyway.client.records;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Instant;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.json.JsonValue;

/**
 * How much of a period an answer covers. Nothing in that part will ever change.
 *
 * @param until the period's end, or the present if that is earlier
 * @param closed whether that is the whole period
 */
public record Coverage(Instant until, boolean closed) implements Wire {
  static Coverage decode(Decoder in) {
    return new Coverage(Instant.ofEpochMilli(in.number()), in.bool());
  }

  @Override
  public void encode(Encoder out) {
    out.number(until.toEpochMilli()).bool(closed);
  }

  static Coverage read(JsonValue json) {
    return new Coverage(Times.parse("until", json.text("until")), json.bool("closed"));
  }

  public void writeFields(JsonGenerator out) throws IOException {
    out.writeStringField("until", until.toString());
    out.writeBooleanField("closed", closed);
  }
}
