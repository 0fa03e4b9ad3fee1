package org.tallyway.watch.mirror;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** The sealed slots that a mirror goes without, in windows that have been given up. */
public final class LostSlots {
  private final Map<Long, Patience> givenUp = new HashMap<>();
  private final NavigableSet<Long> slots = new TreeSet<>();

  /** How much more silence a window is allowed, and up to when silence has been counted. */
  private record Patience(long leftNanos, long countedToNanos) {}

  /** Slots in a row, within one window. */
  public record Run(long first, int count) implements Wire {
    public static Run decode(Decoder in) {
      return new Run(in.number(), in.number(Windows.SIZE));
    }

    @Override
    public void encode(Encoder out) {
      out.number(first).number(count);
    }

    public long window() {
      return Windows.windowOf(first);
    }
  }

  public List<Run> runs() {
    var runs = new ArrayList<Run>();
    for (long slot : slots) {
      boolean goesOn = Windows.indexOf(slot) > 0 && slots.contains(slot - 1);
      Run before = goesOn ? runs.removeLast() : new Run(slot, 0);
      runs.add(new Run(before.first(), before.count() + 1));
    }
    return runs;
  }

  public boolean holds(Run run) {
    return slots.subSet(run.first(), run.first() + run.count()).size() == run.count();
  }

  public int size() {
    return slots.size();
  }

  public boolean anyIn(long window) {
    return Windows.windowOf(next(Windows.firstSlot(window))) == window;
  }

  public boolean anyUpTo(long window) {
    return !slots.isEmpty() && Windows.windowOf(slots.first()) <= window;
  }

  public boolean anyAfter(long window) {
    return !slots.isEmpty() && Windows.windowOf(slots.last()) > window;
  }

  /** Call it once the mirror has passed them all. */
  public void forget() {
    slots.clear();
  }

  /** {@code silence} is how long, in all, entries are then waited for of which nobody answers. */
  void giveUp(long window, Duration silence, long nowNanos) {
    givenUp.merge(
        window,
        new Patience(silence.toNanos(), nowNanos),
        (old, anew) -> old.leftNanos() < anew.leftNanos() ? old : anew);
  }

  /**
   * Counts a spell of silence in a window that was given up, and says whether it is waited out. No
   * answer gives any time back, or a cheat could hold the audit up for ever.
   */
  boolean waitsOutSilence(long window, long fromNanos, long toNanos, int weight) {
    Patience before = Objects.requireNonNull(givenUp.get(window));
    long more = Math.clamp(toNanos - before.countedToNanos(), 0, toNanos - fromNanos);
    givenUp.put(window, new Patience(before.leftNanos() - weight * more, toNanos));
    return before.leftNanos() > 0;
  }

  boolean isGivenUp(long window) {
    return givenUp.containsKey(window);
  }

  void add(long slot) {
    slots.add(slot);
  }

  /** The first lost slot from this one on, or else one beyond every window. */
  long next(long slot) {
    return Objects.requireNonNullElse(slots.ceiling(slot), Long.MAX_VALUE);
  }
}
