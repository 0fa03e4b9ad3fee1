package org.tallyway.client.log;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * The keys to the decisions in consecutive slots, each locked with its own bank's key. The list
 * ends before the first slot for which the log has none.
 */
public record LockedKeys(List<Hash> keys) {
  public static final String PATH = "/v1/locked-keys";
  public static final int IN_PAGE = 1024;

  public static String path(SlotId from) {
    return PATH + "?lane=" + from.lane() + "&slot=" + from.slot();
  }

  public static LockedKeys read(JsonValue json) {
    return new LockedKeys(json.list("keys", key -> Hash.fromBase64(key.text())));
  }

  public void writeFields(JsonGenerator out) throws IOException {
    Json.writeList(out, "keys", keys, (item, key) -> item.writeString(key.base64()));
  }
}
