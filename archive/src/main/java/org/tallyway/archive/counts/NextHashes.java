package org.tallyway.archive.counts;

import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;

/**
 * For a few buckets of a lowest tile, the hash that each will have if one account takes its next
 * ordinal. It is worked out when the account is read to be numbered, which spares most seals a
 * second read of the bucket. Its {@link Branch}'s lock guards it.
 */
final class NextHashes {
  /**
   * A bucket after one account's next decision.
   *
   * @param before where that account stands now
   * @param place which of the rows is that account's
   */
  record Next(Latest before, Hash hash, int rows, int place) {}

  /** At 55,000 decisions a second, a tile has two that wait for their seal. */
  private static final int MOST = 6;

  /** A {@link Rows row}, then the hash, and then the number of rows with the place. */
  private static final int LONGS = Rows.LONGS + Rows.HASH_LONGS + 1;

  private long[] held = Rows.NONE;
  private int slots;

  boolean hasRoomFor(int slot) {
    return !has(slot) && Integer.bitCount(slots) < MOST;
  }

  /** The bucket must still be the one that was hashed. */
  void put(int slot, Hash tag, Next next) {
    if (hasRoomFor(slot)) {
      held = held.length == 0 ? new long[MOST * LONGS] : held;
      int at = placeOf(slot);
      System.arraycopy(held, at, held, at + LONGS, end() - at);
      Rows.put(held, at, tag, next.before());
      Rows.putTag(held, at + Rows.LONGS, next.hash());
      held[at + LONGS - 1] = (long) next.rows() << Integer.SIZE | next.place();
      slots |= 1 << slot;
    }
  }

  /** The bucket once this row alone has changed, if that is the change that was foreseen. */
  @Nullable Next after(int slot, long[] rows, int rowAt) {
    int at = placeOf(slot);
    if (!has(slot)
        || Rows.compare(held, at, rows, rowAt) != 0
        || held[at + Rows.COUNT] + 1 != rows[rowAt + Rows.COUNT]) {
      return null;
    }
    long packed = held[at + LONGS - 1];
    return new Next(
        Latest.at(held, at),
        Rows.tag(held, at + Rows.LONGS),
        (int) (packed >>> Integer.SIZE),
        (int) packed);
  }

  void forget(int slot) {
    if (has(slot)) {
      int at = placeOf(slot);
      System.arraycopy(held, at + LONGS, held, at, end() - at - LONGS);
      slots &= ~(1 << slot);
    }
  }

  /** See {@link TileRows#touch}. */
  long touch(int slot) {
    long[] now = held;
    int at = placeOf(slot);
    return at < now.length ? now[at] + now[at + LONGS - 1] : 0;
  }

  private boolean has(int slot) {
    return (slots >>> slot & 1) != 0;
  }

  private int placeOf(int slot) {
    return Integer.bitCount(slots & ~(-1 << slot)) * LONGS;
  }

  private int end() {
    return Integer.bitCount(slots) * LONGS;
  }
}
