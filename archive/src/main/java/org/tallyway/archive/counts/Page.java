package org.tallyway.archive.counts;

import java.util.stream.IntStream;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A piece of the counts tree that is stored, checked and borrowed whole. At level 0 it is a bucket,
 * whose content is its {@link Rows}. Above that it is a tile, whose content is the hashes of its 32
 * children.
 */
public record Page(int level, int index) implements Wire, Comparable<Page> {
  static final int TOP = CountsTree.DEPTH / Tile.HEIGHT;
  static final int LOWEST_TILES = CountsTree.BUCKETS / Tile.WIDTH;
  static final Page ROOT = new Page(TOP, 0);

  static Page bucket(int index) {
    return new Page(0, index);
  }

  static Page of(Hash tag) {
    return bucket(CountsTree.bucketOf(tag));
  }

  static Page decode(Decoder in) {
    int level = in.number(TOP);
    return new Page(level, in.number((CountsTree.BUCKETS >> (level * Tile.HEIGHT)) - 1));
  }

  @Override
  public void encode(Encoder out) {
    out.number(level).number(index);
  }

  /** Higher pages come first, since those below can only be checked against them. */
  @Override
  public int compareTo(Page that) {
    return level == that.level
        ? Integer.compare(index, that.index)
        : Integer.compare(that.level, level);
  }

  boolean isBucket() {
    return level == 0;
  }

  Page parent() {
    return above(level + 1);
  }

  Page above(int higherLevel) {
    return new Page(higherLevel, index >> ((higherLevel - level) * Tile.HEIGHT));
  }

  Page child(int slot) {
    return new Page(level - 1, index * Tile.WIDTH + slot);
  }

  /** Which child of its parent it is. */
  int slot() {
    return index % Tile.WIDTH;
  }

  /** The same for the tile above it at some level. */
  int slotAt(int higherLevel) {
    return (index >> ((higherLevel - level) * Tile.HEIGHT)) % Tile.WIDTH;
  }

  Hash emptyHash() {
    return CountsTree.emptySubtree(level * Tile.HEIGHT);
  }

  Hash hashOf(long[] content) {
    if (isBucket()) {
      return RowBytes.hashed().set(content).hash();
    }
    return asTile(content).root();
  }

  Tile asTile(long[] content) {
    return new Tile(
        IntStream.range(0, Tile.WIDTH)
            .mapToObj(slot -> Rows.tag(content, slot * Rows.HASH_LONGS))
            .toList(),
        height -> CountsTree.emptySubtree((level - 1) * Tile.HEIGHT + height));
  }
}
