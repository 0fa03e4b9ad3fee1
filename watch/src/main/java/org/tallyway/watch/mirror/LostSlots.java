package org.tallyway.watch.mirror;

import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.tallyway.protocol.window.Windows;

/** The sealed slots that a mirror goes without, in windows that have been given up. */
public final class LostSlots {
  private final Set<Long> givenUp = new HashSet<>();
  private final NavigableSet<Long> slots = new TreeSet<>();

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
