package org.tallyway.client.statement;

import java.util.Arrays;

/** The slots of one lane's entries, at 8 bytes each, so that a million fit a small heap. */
final class RisingSlots {
  private long[] slots = new long[16];
  private int size;

  /** The slot must be above {@link #last}. */
  void add(long slot) {
    if (size == slots.length) {
      slots = Arrays.copyOf(slots, size + size / 2);
    }
    slots[size++] = slot;
  }

  int size() {
    return size;
  }

  /** -1 if there is none. */
  long last() {
    return size == 0 ? -1 : slots[size - 1];
  }

  boolean anyAmong(long first, long count) {
    int found = Arrays.binarySearch(slots, 0, size, first);
    int next = found >= 0 ? found : -found - 1;
    return next < size && slots[next] < first + count;
  }
}
