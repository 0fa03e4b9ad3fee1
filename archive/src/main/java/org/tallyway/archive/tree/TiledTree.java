package org.tallyway.archive.tree;

import java.util.HashMap;
import java.util.Map;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Subtrees;

/**
 * A view of a tree that loads each tile once. Make one for each request, so that its proofs share
 * their reads. For one thread.
 */
public final class TiledTree implements Subtrees {
  /** Where tiles are kept. Tier {@code t} holds the hashes of level {@code 5t}. */
  @FunctionalInterface
  public interface Source {
    Tile load(int tier, long index);
  }

  private static final int TIER_BITS = 4;

  private final Source source;
  private final Map<Long, Tile> loaded = new HashMap<>();

  public TiledTree(Source source) {
    this.source = source;
  }

  @Override
  public Hash hash(int level, long index) {
    int tier = level / Tile.HEIGHT;
    int height = level % Tile.HEIGHT;
    int nodesInTile = Tile.WIDTH >> height;
    long tile = index / nodesInTile;
    return loaded
        .computeIfAbsent(tile << TIER_BITS | tier, _ -> source.load(tier, tile))
        .hash(height, (int) (index % nodesInTile));
  }
}
