package org.tallyway.cli.worker;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.text.Terminal;

/**
 * A page for a union or a court, saying what a file does and does not prove. The verdict heads the
 * page but is known last, so the rows wait in a scratch file.
 */
final class PrintableReport implements AutoCloseable {
  private static final String HEAD =
      """
      <!doctype html>
      <html lang="en">
      <meta charset="utf-8">
      <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
      <meta name="viewport" content="width=device-width, initial-scale=1">
      <title>Tallyway verification report</title>
      <style>
        body { font: 11pt/1.45 system-ui, sans-serif; max-width: 60em; margin: 2em auto; padding: 0 1em }
        .verdict { border: 2px solid; padding: .2em 1em; font-weight: bold }
        table { border-collapse: collapse; width: 100% }
        th, td { border-top: 1px solid #999; padding: .3em .6em .3em 0; text-align: left; vertical-align: top }
        td:last-child, code { overflow-wrap: anywhere }
        tr { break-inside: avoid }
      </style>
      <h1>Tallyway verification report</h1>
      """;

  private final Path target;
  private final Charter charter;
  private final Draft rows;
  private final Set<Claim> claims = EnumSet.noneOf(Claim.class);

  PrintableReport(Path target, Charter charter) throws IOException {
    this.target = target;
    this.charter = charter;
    rows = new Draft(target);
  }

  /** Notes a kind of item that passed. */
  void passed(Claim claim) {
    claims.add(claim);
  }

  void row(String where, String result, String what) throws IOException {
    rows.writer()
        .write("<tr><td>%s<td>%s<td>%s\n".formatted(escape(where), escape(result), escape(what)));
  }

  /** Leaves out the rows so far, which came from a statement that then turned out to be false. */
  void dropRows() throws IOException {
    rows.restart();
  }

  void publish(List<String> verdict) throws IOException {
    try (var page = new Draft(target)) {
      Writer out = page.writer();
      out.write(HEAD + "<div class=verdict>\n");
      for (String sentence : verdict) {
        out.write("<p>" + escape(sentence) + "\n");
      }
      out.write("</div>\n");
      for (Claim claim : claims) {
        out.write(
            "<h2>"
                + claim.title
                + "</h2>\n"
                + list("What is proved", claim.proved)
                + list("What is not proved", claim.notProved));
      }
      out.write(
          """
          <h2>What this rests on</h2>
          <p>The board with the fingerprint <code>%s</code>, run by %s. Compare that with the one \
          that they publish. Four of them together could sign a falsehood.
          <p>This page proves nothing by itself. Anyone can repeat the check, offline, by running \
          <code>tallyway verify</code> on the original file.
          <h2>Items</h2>
          <table><thead><tr><th>Item<th>Result<th>What it says<tbody>
          """
              .formatted(
                  charter.genesis().fingerprint().hex(),
                  charter.summary().seats(charter.genesis()).parties().stream()
                      .map(Genesis.Party::name)
                      .collect(Collectors.joining(", "))));
      rows.copyTo(out);
      out.write("</table>\n</html>\n");
      page.publish();
    }
  }

  @Override
  public void close() throws IOException {
    rows.close();
  }

  private static String list(String heading, List<String> items) {
    return items.stream()
        .map(item -> "<li>" + escape(item).replaceAll("`(.*?)`", "<code>$1</code>") + "\n")
        .collect(Collectors.joining("", "<h3>" + heading + "</h3>\n<ul>\n", "</ul>\n"));
  }

  /** For text between tags. Nothing of a user's goes into an attribute. */
  private static String escape(String text) {
    return Terminal.printable(text).replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }
}
