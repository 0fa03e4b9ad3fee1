package org.tallyway.reconcile;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.reconcile.TableLayout.Meaning;
import org.tallyway.reconcile.TableLayout.Role;

/**
 * Holds a table to its rows of balances and totals, in minor units. A label alone passes no row
 * that may be a debit, since a firm may be called Total, and a wallet Balance.
 */
final class BalanceRows {
  private record Sum(BigDecimal in, BigDecimal out) {
    static final Sum NONE = new Sum(BigDecimal.ZERO, BigDecimal.ZERO);

    Sum plus(BigDecimal signed) {
      return signed.signum() > 0 ? new Sum(in.add(signed), out) : new Sum(in, out.subtract(signed));
    }

    boolean is(BigDecimal total) {
      return Stream.of(in, out, in.subtract(out).abs())
          .anyMatch(sum -> sum.compareTo(total.abs()) == 0);
    }
  }

  private final TableRow usual;
  private final Map<String, BalanceChain> chains = new TreeMap<>();
  private final Map<String, Sum> byCurrency = new HashMap<>();
  private final List<TableRow> unprovenTotals = new ArrayList<>();
  private final List<TableRow> unprovenBalances = new ArrayList<>();
  private final TreeSet<LocalDate> bookingDays = new TreeSet<>();
  private final TreeSet<LocalDate> balanceDays = new TreeSet<>();
  private Sum all = Sum.NONE;
  private Sum sinceTotal = Sum.NONE;

  /** Of the rows that are not booked, or are another bank's. A total may count them. */
  private BigDecimal passedOver = BigDecimal.ZERO;

  /** Whether some row may have changed the balance by another amount than its own. */
  private boolean stepsAreUnsure;

  private boolean someRowIsUnreadable;
  private long lastLine;

  /** The own account that was named last. A row that names none is of that one. */
  private String account;

  /**
   * @param usual the first payment's row
   */
  BalanceRows(TableRow usual) {
    this.usual = usual;
    account = usual.ownAccount();
  }

  /** The own account of a transfer or a balance. Ask in the rows' order. */
  String accountOf(TableRow row) {
    String named = row.ownAccount();
    account =
        named.isEmpty() || row.labelled(TableRow.label(row.first(Role.OWN_ACCOUNT))).isPresent()
            ? account
            : named;
    return account;
  }

  private BalanceChain chainOf(TableRow row) {
    return chains.computeIfAbsent(accountOf(row), _ -> new BalanceChain());
  }

  /** Says whether a row is a balance, a total or a remark, and if so takes it. */
  boolean take(TableRow row) {
    List<Optional<Meaning>> words = row.labels(usual.cells()).stream().map(row::labelled).toList();
    List<Optional<Meaning>> labels =
        words.stream().filter(label -> !label.equals(Optional.of(Meaning.NOTHING))).toList();
    Meaning meaning = labels.stream().flatMap(Optional::stream).findFirst().orElse(null);
    if (meaning == null || !meaning.isFigure()) {
      return labels.isEmpty() && !words.isEmpty() && row.numbers().findAny().isEmpty();
    }
    if (meaning != Meaning.TOTAL) {
      return takeBalance(row, meaning, labels.size() == 1);
    }
    if (!addsUp(row)) {
      unprovenTotals.add(row); // It may stand above the rows that it adds up.
    }
    sinceTotal = Sum.NONE;
    return true;
  }

  void add(TableRow row, Booking booking) {
    boolean out = booking.flow() == Booking.Flow.OUT;
    var amount = BigDecimal.valueOf(out ? -booking.amountMinor() : booking.amountMinor());
    lastLine = row.line();
    stepsAreUnsure |=
        booking.feeMinor() > 0
            || booking.movement() == Booking.Movement.HOLD
            || (out && booking.movement() == Booking.Movement.CLAWBACK);
    all = all.plus(amount);
    sinceTotal = sinceTotal.plus(amount);
    byCurrency.put(
        booking.currency(), byCurrency.getOrDefault(booking.currency(), Sum.NONE).plus(amount));
    booking.day().ifPresent(bookingDays::add);
    chainOf(row).add(amount, figure(row, row.first(Role.BALANCE)), booking.day());
  }

  /** A payment that failed shows one of the table's days. A pending one may be dated ahead. */
  void passOver(TableRow row, boolean failed) {
    row.dayIn(row.first(Role.DATE))
        .filter(_ -> failed && row.hasReference())
        .ifPresent(bookingDays::add);
    figures(row).forEach(amount -> passedOver = passedOver.add(amount.abs()));
  }

  /** After an unreadable row, sums refute nothing. */
  void giveUp() {
    someRowIsUnreadable = true;
  }

  /** What the table's own figures refute, or leave in doubt. Call it last. */
  List<Booking> faults() {
    if (someRowIsUnreadable) {
      return List.of();
    }
    var faults = new ArrayList<Booking>();
    unprovenTotals.stream()
        .filter(row -> !addsUp(row))
        .map(row -> unclear(row, "it is called a total, and is not the sum of the other rows"))
        .forEach(faults::add);
    unprovenBalances.stream()
        .filter(
            _ ->
                chains.isEmpty()
                    || !chains.values().stream().allMatch(BalanceChain::statedBalancesAgree))
        .map(row -> unclear(row, "it is called a balance, and no other balance leads to it"))
        .forEach(faults::add);
    if (balancesFollowRows() && chains.values().stream().anyMatch(BalanceChain::isBroken)) {
      faults.add(
          Booking.gap(
              lastLine,
              "the rows do not lead from one of its balances to the next (a table of several accounts needs an own_account column)"));
    }
    return faults;
  }

  boolean lastDayIsEven(String own) {
    return chains.getOrDefault(own, new BalanceChain()).lastDayIsEven();
  }

  /** The days and balances of each own account. */
  Map<String, Span> spans() {
    Span days = days();
    var spans = new TreeMap<String, Span>();
    for (String own : chains.isEmpty() ? Set.of(account) : chains.keySet()) {
      BalanceChain chain = chains.getOrDefault(own, new BalanceChain());
      String name = own.isEmpty() ? "" : own + " ";
      spans.put(
          own,
          balancesFollowRows() && byCurrency.size() == 1
              ? days.of(name + byCurrency.keySet().iterator().next(), chain.start(), chain.end(), 0)
              : days.of(name, Optional.empty(), Optional.empty(), 0));
    }
    return spans;
  }

  /** A balance may be dated the evening before the first day. */
  private Span days() {
    var days = new TreeSet<>(bookingDays);
    if (!balanceDays.isEmpty()) {
      if (days.isEmpty() || balanceDays.last().isAfter(days.last())) {
        days.add(balanceDays.last());
      }
      Optional.of(balanceDays.first().plusDays(1))
          .filter(day -> day.isBefore(days.last()))
          .ifPresent(days::add);
    }
    return days.isEmpty() ? Span.NO_DAYS : Span.whole(days.first(), days.last());
  }

  private boolean balancesFollowRows() {
    return !stepsAreUnsure && byCurrency.size() <= 1 && passedOver.signum() == 0;
  }

  private boolean takeBalance(TableRow row, Meaning meaning, boolean labelIsAlone) {
    List<BigDecimal> figures = figures(row);
    Optional<BigDecimal> beside = figure(row, row.first(Role.BALANCE)).filter(_ -> row.isAligned());
    boolean mayBeDebit = row.isAligned() && !figures.isEmpty() && row.mayBeDebit();
    Optional<BigDecimal> own =
        Optional.of(figures)
            .filter(one -> one.size() == 1)
            .map(one -> isOverdrawn(row) ? one.getFirst().abs().negate() : one.getFirst());
    boolean movesBalance = beside.isPresent() && !figures.isEmpty() && !beside.equals(own);
    if (movesBalance || (mayBeDebit && !labelIsAlone)) {
      return false;
    }
    lastLine = row.line();
    boolean isZero =
        figures.isEmpty()
            && row.places(Role::isAmount).anyMatch(at -> figure(row, row.at(at)).isPresent());
    beside
        .or(() -> isZero ? Optional.of(BigDecimal.ZERO) : own)
        .ifPresent(balance -> chainOf(row).state(meaning, balance));
    if (mayBeDebit && meaning == Meaning.BALANCE && beside.isEmpty()) {
      unprovenBalances.add(row);
    }
    (row.isAligned() ? row.filled(Role.DATE) : row.cells().stream())
        .flatMap(cell -> row.dayIn(cell).stream())
        .findFirst()
        .ifPresent(balanceDays::add);
    return true;
  }

  private static boolean isOverdrawn(TableRow row) {
    return row.isAligned() && row.statedDirection().equals(Optional.of(Meaning.DEBIT));
  }

  private boolean addsUp(TableRow row) {
    List<Sum> sums = new ArrayList<>(byCurrency.values());
    sums.addAll(List.of(all, sinceTotal, all.plus(passedOver.negate())));
    Predicate<BigDecimal> isSum = total -> sums.stream().anyMatch(sum -> sum.is(total));
    List<BigDecimal> totals = figures(row);
    // A row that ignores the columns may count the transfers too.
    return row.isAligned()
        ? totals.size() == row.amountCells().count() && totals.stream().allMatch(isSum)
        : totals.isEmpty() || totals.stream().anyMatch(isSum);
  }

  private List<BigDecimal> figures(TableRow row) {
    return (row.isAligned() ? row.amountCells() : row.numbers())
        .flatMap(cell -> figure(row, cell).stream())
        .toList();
  }

  private Optional<BigDecimal> figure(TableRow row, String cell) {
    if (cell.isEmpty()) {
      return Optional.empty();
    }
    String named = row.isAligned() ? row.currency() : "";
    return row.figure(cell, named.isEmpty() ? usual.currency() : named);
  }

  private static Booking unclear(TableRow row, String why) {
    String advice = ", so it may be a debit; if it is none, delete it or see `tallyway profile`";
    return Booking.unreadable(row.line(), "", new InvalidException(why + advice));
  }
}
