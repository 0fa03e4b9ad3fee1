package org.tallyway.sandbox.bank;

import java.util.concurrent.TimeUnit;

/**
 * When each of a bank's recent keys was first used. It holds no references, since the collector
 * would have millions of them to follow.
 */
final class KeyAges {
  static final long UNKNOWN = -1;

  private static final int KEYS_IN_GENERATION = 1 << 18;

  private Generation newer = new Generation();
  private Generation older = new Generation();

  /** In milliseconds, or {@link #UNKNOWN}. */
  long of(AttemptId key, long nowNanos) {
    long print = fingerprint(key);
    Generation holder = newer.has(print) ? newer : older;
    return holder.has(print)
        ? Math.max(0, TimeUnit.NANOSECONDS.toMillis(nowNanos) - holder.firstMs(print))
        : UNKNOWN;
  }

  void begin(AttemptId key, long nowNanos) {
    if (newer.keys == KEYS_IN_GENERATION) {
      older = newer;
      newer = new Generation();
    }
    newer.put(fingerprint(key), TimeUnit.NANOSECONDS.toMillis(nowNanos));
  }

  /** Never 0, which marks a free place. */
  private static long fingerprint(AttemptId key) {
    long print = (key.number() + key.reference().hashCode() * Generation.MIX) * Generation.MIX;
    return print == 0 ? 1 : print;
  }

  /** An open table that is at most half full. Each fingerprint is followed by its time. */
  private static final class Generation {
    static final long MIX = 0x9e3779b97f4a7c15L;

    int keys;
    private long[] table = new long[16];

    boolean has(long print) {
      return table[placeOf(print)] != 0;
    }

    long firstMs(long print) {
      return table[placeOf(print) + 1];
    }

    void put(long print, long ms) {
      if (4 * keys == table.length) {
        grow();
      }
      int place = placeOf(print);
      keys += table[place] == 0 ? 1 : 0;
      table[place] = print;
      table[place + 1] = ms;
    }

    private void grow() {
      long[] old = table;
      table = new long[2 * old.length];
      keys = 0;
      for (int place = 0; place < old.length; place += 2) {
        if (old[place] != 0) {
          put(old[place], old[place + 1]);
        }
      }
    }

    private int placeOf(long print) {
      int place = (int) (print >>> Integer.SIZE) & (table.length - 2);
      while (table[place] != 0 && table[place] != print) {
        place = (place + 2) & (table.length - 2);
      }
      return place;
    }
  }
}
