package org.tallyway.archive.counts;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.List;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.store.DamagedException;

/**
 * A bucket as it is stored: a <i>base</i> record with all of its rows, and perhaps one later
 * <i>patch</i> with every row that has changed since. So a bucket takes two reads at most, and a
 * change seldom writes all of it. At 200 million accounts a base is 9 KB.
 *
 * <p>A record begins with the first word of the bucket's hash, and a patch with its base's too. A
 * sound record of another copy or time is thus told apart without hashing it.
 *
 * @param rows the base with the patch laid over it
 */
record Bucket(long[] rows, long[] patch, long baseAt, long baseStamp, int baseLongs) {
  /** A bucket's next record, which has no position yet. */
  record Draft(Hash hash, byte[] record, int rows, long baseAt) {
    Place placedAt(long position) {
      return new Place(position, Math.min(baseAt, position), Place.NONE, rows, false);
    }
  }

  private static final Bucket EMPTY = new Bucket(Rows.NONE, Rows.NONE, Place.NONE, 0, 0);

  /** It throws {@link MissingPages} unless the records are sound, and are this bucket's. */
  static Bucket read(SegmentedFile file, Page page, Branch.Child child) {
    Place place = child.place();
    try {
      if (place.isEmpty()) {
        return EMPTY;
      }
      if (place.incomplete()) {
        throw new DamagedException("A bucket of the counts is not held.");
      }
      long stamp = child.hash().w0();
      if (place.at() == place.oldestRows()) {
        long[] rows = base(file, place.at(), stamp, (int) place.rows() * Rows.LONGS);
        return new Bucket(rows, Rows.NONE, place.at(), stamp, rows.length);
      }
      LongBuffer in = stamped(file.read(place.at()), stamp);
      long baseStamp = in.get();
      int baseLongs = (int) in.get();
      long[] patch = rest(in);
      long[] base = base(file, place.oldestRows(), baseStamp, baseLongs);
      return new Bucket(Rows.merge(base, patch), patch, place.oldestRows(), baseStamp, baseLongs);
    } catch (DamagedException damage) {
      throw new MissingPages(List.of(page), damage);
    }
  }

  static Draft asBase(Hash hash, long[] rows) {
    return new Draft(hash, record(rows, hash.w0()), rows.length / Rows.LONGS, Place.NONE);
  }

  /** The record that lays rows over this bucket. They are in tag order. */
  Draft with(Page page, long[] changes) {
    long[] merged = Rows.merge(rows, changes);
    long[] patched = Rows.merge(patch, changes);
    Hash hash = page.hashOf(merged);
    long patchRows = patched.length / Rows.LONGS;
    // By then the patches have cost as much as a base, which keeps their sum least.
    return patchRows * (patchRows + 1) / 2 >= baseLongs / Rows.LONGS
        ? asBase(hash, merged)
        : new Draft(
            hash,
            record(patched, hash.w0(), baseStamp, baseLongs),
            merged.length / Rows.LONGS,
            baseAt);
  }

  private static long[] base(SegmentedFile file, long position, long stamp, int longs) {
    return rest(stamped(file.read(position, (1 + longs) * Long.BYTES), stamp));
  }

  private static LongBuffer stamped(byte[] record, long stamp) {
    LongBuffer in = ByteBuffer.wrap(record).asLongBuffer();
    if (!in.hasRemaining() || in.get() != stamp) {
      throw new DamagedException("A record of the counts is not the one that its tile names.");
    }
    return in;
  }

  private static long[] rest(LongBuffer in) {
    long[] rows = new long[in.remaining()];
    in.get(rows);
    return rows;
  }

  private static byte[] record(long[] rows, long... header) {
    var record = ByteBuffer.allocate((header.length + rows.length) * Long.BYTES);
    record.asLongBuffer().put(header).put(rows);
    return record.array();
  }
}
