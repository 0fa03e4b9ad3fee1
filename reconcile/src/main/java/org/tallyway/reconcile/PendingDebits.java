package org.tallyway.reconcile;

import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * The debits that a bank has yet to book. Each may be its second try at a payment that came back.
 * One counts until its account has a statement of a later day, which has it if it is booked.
 */
final class PendingDebits {
  /** The last day on which each was dated, by a reference, an account's end or an amount. */
  private final Map<String, LocalDate> inHand = new HashMap<>();

  private BiPredicate<String, Booking> wasPending = (_, _) -> false;

  void add(String reference, Booking line) {
    inHand.merge(
        reference, line.day().orElse(LocalDate.MIN), BinaryOperator.maxBy(LocalDate::compareTo));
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
        (name, own) -> {
          LocalDate day = own.isAfter(ofFile) ? own : ofFile;
          memory.keepPending(name, day.equals(LocalDate.MIN) ? ofUndated : day);
        });
    wasPending =
        (name, credit) ->
            memory
                .pendingAfter(name)
                .filter(day -> !isListedPast(day, statements.of(credit).span().own(), statements))
                .isPresent();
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

  private static boolean isListedPast(LocalDate day, OwnAccount own, Statements statements) {
    return statements
        .all()
        .map(Statement::span)
        .anyMatch(its -> its.whole() && its.last().isAfter(day) && its.own().mayBe(own));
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
