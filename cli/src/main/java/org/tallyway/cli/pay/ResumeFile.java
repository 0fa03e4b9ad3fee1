package org.tallyway.cli.pay;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/** The lines of {@code payout --needs-person} that a person has kept. */
final class ResumeFile {
  private ResumeFile() {}

  /** {@code seenAtMs} tells its listing from a later one. */
  record Line(String id, OptionalLong seenAtMs) {}

  /** Reads them all first, so that a bad line changes nothing. */
  static List<Line> read(InputStream in) throws IOException {
    var lines = new Lines(in);
    List<Line> all = new ArrayList<>();
    while (lines.advance()) {
      try {
        JsonValue line = lines.json().sound();
        // A payout's first result has 0, which is older than the listing that it reports.
        long atMs = line.has("outcome_at_ms") ? line.number("outcome_at_ms") : 0;
        all.add(new Line(line.text("id"), atMs > 0 ? OptionalLong.of(atMs) : OptionalLong.empty()));
      } catch (JsonException unreadable) {
        throw new Failure(
            Exit.USAGE,
            "line " + lines.number() + " has no id (" + unreadable.detail() + ")",
            "Nothing was resumed or cancelled. Give it lines that `payout --needs-person` wrote.");
      }
    }
    return all;
  }
}
