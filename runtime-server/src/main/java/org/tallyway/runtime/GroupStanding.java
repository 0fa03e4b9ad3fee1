package org.tallyway.runtime;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.tallyway.runtime.json.Codes;

/**
 * A replica's place in its group's current term, as {@code GET /health} gives it. By it a client
 * tells a lost leader from one that is busy, or that only the client cannot reach.
 */
public record GroupStanding(long term, Place place) {
  public static final GroupStanding UNKNOWN = new GroupStanding(0, Place.NONE);

  public enum Place {
    /** It has won this term's election, though it may not serve yet. */
    ELECTED,
    /** It has had entries or a heartbeat from this term's leader a moment ago. */
    FOLLOWING,
    NONE
  }

  public void writeFields(JsonGenerator out) throws IOException {
    out.writeNumberField("term", term);
    out.writeStringField("standing", Codes.of(place));
  }
}
