package org.tallyway.log.ids;

import java.util.ArrayList;
import java.util.List;

/** The last ids that were placed or barred, in order. For one thread. */
final class IdRing {
  private final long[] highs;
  private final long[] lows;
  private final long[] slots;
  private long added;

  /** It holds every id from this slot on, except perhaps bars at that very slot. */
  private long firstSlot;

  /** {@code capacity} is a power of two. */
  IdRing(int capacity, long firstSlot) {
    highs = new long[capacity];
    lows = new long[capacity];
    slots = new long[capacity];
    this.firstSlot = firstSlot;
  }

  void add(IdKey id, long slot) {
    int at = placeOf(added);
    if (added++ >= slots.length) {
      firstSlot = Math.max(firstSlot, slots[at] + 1);
    }
    highs[at] = id.high();
    lows[at] = id.low();
    slots[at] = slot;
  }

  /** As far back as a slot, if it still holds them. */
  RecentIds since(long slot, long nextSlot) {
    long first = Math.min(Math.max(firstSlot, slot), nextSlot);
    List<IdKey> ids = new ArrayList<>();
    for (long number = Math.max(0, added - slots.length); number < added; number++) {
      int at = placeOf(number);
      if (slots[at] >= first) {
        ids.add(new IdKey(highs[at], lows[at]));
      }
    }
    return new RecentIds(first, ids);
  }

  private int placeOf(long number) {
    return (int) number & (slots.length - 1);
  }
}
