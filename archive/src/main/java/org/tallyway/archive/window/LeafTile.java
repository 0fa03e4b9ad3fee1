package org.tallyway.archive.window;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.tallyway.archive.pack.Block;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.crypto.Hash;

/**
 * The stored record for 32 neighbouring slots: where their entries lie, which of them are held, and
 * their leaves' hashes. So finding an entry needs no index besides the tiles.
 */
final class LeafTile {
  static final int HEADER_BYTES = 16;

  private static final int START = 0;
  private static final int LENGTH = 8;
  private static final int HELD = 12;

  private final ByteBuffer bytes;

  LeafTile(byte[] record) {
    bytes = ByteBuffer.wrap(record).position(record.length);
  }

  /** An empty tile, whose entries will start at the given position. */
  LeafTile(long start) {
    bytes = ByteBuffer.allocate(HEADER_BYTES + Tile.WIDTH * Hash.BYTES);
    bytes.putLong(START, start).position(HEADER_BYTES);
  }

  /** Adds a leaf whose entry takes {@code span} bytes, or none if it is not held. */
  void add(Hash leaf, int span) {
    if (span > 0) {
      bytes.putInt(LENGTH, bytes.getInt(LENGTH) + span);
      bytes.putInt(HELD, bytes.getInt(HELD) | 1 << size());
    }
    leaf.write(bytes.array(), bytes.position());
    bytes.position(bytes.position() + Hash.BYTES);
  }

  int size() {
    return (bytes.position() - HEADER_BYTES) / Hash.BYTES;
  }

  Hash hash(int slotInTile) {
    return Hash.read(bytes.array(), HEADER_BYTES + slotInTile * Hash.BYTES);
  }

  /** Only in one that {@link TileSalvage} has rebuilt. */
  boolean isUnknown(int slotInTile) {
    return hash(slotInTile).equals(Block.UNKNOWN);
  }

  boolean lacksHashes() {
    return IntStream.range(0, size()).anyMatch(this::isUnknown);
  }

  long start() {
    return bytes.getLong(START);
  }

  long end() {
    return start() + bytes.getInt(LENGTH);
  }

  /** Which of the tile's stored entries belongs to a slot, or -1 if that slot's is not held. */
  int entryOf(int slotInTile) {
    int held = bytes.getInt(HELD);
    return (held >>> slotInTile & 1) == 0 ? -1 : Integer.bitCount(held & ((1 << slotInTile) - 1));
  }

  byte[] toRecord() {
    return Arrays.copyOf(bytes.array(), bytes.position());
  }
}
