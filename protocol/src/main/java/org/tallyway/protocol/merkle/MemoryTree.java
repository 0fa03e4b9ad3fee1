package org.tallyway.protocol.merkle;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.protocol.crypto.Hash;

/** A tree held whole in memory, for a signed batch or any other short list. */
public final class MemoryTree implements Subtrees {
  private final List<List<Hash>> levels = new ArrayList<>();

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
  public Hash hash(int level, long index) {
    return levels.get(level).get(Math.toIntExact(index));
  }
}
