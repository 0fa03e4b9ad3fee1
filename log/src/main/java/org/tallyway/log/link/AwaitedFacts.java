package org.tallyway.log.link;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.tallyway.protocol.payment.Run;

/**
 * The payouts of this lane that a gateway has called executed, until the book has the ledger's
 * fact. Their callers have the answer, so a look-up must not say less, and the backlog need not
 * send them. It is not replicated: a new leader asks about all that is unfinished. Any thread.
 */
public final class AwaitedFacts {
  /**
   * Some of one run's slots.
   *
   * @param reviews how many they have outlasted, with no other slot of the run joining them
   */
  public record Awaited(long firstSlot, BitSet offsets, int reviews) {
    public LongStream slots() {
      return offsets.stream().mapToLong(at -> firstSlot + at);
    }
  }

  private static final class InRun {
    final BitSet offsets = new BitSet(Run.SLOTS);
    int reviews;
  }

  private final Map<Long, InRun> runs = new TreeMap<>();

  /** {@code positions} count from the first slot. */
  synchronized void expect(long firstSlot, BitSet positions) {
    int at = positions.nextSetBit(0);
    while (at >= 0) {
      long slot = firstSlot + at;
      int length = Math.min(positions.nextClearBit(at) - at, Run.SLOTS - offsetOf(slot));
      expect(slot, length);
      at = positions.nextSetBit(at + length);
    }
  }

  /** The slots must lie in one run. */
  synchronized void expect(long firstSlot, int count) {
    InRun run = runs.computeIfAbsent(firstSlot / Run.SLOTS, _ -> new InRun());
    int from = offsetOf(firstSlot);
    if (run.offsets.nextClearBit(from) < from + count) {
      run.offsets.set(from, from + count);
      run.reviews = 0;
    }
  }

  public synchronized boolean has(long slot) {
    InRun run = runs.get(slot / Run.SLOTS);
    return run != null && run.offsets.get(offsetOf(slot));
  }

  /** Counts a review, and gives all that is awaited, oldest first. */
  public synchronized List<Awaited> review() {
    List<Awaited> all = new ArrayList<>();
    runs.forEach(
        (number, run) ->
            all.add(new Awaited(number * Run.SLOTS, (BitSet) run.offsets.clone(), run.reviews++)));
    return all;
  }

  public synchronized void forget(long firstSlot, BitSet offsets) {
    runs.computeIfPresent(
        firstSlot / Run.SLOTS,
        (_, run) -> {
          run.offsets.andNot(offsets);
          return run.offsets.isEmpty() ? null : run;
        });
  }

  private static int offsetOf(long slot) {
    return (int) (slot % Run.SLOTS);
  }
}
