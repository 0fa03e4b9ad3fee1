package org.tallyway.cli.shell;

import java.io.PrintWriter;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.tallyway.runtime.text.Terminal;

/** A table for a person, printed a page at a time. Its columns only ever grow wider. */
public final class TextTable {
  private static final DateTimeFormatter MINUTE =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm").withZone(ZoneOffset.UTC);

  private final PrintWriter out;
  private final List<String> headings;
  private final int[] widths;
  private boolean hasBegun;

  /** A heading that begins with {@code >} is that of a column of numbers. */
  public TextTable(PrintWriter out, String... headings) {
    this.out = out;
    this.headings = List.of(headings);
    widths = new int[headings.length];
  }

  public static String minute(long utcMs) {
    return MINUTE.format(Instant.ofEpochMilli(utcMs));
  }

  /** The headings come before the first row. */
  public void print(List<List<String>> rows) {
    List<List<String>> lines = new ArrayList<>(rows);
    if (!hasBegun && !rows.isEmpty()) {
      lines.addFirst(headings.stream().map(heading -> heading.replace(">", "")).toList());
      hasBegun = true;
    }
    for (List<String> line : lines) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.max(widths[column], line.get(column).length());
      }
    }
    for (List<String> line : lines) {
      var text = new StringJoiner("  ");
      for (int column = 0; column < widths.length; column++) {
        String cell = Terminal.printable(line.get(column));
        String gap = " ".repeat(widths[column] - line.get(column).length());
        text.add(headings.get(column).startsWith(">") ? gap + cell : cell + gap);
      }
      out.println(text.toString().stripTrailing());
    }
  }
}
