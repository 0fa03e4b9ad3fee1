package org.tallyway.reconcile;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.TemporalAdjusters;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * The debits that a bank has yet to book. Each may be its second try at a payment that came back.
 * One counts until its account has a statement of a later weekday, which has it if it is booked.
 */
final class PendingDebits {
  /** By a reference, an account's end or an amount. */
  private final Map<String, List<Booking>> inHand = new HashMap<>();

  private BiPredicate<String, Booking> wasPending = (_, _) -> false;

  void add(String name, Booking line) {
    inHand.computeIfAbsent(name, _ -> new ArrayList<>()).add(line.withAccount(""));
  }

  void addUnreferenced(Booking line) {
    String end = Strays.endOf(line.account());
    add(end.isEmpty() ? byAmount(line.amountMinor()) : byAccount(end), line);
  }

  /** Keeps those in hand, and brings in the earlier ones. Call it after the last {@link #add}. */
  void recall(StatementMemory memory, Statements statements) {
    LocalDate ofFile = lastDay(statements.all().filter(statements::isInHand));
    // A file with no date may be some days newer than all others.
    LocalDate ofUndated = lastDay(statements.all()).plusDays(Coverage.MOST_QUIET_DAYS);
    inHand.forEach(
        (name, lines) -> {
          var days = new TreeMap<>(memory.pendingAfter(name));
          for (Booking line : lines) {
            LocalDate day = line.day().filter(ofFile::isBefore).orElse(ofFile);
            days.merge(
                statements.of(line).span().account(),
                day.equals(LocalDate.MIN) ? ofUndated : day,
                BinaryOperator.maxBy(LocalDate::compareTo));
          }
          memory.keepPending(name, days);
        });
    wasPending =
        (name, credit) ->
            memory.pendingAfter(name).entrySet().stream()
                .anyMatch(
                    debit ->
                        // The debit's statement may name no account.
                        !Stream.of(debit.getKey(), statements.of(credit).span().account())
                            .allMatch(
                                account -> isListedPast(debit.getValue(), account, statements)));
  }

  /** Whether one may send the payment again, after this credit. */
  boolean mayFollow(Booking credit, Strays.Payment payment) {
    return Stream.of(
            payment.reference(),
            byAccount(Strays.endOf(payment.account())),
            byAmount(payment.amountMinor()),
            byAmount(credit.amountMinor()))
        .anyMatch(name -> inHand.containsKey(name) || wasPending.test(name, credit));
  }

  private static boolean isListedPast(LocalDate day, String account, Statements statements) {
    boolean beforeWeekend = day.getDayOfWeek().compareTo(DayOfWeek.FRIDAY) >= 0;
    LocalDate next =
        beforeWeekend ? day.with(TemporalAdjusters.next(DayOfWeek.MONDAY)) : day.plusDays(1);
    OwnAccount own = OwnAccount.of(account);
    return statements
        .all()
        .map(Statement::span)
        .anyMatch(its -> its.whole() && !its.last().isBefore(next) && its.own().mayBe(own));
  }

  private static LocalDate lastDay(Stream<Statement> statements) {
    Optional<LocalDate> last =
        statements
            .map(Statement::span)
            .filter(Span::isDated)
            .map(Span::last)
            .max(LocalDate::compareTo);
    return last.orElse(LocalDate.MIN);
  }

  private static String byAccount(String end) {
    return "account " + end;
  }

  private static String byAmount(long minor) {
    return "amount " + minor;
  }
}
