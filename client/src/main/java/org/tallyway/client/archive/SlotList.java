package org.tallyway.client.archive;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.json.Json;

/** The body of a request about some slots: {@code {"slots": [{"lane": 0, "slot": 7}]}}. */
public final class SlotList {
  private SlotList() {}

  public static byte[] json(List<SlotId> slots) {
    return Json.list("slots", slots, SlotList::write);
  }

  public static void write(JsonGenerator out, SlotId slot) throws IOException {
    out.writeStartObject();
    out.writeNumberField("lane", slot.lane());
    out.writeNumberField("slot", slot.slot());
    out.writeEndObject();
  }
}
