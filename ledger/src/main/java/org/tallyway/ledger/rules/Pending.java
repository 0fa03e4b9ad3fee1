package org.tallyway.ledger.rules;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;

/**
 * The held claims of which one bank has said that it has them, and when to ask it again. Every
 * gateway passes here before it asks, so more gateways and more retries draw no more enquiries.
 *
 * <p>No rule rests on this, so it is neither replicated nor stored: a new leader is told again by
 * the gateways' next sweep.
 */
final class Pending {
  /** Also how long one gateway has the turn to ask. */
  private static final int SHORTEST_PAUSE_SECONDS = 2;

  private static final int LONGEST_PAUSE_SECONDS = 120;

  /**
   * @param dueSeconds one byte a slot, since a file bank has millions. A time that has wrapped
   *     round costs one more pause.
   * @param strays those that a look-up found, after their gateways were lost
   */
  private record Notes(BitSet offsets, byte[] dueSeconds, BitSet strays) {}

  /** Gateways sweep every few seconds, while any serves the bank and the bank is up. */
  private static final long UNSWEPT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final Map<Run, Notes> notes = new HashMap<>();
  private long sweptAt;

  void swept(long now) {
    sweptAt = now;
  }

  boolean isUnswept(long now) {
    return now - sweptAt > UNSWEPT_NANOS;
  }

  /**
   * The bank is left in peace for as long again as it has had the transfer.
   *
   * @param lost whether its gateway had stopped attending it. Only the first note counts.
   */
  void add(SlotId slot, long ageMillis, boolean lost, long now) {
    swept(now);
    Notes inRun =
        notes.computeIfAbsent(
            slot.run(), _ -> new Notes(new BitSet(), new byte[Run.SLOTS], new BitSet(0)));
    if (!inRun.offsets().get(slot.offset())) {
      inRun.strays().set(slot.offset(), lost);
    }
    inRun.offsets().set(slot.offset());
    int pause = Math.clamp(ageMillis / 1000, SHORTEST_PAUSE_SECONDS, LONGEST_PAUSE_SECONDS);
    inRun.dueSeconds()[slot.offset()] = (byte) (seconds(now) + pause);
  }

  void makeAllDue(long now) {
    notes.values().forEach(inRun -> Arrays.fill(inRun.dueSeconds(), (byte) seconds(now)));
  }

  boolean contains(SlotId slot) {
    Notes inRun = notes.get(slot.run());
    return inRun != null && inRun.offsets().get(slot.offset());
  }

  /** Whether no gateway has heard the bank's answer to the transfer itself. */
  boolean isStray(SlotId slot) {
    Notes inRun = notes.get(slot.run());
    return inRun != null && inRun.strays().get(slot.offset());
  }

  int countIn(Run run) {
    Notes inRun = notes.get(run);
    return inRun == null ? 0 : inRun.offsets().cardinality();
  }

  /** Whether the caller should ask the bank about a held claim. If so, others should not. */
  boolean takeTurn(SlotId slot, long now) {
    if (nanosAtLeast(slot, now) > 0) {
      return false;
    }
    Notes inRun = notes.get(slot.run());
    if (inRun != null) {
      inRun.dueSeconds()[slot.offset()] = (byte) (seconds(now) + SHORTEST_PAUSE_SECONDS);
    }
    return true;
  }

  /** The next turn is no sooner than this, which is 0 if it has come. */
  long nanosAtLeast(SlotId slot, long now) {
    Notes inRun = notes.get(slot.run());
    if (inRun == null || !inRun.offsets().get(slot.offset())) {
      return 0;
    }
    int left = (byte) (inRun.dueSeconds()[slot.offset()] - seconds(now));
    long second = TimeUnit.SECONDS.toNanos(1);
    return left > 0 && left <= LONGEST_PAUSE_SECONDS ? second - Math.floorMod(now, second) : 0;
  }

  void remove(SlotId slot) {
    notes.computeIfPresent(
        slot.run(),
        (_, inRun) -> {
          inRun.offsets().clear(slot.offset());
          return inRun.offsets().isEmpty() ? null : inRun;
        });
  }

  private static long seconds(long nanos) {
    return TimeUnit.NANOSECONDS.toSeconds(nanos);
  }
}
