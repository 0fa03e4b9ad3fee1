package org.tallyway.reconcile;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The days that one account's statements cover: their own, and those between two statements of
 * which the second opens where the first closed. A statement that does not name its account lends
 * its days to each that it may be of.
 */
final class AccountDays {
  /**
   * What lies between two statements.
   *
   * @param gap what shows that another is lacking; empty if nothing was booked
   */
  record Joint(Span before, Span after, String gap) {
    boolean hasDaysBetween() {
      return before.last().plusDays(1).isBefore(after.first());
    }

    /** With no day between them, the lacking statement is of one of their own. */
    Span days() {
      int step = hasDaysBetween() ? 1 : 0;
      return Span.whole(before.last().plusDays(step), after.first().minusDays(step));
    }
  }

  private final List<Span> own;
  private final List<Span> possible;
  private final List<Joint> joints = new ArrayList<>();
  private final DayRuns covered;
  private final DayRuns withNoStrays;
  private final DayRuns proven;

  /**
   * @param withOrigins the identities of the spans that can prove anything
   * @param withPayments the accounts that have shown a payment
   */
  AccountDays(String account, List<Span> all, Set<String> withOrigins, Set<String> withPayments) {
    OwnAccount named = OwnAccount.of(account);
    own = all.stream().filter(span -> span.account().equals(account)).toList();
    possible = all.stream().filter(span -> span.own().mayBe(named)).toList();
    boolean isAlone =
        all.stream()
                .map(span -> span.own().name())
                .filter(name -> !name.isEmpty())
                .distinct()
                .count()
            <= 1;
    List<Span> likely =
        possible.stream()
            .filter(
                span ->
                    span.own().is(named)
                        || joinsOwn(span)
                        || (isAlone
                            && withPayments.contains(span.account())
                            && !contradictsOwn(span)))
            .toList();
    var unbridged =
        new DayRuns(
            Stream.concat(
                likely.stream(), possible.stream().filter(span -> span.opening().isEmpty())));
    for (int place = 0; place < own.size(); place++) {
      jointBefore(place)
          .filter(
              joint ->
                  !joint.hasDaysBetween()
                      || !unbridged.cover(joint.days().first(), joint.days().last()))
          .ifPresent(joints::add);
    }
    covered = bridged(possible.stream());
    withNoStrays = bridged(possible.stream().filter(span -> !span.hasStrays()));
    proven = bridged(likely.stream().filter(span -> withOrigins.contains(span.identity())));
  }

  List<Joint> joints() {
    return joints;
  }

  /** Each run of days between two statements that nothing covers. */
  Stream<Span> skipped() {
    return own.stream().map(Span::first).distinct().flatMap(day -> skippedBefore(day).stream());
  }

  Optional<Span> skippedBefore(LocalDate day) {
    return possible.stream()
        .filter(span -> span.isDated() && span.first().isBefore(day))
        .map(span -> span.last().plusDays(1))
        .max(LocalDate::compareTo)
        .filter(from -> from.isBefore(day) && firstLacking(from, day.minusDays(1)).isPresent())
        .map(from -> Span.whole(from, day.minusDays(1)));
  }

  boolean reachInto(Span days) {
    return own.stream().anyMatch(days::sharesADayWith) || include(days.last());
  }

  boolean include(LocalDate day) {
    return covered.cover(day, day);
  }

  /** The first of these days that is not covered, or that may have one more statement. */
  Optional<LocalDate> firstLacking(LocalDate from, LocalDate to) {
    return Stream.of(covered.firstLacking(from, to), firstGap(from, to))
        .flatMap(Optional::stream)
        .min(LocalDate::compareTo);
  }

  Optional<LocalDate> firstGap(LocalDate from, LocalDate to) {
    return joints.stream()
        .filter(joint -> !joint.gap().isEmpty())
        .map(Joint::days)
        .filter(Span.whole(from, to)::sharesADayWith)
        .map(days -> days.contains(from) ? from : days.first())
        .min(LocalDate::compareTo);
  }

  /** Whether a statement is lacking that may have bookings after those of a day. */
  boolean haveGapAfter(LocalDate day) {
    return joints.stream()
        .filter(joint -> !joint.gap().isEmpty())
        .anyMatch(
            joint -> joint.after().first().isAfter(day) || !joint.before().last().isBefore(day));
  }

  /** Whether these days are covered, and every debit on them bears a reference. */
  boolean showEveryDebit(LocalDate from, LocalDate to) {
    return withNoStrays.cover(from, to) && firstGap(from, to).isEmpty();
  }

  /** Whether these days are covered by statements that are shown to be this account's. */
  boolean areProven(LocalDate from, LocalDate to) {
    return proven.cover(from, to);
  }

  private DayRuns bridged(Stream<Span> spans) {
    return new DayRuns(
        Stream.concat(
            spans, joints.stream().filter(joint -> joint.gap().isEmpty()).map(Joint::days)));
  }

  private boolean joinsOwn(Span span) {
    return own.stream().anyMatch(its -> span.opensWhereCloses(its) || its.opensWhereCloses(span));
  }

  private Optional<Joint> jointBefore(int place) {
    Span span = own.get(place);
    Span before = span.opening().isEmpty() ? null : before(place).orElse(null);
    if (before != null && !opensWhereAnotherCloses(span, before.last())) {
      if (areOfTwoAccounts(span)) {
        return Optional.empty();
      }
      return Optional.of(
          new Joint(
              before,
              span,
              "%s does not open with the balance that %s closes with%s"
                  .formatted(
                      span.describe(),
                      before.describe(),
                      span.own().name().isEmpty()
                          ? ", unless they are of two accounts, which they do not name"
                          : "")));
    }
    Optional<Joint> skipped = skippedNumber(span);
    if (before == null || skipped.isPresent()) {
      return skipped;
    }
    // An account that is swept every night has a balance of zero whatever was booked.
    boolean carriesOver =
        (before.number() > 0 && span.number() > 0) || span.opening().orElseThrow().signum() != 0;
    return Optional.of(new Joint(before, span, ""))
        .filter(joint -> carriesOver && joint.hasDaysBetween());
  }

  /** Statements that name no account are of two if the balances of one run on past the other. */
  private boolean areOfTwoAccounts(Span span) {
    if (!span.own().name().isEmpty()) {
      return false;
    }
    List<Span> looseEnds =
        own.stream()
            .filter(its -> !its.equals(span) && its.closing().isPresent())
            .filter(its -> !its.last().isAfter(span.first()))
            .filter(its -> own.stream().noneMatch(next -> !next.equals(span) && runsOn(its, next)))
            .toList();
    return looseEnds.isEmpty() || looseEnds.stream().anyMatch(its -> runsOn(its, span));
  }

  /** Any swept account has a balance of zero. */
  private static boolean runsOn(Span span, Span next) {
    return !span.equals(next) && span.leadsTo(next) && next.opening().orElseThrow().signum() != 0;
  }

  /** Whether its balances show that a statement which names no account is another's. */
  private boolean contradictsOwn(Span span) {
    return own.stream().anyMatch(its -> breaksOff(its, span) || breaksOff(span, its));
  }

  private static boolean breaksOff(Span span, Span next) {
    return span.last().plusDays(1).equals(next.first())
        && span.closing().isPresent()
        && next.opening().isPresent()
        && !next.opensWhereCloses(span);
  }

  /** Numbers may start again, and daily and weekly statements may each have their own. */
  private Optional<Joint> skippedNumber(Span span) {
    if (span.number() == 0) {
      return Optional.empty();
    }
    List<Span> earlier =
        own.stream()
            .filter(other -> other.number() > 0 && other.isDated() == span.isDated())
            .filter(
                other ->
                    other.last().isBefore(span.first())
                        || (other.last().equals(span.first()) && other.number() < span.number()))
            .toList();
    return earlier.stream()
        .max(Comparator.comparing(Span::last).thenComparingLong(Span::number))
        .filter(last -> last.number() + 1 < span.number())
        .filter(
            last ->
                own.stream()
                    .noneMatch(
                        other ->
                            other.number() + 1 == span.number()
                                && !other.last().isBefore(last.first())
                                && !other.first().isAfter(span.last())))
        .map(
            last ->
                new Joint(
                    last,
                    span,
                    "%s is number %s, and the last before it is number %s"
                        .formatted(span.describe(), span.number(), last.number())));
  }

  /** The last statement before this one, unless another reaches into its days. */
  private Optional<Span> before(int place) {
    Span span = own.get(place);
    List<Span> earlier =
        own.stream()
            .filter(other -> other.isDated() && other.first().isBefore(span.first()))
            .toList();
    if (earlier.stream().anyMatch(span::sharesADayWith)) {
      return Optional.empty();
    }
    // Of the statements of the very first day, only one may follow no other.
    return earlier.stream()
        .filter(other -> other.closing().isPresent())
        .max(Comparator.comparing(Span::last))
        .or(
            () ->
                own.subList(0, place).stream()
                    .filter(
                        other ->
                            other.last().equals(span.first()) && other.opensOtherwiseThan(span))
                    .filter(other -> !opensWhereAnotherCloses(other, other.first()))
                    .findFirst());
  }

  /** A day may have several statements, in any order. */
  private boolean opensWhereAnotherCloses(Span span, LocalDate from) {
    return own.stream()
        .filter(other -> !other.last().isBefore(from) && !other.last().isAfter(span.first()))
        .anyMatch(other -> !other.equals(span) && span.opensWhereCloses(other));
  }
}
