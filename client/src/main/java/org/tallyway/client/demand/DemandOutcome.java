package org.tallyway.client.demand;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.json.ProgressJson;

/** A demand's result as JSON: the board's readable fields, and the bytes that prove them. */
public final class DemandOutcome {
  private DemandOutcome() {}

  /** Adds the fields to an open object. */
  public static void writeFields(JsonGenerator out, Progress progress) throws IOException {
    ProgressJson.demandFields(out, progress);
    out.writeBinaryField("progress", progress.toBytes());
  }
}
