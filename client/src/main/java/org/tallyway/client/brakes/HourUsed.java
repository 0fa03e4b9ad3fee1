package org.tallyway.client.brakes;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.tallyway.runtime.json.JsonValue;

/**
 * How much counts towards one bank's hourly limit now. Lanes have equal shares, so with several it
 * is the fullest lane's count times their number.
 */
public record HourUsed(String bank, String currency, long minor) {
  public static final String FIELD = "used";

  public static HourUsed read(JsonValue json) {
    return new HourUsed(json.text("bank"), json.text("currency"), json.number("used_minor"));
  }

  public static void write(JsonGenerator out, HourUsed used) throws IOException {
    out.writeStartObject();
    out.writeStringField("bank", used.bank);
    out.writeStringField("currency", used.currency);
    out.writeNumberField("used_minor", used.minor);
    out.writeEndObject();
  }
}
