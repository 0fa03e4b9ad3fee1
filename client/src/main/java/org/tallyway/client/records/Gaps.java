package org.tallyway.client.records;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import org.tallyway.runtime.json.JsonValue;

/**
 * What a list may lack.
 *
 * @param keptFrom present if the index never read the decisions that were logged before it
 * @param entryLost whether a decision that is lost for good could belong in it, or settle an item
 */
public record Gaps(Optional<Instant> keptFrom, boolean entryLost) {
  public boolean isComplete() {
    return keptFrom.isEmpty() && !entryLost;
  }

  static Gaps read(JsonValue json) {
    return new Gaps(
        Optional.ofNullable(json.textOrNull("kept_from"))
            .map(text -> Times.parse("kept_from", text)),
        json.has("entry_lost") && json.bool("entry_lost"));
  }

  public void writeFields(JsonGenerator out) throws IOException {
    out.writeBooleanField("complete", isComplete());
    if (keptFrom.isPresent()) {
      out.writeStringField("kept_from", keptFrom.get().toString());
    }
    if (entryLost) {
      out.writeBooleanField("entry_lost", true);
    }
  }
}
