package org.tallyway.log.ids;

import java.util.Arrays;

/** A fixed-size set of ids in one array, so that the garbage collector never has to trace them. */
final class IdSet {
  private final long[] cells;
  private final int capacity;
  private final int mask;
  private int size;

  /** {@code capacity} is a power of two. The table is never over half full. */
  IdSet(int capacity) {
    this.capacity = capacity;
    cells = new long[4 * capacity];
    mask = cells.length - 2;
  }

  boolean full() {
    return size == capacity;
  }

  boolean contains(IdKey id) {
    return cells[cellOf(id)] != 0;
  }

  void add(IdKey id) {
    int cell = cellOf(id);
    cells[cell] = marked(id);
    cells[cell + 1] = id.low();
    size++;
  }

  void clear() {
    Arrays.fill(cells, 0);
    size = 0;
  }

  /** The cell that holds the id, or else the free one where it belongs. */
  private int cellOf(IdKey id) {
    long high = marked(id);
    int cell = (int) id.low() & mask;
    while (cells[cell] != 0 && (cells[cell] != high || cells[cell + 1] != id.low())) {
      cell = (cell + 2) & mask;
    }
    return cell;
  }

  /** Zero means a free cell. */
  private static long marked(IdKey id) {
    return id.high() == 0 ? 1 : id.high();
  }
}
