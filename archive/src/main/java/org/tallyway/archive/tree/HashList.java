package org.tallyway.archive.tree;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.store.Stored;
import org.tallyway.archive.store.Table;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Frontier;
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

  public void append(List<Hash> leaves) {
    long size = size() + leaves.size();
    tiers.getFirst().append(leaves.stream().map(Hash::raw).toList());
    for (int tier = 1; tier < TIERS; tier++) {
      var roots = new ArrayList<byte[]>();
      for (long tile = tiers.get(tier).size(); tile < inTier(size, tier); tile++) {
        roots.add(load(tier - 1, tile, size).root().raw());
      }
      tiers.get(tier).append(roots);
    }
    frontier = frontierWith(leaves);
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
