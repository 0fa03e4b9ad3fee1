package org.tallyway.archive.tree;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.store.Stored;
import org.tallyway.archive.store.Table;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Subtrees;
import org.tallyway.runtime.store.Directory;

/**
 * An append-only RFC 6962 tree on disk, with a table for every fifth level. One thread at a time
 * may append; any may read the part that was appended before.
 */
public final class HashList implements Stored {
  /** The top tier's hashes each cover 2^50 leaves. */
  private static final int TIERS = 11;

  private final List<Table> tiers = new ArrayList<>();
  private volatile Frontier frontier;

  /** Opens a tree and drops every leaf beyond the given size. */
  public HashList(Directory directory, String name, long segmentBytes, long size) {
    for (int tier = 0; tier < TIERS; tier++) {
      tiers.add(new Table(directory, name + tier, segmentBytes, Hash.BYTES, inTier(size, tier)));
    }
    frontier = Frontier.of(size, view(size));
  }

  public long size() {
    return frontier.size();
  }

  /** The right edge as it would be with more leaves. It reads and changes nothing. */
  public Frontier frontierWith(List<Hash> more) {
    Frontier next = frontier;
    for (Hash leaf : more) {
      next = next.with(leaf);
    }
    return next;
  }

  /** It reads nothing, so no damage can stop it half-way. */
  public void append(List<Hash> leaves) {
    List<List<byte[]>> rows = Stream.<List<byte[]>>generate(ArrayList::new).limit(TIERS).toList();
    Frontier edge = frontier;
    for (Hash leaf : leaves) {
      long size = edge.size() + 1;
      for (int tier = 0; tier <= Long.numberOfTrailingZeros(size) / Tile.HEIGHT; tier++) {
        rows.get(tier).add(subtreeEndingIn(leaf, tier * Tile.HEIGHT, edge).raw());
      }
      edge = edge.with(leaf);
    }
    for (int tier = 0; tier < TIERS; tier++) {
      tiers.get(tier).append(rows.get(tier));
    }
    frontier = edge;
  }

  /** The root of the whole subtree that a leaf completes, from the edge before it. */
  private static Hash subtreeEndingIn(Hash leaf, int height, Frontier before) {
    Hash root = leaf;
    for (Hash left : before.hashes().reversed().subList(0, height)) {
      root = Merkle.node(left, root);
    }
    return root;
  }

  /** The tree of the first {@code size} leaves, for one thread. */
  public Subtrees view(long size) {
    return new TiledTree((tier, tile) -> load(tier, tile, size));
  }

  @Override
  public List<SegmentedFile> files() {
    return Stored.filesOf(tiers);
  }

  private Tile load(int tier, long tile, long size) {
    long from = tile * Tile.WIDTH;
    long to = Math.min(from + Tile.WIDTH, inTier(size, tier));
    return new Tile(tiers.get(tier).get(from, to).stream().map(Hash::of).toList());
  }

  private static long inTier(long leaves, int tier) {
    return leaves >> (tier * Tile.HEIGHT);
  }
}
