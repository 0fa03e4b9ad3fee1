package org.tallyway.simulator.cheats;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.counts.CountsPage;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Encoder;

/** Any counts at all under one root, worked out with none of the product's code for them. */
final class ClaimedCounts {
  private final Map<Hash, Long> counts;
  private final NavigableMap<Integer, Encoder> buckets = new TreeMap<>();
  private final Map<List<Integer>, Hash> nodes = new HashMap<>();

  ClaimedCounts(Map<Hash, Long> counts) {
    this.counts = new TreeMap<>(counts);
    this.counts.forEach(
        (tag, count) -> {
          if (count > 0) {
            buckets
                .computeIfAbsent(CountsTree.bucketOf(tag), _ -> new Encoder())
                .put(tag)
                .i64(count);
          }
        });
  }

  boolean are(Map<Hash, Long> others) {
    return others.equals(counts);
  }

  long of(Hash tag) {
    return counts.getOrDefault(tag, 0L);
  }

  Hash root() {
    return node(CountsTree.DEPTH, 0);
  }

  CountProof proof(Hash tag) {
    int bucket = CountsTree.bucketOf(tag);
    return new CountProof(tag, rows(bucket), path(bucket, 0));
  }

  CountsPage page(int index) {
    int first = index * CountsPage.BUCKETS;
    return new CountsPage(
        index,
        IntStream.range(first, first + CountsPage.BUCKETS).mapToObj(this::rows).toList(),
        path(first, CountsPage.HEIGHT));
  }

  private List<Hash> path(int bucket, int fromLevel) {
    return IntStream.range(fromLevel, CountsTree.DEPTH)
        .mapToObj(level -> node(level, (bucket >> level) ^ 1))
        .toList();
  }

  private Bytes rows(int bucket) {
    Encoder rows = buckets.get(bucket);
    return Bytes.wrap(rows == null ? new byte[0] : rows.toArray());
  }

  private Hash node(int level, int index) {
    if (buckets.subMap(index << level, (index + 1) << level).isEmpty()) {
      return CountsTree.emptySubtree(level);
    }
    Hash hash = nodes.get(List.of(level, index));
    if (hash == null) {
      hash =
          level == 0
              ? CountsTree.bucketHash(rows(index).array(), 0, rows(index).length())
              : Merkle.node(node(level - 1, 2 * index), node(level - 1, 2 * index + 1));
      nodes.put(List.of(level, index), hash);
    }
    return hash;
  }
}
