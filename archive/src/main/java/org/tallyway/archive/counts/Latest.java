package org.tallyway.archive.counts;

/**
 * Where one tag stands.
 *
 * @param count its highest ordinal, or 0
 * @param link the owner's name for its newest stored entry, or 0 if it has none
 */
public record Latest(long count, long link) {
  /** The row at an offset, which is negative for a tag that has none. */
  static Latest at(long[] rows, int at) {
    return at < 0 ? new Latest(0, 0) : new Latest(rows[at + Rows.COUNT], rows[at + Rows.LINK]);
  }
}
