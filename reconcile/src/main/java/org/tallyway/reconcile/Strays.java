package org.tallyway.reconcile;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.protocol.wire.InvalidException;

/**
 * The lines that cannot be given to one payment. A debit among them may repeat a payment or take
 * back its return, and a credit may be its return. Of an account they keep only the end, which is
 * the same whether it is written whole, bare, padded or masked.
 */
final class Strays {
  static final int MAX_IN_STATEMENT = 10_000;
  private static final int END_CHARS = 4;

  /** Stands for an account that may be the bank's own, through which it passes what it undoes. */
  private static final String SUSPENSE = "suspense";

  private static final Booking ANY_LINE =
      Booking.unreadable(0, "", new InvalidException("unreadable"));

  /**
   * What a stray line is compared with.
   *
   * @param since the first day on which it can have been booked
   * @param debits the lines that show it leaving
   */
  record Payment(
      String reference, String account, long amountMinor, LocalDate since, List<Booking> debits) {}

  private final Books books;
  private final Map<Long, List<Booking>> inHand = new HashMap<>();
  private final Map<String, Set<String>> files = new HashMap<>();
  private final Map<LocalDate, Map<String, List<Booking>>> byAccountSince = new HashMap<>();
  private final PendingDebits pending = new PendingDebits();
  private Function<LocalDate, Stream<Booking>> earlier = _ -> Stream.empty();

  Strays(Books books) {
    this.books = books;
  }

  /** Takes a line of the file in hand. Plain funding is no payment's, whatever its amount. */
  void add(Booking line) {
    boolean plainCredit = line.movement() == Booking.Movement.CREDIT;
    if (plainCredit && line.account().isEmpty() && BankWords.tellOfReturn(line.text())) {
      keep(line.as(Booking.Movement.RETURN, line.flow()));
    } else if (!plainCredit
        || !line.account().isEmpty()
        || line.namesFile()
        || line.flow() == Booking.Flow.DOUBTED) {
      keep(line);
    }
    if (line.movement() != Booking.Movement.RETURN
        && !line.account().isEmpty()
        && BankWords.tellOfReturn(line.text())) {
      keep(line.doubted().withAccount("")); // The account may be the bank's own.
    }
  }

  PendingDebits pending() {
    return pending;
  }

  /** Brings in the other statements' lines. Call it after the last {@link #add}. */
  void recall(StatementMemory memory, Statements statements) {
    pending.recall(memory, statements);
    earlier =
        since ->
            statements
                .all()
                .filter(its -> !statements.isInHand(its))
                .filter(its -> !its.span().isDated() || !its.span().last().isBefore(since))
                .flatMap(
                    its ->
                        memory.straysOf(its).stream()
                            .filter(line -> its.span().isDated() || line.day().isPresent())
                            .filter(line -> !isCleared(line, its, memory, statements)));
  }

  /** What is to be remembered with a statement in hand. */
  List<Booking> of(Statement statement) {
    return Stream.of(statement.id(), Origin.UNKNOWN.statement())
        .flatMap(id -> inHand.getOrDefault(id, List.of()).stream())
        .toList();
  }

  boolean haveADebit() {
    return inHand.values().stream().flatMap(List::stream).anyMatch(Strays::mayBeDebit);
  }

  /**
   * Whether the payee may have the money in spite of a credit. A larger debit may be a batch with a
   * repeat in it, which matters unless the credit's reason would stop both transfers.
   */
  boolean castDoubtOn(Booking credit, Payment payment) {
    boolean mayBeRepeat = credit.flow() != Booking.Flow.UNDELIVERABLE;
    return pending.mayFollow(credit, payment)
        || near(payment)
            .filter(Strays::mayBeDebit)
            .anyMatch(
                debit ->
                    mayBeOf(payment, debit)
                        || !debit.account().isEmpty()
                        || debit.amountMinor() == credit.amountMinor()
                        || (debit.amountMinor() > credit.amountMinor()
                            && (mayBeRepeat
                                || debit.cameBack()
                                || mayHoldFirstTry(debit, payment))));
  }

  /** A line that may be a second debit of the payment, or its return. */
  Optional<Booking> thatMayBeOf(Payment payment) {
    return near(payment)
        .filter(line -> mayBeOf(payment, line) || line.movement() == Booking.Movement.RETURN)
        .findFirst();
  }

  private boolean mayBeOf(Payment payment, Booking line) {
    if (!line.fault().isEmpty()
        || (line.cameBack() && !line.account().isEmpty())
        || namesFileOf(payment, line)) {
      return true;
    }
    return line.isFor(payment.amountMinor())
        && (mayBeDebit(line) || line.flow() == Booking.Flow.DOUBTED);
  }

  private boolean namesFileOf(Payment payment, Booking line) {
    String file = Mentions.fileIn(line.file());
    return (line.namesFile()
            && payment.debits().stream().anyMatch(its -> its.file().equals(line.file())))
        || (!file.isEmpty()
            && files
                .computeIfAbsent(file, _ -> Set.copyOf(books.referencesIn(file)))
                .contains(payment.reference()));
  }

  /** If so, the debit in sight is a second try, which the bank may have mended. */
  private static boolean mayHoldFirstTry(Booking sum, Payment payment) {
    return !sum.file().isEmpty() && payment.debits().stream().anyMatch(sum::isBefore);
  }

  private Stream<Booking> near(Payment payment) {
    Map<String, List<Booking>> byAccount =
        byAccountSince.computeIfAbsent(
            payment.since(),
            since ->
                Stream.concat(inHand.values().stream().flatMap(List::stream), earlier.apply(since))
                    .filter(line -> line.day().filter(since::isAfter).isEmpty())
                    .flatMap(Strays::underEachAccount)
                    .collect(Collectors.groupingBy(Booking::account)));
    return Stream.concat(
        Stream.of(endOf(payment.account()), "")
            .flatMap(end -> byAccount.getOrDefault(end, List.of()).stream()),
        byAccount.getOrDefault(SUSPENSE, List.of()).stream().map(line -> line.withAccount("")));
  }

  private static Stream<Booking> underEachAccount(Booking line) {
    boolean undoes =
        line.movement() == Booking.Movement.RETURN || (line.cameBack() && line.namesFile());
    return undoes && !line.account().isEmpty()
        ? Stream.of(line, line.withAccount(SUSPENSE))
        : Stream.of(line);
  }

  private void keep(Booking line) {
    List<Booking> lines = inHand.computeIfAbsent(line.origin().statement(), _ -> new ArrayList<>());
    // A file comes back from whichever account the bank parked it in.
    String account =
        line.cameBack() && !Mentions.fileIn(line.file()).isEmpty() ? "" : endOf(line.account());
    if (lines.size() <= MAX_IN_STATEMENT) {
      boolean known = line.fault().isEmpty() && lines.size() < MAX_IN_STATEMENT;
      lines.add(known ? line.withAccount(account) : ANY_LINE);
    }
  }

  /** Whether a later reading has explained a sum, or has listed the days of an unreadable line. */
  private static boolean isCleared(
      Booking line, Statement its, StatementMemory memory, Statements statements) {
    if (line.fault().isEmpty()) {
      return line.isSum() && !memory.transfersIn(line).isEmpty();
    }
    Span span = its.span();
    return span.first()
        .datesUntil(span.last().plusDays(1))
        .allMatch(
            day ->
                statements.covering(day).stream()
                    .anyMatch(other -> other.span().own().is(span.own())));
  }

  private static boolean mayBeDebit(Booking line) {
    return line.flow() == Booking.Flow.OUT
        || (line.flow() == Booking.Flow.UNSURE && line.movement() != Booking.Movement.CREDIT);
  }

  /** Empty if it may be any account. */
  static String endOf(String account) {
    String padded =
        "0".repeat(END_CHARS) + PayeeAccounts.numberOf(account).toUpperCase(Locale.ROOT);
    String end = padded.substring(padded.length() - END_CHARS);
    return account.isEmpty() || (end.contains("X") && padded.contains("XXX")) ? "" : end;
  }
}
