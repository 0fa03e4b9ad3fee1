package org.tallyway.protocol.merkle;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;

/** A tree held whole in one array, for a signed batch or any other short list. */
public final class MemoryTree implements Subtrees {
  private record Edge(long start, long end, Hash root) {}

  private static final int WORDS = Hash.BYTES / Long.BYTES;

  /** Each leaf is followed by the node that joins it to the next. See {@link #placeOf}. */
  private long[] words;

  private int size;

  /**
   * The roots along the right edge, by the level of their first subtrees. Nearly every path has
   * one. Threads that race here only repeat the work.
   */
  private final @Nullable Edge[] edges = new Edge[Integer.SIZE];

  public MemoryTree() {
    this(1);
  }

  public MemoryTree(int expectedLeaves) {
    words = new long[2 * WORDS * Math.max(1, expectedLeaves)];
  }

  public MemoryTree add(Hash leaf) {
    if (placeOf(0, size) == words.length) {
      words = Arrays.copyOf(words, 2 * words.length);
    }
    Hash hash = leaf;
    for (int level = 0, index = size++; ; level++, index /= 2) {
      hash.write(words, placeOf(level, index));
      if (index % 2 == 0) {
        return this;
      }
      hash = Merkle.node(Hash.read(words, placeOf(level, index - 1)), hash);
    }
  }

  private static int placeOf(int level, int index) {
    return (((2 * index + 1) << level) - 1) * WORDS;
  }

  public int size() {
    return size;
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
    return Hash.read(words, placeOf(level, (int) Objects.checkIndex(index, size >> level)));
  }
}
