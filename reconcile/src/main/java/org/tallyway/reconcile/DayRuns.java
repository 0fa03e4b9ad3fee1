package org.tallyway.reconcile;

import java.time.LocalDate;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The unbroken runs of days that some spans cover whole. */
final class DayRuns {
  /** Each run's last day, by its first. */
  private final NavigableMap<LocalDate, LocalDate> runs = new TreeMap<>();

  DayRuns(Stream<Span> spans) {
    for (Span span : spans.filter(Span::whole).sorted(Comparator.comparing(Span::first)).toList()) {
      Map.Entry<LocalDate, LocalDate> run = runs.lastEntry();
      if (run == null || run.getValue().plusDays(1).isBefore(span.first())) {
        runs.put(span.first(), span.last());
      } else if (span.last().isAfter(run.getValue())) {
        runs.put(run.getKey(), span.last());
      }
    }
  }

  Optional<LocalDate> firstLacking(LocalDate from, LocalDate to) {
    Map.Entry<LocalDate, LocalDate> run = runs.floorEntry(from);
    return Optional.of(
            run == null || run.getValue().isBefore(from) ? from : run.getValue().plusDays(1))
        .filter(day -> !day.isAfter(to));
  }

  boolean cover(LocalDate from, LocalDate to) {
    return firstLacking(from, to).isEmpty();
  }
}
