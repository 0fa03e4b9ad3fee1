package org.tallyway.reconcile;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  private final BalanceChain chain = new BalanceChain();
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

  /**
   * @param usual the first payment's row
   */
  BalanceRows(TableRow usual) {
    this.usual = usual;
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
    chain.add(amount, figure(row, row.first(Role.BALANCE)), booking.day());
  }

  void passOver(TableRow row) {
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
        .filter(_ -> !chain.statedBalancesAgree())
        .map(row -> unclear(row, "it is called a balance, and no other balance leads to it"))
        .forEach(faults::add);
    if (balancesFollowRows() && chain.isBroken()) {
      faults.add(
          Booking.gap(lastLine, "the rows do not lead from one of its balances to the next"));
    }
    return faults;
  }

  /** Empty if it has no dates. A balance may be dated the evening before the first day. */
  Optional<Span> span() {
    var days = new TreeSet<>(bookingDays);
    if (!balanceDays.isEmpty()) {
      if (days.isEmpty() || balanceDays.last().isAfter(days.last())) {
        days.add(balanceDays.last());
      }
      Optional.of(balanceDays.first().plusDays(1))
          .filter(day -> day.isBefore(days.last()))
          .ifPresent(days::add);
    }
    if (days.isEmpty()) {
      return Optional.empty();
    }
    Span span = Span.whole(days.first(), days.last());
    return Optional.of(
        balancesFollowRows() && byCurrency.size() == 1
            ? span.of(byCurrency.keySet().iterator().next(), chain.start(), chain.end(), 0)
            : span);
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
        .ifPresent(balance -> chain.state(meaning, balance));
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
