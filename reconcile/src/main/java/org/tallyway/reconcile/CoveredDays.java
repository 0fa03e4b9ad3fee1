package org.tallyway.reconcile;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The days that a bank's statements cover, account by account. */
final class CoveredDays {
  /** An account with no statement for longer than a month is taken to be out of use. */
  private static final int MOST_IDLE_DAYS = 35;

  /** Days for which a statement is lacking, by the first of them. */
  record Gap(LocalDate day, String shown) {
    static Gap of(Span days) {
      return new Gap(
          days.first(),
          "no statement covers the days from %s to %s".formatted(days.first(), days.last()));
    }
  }

  private final List<Span> current;

  /** The earlier readings, and then the current file's statements in its order. */
  private final List<Span> all;

  /** The identities of the spans whose lines are remembered with their origins. */
  private final Set<String> withOrigins;

  private final Set<String> withPayments;
  private final List<String> accounts;
  private final Map<String, AccountDays> byAccount = new HashMap<>();
  private final List<Span> unreported = new ArrayList<>();
  private final List<String> gaps = new ArrayList<>();

  CoveredDays(List<Span> remembered, List<Span> current, Statements statements) {
    this.current = current;
    Set<String> again = current.stream().map(Span::identity).collect(Collectors.toSet());
    all =
        Stream.concat(
                remembered.stream().filter(span -> !again.contains(span.identity())),
                current.stream())
            .toList();
    withOrigins =
        statements
            .all()
            .filter(its -> its.span().whole())
            .map(its -> its.span().identity())
            .collect(Collectors.toSet());
    withPayments =
        statements
            .all()
            .filter(its -> !its.samples().isEmpty())
            .map(its -> its.span().account())
            .collect(Collectors.toSet());
    accounts = all.stream().map(Span::account).distinct().toList();
    current.stream().map(Span::account).distinct().forEach(this::noteBreaks);
  }

  /** Takes a {@link Span#account}. */
  AccountDays of(String account) {
    return byAccount.computeIfAbsent(
        account, _ -> new AccountDays(account, all, withOrigins, withPayments));
  }

  /** Where money moved, or a statement is lacking, just before or after one of the current ones. */
  List<String> gaps() {
    return gaps;
  }

  /** The gaps that no current statement touches. */
  Stream<Gap> earlierGaps() {
    return accounts.stream()
        .map(this::of)
        .flatMap(CoveredDays::gapsOf)
        .distinct()
        .filter(gap -> !gaps.contains(gap.shown()));
  }

  private static Stream<Gap> gapsOf(AccountDays account) {
    return Stream.concat(
        account.joints().stream()
            .filter(joint -> !joint.gap().isEmpty())
            .map(joint -> new Gap(joint.days().first(), joint.gap())),
        account
            .skipped()
            .filter(days -> !mayBeQuiet(days))
            .filter(days -> account.firstGap(days.first(), days.last()).isEmpty())
            .map(Gap::of));
  }

  private static boolean mayBeQuiet(Span days) {
    return days.first().plusDays(Coverage.MOST_QUIET_DAYS).isAfter(days.last());
  }

  /** Whether any account is known to lack a statement of these days. */
  boolean haveGapWithin(LocalDate from, LocalDate to) {
    return accounts.stream().anyMatch(account -> of(account).firstGap(from, to).isPresent());
  }

  /** The days beside the current statements that have none, and whose payments they answer for. */
  List<Span> withoutStatements() {
    return unreported;
  }

  /** The first of these days that is not covered for some account from which payments leave. */
  Optional<LocalDate> firstLacking(LocalDate from, LocalDate to) {
    Span lately = Span.whole(from.minusDays(MOST_IDLE_DAYS), to);
    List<String> inUse =
        accounts.stream().filter(account -> of(account).reachInto(lately)).toList();
    List<String> paying = inUse.stream().filter(withPayments::contains).toList();
    return inUse.isEmpty()
        ? Optional.of(from)
        : (paying.isEmpty() ? inUse : paying)
            .stream()
                .flatMap(account -> of(account).firstLacking(from, to).stream())
                .min(LocalDate::compareTo);
  }

  /** Whether some statement begins on that day or earlier. */
  boolean haveBegunBy(LocalDate day) {
    return all.stream().anyMatch(span -> span.isDated() && !span.first().isAfter(day));
  }

  /** The statements from a day on that have a debit with no reference. */
  Stream<Span> withStraysSince(LocalDate day) {
    return all.stream().filter(span -> span.hasStrays() && !span.last().isBefore(day));
  }

  /** Whether some account's statements cover a day. */
  boolean include(LocalDate day) {
    return accounts.stream().anyMatch(account -> of(account).include(day));
  }

  /** Whether a statement is new, and goes on from another of its first day. */
  boolean areContinuedBy(Span next) {
    return all.stream().anyMatch(span -> span.last().equals(next.first()) && span.leadsTo(next))
        && all.stream().noneMatch(span -> span.identity().equals(next.identity()));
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

  private void noteBreaks(String account) {
    int known = gaps.size();
    for (AccountDays.Joint joint : of(account).joints()) {
      if (current.contains(joint.before()) || current.contains(joint.after())) {
        if (joint.gap().isEmpty()) {
          unreported.add(joint.days());
        } else {
          gaps.add(joint.gap());
        }
      }
    }
    noteSkippedDays(account, gaps.size() > known);
  }

  /** Payments are sealed on days that have no statement too, and some run must expect them. */
  private void noteSkippedDays(String account, boolean hasGap) {
    LocalDate first =
        current.stream()
            .filter(span -> span.isDated() && span.account().equals(account))
            .map(Span::first)
            .min(LocalDate::compareTo)
            .orElse(Span.UNDATED);
    Optional<Span> skipped = of(account).skippedBefore(first);
    if (skipped.filter(CoveredDays::mayBeQuiet).isPresent()) {
      unreported.add(skipped.orElseThrow());
    } else if (!hasGap) {
      skipped.ifPresent(days -> gaps.add(Gap.of(days).shown()));
    }
  }
}
