package org.tallyway.reconcile;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The days that a bank's statements cover: their own, and those between two statements of which the
 * second opens where the first closed.
 */
final class CoveredDays {
  private final List<Span> current;

  /** The earlier readings, and then the current file's statements in its order. */
  private final List<Span> all;

  private final List<Span> bridges = new ArrayList<>();
  private final List<Span> unreported = new ArrayList<>();
  private final List<String> gaps = new ArrayList<>();

  /** For each unbroken run of covered days, its last day by its first. */
  private final NavigableMap<LocalDate, LocalDate> runs;

  private final NavigableMap<LocalDate, LocalDate> runsWithNoStrays;

  CoveredDays(List<Span> remembered, List<Span> current) {
    this.current = current;
    Set<String> again = current.stream().map(Span::identity).collect(Collectors.toSet());
    all =
        Stream.concat(
                remembered.stream().filter(span -> !again.contains(span.identity())),
                current.stream())
            .toList();
    NavigableMap<LocalDate, LocalDate> unbridged = runs(all.stream());
    IntStream.range(0, all.size()).forEach(place -> join(place, unbridged));
    runs = runs(Stream.concat(all.stream(), bridges.stream()));
    runsWithNoStrays =
        runs(Stream.concat(all.stream(), bridges.stream()).filter(span -> !span.hasStrays()));
    noteSkippedDays();
  }

  /** Where money moved, or a statement is lacking, just before or after one of the current ones. */
  List<String> gaps() {
    return gaps;
  }

  /** The days beside the current statements that have none, and whose payments they answer for. */
  List<Span> withoutStatements() {
    return unreported;
  }

  /** The first of these days that is not covered. */
  Optional<LocalDate> firstLacking(LocalDate from, LocalDate to) {
    return firstLacking(runs, from, to);
  }

  /** Whether these days are covered, and every debit on them bears a reference. */
  boolean showEveryDebit(LocalDate from, LocalDate to) {
    return firstLacking(runsWithNoStrays, from, to).isEmpty();
  }

  /** Whether some statement begins on that day or earlier. */
  boolean haveBegunBy(LocalDate day) {
    return all.stream().anyMatch(span -> span.isDated() && !span.first().isAfter(day));
  }

  boolean isInCurrentFile(LocalDate day) {
    return current.stream().anyMatch(span -> span.whole() && span.contains(day));
  }

  Optional<LocalDate> lastCurrentDay() {
    return lastDayOf(current);
  }

  Optional<LocalDate> lastDay() {
    return lastDayOf(all);
  }

  private static Optional<LocalDate> lastDayOf(List<Span> spans) {
    return spans.stream().filter(Span::isDated).map(Span::last).max(LocalDate::compareTo);
  }

  /** Payments are sealed on days that have no statement too, and some run must expect them. */
  private void noteSkippedDays() {
    LocalDate first =
        current.stream()
            .filter(Span::isDated)
            .map(Span::first)
            .min(LocalDate::compareTo)
            .orElse(Span.UNDATED);
    LocalDate from =
        all.stream()
            .filter(span -> span.isDated() && span.first().isBefore(first))
            .map(span -> span.last().plusDays(1))
            .max(LocalDate::compareTo)
            .orElse(first);
    if (!from.isBefore(first) || firstLacking(from, first.minusDays(1)).isEmpty()) {
      return;
    }
    if (!from.plusDays(Coverage.MOST_QUIET_DAYS).isBefore(first)) {
      unreported.add(Span.whole(from, first.minusDays(1)));
    } else if (gaps.isEmpty()) {
      gaps.add("no statement covers the days from %s to %s".formatted(from, first.minusDays(1)));
    }
  }

  private void join(int place, NavigableMap<LocalDate, LocalDate> unbridged) {
    Span span = all.get(place);
    Span before = before(place).orElse(null);
    if (before == null || span.opening().isEmpty()) {
      return;
    }
    LocalDate from = before.last().plusDays(1);
    boolean daysBetween = from.isBefore(span.first());
    if (daysBetween && firstLacking(unbridged, from, span.first().minusDays(1)).isEmpty()) {
      return;
    }
    boolean numbered = before.number() > 0 && span.number() > 0;
    boolean isNew = current.contains(span) || current.contains(before);
    if (!opensWhereAnotherCloses(span, before.last())) {
      if (isNew) {
        gaps.add(
            "%s does not open with the balance that %s closes with"
                .formatted(span.describe(), before.describe()));
      }
    } else if (daysBetween && numbered && span.number() > before.number() + 1) {
      if (isNew) {
        gaps.add(
            "%s is number %s, and the last before it is number %s"
                .formatted(span.describe(), span.number(), before.number()));
      }
    } else if (daysBetween && (numbered || span.opening().get().signum() != 0)) {
      // An account that is swept every night has a balance of zero whatever was booked.
      Span bridge = Span.whole(from, span.first().minusDays(1));
      bridges.add(bridge);
      if (isNew) {
        unreported.add(bridge);
      }
    }
  }

  /** The account's last statement before this one, unless another reaches into its days. */
  private Optional<Span> before(int place) {
    Span span = all.get(place);
    Span last = null;
    for (int at = 0; at < all.size(); at++) {
      Span other = all.get(at);
      if (!other.account().equals(span.account()) || other.isDated() != span.isDated()) {
        continue;
      }
      boolean startsEarlier = other.first().isBefore(span.first());
      if (startsEarlier && !other.last().isBefore(span.first())) {
        return Optional.empty();
      }
      boolean earlierThatDay =
          at < place
              && at >= all.size() - current.size()
              && other.last().equals(span.first())
              && !same(span.closing(), other.opening());
      if ((startsEarlier || earlierThatDay)
          && other.closing().isPresent()
          && (last == null || !other.last().isBefore(last.last()))) {
        last = other;
      }
    }
    return Optional.ofNullable(last);
  }

  /** A day may have several statements, in any order. */
  private boolean opensWhereAnotherCloses(Span span, LocalDate from) {
    return all.stream()
        .filter(other -> !other.equals(span) && other.account().equals(span.account()))
        .filter(other -> !other.last().isBefore(from) && !other.last().isAfter(span.first()))
        .anyMatch(other -> same(other.closing(), span.opening()));
  }

  private static boolean same(Optional<BigDecimal> one, Optional<BigDecimal> other) {
    return one.isPresent() && other.isPresent() && one.get().compareTo(other.get()) == 0;
  }

  private static Optional<LocalDate> firstLacking(
      NavigableMap<LocalDate, LocalDate> runs, LocalDate from, LocalDate to) {
    Map.Entry<LocalDate, LocalDate> run = runs.floorEntry(from);
    boolean inRun = run != null && !run.getValue().isBefore(from);
    return Optional.of(run != null && inRun ? run.getValue().plusDays(1) : from)
        .filter(day -> !day.isAfter(to));
  }

  private static NavigableMap<LocalDate, LocalDate> runs(Stream<Span> spans) {
    var runs = new TreeMap<LocalDate, LocalDate>();
    for (Span span : spans.filter(Span::whole).sorted(Comparator.comparing(Span::first)).toList()) {
      Map.Entry<LocalDate, LocalDate> run = runs.lastEntry();
      if (run == null || run.getValue().plusDays(1).isBefore(span.first())) {
        runs.put(span.first(), span.last());
      } else if (span.last().isAfter(run.getValue())) {
        runs.put(run.getKey(), span.last());
      }
    }
    return runs;
  }
}
