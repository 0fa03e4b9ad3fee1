package org.tallyway.watch.audit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/** The counts under one root with a few of them raised, worked out from those few's proofs. */
final class RaisedCounts {
  private record Node(int level, int index) {}

  private final Map<Integer, Bytes> changedBuckets = new HashMap<>();
  private final Map<Node, Hash> changedNodes = new HashMap<>();
  private Hash root;

  RaisedCounts(Hash root) {
    this.root = root;
  }

  Hash root() {
    return root;
  }

  /** Raises a tag's count to at least this. The proof is under the first root. */
  void raise(CountProof original, long count) {
    CountProof now = prove(original);
    if (now.count() >= count) {
      return;
    }
    int bucket = CountsTree.bucketOf(now.tag());
    Bytes rows = withCount(now.rows(), now.tag(), count);
    changedBuckets.put(bucket, rows);
    root = CountsTree.bucketHash(rows.array(), 0, rows.length());
    for (int level = 0; level < CountsTree.DEPTH; level++) {
      int index = bucket >> level;
      changedNodes.put(new Node(level, index), root);
      Hash beside = now.path().get(level);
      root = index % 2 == 0 ? Merkle.node(root, beside) : Merkle.node(beside, root);
    }
  }

  /** Turns a proof under the first root into one under {@link #root}. */
  CountProof prove(CountProof original) {
    int bucket = CountsTree.bucketOf(original.tag());
    List<Hash> path =
        IntStream.range(0, CountsTree.DEPTH)
            .mapToObj(
                level ->
                    changedNodes.getOrDefault(
                        new Node(level, (bucket >> level) ^ 1), original.path().get(level)))
            .toList();
    return new CountProof(
        original.tag(), changedBuckets.getOrDefault(bucket, original.rows()), path);
  }

  private static Bytes withCount(Bytes rows, Hash tag, long count) {
    var counts = new TreeMap<Hash, Long>();
    for (var in = new Decoder(rows.array()); in.remaining() > 0; ) {
      counts.put(Hash.decode(in), in.i64());
    }
    counts.put(tag, count);
    var out = new Encoder();
    counts.forEach((each, its) -> out.put(each).i64(its));
    return Bytes.wrap(out.toArray());
  }
}
