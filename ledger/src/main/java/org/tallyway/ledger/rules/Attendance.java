package org.tallyway.ledger.rules;

import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;

/**
 * When a gateway last said that it is waiting for a slot's bank. Every replica is told. This only
 * paces enquiries, and is neither replicated nor stored.
 */
final class Attendance {
  /** Longer than the longest grace. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(20).toNanos();

  private static final int RUNS_REMEMBERED = 4096;

  private static final class Heard {
    final long[] bySlot = new long[Run.SLOTS];
    final BitSet inherited = new BitSet(0);
    long last;

    Heard(long now) {
      Arrays.fill(bySlot, now - MEMORY_NANOS);
      last = now;
    }
  }

  /** The run that was heard of longest ago comes first. */
  private final LinkedHashMap<Run, Heard> runs = new LinkedHashMap<>();

  void note(List<SlotId> slots, long now) {
    Run run = null;
    long[] bySlot = {};
    for (SlotId slot : slots) {
      if (!slot.run().equals(run)) {
        run = slot.run();
        Heard heard = runs.computeIfAbsent(run, _ -> new Heard(now));
        heard.last = now;
        runs.putLast(run, heard);
        bySlot = heard.bySlot;
      }
      bySlot[slot.offset()] = now;
    }
    while (runs.size() > RUNS_REMEMBERED
        || (!runs.isEmpty() && now - runs.firstEntry().getValue().last > MEMORY_NANOS)) {
      runs.pollFirstEntry();
    }
  }

  /** Notes that whoever attends this slot next will not be its sender. */
  void noteLost(SlotId slot, long now) {
    runs.computeIfAbsent(slot.run(), _ -> new Heard(now)).inherited.set(slot.offset());
  }

  boolean wasLost(SlotId slot) {
    Heard heard = runs.get(slot.run());
    return heard != null && heard.inherited.get(slot.offset());
  }

  boolean knows(Run run) {
    return runs.containsKey(run);
  }

  /** How long nobody has attended a claim that was granted at this time. */
  long silenceNanos(SlotId slot, long grantedAt, long now) {
    Heard heard = runs.get(slot.run());
    return Math.min(
        now - grantedAt, heard == null ? Long.MAX_VALUE : now - heard.bySlot[slot.offset()]);
  }
}
