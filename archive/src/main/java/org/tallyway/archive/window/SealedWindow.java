package org.tallyway.archive.window;

import java.util.ArrayList;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * A window as this archive sealed it, which is not the board's word on it.
 *
 * @param tilesAt where its tiles start. They lie tier after tier, and cover only the used slots.
 */
public record SealedWindow(int used, Hash root, Hash countsRoot, long tilesAt) {
  static final int BYTES = Integer.BYTES + 2 * Hash.BYTES + Long.BYTES;
  static final int TIERS = Windows.BITS / Tile.HEIGHT;

  static SealedWindow parse(byte[] row) {
    var in = new Decoder(row);
    return new SealedWindow(in.i32(), Hash.decode(in), Hash.decode(in), in.i64());
  }

  byte[] toRow() {
    return new Encoder(BYTES).i32(used).put(root).put(countsRoot).i64(tilesAt).toArray();
  }

  /** Whether the board's record is for these very leaves. */
  public boolean hasLeavesOf(WindowRecord record) {
    return used == record.used() && root.equals(record.root());
  }

  /** How many tiers are stored for so many leaves: up to the first that fits in one tile. */
  static int tiers(int used) {
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(1, used - 1));
    return Math.ceilDiv(bits, Tile.HEIGHT);
  }

  /** What a window of so many leaves takes in the stream of tiles. */
  public static long tilesBytes(int used) {
    return new SealedWindow(used, Hash.ZERO, Hash.ZERO, 0).tileAt(tiers(used), 0);
  }

  /** Where the record of one tile starts. */
  long tileAt(int tier, long index) {
    long position = tilesAt;
    for (int below = 0; below < tier; below++) {
      position += (long) hashesIn(below + 1) * SegmentedFile.span(headerBytes(below));
      position += (long) hashesIn(below) * Hash.BYTES;
    }
    return position + index * SegmentedFile.span(headerBytes(tier) + Tile.WIDTH * Hash.BYTES);
  }

  int tileBytes(int tier, long index) {
    int hashes = (int) Math.min(Tile.WIDTH, hashesIn(tier) - index * Tile.WIDTH);
    return headerBytes(tier) + hashes * Hash.BYTES;
  }

  /** The tile in a record, filled up with voids. */
  static Tile tile(int tier, byte[] record) {
    var hashes = new ArrayList<Hash>(Tile.WIDTH);
    for (int at = headerBytes(tier); at < record.length; at += Hash.BYTES) {
      hashes.add(Hash.read(record, at));
    }
    return new Tile(hashes, height -> Windows.voidSubtree(tier * Tile.HEIGHT + height));
  }

  private static int headerBytes(int tier) {
    return tier == 0 ? LeafTile.HEADER_BYTES : 0;
  }

  private int hashesIn(int tier) {
    return Math.ceilDiv(used, 1 << (tier * Tile.HEIGHT));
  }
}
