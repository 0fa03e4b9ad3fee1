package org.tallyway.protocol.counts;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * How many leaves a tag has under a counts root, which may be none.
 *
 * @param rows the tag's whole bucket
 * @param path from the bucket to the root, bucket first
 */
public record CountProof(Hash tag, Bytes rows, List<Hash> path) implements Wire {
  public static CountProof decode(Decoder in) {
    return new CountProof(
        Hash.decode(in),
        in.bytes(CountsTree.MAX_BUCKET_ROWS * CountsTree.ROW_BYTES),
        in.list(CountsTree.DEPTH, Hash::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.put(tag).bytes(rows).list(path);
  }

  /** Whether it has more rows than {@link #decode} takes, and so proves nothing to anyone. */
  public boolean isCrowded() {
    return CountsTree.isCrowded(rows.length() / CountsTree.ROW_BYTES);
  }

  /** The count. A root fixes the bucket's bytes, so it cannot give one tag two counts. */
  public long countUnder(Hash countsRoot) {
    Hash bucket = CountsTree.bucketHash(rows.array(), 0, rows.length());
    Hash root = Merkle.rootFromPath(bucket, CountsTree.bucketOf(tag), CountsTree.BUCKETS, path);
    require(root.equals(countsRoot), "the count's proof does not lead to the sealed counts root");
    return count();
  }

  /**
   * Whether the bucket has the one form that its counts allow. Under any other, a root could be
   * wrong while every count is right.
   */
  public boolean isCanonical() {
    return CountsTree.isCanonical(CountsTree.bucketOf(tag), rows);
  }

  /** The count that the bucket shows, not yet checked against any root. */
  public long count() {
    for (Decoder in = new Decoder(rows.array()); in.remaining() > 0; ) {
      Hash rowTag = Hash.decode(in);
      long count = in.i64();
      if (rowTag.equals(tag)) {
        require(count >= 0 && count <= Decoder.MAX_NUMBER, "the count is out of range");
        return count;
      }
    }
    return 0;
  }
}
