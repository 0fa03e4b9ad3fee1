package org.tallyway.archive.window;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.crypto.Hash;

/** The tiles of a window that is not sealed yet. One thread adds; any may read. */
final class OpenWindow {
  private final List<LeafTile> tiles = new ArrayList<>();
  private final long start;
  private long end;
  private int used;

  /** A window whose entries start at the given position. */
  OpenWindow(long start) {
    this.start = start;
    end = start;
  }

  long start() {
    return start;
  }

  synchronized int used() {
    return used;
  }

  /** Adds a leaf whose entry is already written and takes {@code span} bytes, or 0 if not held. */
  synchronized void add(Hash leaf, int span) {
    if (used++ % Tile.WIDTH == 0) {
      tiles.add(new LeafTile(end));
    }
    tiles.getLast().add(leaf, span);
    end += span;
  }

  synchronized byte[] leafTile(long index) {
    return tiles.get((int) index).toRecord();
  }
}
