package org.tallyway.runtime.store;

import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/**
 * Numbered reads that lie all over a disk. Once one has had to wait, the next are announced
 * together, and so need no sleep and waking each. Warm reads announce nothing, since that would add
 * half to their cost. Several threads may share it.
 */
public final class ReadAhead {
  /** Keeps a solid-state disk busy, and bounds what a false alarm wastes. */
  public static final int AT_ONCE = 128;

  /** From memory, the dearest read takes a quarter of this. */
  static final long COLD_NANOS = 50_000;

  private final IntConsumer announce;
  private final LongSupplier nanoTime;

  /** A race only announces a read twice. */
  private final boolean[] announced;

  public ReadAhead(int reads, IntConsumer announce) {
    this(reads, announce, System::nanoTime);
  }

  ReadAhead(int reads, IntConsumer announce, LongSupplier nanoTime) {
    this.announce = announce;
    this.nanoTime = nanoTime;
    announced = new boolean[reads];
  }

  /** Makes the read with this number. */
  public void read(int number, Runnable read) {
    long began = nanoTime.getAsLong();
    read.run();
    if (nanoTime.getAsLong() - began >= COLD_NANOS) {
      for (int next = number + 1; next < Math.min(announced.length, number + 1 + AT_ONCE); next++) {
        if (!announced[next]) {
          announced[next] = true;
          announce.accept(next);
        }
      }
    }
  }
}
