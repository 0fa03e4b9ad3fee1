package org.tallyway.cli.pay;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.runtime.json.JsonException;

/** The lines of {@code payout --needs-person} that a person has kept. */
final class ResumeFile {
  private ResumeFile() {}

  /** Reads them all first, so that a bad line changes nothing. */
  static List<String> ids(InputStream in) throws IOException {
    var lines = new Lines(in);
    List<String> ids = new ArrayList<>();
    while (lines.advance()) {
      try {
        ids.add(lines.json().sound().text("id"));
      } catch (JsonException unreadable) {
        throw new Failure(
            Exit.USAGE,
            "line " + lines.number() + " has no id (" + unreadable.detail() + ")",
            "Nothing was resumed or cancelled. Give it lines that `payout --needs-person` wrote.");
      }
    }
    return ids;
  }
}
