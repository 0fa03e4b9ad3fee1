package org.tallyway.client.log;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.json.JsonValue;

/** Neighbouring slots of one window. */
public record SlotRun(long firstSlot, long count) {
  public static SlotRun read(JsonValue json) {
    return new SlotRun(json.number("first_slot"), json.number("count"));
  }

  public static void write(JsonGenerator out, SlotRun run) throws IOException {
    out.writeStartObject();
    out.writeNumberField("first_slot", run.firstSlot);
    out.writeNumberField("count", run.count);
    out.writeEndObject();
  }

  public long window() {
    return Windows.windowOf(firstSlot);
  }

  public boolean has(long slot) {
    return slot >= firstSlot && slot - firstSlot < count;
  }
}
