package org.tallyway.archive.counts;

import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;

/**
 * One thread's room for a bucket. At 200 million accounts its rows take 9 KB, so they are searched
 * and hashed where they were read, and the next bucket takes their place.
 */
final class Bucket {
  private static final ThreadLocal<Bucket> OF_THREAD = ThreadLocal.withInitial(Bucket::new);

  private final RowBytes base = RowBytes.stored();
  private final RowBytes patch = RowBytes.stored();
  private final RowBytes given = RowBytes.stored();

  /** The patch, with the unswept rows laid over it. */
  private final RowBytes later = RowBytes.stored();

  private final RowBytes merged = RowBytes.stored();
  private final RowBytes hashed = RowBytes.hashed();

  private Bucket() {}

  /** It is good until this thread takes another. */
  static Bucket read(
      SegmentedFile bases, SegmentedFile patches, TileRows.Records at, long[] unswept) {
    Bucket bucket = withRoomFor(at.baseRows() + at.patchRows() + unswept.length / Rows.LONGS);
    bucket.base.read(bases, at.baseAt(), at.baseRows());
    bucket.patch.read(patches, at.patchAt(), at.patchRows());
    return bucket.with(unswept);
  }

  /** The same from records that have been read already. */
  static Bucket of(byte[] base, byte[] patch, long[] unswept) {
    Bucket bucket =
        withRoomFor((base.length + patch.length) / Rows.BYTES + unswept.length / Rows.LONGS);
    bucket.base.set(base);
    bucket.patch.set(patch);
    return bucket.with(unswept);
  }

  private static Bucket withRoomFor(int rows) {
    Bucket own = OF_THREAD.get();
    own.noteRows(rows);
    return own;
  }

  /** A crooked log can crowd a bucket, and no thread should keep so much room. */
  private void noteRows(int rows) {
    if (rows > 2 * CountsTree.MAX_BUCKET_ROWS) {
      OF_THREAD.remove();
    }
  }

  private Bucket with(long[] unswept) {
    var _ = later.merge(patch, given.set(unswept));
    return this;
  }

  /** Where the tag of another row stands. */
  Latest latest(long[] wanted, int wantedAt) {
    int row = later.search(wanted, wantedAt);
    if (row >= 0) {
      return later.latest(row);
    }
    row = base.search(wanted, wantedAt);
    return row < 0 ? new Latest(0, 0) : base.latest(row);
  }

  long[] rows() {
    return RowBytes.parse(toRecord());
  }

  byte[] toRecord() {
    return merged.merge(base, later).toArray();
  }

  Hash hash() {
    return hashed.merge(base, later).hash();
  }

  /** What the counts tree hashes once some sorted rows have changed. The bucket is as it was. */
  RowBytes hashedWith(long[] changes, int from, int to) {
    noteRows((to - from) / Rows.LONGS);
    return hashed.merge(base, merged.merge(later, given.set(changes, from, to)));
  }
}
