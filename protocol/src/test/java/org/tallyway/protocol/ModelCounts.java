package org.tallyway.protocol;

import java.util.TreeMap;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Subtrees;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Encoder;

/** The counts map as a plain sorted map, hashed from scratch on each call. */
record ModelCounts(TreeMap<Hash, Long> counts) implements Subtrees {
  CountProof prove(Hash tag) {
    int bucket = CountsTree.bucketOf(tag);
    return new CountProof(
        tag, Bytes.wrap(rows(bucket)), Merkle.inclusionPath(bucket, CountsTree.BUCKETS, this));
  }

  @Override
  public Hash hash(int level, long index) {
    if (counts.keySet().stream().noneMatch(tag -> CountsTree.bucketOf(tag) >> level == index)) {
      return CountsTree.emptySubtree(level);
    }
    if (level > 0) {
      return Merkle.node(hash(level - 1, 2 * index), hash(level - 1, 2 * index + 1));
    }
    byte[] rows = rows(index);
    return CountsTree.bucketHash(rows, 0, rows.length);
  }

  private byte[] rows(long bucket) {
    Encoder out = new Encoder();
    counts.forEach(
        (tag, count) -> {
          if (CountsTree.bucketOf(tag) == bucket) {
            out.put(tag).i64(count);
          }
        });
    return out.toArray();
  }
}
