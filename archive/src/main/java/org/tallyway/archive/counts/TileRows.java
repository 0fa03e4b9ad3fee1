package org.tallyway.archive.counts;

import java.util.Arrays;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.wire.Bisection;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * The rows below a lowest tile: where each bucket's are stored, and the <i>unswept</i> ones, which
 * have changed since and are only in the {@link ChangeLog}. Its {@link Branch}'s lock guards it.
 */
final class TileRows {
  /** A bucket's stored rows: a base, and a patch with those that changed after it. */
  record Records(long baseAt, int baseRows, long patchAt, int patchRows) {
    static final Records NONE = new Records(Place.NONE, 0, Place.NONE, 0);
  }

  private static final int SPARE_LONGS = 12 * Rows.LONGS;
  private static final int SLOT_LONGS = 4;
  private static final int MOST_WALKED_LONGS = 256 * Rows.LONGS;

  /** Packed, since a million objects for each lane would slow every collection. */
  private final long[] slots = new long[Tile.WIDTH * SLOT_LONGS];

  final NextHashes next = new NextHashes();

  private int changes;
  private long[] unswept = Rows.NONE;
  private int unsweptEnd;
  private int unsweptSlots;
  private int missingSlots;
  private int uncheckedSlots;

  Records records(int slot) {
    int at = slot * SLOT_LONGS;
    int baseRows = (int) (slots[at + 2] >>> Integer.SIZE);
    int patchRows = (int) slots[at + 2];
    return new Records(
        baseRows == 0 ? Place.NONE : slots[at],
        baseRows,
        patchRows == 0 ? Place.NONE : slots[at + 1],
        patchRows);
  }

  void setRecords(int slot, Records records) {
    int at = slot * SLOT_LONGS;
    slots[at] = records.baseAt();
    slots[at + 1] = records.patchAt();
    slots[at + 2] = (long) records.baseRows() << Integer.SIZE | records.patchRows();
    missingSlots &= ~(1 << slot);
    noteChange(slot);
  }

  /** It differs once any bucket has changed or moved. */
  int changes() {
    return changes;
  }

  private void noteChange(int slot) {
    changes++;
    next.forget(slot);
  }

  int rows(int slot) {
    return (int) slots[slot * SLOT_LONGS + 3];
  }

  /** How many rows a bucket has gained since the map was opened. */
  int grown(int slot) {
    return (int) (slots[slot * SLOT_LONGS + 3] >>> Integer.SIZE);
  }

  void setRows(int slot, int rows, int gained) {
    slots[slot * SLOT_LONGS + 3] = (long) (grown(slot) + gained) << Integer.SIZE | rows;
  }

  void forgetGrowth() {
    for (int slot = 0; slot < Tile.WIDTH; slot++) {
      setRows(slot, rows(slot), -grown(slot));
    }
  }

  /** A bit for each bucket that has unswept rows. */
  int unsweptSlots() {
    return unsweptSlots;
  }

  boolean isMissing(int slot) {
    return (missingSlots >>> slot & 1) != 0;
  }

  void setMissing(int slot) {
    setRecords(slot, Records.NONE);
    missingSlots |= 1 << slot;
  }

  /** Whether a bucket's rows are from before the map was opened, and have not been hashed since. */
  boolean isUnchecked(int slot) {
    return (uncheckedSlots >>> slot & 1) != 0;
  }

  void setChecked(int slot) {
    uncheckedSlots &= ~(1 << slot);
  }

  Place place(int slot) {
    Records records = records(slot);
    return isMissing(slot)
        ? Place.MISSING
        : new Place(Place.NONE, records.baseAt(), records.patchAt(), Place.NONE, rows(slot), false);
  }

  long[] unswept(int slot) {
    if ((unsweptSlots >>> slot & 1) == 0) {
      return Rows.NONE;
    }
    int from = firstOf(slot);
    int to = from;
    while (to < unsweptEnd && slotAt(to) == slot) {
      to += Rows.LONGS;
    }
    return Arrays.copyOfRange(unswept, from, to);
  }

  void put(long[] rows, int rowAt) {
    int at = search(rows, rowAt);
    if (at < 0) {
      at = ~at;
      if (unsweptEnd == unswept.length) {
        int eighth = unsweptEnd / Rows.LONGS / 8 * Rows.LONGS;
        unswept = Arrays.copyOf(unswept, unsweptEnd + Math.max(SPARE_LONGS, eighth));
      }
      System.arraycopy(unswept, at, unswept, at + Rows.LONGS, unsweptEnd - at);
      unsweptEnd += Rows.LONGS;
    }
    System.arraycopy(rows, rowAt, unswept, at, Rows.LONGS);
    unsweptSlots |= 1 << slotAt(at);
    noteChange(slotAt(at));
  }

  void dropUnswept() {
    unswept = Rows.NONE;
    unsweptEnd = 0;
    unsweptSlots = 0;
  }

  void encode(int slot, Encoder out) {
    Records records = records(slot);
    out.number(Place.code(records.baseAt())).number(records.baseRows());
    out.number(Place.code(records.patchAt())).number(records.patchRows());
    out.number(isMissing(slot) ? 0 : rows(slot));
  }

  /** {@code changedSince} says that the change log has given the bucket's size. */
  void decode(int slot, Decoder in, boolean changedSince) {
    int most = Integer.MAX_VALUE / Rows.BYTES;
    setRecords(
        slot,
        new Records(Place.position(in), in.number(most), Place.position(in), in.number(most)));
    int rows = in.number(most);
    uncheckedSlots |= 1 << slot;
    if (rows == 0) {
      setMissing(slot);
    } else if (!changedSince) {
      setRows(slot, rows, 0);
    }
  }

  /** A sum of some of what a read of a bucket needs. It takes no lock, and so means nothing. */
  long touch(int slot) {
    long[] rows = unswept;
    int at = guess(slot);
    int last = rows.length - 1;
    return slots[slot * SLOT_LONGS]
        + slots[slot * SLOT_LONGS + 3]
        + next.touch(slot)
        + (last < 0
            ? 0
            : rows[Math.clamp(at - 8L, 0, last)]
                + rows[Math.min(at, last)]
                + rows[Math.min(at + 8, last)]
                + rows[Math.min(at + 16, last)]);
  }

  /** As {@link Rows#search}. A crooked log can crowd a bucket, so it does not walk far. */
  private int search(long[] rows, int rowAt) {
    int first = firstOf(Rows.bucket(rows, rowAt) % Tile.WIDTH);
    for (int at = first; at < first + SPARE_LONGS; at += Rows.LONGS) {
      int order = at == unsweptEnd ? 1 : Rows.compare(unswept, at, rows, rowAt);
      if (order >= 0) {
        return order == 0 ? at : ~at;
      }
    }
    return Rows.search(unswept, unsweptEnd, rows, rowAt);
  }

  /** Tags are random, so it begins near the answer, and seldom touches a third cache line. */
  private int firstOf(int slot) {
    if (unsweptEnd > MOST_WALKED_LONGS) {
      return Rows.LONGS
          * (int)
              Bisection.first(
                  unsweptEnd / Rows.LONGS, row -> slotAt((int) row * Rows.LONGS) >= slot);
    }
    int at = guess(slot);
    while (at > 0 && slotAt(at - Rows.LONGS) >= slot) {
      at -= Rows.LONGS;
    }
    while (at < unsweptEnd && slotAt(at) < slot) {
      at += Rows.LONGS;
    }
    return at;
  }

  private int guess(int slot) {
    int held = unsweptSlots;
    return unsweptEnd
        / Rows.LONGS
        * Integer.bitCount(held & ~(-1 << slot))
        / Math.max(1, Integer.bitCount(held))
        * Rows.LONGS;
  }

  private int slotAt(int at) {
    return Rows.bucket(unswept, at) % Tile.WIDTH;
  }
}
