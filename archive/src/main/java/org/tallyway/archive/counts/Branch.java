package org.tallyway.archive.counts;

import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;

/**
 * A tile in memory. It begins <i>unread</i>, with only what the {@link ChangeLog} says of it. One
 * thread at a time changes it, and any may read it under its lock.
 */
final class Branch {
  private static final int PLACE_LONGS = 5;
  private static final int ROWS = 4;

  /** The hashes of a tile with nothing below it, by its level. */
  private static final long[][] BLANK =
      IntStream.rangeClosed(1, Page.TOP + 1).mapToObj(Branch::blank).toArray(long[][]::new);

  final Page page;

  /**
   * In heap order: the root is at 1, and the children follow from {@link Tile#WIDTH} on. The inner
   * nodes are kept so that one change costs 5 hashes, not 31.
   */
  private final long[] hashes;

  private final @Nullable TileRows rows;
  private final long[] places;
  private final AtomicReferenceArray<@Nullable Branch> below;
  private int incompleteSlots;

  /** While it is unread, the children that the log has given. Later, those that it must be told. */
  private int loggedSlots;

  private long staleNodes;
  private long savedAt = Place.NONE;
  private boolean unsaved;
  private volatile boolean read;

  Branch(Page page) {
    this.page = page;
    boolean lowest = page.level() == 1;
    hashes = BLANK[page.level() - 1].clone();
    rows = lowest ? new TileRows() : null;
    places = lowest ? Rows.NONE : new long[Tile.WIDTH * PLACE_LONGS];
    below = new AtomicReferenceArray<>(lowest ? 0 : Tile.WIDTH);
    for (int slot = 0; slot < below.length(); slot++) {
      putPlace(slot, Place.EMPTY);
    }
  }

  private static long[] blank(int level) {
    long[] hashes = new long[2 * Tile.WIDTH * Rows.HASH_LONGS];
    for (int node = 1; node < 2 * Tile.WIDTH; node++) {
      int depth = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(node);
      int height = Math.min(CountsTree.DEPTH, level * Tile.HEIGHT - depth);
      Rows.putTag(hashes, node * Rows.HASH_LONGS, CountsTree.emptySubtree(height));
    }
    return hashes;
  }

  /** Only for a lowest tile. */
  TileRows rows() {
    return Objects.requireNonNull(rows);
  }

  boolean isRead() {
    return read;
  }

  /**
   * Lays what {@link #toRecord} wrote under what the log has given, unless that is done already.
   *
   * @throws InvalidException unless the result has the hash that the parent holds
   */
  synchronized void read(byte[] record, long position, Hash expected) {
    if (read) {
      return;
    }
    for (var in = new Decoder(record); in.remaining() > 0; ) {
      int slot = in.number(Tile.WIDTH - 1);
      Hash hash = Hash.decode(in);
      boolean changedSince = (loggedSlots >>> slot & 1) != 0;
      if (!changedSince) {
        putHash(slot, hash);
      }
      if (rows != null) {
        rows.decode(slot, in, changedSince);
      } else {
        long logged = rowsBelow(slot);
        putPlace(slot, Place.decode(in));
        places[slot * PLACE_LONGS + ROWS] = changedSince ? logged : rowsBelow(slot);
      }
    }
    InvalidException.require(hash().equals(expected), "it is another tile");
    savedAt = position;
    loggedSlots = 0;
    read = true;
  }

  /** For a tile that is made in memory. */
  void skipReading() {
    read = true;
  }

  byte[] toRecord() {
    var out = new Encoder(Tile.WIDTH * 2 * Hash.BYTES);
    for (int slot = 0; slot < Tile.WIDTH; slot++) {
      Place place = place(slot);
      if (!place.isEmpty()) {
        out.number(slot).put(childHash(slot));
        if (rows != null) {
          rows.encode(slot, out);
        } else {
          out.put(place);
        }
      }
    }
    return out.toArray();
  }

  Hash childHash(int slot) {
    return node(Tile.WIDTH + slot);
  }

  Place place(int slot) {
    int at = slot * PLACE_LONGS;
    boolean incomplete = (incompleteSlots >>> slot & 1) != 0;
    return rows != null
        ? rows.place(slot)
        : new Place(
            places[at],
            places[at + 1],
            places[at + 2],
            places[at + 3],
            places[at + ROWS],
            incomplete);
  }

  long rowsBelow(int slot) {
    return rows != null ? rows.rows(slot) : places[slot * PLACE_LONGS + ROWS];
  }

  synchronized long[] content() {
    return Arrays.copyOfRange(hashes, Tile.WIDTH * Rows.HASH_LONGS, hashes.length);
  }

  /** A child tile, if it is in memory. It may be unread. */
  @Nullable Branch ifHeld(int slot) {
    return rows != null ? null : below.get(slot);
  }

  /** A child tile, which may be unread. */
  Branch child(int slot) {
    if (below.get(slot) == null) {
      below.compareAndSet(slot, null, new Branch(page.child(slot)));
    }
    return Objects.requireNonNull(below.get(slot));
  }

  void replace(Branch child) {
    below.set(child.page.slot(), child);
  }

  /** Changes what the log carries of a child: its hash, and how many rows it has. */
  synchronized void set(int slot, Hash hash, long rowsBelow) {
    putHash(slot, hash);
    loggedSlots |= 1 << slot;
    if (rows != null) {
      rows.setRows(slot, (int) rowsBelow, 0);
    } else {
      places[slot * PLACE_LONGS + ROWS] = rowsBelow;
    }
  }

  /** Says where a child tile is stored, which takes a new record of this one. */
  synchronized void setPlace(int slot, Place place) {
    loggedSlots |= place.rows() == rowsBelow(slot) ? 0 : 1 << slot;
    putPlace(slot, place);
    unsaved = true;
  }

  /** A bit for each child that has been {@link #set} since the last call. */
  int takeChangedSlots() {
    int changed = loggedSlots;
    loggedSlots = 0;
    return changed;
  }

  /** The tile's own hash, which is worked out again if children have changed. */
  Hash hash() {
    while (staleNodes > 1) {
      int node = Long.SIZE - 1 - Long.numberOfLeadingZeros(staleNodes);
      Rows.putTag(hashes, node * Rows.HASH_LONGS, Merkle.node(hashes, 2 * node * Rows.HASH_LONGS));
      staleNodes = (staleNodes ^ (1L << node)) | (1L << (node / 2));
    }
    return node(1);
  }

  /** A sum of what a change to a bucket needs, to bring that into the processor's cache. */
  long touch(int slot) {
    long sum = rows().touch(slot) + page.index();
    for (int node = Tile.WIDTH + slot; node > 1; node /= 2) {
      int left = (node & ~1) * Rows.HASH_LONGS;
      sum += hashes[left] + hashes[left + 2 * Rows.HASH_LONGS - 1];
    }
    return sum;
  }

  /** What its parent must hold for it. */
  Place summary() {
    long oldestBase = Place.NONE;
    long oldestPatch = Place.NONE;
    long oldestTile = savedAt;
    long total = 0;
    boolean incomplete = false;
    for (int slot = 0; slot < Tile.WIDTH; slot++) {
      Place child = place(slot);
      oldestBase = Math.min(oldestBase, child.oldestBase());
      oldestPatch = Math.min(oldestPatch, child.oldestPatch());
      oldestTile = Math.min(oldestTile, child.oldestTile());
      total += child.rows();
      incomplete |= child.incomplete();
    }
    return new Place(savedAt, oldestBase, oldestPatch, oldestTile, total, incomplete);
  }

  /** Whether it has changed in ways that the log does not carry. */
  boolean isUnsaved() {
    return unsaved;
  }

  void noteUnsaved() {
    unsaved = true;
  }

  void noteSaved(long position) {
    savedAt = position;
    unsaved = false;
  }

  private Hash node(int node) {
    return Rows.tag(hashes, node * Rows.HASH_LONGS);
  }

  private void putHash(int slot, Hash hash) {
    Rows.putTag(hashes, (Tile.WIDTH + slot) * Rows.HASH_LONGS, hash);
    staleNodes |= 1L << ((Tile.WIDTH + slot) / 2);
  }

  private void putPlace(int slot, Place place) {
    int at = slot * PLACE_LONGS;
    places[at] = place.at();
    places[at + 1] = place.oldestBase();
    places[at + 2] = place.oldestPatch();
    places[at + 3] = place.oldestTile();
    places[at + ROWS] = place.rows();
    incompleteSlots = (incompleteSlots & ~(1 << slot)) | (place.incomplete() ? 1 << slot : 0);
  }
}
