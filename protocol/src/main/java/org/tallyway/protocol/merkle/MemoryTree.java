package org.tallyway.protocol.merkle;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;

/** A tree held whole in memory, for a signed batch or any other short list. */
public final class MemoryTree implements Subtrees {
  private record Edge(long start, long end, Hash root) {}

  private final List<List<Hash>> levels = new ArrayList<>();

  /**
   * The roots along the right edge, by the level of their first subtrees. Nearly every path has
   * one. Threads that race here only repeat the work.
   */
  private final @Nullable Edge[] edges = new Edge[Integer.SIZE];

  public MemoryTree add(Hash leaf) {
    Hash hash = leaf;
    for (int level = 0; ; level++) {
      if (level == levels.size()) {
        levels.add(new ArrayList<>());
      }
      List<Hash> row = levels.get(level);
      row.add(hash);
      if (row.size() % 2 == 1) {
        return this;
      }
      hash = Merkle.node(row.get(row.size() - 2), hash);
    }
  }

  public int size() {
    return levels.isEmpty() ? 0 : levels.getFirst().size();
  }

  public TreeHead head() {
    return new TreeHead(size(), Merkle.root(size(), this));
  }

  public List<Hash> path(long index) {
    return Merkle.inclusionPath(index, size(), this);
  }

  @Override
  public Hash root(long start, long end) {
    if (Long.bitCount(end - start) == 1) {
      return Subtrees.super.root(start, end);
    }
    int level = Long.numberOfTrailingZeros(Long.highestOneBit(end - start));
    Edge edge = edges[level];
    if (edge == null || edge.start != start || edge.end != end) {
      edge = new Edge(start, end, Subtrees.super.root(start, end));
      edges[level] = edge;
    }
    return edge.root;
  }

  @Override
  public Hash hash(int level, long index) {
    return levels.get(level).get(Math.toIntExact(index));
  }
}
