package org.tallyway.cli.pay;

import java.util.OptionalLong;
import org.tallyway.protocol.decision.Decision;

/**
 * A number for each of a file's ids, in 16 bytes each. Among 9 million ids, 64 bits of hash confuse
 * two once in 400,000 files, so it may lead to a report, a delay or a refusal, and never to a
 * payment.
 */
final class IdNumbers {
  private static final long FREE = 0;

  private long[] ids = new long[1024];
  private long[] numbers = new long[ids.length];
  private int size;

  OptionalLong get(String id) {
    return size == 0 ? OptionalLong.empty() : at(slotOf(keyOf(id)));
  }

  /** Gives the number that the id has already, and then keeps that. */
  OptionalLong putIfAbsent(String id, long number) {
    long key = keyOf(id);
    int slot = slotOf(key);
    OptionalLong earlier = at(slot);
    if (earlier.isEmpty()) {
      ids[slot] = key;
      numbers[slot] = number;
      if (++size > ids.length / 4 * 3) {
        grow();
      }
    }
    return earlier;
  }

  private OptionalLong at(int slot) {
    return ids[slot] == FREE ? OptionalLong.empty() : OptionalLong.of(numbers[slot]);
  }

  private static long keyOf(String id) {
    return Decision.hashOfId(id).w0() | 1;
  }

  private int slotOf(long id) {
    int mask = ids.length - 1;
    int slot = (int) (id >>> 1) & mask;
    while (ids[slot] != FREE && ids[slot] != id) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void grow() {
    long[] oldIds = ids;
    long[] oldNumbers = numbers;
    ids = new long[2 * oldIds.length];
    numbers = new long[ids.length];
    for (int i = 0; i < oldIds.length; i++) {
      if (oldIds[i] != FREE) {
        int slot = slotOf(oldIds[i]);
        ids[slot] = oldIds[i];
        numbers[slot] = oldNumbers[i];
      }
    }
  }
}
