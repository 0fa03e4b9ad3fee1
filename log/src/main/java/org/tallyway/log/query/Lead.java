package org.tallyway.log.query;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.tallyway.runtime.json.JsonValue;

/** The lane in which to look for an id next. */
record Lead(String id, int lane) {
  static final String FIELD = "leads";

  static Lead read(JsonValue json) {
    return new Lead(json.text("id"), json.count("lane"));
  }

  static void write(JsonGenerator out, Lead lead) throws IOException {
    out.writeStartObject();
    out.writeStringField("id", lead.id);
    out.writeNumberField("lane", lead.lane);
    out.writeEndObject();
  }
}
