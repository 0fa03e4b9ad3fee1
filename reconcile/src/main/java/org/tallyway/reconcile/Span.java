package org.tallyway.reconcile;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoField;
import java.util.Optional;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The bank's days that one statement is about, from {@code first} to {@code last}.
 *
 * @param whole whether it lists every booking of those days, one by one
 * @param hasStrays whether it has a debit with no reference, which may repeat any payment
 * @param account its own account and currency, as far as it names them
 * @param opening its first balance, in minor units
 * @param number its place in the bank's sequence, or 0
 */
public record Span(
    LocalDate first,
    LocalDate last,
    boolean whole,
    boolean hasStrays,
    String account,
    Optional<BigDecimal> opening,
    Optional<BigDecimal> closing,
    long number)
    implements Wire {
  /** The day of a statement that has no dates. No real one has it. */
  static final LocalDate UNDATED = LocalDate.MIN;

  static final Span NO_DAYS = whole(UNDATED, UNDATED).found(false, false);

  private static final int MAX_TEXT_BYTES = 1024;

  static Span whole(LocalDate first, LocalDate last) {
    return new Span(first, last, true, false, "", Optional.empty(), Optional.empty(), 0);
  }

  Span of(String own, Optional<BigDecimal> from, Optional<BigDecimal> to, long place) {
    return new Span(first, last, whole, hasStrays, Booking.shortened(own), from, to, place);
  }

  Span over(LocalDate from, LocalDate to) {
    return new Span(from, to, whole, hasStrays, account, opening, closing, number);
  }

  Span found(boolean listsAll, boolean strays) {
    return new Span(first, last, whole && listsAll, strays, account, opening, closing, number);
  }

  boolean isDated() {
    return !first.equals(UNDATED);
  }

  boolean contains(LocalDate day) {
    return !day.isBefore(first) && !day.isAfter(last);
  }

  OwnAccount own() {
    return OwnAccount.of(account);
  }

  boolean hasDaysOf(Span other) {
    return first.equals(other.first) && last.equals(other.last);
  }

  boolean sharesADayWith(Span other) {
    return contains(other.first) || other.contains(first);
  }

  boolean hasBalancesOf(Span other) {
    return same(opening, other.opening) && same(closing, other.closing);
  }

  boolean opensWhereCloses(Span other) {
    return same(opening, other.closing);
  }

  boolean opensOtherwiseThan(Span other) {
    return opening.isPresent() && other.opening.isPresent() && !same(opening, other.opening);
  }

  boolean isNumberedOtherwiseThan(Span other) {
    return number > 0 && other.number > 0 && number != other.number;
  }

  boolean leadsTo(Span next) {
    return !last.isAfter(next.first) && next.opensWhereCloses(this);
  }

  private static boolean same(Optional<BigDecimal> one, Optional<BigDecimal> other) {
    return one.isPresent() && other.isPresent() && one.get().compareTo(other.get()) == 0;
  }

  Period in(ZoneId zone) {
    return new Period(
        first.atStartOfDay(zone).toInstant(), last.plusDays(1).atStartOfDay(zone).toInstant());
  }

  /** The same for two readings of one statement. */
  String identity() {
    return String.join(" ", account, first.toString(), last.toString(), text(opening), "" + number);
  }

  String describe() {
    return !isDated()
        ? "a statement"
        : "the statement of " + (first.equals(last) ? first : first + " to " + last);
  }

  @Override
  public void encode(Encoder out) {
    out.i64(first.toEpochDay()).i64(last.toEpochDay()).bool(whole).bool(hasStrays);
    out.text(account).text(text(opening)).text(text(closing)).number(number);
  }

  static Span decode(Decoder in) {
    return new Span(
        day(in),
        day(in),
        in.bool(),
        in.bool(),
        in.text(MAX_TEXT_BYTES),
        balance(in),
        balance(in),
        in.number());
  }

  private static String text(Optional<BigDecimal> balance) {
    return balance.map(BigDecimal::toPlainString).orElse("");
  }

  static LocalDate day(Decoder in) {
    long day = in.i64();
    require(ChronoField.EPOCH_DAY.range().isValidValue(day), "there is no such day");
    return LocalDate.ofEpochDay(day);
  }

  private static Optional<BigDecimal> balance(Decoder in) {
    String text = in.text(MAX_TEXT_BYTES);
    require(text.matches("(0|-?[1-9][0-9]*)?"), "a balance is no whole number");
    return text.isEmpty() ? Optional.empty() : Optional.of(new BigDecimal(text));
  }
}
