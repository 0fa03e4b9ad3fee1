package org.tallyway.reconcile;

import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/**
 * The least hashes of each day's payments on a statement. They show whether two listings of a day
 * are of the same payments, however long those are.
 */
public record Samples(Map<LocalDate, NavigableSet<Integer>> byDay) implements Wire {
  private static final int MOST_IN_DAY = 32;

  static Samples none() {
    return new Samples(new TreeMap<>());
  }

  void add(LocalDate day, int hash) {
    NavigableSet<Integer> least = byDay.computeIfAbsent(day, _ -> new TreeSet<>());
    if (least.add(hash) && least.size() > MOST_IN_DAY) {
      least.removeLast();
    }
  }

  boolean isEmpty() {
    return byDay.isEmpty();
  }

  boolean overlap(Samples other) {
    return byDay.keySet().stream().anyMatch(day -> shared(other, day) > 0);
  }

  /** Whether each lacks half or more of the other's payments, as a morning and an afternoon do. */
  boolean areOfOtherHours(Samples other, LocalDate day) {
    long enough = Math.max(1, shared(other, day));
    return lackingFrom(other, day) >= enough && other.lackingFrom(this, day) >= enough;
  }

  private long shared(Samples other, LocalDate day) {
    return of(day).stream().filter(other.of(day)::contains).count();
  }

  /** Beyond its last hash, a full sample does not show what is lacking. */
  private long lackingFrom(Samples other, LocalDate day) {
    NavigableSet<Integer> others = other.of(day);
    return of(day).stream()
        .filter(hash -> !others.contains(hash))
        .filter(hash -> others.size() < MOST_IN_DAY || hash < others.last())
        .count();
  }

  private NavigableSet<Integer> of(LocalDate day) {
    return byDay.getOrDefault(day, new TreeSet<>());
  }

  @Override
  public void encode(Encoder out) {
    out.list(
        List.copyOf(byDay.keySet()),
        (to, day) -> to.i64(day.toEpochDay()).list(List.copyOf(of(day)), Encoder::i32));
  }

  static Samples decode(Decoder in) {
    List<Map.Entry<LocalDate, NavigableSet<Integer>>> days =
        in.list(
            in.remaining(),
            day -> Map.entry(Span.day(day), rising(day.list(MOST_IN_DAY, Decoder::i32))));
    var _ = rising(days.stream().map(Map.Entry::getKey).toList());
    Samples samples = none();
    days.forEach(day -> samples.byDay.put(day.getKey(), day.getValue()));
    return samples;
  }

  private static <T> NavigableSet<T> rising(List<T> items) {
    var sorted = new TreeSet<>(items);
    InvalidException.require(List.copyOf(sorted).equals(items), "the samples are out of order");
    return sorted;
  }
}
