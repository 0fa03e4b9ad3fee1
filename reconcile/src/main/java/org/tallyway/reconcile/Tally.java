package org.tallyway.reconcile;

import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One payment's bookings, worked out from all the lines that statements have shown for it. The
 * order in which those were read counts only between two listings that end on the same day.
 */
final class Tally {
  /**
   * The flow that counts where lines disagree. Doubt outweighs a code, and a code outweighs none.
   */
  private static final List<Booking.Flow> BY_WEIGHT =
      List.of(
          Booking.Flow.ELSEWHERE,
          Booking.Flow.UNSURE,
          Booking.Flow.OUT,
          Booking.Flow.DOUBTED,
          Booking.Flow.UNDELIVERABLE,
          Booking.Flow.RETURNED,
          Booking.Flow.IN,
          Booking.Flow.NO_MINUS);

  /** One booking, with each line that shows it. */
  static final class Booked {
    /** The weightiest statement's comes first. */
    private final List<Booking> lines = new ArrayList<>();

    private boolean mayBeCopy;
    private boolean withdrawn;
    private boolean onlyInTables;

    /** It is only advised, and its day's statement has fewer such bookings than the advices. */
    private boolean surplus;

    /** What its lines say together. */
    Booking booking() {
      Booking weightiest =
          Collections.min(lines, Comparator.comparingInt(its -> BY_WEIGHT.indexOf(its.flow())));
      return lines.getFirst().as(weightiest.movement(), weightiest.flow());
    }

    List<Booking> lines() {
      return lines;
    }

    boolean isOn(long statement) {
      return lines.stream().anyMatch(line -> line.origin().statement() == statement);
    }

    /** Whether a later listing of its day lacks it. */
    boolean isWithdrawn() {
      return withdrawn;
    }

    /** Whether it stands, and is none of the others. */
    boolean isSure() {
      return !mayBeCopy && !withdrawn;
    }

    /** An export shows how things stood, and the next may date a row anew or call it failed. */
    boolean isReplaced() {
      return surplus || (withdrawn && onlyInTables);
    }
  }

  private final Statements statements;
  private final List<Booked> all = new ArrayList<>();

  Tally(List<Booking> lines, Statements statements) {
    this.statements = statements;
    Comparator<Statement> weightiestFirst =
        Comparator.comparing(Statement::form)
            .thenComparingLong(
                its -> its.span().first().toEpochDay() - its.span().last().toEpochDay())
            .thenComparing(its -> its.span().first())
            .thenComparingLong(Statement::id);
    lines.stream()
        .filter(line -> line.movement() != Booking.Movement.FEE)
        .collect(
            Collectors.groupingBy(
                statements::of, () -> new TreeMap<>(weightiestFirst), Collectors.toList()))
        .values()
        .forEach(this::addStatement);
    joinThoseWithACommonLine();
    List.copyOf(all).forEach(this::countAgainstStatement);
    for (Booked booked : all) {
      booked.lines.removeAll(booked.lines.stream().filter(its -> isMended(its, booked)).toList());
      booked.withdrawn = booked.surplus || isLeftOut(booked.lines);
      booked.onlyInTables =
          booked.lines.stream().allMatch(its -> statements.of(its).form() == Statement.Form.TABLE);
    }
    // What may only be a copy of a row that has been replaced is the booking itself.
    for (Booked booked : all) {
      booked.mayBeCopy =
          all.stream()
              .takeWhile(earlier -> !earlier.equals(booked))
              .anyMatch(
                  earlier ->
                      !earlier.isReplaced()
                          && likeness(booked.lines.getFirst(), earlier) != Likeness.DIFFERENT
                          && booked.lines.stream()
                              .noneMatch(line -> earlier.isOn(line.origin().statement())));
    }
  }

  List<Booked> all() {
    return all;
  }

  /** Those that the bank may have made, the most that can be counted. */
  Stream<Booked> counted() {
    return all.stream().filter(booked -> !booked.isReplaced());
  }

  /**
   * The advices that pass for a listed line of another name, though the next statement could still
   * book them.
   */
  Stream<Booking> mayYetBeBooked() {
    return all.stream()
        .flatMap(
            booked -> booked.lines.stream().filter(its -> mayFollow(booked.lines.getFirst(), its)));
  }

  private boolean mayFollow(Booking listed, Booking advice) {
    return statements.of(advice).isAdvice()
        && statements.of(listed).form() == Statement.Form.STATEMENT
        && !advice.origin().hasNameOf(listed.origin())
        && advice
            .day()
            .filter(day -> !statements.runOnPast(statements.of(listed), day))
            .isPresent();
  }

  /** Whether no listing of a whole day has any of its lines. */
  boolean isOnlyAdvised() {
    return !all.isEmpty()
        && all.stream()
            .flatMap(booked -> booked.lines.stream())
            .map(statements::of)
            .allMatch(its -> its.isAdvice() && !its.span().whole());
  }

  private void addStatement(List<Booking> lines) {
    var left = new ArrayList<>(lines);
    for (Likeness wanted : List.of(Likeness.SAME_NAME, Likeness.SAME_DAY, Likeness.BOOKED_LATER)) {
      left.removeIf(
          line ->
              all.stream()
                  .filter(booked -> likeness(line, booked) == wanted)
                  .min(Comparator.comparingLong(booked -> distance(line, booked)))
                  .map(booked -> booked.lines.add(line))
                  .isPresent());
    }
    for (Booking line : left) {
      var booked = new Booked();
      booked.lines.add(line);
      all.add(booked);
    }
  }

  /** Of two bookings that are as many days from an advice, the later is nearer. */
  private static long distance(Booking line, Booked booked) {
    long days =
        line.day()
            .flatMap(
                day -> booked.lines.getFirst().day().map(its -> ChronoUnit.DAYS.between(day, its)))
            .orElse(0L);
    return days < 0 ? 1 - 2 * days : 2 * days;
  }

  private Likeness likeness(Booking line, Booked booked) {
    List<Likeness> each =
        booked.lines.stream().map(its -> Likeness.of(line, its, statements)).toList();
    return each.contains(Likeness.DIFFERENT) ? Likeness.DIFFERENT : Collections.min(each);
  }

  private boolean isLeftOut(List<Booking> lines) {
    Booking first = lines.getFirst();
    return first.day().stream()
        .flatMap(day -> statements.covering(day).stream())
        .filter(later -> lines.stream().allMatch(line -> statements.supersedes(later, line)))
        .anyMatch(later -> !mayShow(later, first));
  }

  /** Whether a statement moves that money on that day, if perhaps in another booking. */
  private boolean mayShow(Statement statement, Booking line) {
    return all.stream()
        .flatMap(booked -> booked.lines.stream())
        .anyMatch(
            its ->
                its.origin().statement() == statement.id()
                    && its.movesSameMoneyAs(line)
                    && its.day().equals(line.day()));
  }

  /**
   * A bank may advise one booking twice, and its camt.053 says how many there were. An advice too
   * many may yet be booked on the next day, so it stops all writing until that day is read.
   */
  private void countAgainstStatement(Booked advised) {
    Booking advice = advised.booking();
    LocalDate day = advice.day().orElse(null);
    if (day == null
        || advice.flow() == Booking.Flow.ELSEWHERE
        || !advised.lines.stream().allMatch(line -> statements.of(line).isAdvice())) {
      return;
    }
    for (Booked listed : List.copyOf(all)) {
      if (!mayBeAdvisedAgainAs(listed, advised)) {
        continue;
      }
      Statement listing = statements.of(listed.lines.getFirst());
      boolean hasItsHour = listing.namesTheHourOf(advice);
      // A camt that names no period may be its first day's second.
      boolean hasDaysStart =
          listing.hours().isPresent()
              || listing.span().first().isBefore(day)
              || statements.joinTheEveOf(listing);
      if (hasDaysStart && statements.runOnPast(listing, day)) {
        listed.lines.addAll(advised.lines);
        all.remove(advised);
        return;
      }
      advised.surplus |=
          advice.isCredit() || (hasItsHour && !isAdvisedAtAnotherTime(listed, advice));
    }
  }

  private boolean mayBeAdvisedAgainAs(Booked listed, Booked advised) {
    Booking entry = listed.lines.getFirst();
    Statement listing = statements.of(entry);
    return listing.form() == Statement.Form.STATEMENT
        && advised.lines.stream()
            .allMatch(
                line ->
                    line.movesSameMoneyAs(entry)
                        && line.day().equals(entry.day())
                        && statements.relists(listing, line)
                        && !listed.isOn(line.origin().statement()));
  }

  private boolean isAdvisedAtAnotherTime(Booked booked, Booking advice) {
    return booked.lines.stream()
        .anyMatch(
            line ->
                statements.of(line).isAdvice() && (line.isBefore(advice) || advice.isBefore(line)));
  }

  /** A later listing of its own kind may mend a line's account. A sum shows none. */
  private boolean isMended(Booking line, Booked booked) {
    return line.flow() == Booking.Flow.ELSEWHERE
        && booked.lines.stream()
            .map(statements::of)
            .anyMatch(
                later ->
                    later.form() == statements.of(line).form()
                        && statements.supersedes(later, line));
  }

  /** Two lines that may be one booking are so, once a third line can only be both. */
  private void joinThoseWithACommonLine() {
    for (Booked booked : List.copyOf(all)) {
      all.stream()
          .takeWhile(earlier -> !earlier.equals(booked))
          .filter(
              earlier ->
                  booked.lines.stream()
                      .allMatch(
                          line ->
                              statements.of(line).form() == Statement.Form.TABLE
                                  && likeness(line, earlier) == Likeness.SAME_DAY))
          .filter(
              earlier -> earlier.lines.stream().anyMatch(line -> listsBoth(line, earlier, booked)))
          .findFirst()
          .ifPresent(
              earlier -> {
                earlier.lines.addAll(booked.lines);
                all.remove(booked);
              });
    }
  }

  private boolean listsBoth(Booking common, Booked one, Booked other) {
    return Stream.concat(one.lines.stream(), other.lines.stream())
        .allMatch(
            line ->
                line.equals(common)
                    || (statements.relists(statements.of(common), line)
                        && Likeness.of(common, line, statements) != Likeness.UNSURE));
  }
}
