package org.tallyway.archive.counts;

import org.tallyway.protocol.crypto.Hash;

/**
 * A share of the {@link OpenAccounts}, as a hash table in one array: with objects, the collector
 * took a sixth of the counts' time. An account is named by its offset, for as long as the caller
 * holds the table's lock.
 */
final class AccountTable {
  /** A {@link Rows row}, then the last ordinal taken, then the packed fields below. */
  private static final int LONGS = 8;

  private static final int TAKEN = 6;
  private static final int PACKED = 7;

  private static final int GENERATION_BITS = 18;
  private static final int ROWS_BITS = 11;
  private static final int WINDOW_SHIFT = GENERATION_BITS + ROWS_BITS;
  private static final long GENERATIONS = (1L << GENERATION_BITS) - 1;
  private static final int MOST_ROWS = (1 << ROWS_BITS) - 1;

  private long[] slots = Rows.NONE;
  private int size;

  /** An account, or the complement of where it would go. */
  int find(Hash tag, int hash) {
    if (slots.length == 0) {
      return -1;
    }
    int at = homeOf(hash, slots);
    for (; slots[at + PACKED] != 0; at = at + LONGS == slots.length ? 0 : at + LONGS) {
      if (slots[at] == tag.w0()
          && slots[at + 1] == tag.w1()
          && slots[at + 2] == tag.w2()
          && slots[at + 3] == tag.w3()) {
        return at;
      }
    }
    return ~at;
  }

  /** A sum of where {@link #find} begins. It needs no lock, and means nothing. */
  long touch(int hash) {
    long[] now = slots;
    int at = homeOf(hash, now);
    return now.length == 0
        ? 0
        : now[at] + now[at + PACKED] + now[Math.min(at + LONGS + PACKED, now.length - 1)];
  }

  private static int homeOf(int hash, long[] slots) {
    return (int) ((Integer.toUnsignedLong(hash) * (slots.length / LONGS)) >>> Integer.SIZE) * LONGS;
  }

  /** Whether an unsealed window uses it, or it was wanted in this generation or the last. */
  boolean isKept(int at, int generation, long sealedWindows) {
    long packed = slots[at + PACKED];
    return ((generation - packed) & GENERATIONS) <= 1 || packed >>> WINDOW_SHIFT > sealedWindows;
  }

  void want(int at, int generation) {
    slots[at + PACKED] = (slots[at + PACKED] & ~GENERATIONS) | (generation & GENERATIONS);
  }

  void keepFor(int at, long window) {
    long packed = slots[at + PACKED];
    if (packed >>> WINDOW_SHIFT <= window) {
      slots[at + PACKED] = (window + 1) << WINDOW_SHIFT | (packed & ((1L << WINDOW_SHIFT) - 1));
    }
  }

  /** Call it before the {@link #find} whose result goes to {@link #put}. */
  void makeRoom(int generation, long sealedWindows) {
    if (4L * size >= 3L * (slots.length / LONGS)) {
      int kept = 0;
      for (int at = 0; at < slots.length; at += LONGS) {
        slots[at + PACKED] = isKept(at, generation, sealedWindows) ? slots[at + PACKED] : 0;
        kept += slots[at + PACKED] == 0 ? 0 : 1;
      }
      long[] old = slots;
      slots = new long[(2 * kept + 8) * LONGS];
      size = kept;
      for (int at = 0; at < old.length; at += LONGS) {
        if (old[at + PACKED] != 0) {
          Hash tag = Rows.tag(old, at);
          System.arraycopy(old, at, slots, ~find(tag, (int) OpenAccounts.spread(tag)), LONGS);
        }
      }
    }
  }

  void put(int found, Hash tag, Latest latest, int bucketRowsAtOpen, int generation) {
    int at = found < 0 ? ~found : found;
    size += found < 0 ? 1 : 0;
    Rows.put(slots, at, tag, latest);
    slots[at + TAKEN] = 0;
    slots[at + PACKED] = (long) Math.min(bucketRowsAtOpen + 1, MOST_ROWS) << GENERATION_BITS;
    want(at, generation);
  }

  /** It is exact well beyond a full bucket. */
  int bucketRowsAtOpen(int at) {
    return (int) (slots[at + PACKED] >>> GENERATION_BITS & MOST_ROWS) - 1;
  }

  Latest written(int at) {
    return Latest.at(slots, at);
  }

  void write(int at, long count, long link) {
    slots[at + Rows.COUNT] = count;
    slots[at + Rows.LINK] = link;
  }

  long last(int at) {
    return Math.max(slots[at + TAKEN], slots[at + Rows.COUNT]);
  }

  long takeNext(int at) {
    slots[at + TAKEN] = last(at) + 1;
    return slots[at + TAKEN];
  }
}
