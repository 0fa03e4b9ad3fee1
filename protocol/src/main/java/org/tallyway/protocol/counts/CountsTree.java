package org.tallyway.protocol.counts;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;

/**
 * The shape of a lane's map from tag to count: 2^20 buckets, picked by a tag's first 20 bits, under
 * a full binary tree. A bucket is its rows in tag order, each a tag and an 8-byte count.
 */
public final class CountsTree {
  public static final int DEPTH = 20;
  public static final int BUCKETS = 1 << DEPTH;
  public static final int ROW_BYTES = Hash.BYTES + Long.BYTES;

  /** Honest tags are random, so 9 million subjects put about 9 in a bucket. */
  public static final int MAX_BUCKET_ROWS = 512;

  /** At this many the mean bucket has 334 rows, and one in 10^13 maps has any that is too full. */
  public static final long MAX_SUBJECTS = 350_000_000;

  private static final List<Hash> EMPTY_SUBTREES =
      Stream.iterate(bucketHash(new byte[0], 0, 0), hash -> Merkle.node(hash, hash))
          .limit(DEPTH + 1)
          .toList();

  public static final Hash EMPTY_ROOT = emptySubtree(DEPTH);

  private CountsTree() {}

  public static int bucketOf(Hash tag) {
    return (int) (tag.w0() >>> (Long.SIZE - DEPTH));
  }

  /** The lowest tag of a bucket, by which its proof can be asked for. */
  public static Hash firstTagOf(int bucket) {
    return new Hash((long) bucket << (Long.SIZE - DEPTH), 0, 0, 0);
  }

  /** Whether a bucket of so many rows is more than any verifier reads. */
  public static boolean isCrowded(long rows) {
    return rows > MAX_BUCKET_ROWS;
  }

  public static Hash bucketHash(byte[] rows, int offset, int length) {
    return Sha256.of((byte) 2, rows, offset, length);
  }

  static boolean isCanonical(int bucket, Bytes rows) {
    if (rows.length() % ROW_BYTES != 0) {
      return false;
    }
    byte[] last = new byte[0];
    for (Decoder in = new Decoder(rows.array()); in.remaining() > 0; ) {
      byte[] rowTag = in.raw(Hash.BYTES);
      long count = in.i64();
      if (Arrays.compareUnsigned(last, rowTag) >= 0
          || bucketOf(Hash.read(rowTag, 0)) != bucket
          || count < 1
          || count >= Decoder.MAX_NUMBER) {
        return false;
      }
      last = rowTag;
    }
    return true;
  }

  /** The hash of 2^level empty buckets. */
  public static Hash emptySubtree(int level) {
    return EMPTY_SUBTREES.get(level);
  }
}
