package org.tallyway.watch.mirror;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** The sealed slots that a mirror goes without, in windows that have been given up. */
public final class LostSlots {
  private final Set<Long> givenUp = new HashSet<>();
  private final NavigableSet<Long> slots = new TreeSet<>();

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

  void giveUp(long window) {
    givenUp.add(window);
  }

  boolean isGivenUp(long window) {
    return givenUp.contains(window);
  }

  void add(long slot) {
    slots.add(slot);
  }

  /** The first lost slot from this one on, or else one beyond every window. */
  long next(long slot) {
    return Objects.requireNonNullElse(slots.ceiling(slot), Long.MAX_VALUE);
  }
}
