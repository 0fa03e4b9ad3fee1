package org.tallyway.archive.counts;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/** A tile in memory. One thread at a time changes it; any may read its children. */
final class Branch {
  /**
   * One child at one moment.
   *
   * @param grown how many rows a bucket has gained since the map was opened
   */
  record Child(Hash hash, Place place, int grown) {}

  private static final int PLACE_LONGS = 4;

  final Page page;

  /**
   * In heap order: the root is at 1, and the children follow from {@link Tile#WIDTH} on. The inner
   * nodes are kept so that one change costs 5 hashes, not 31.
   */
  private final long[] hashes = new long[2 * Tile.WIDTH * Rows.HASH_LONGS];

  /** Packed, since a million objects for each lane would slow every collection. */
  private final long[] places = new long[Tile.WIDTH * PLACE_LONGS];

  private final int[] grown;
  private final @Nullable Branch[] loaded;
  private int incompleteSlots;
  private long staleNodes;
  private long savedAt = Place.NONE;
  private boolean unsaved;

  /** A tile with nothing below it. */
  Branch(Page page) {
    this.page = page;
    grown = new int[page.level() == 1 ? Tile.WIDTH : 0];
    loaded = new Branch[page.level() == 1 ? 0 : Tile.WIDTH];
    for (int node = 1; node < 2 * Tile.WIDTH; node++) {
      int depth = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(node);
      int height = Math.min(CountsTree.DEPTH, page.level() * Tile.HEIGHT - depth);
      Rows.putTag(hashes, node * Rows.HASH_LONGS, CountsTree.emptySubtree(height));
    }
    for (int slot = 0; slot < Tile.WIDTH; slot++) {
      setPlace(slot, Place.EMPTY);
    }
  }

  /** Reads what {@link #toRecord} wrote. */
  static Branch parse(Page page, byte[] record, long position) {
    var branch = new Branch(page);
    for (var in = new Decoder(record); in.remaining() > 0; ) {
      branch.set(in.number(Tile.WIDTH - 1), Hash.decode(in), Place.decode(in));
    }
    branch.noteSaved(position);
    return branch;
  }

  byte[] toRecord() {
    var out = new Encoder(Tile.WIDTH * 2 * Hash.BYTES);
    for (int slot = 0; slot < Tile.WIDTH; slot++) {
      Child child = child(slot);
      if (!child.place().isEmpty()) {
        out.number(slot).put(child.hash()).put(child.place());
      }
    }
    return out.toArray();
  }

  synchronized Child child(int slot) {
    return new Child(node(Tile.WIDTH + slot), place(slot), grown.length == 0 ? 0 : grown[slot]);
  }

  synchronized Place place(int slot) {
    int at = slot * PLACE_LONGS;
    boolean incomplete = (incompleteSlots >>> slot & 1) != 0;
    return new Place(places[at], places[at + 1], places[at + 2], places[at + 3], incomplete);
  }

  synchronized long[] content() {
    return Arrays.copyOfRange(hashes, Tile.WIDTH * Rows.HASH_LONGS, hashes.length);
  }

  synchronized @Nullable Branch loaded(int slot) {
    return loaded.length == 0 ? null : loaded[slot];
  }

  /** Keeps a child tile in memory, unless another thread was first, and returns the one kept. */
  synchronized Branch keep(Branch child) {
    int slot = child.page.slot();
    Branch kept = Objects.requireNonNullElse(loaded[slot], child);
    loaded[slot] = kept;
    return kept;
  }

  /** Changes a child, and returns the hash that it had. */
  synchronized Hash set(int slot, Hash hash, Place place) {
    Hash old = node(Tile.WIDTH + slot);
    if (!old.equals(hash)) {
      Rows.putTag(hashes, (Tile.WIDTH + slot) * Rows.HASH_LONGS, hash);
      staleNodes |= 1L << ((Tile.WIDTH + slot) / 2);
    }
    setPlace(slot, place);
    unsaved = true;
    return old;
  }

  /** The same, for a bucket that has gained some rows. */
  synchronized Hash set(int slot, Hash hash, Place place, int newRows) {
    if (newRows > 0) {
      grown[slot] += newRows;
    }
    return set(slot, hash, place);
  }

  /** The tile's own hash, which is worked out again if children have changed. */
  Hash hash() {
    while (staleNodes > 1) {
      int node = Long.SIZE - 1 - Long.numberOfLeadingZeros(staleNodes);
      Rows.putTag(hashes, node * Rows.HASH_LONGS, Merkle.node(node(2 * node), node(2 * node + 1)));
      staleNodes = (staleNodes ^ (1L << node)) | (1L << (node / 2));
    }
    return node(1);
  }

  /** What its parent must hold for it. */
  Place summary() {
    long oldestRows = Place.NONE;
    long oldestTile = savedAt;
    long rows = 0;
    for (int at = 0; at < places.length; at += PLACE_LONGS) {
      oldestRows = Math.min(oldestRows, places[at + 1]);
      oldestTile = Math.min(oldestTile, places[at + 2]);
      rows += places[at + 3];
    }
    return new Place(savedAt, oldestRows, oldestTile, rows, incompleteSlots != 0);
  }

  boolean isUnsaved() {
    return unsaved;
  }

  void noteSaved(long position) {
    savedAt = position;
    unsaved = false;
  }

  private Hash node(int node) {
    return Rows.tag(hashes, node * Rows.HASH_LONGS);
  }

  private void setPlace(int slot, Place place) {
    int at = slot * PLACE_LONGS;
    places[at] = place.at();
    places[at + 1] = place.oldestRows();
    places[at + 2] = place.oldestTile();
    places[at + 3] = place.rows();
    incompleteSlots = (incompleteSlots & ~(1 << slot)) | (place.incomplete() ? 1 << slot : 0);
  }
}
