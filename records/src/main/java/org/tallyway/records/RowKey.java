package org.tallyway.records;

import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tallyway.runtime.http.Problem;

/**
 * A row's place among all rows. It follows from the log alone, so a cursor outlasts a rebuild.
 *
 * @param number a decision's slot, or a change's number in its lane's feed
 */
record RowKey(long atMs, int lane, boolean isChange, long number) implements Comparable<RowKey> {
  private static final Pattern CURSOR =
      Pattern.compile("([0-9]{1,15})-([0-9]{1,2})-([dc])([0-9]{1,16})");
  private static final Comparator<RowKey> ORDER =
      Comparator.comparingLong(RowKey::atMs)
          .thenComparingInt(RowKey::lane)
          .thenComparing(RowKey::isChange)
          .thenComparingLong(RowKey::number);

  static RowKey firstAt(long utcMs) {
    return new RowKey(utcMs, 0, false, 0);
  }

  static RowKey ofCursor(String cursor) {
    Matcher parts = CURSOR.matcher(cursor);
    if (!parts.matches()) {
      throw Problem.badRequest("'after' must be the 'next' of an earlier answer.");
    }
    return new RowKey(
        Long.parseLong(parts.group(1)),
        Integer.parseInt(parts.group(2)),
        parts.group(3).equals("c"),
        Long.parseLong(parts.group(4)));
  }

  String cursor() {
    return atMs + "-" + lane + (isChange ? "-c" : "-d") + number;
  }

  /** The least key of a lane that is not below this one. */
  RowKey ceilingIn(int other) {
    return other == lane ? this : new RowKey(other < lane ? atMs + 1 : atMs, other, false, 0);
  }

  RowKey orEarlier(RowKey other) {
    return compareTo(other) <= 0 ? this : other;
  }

  RowKey orLater(RowKey other) {
    return compareTo(other) >= 0 ? this : other;
  }

  @Override
  public int compareTo(RowKey other) {
    return ORDER.compare(this, other);
  }
}
