package org.tallyway.archive.loss;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Some runs of lost slots, by slot and by link. For one thread at a time. */
public final class LostRuns {
  private final NavigableMap<Long, Loss.Slots> bySlot = new TreeMap<>();

  /** Runs with no readable entry between them share their links, and the last stands for all. */
  private final NavigableMap<Long, Loss.Slots> byLink = new TreeMap<>();

  public LostRuns(Collection<Loss.Slots> runs) {
    runs.forEach(this::add);
  }

  void add(Loss.Slots run) {
    bySlot.put(run.first(), run);
    byLink.merge(run.afterLink(), run, (one, other) -> one.first() > other.first() ? one : other);
  }

  public List<Loss.Slots> all() {
    return List.copyOf(bySlot.values());
  }

  public boolean has(long slot) {
    return holding(slot).isPresent();
  }

  /** Whether it has every slot from {@code first} up to but not {@code end}. */
  boolean hasAll(long first, long end) {
    long next = first;
    while (next < end && has(next)) {
      next = holding(next).orElseThrow().end();
    }
    return next >= end;
  }

  boolean hasAny(long first, long end) {
    return has(first) || !bySlot.subMap(first, end).isEmpty();
  }

  /** The last run in which the entry with this link can lie. */
  public Optional<Loss.Slots> around(long link) {
    return Optional.ofNullable(byLink.lowerEntry(link))
        .map(Map.Entry::getValue)
        .filter(run -> link < run.beforeLink());
  }

  private Optional<Loss.Slots> holding(long slot) {
    return Optional.ofNullable(bySlot.floorEntry(slot))
        .map(Map.Entry::getValue)
        .filter(run -> slot < run.end());
  }
}
