package org.tallyway.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.InvalidException;

/**
 * What a person has confirmed about one bank's statements.
 *
 * @param encoding of its tables
 * @param timeZone in which its days begin
 * @param bookingDays how many weekdays after a payment's seal the bank may still book it
 * @param maxFee in major units: the largest debit that passes as the fee for a payment it quotes
 * @param acceptsSums whether a file's sum passes for its transfers, though it shows no account.
 */
public record Profile(
    Charset encoding,
    String timeZone,
    int bookingDays,
    BigDecimal maxFee,
    boolean acceptsSums,
    List<TableLayout> tables) {
  /** Three weekdays reach from the Thursday before Easter to the Tuesday after it. */
  public static final Profile USUAL =
      new Profile(UTF_8, "UTC", 3, BigDecimal.ZERO, false, List.of());

  private static final int MAX_BOOKING_DAYS = 60;

  public Profile {
    requireNonNull(encoding, "encoding");
    require(
        bookingDays >= 0 && bookingDays <= MAX_BOOKING_DAYS,
        "the booking days must be from 0 to " + MAX_BOOKING_DAYS);
    require(maxFee.signum() >= 0, "the largest fee cannot be negative");
    try {
      timeZone = ZoneId.of(timeZone).getId();
    } catch (DateTimeException unknown) {
      throw new InvalidException("\"" + timeZone + "\" is no time zone like Europe/Berlin");
    }
    tables = List.copyOf(tables);
  }

  /** With this layout in place of any other for the same header. */
  public Profile with(TableLayout table) {
    Stream<TableLayout> others = tables.stream().filter(its -> !its.isFor(table.header()));
    return new Profile(
        encoding,
        timeZone,
        bookingDays,
        maxFee,
        acceptsSums,
        Stream.concat(others, Stream.of(table)).toList());
  }

  ZoneId zone() {
    return ZoneId.of(timeZone);
  }

  LocalDate dayOf(Instant moment) {
    return LocalDate.ofInstant(moment, zone());
  }

  LocalDate lastBookingDay(LocalDate sent) {
    LocalDate day = sent;
    for (int left = bookingDays; left > 0; ) {
      day = day.plusDays(1);
      left -= day.getDayOfWeek().compareTo(DayOfWeek.FRIDAY) <= 0 ? 1 : 0;
    }
    return day;
  }

  /** It must be less than the payment, and a fee by the bank's own mark or by its size. */
  boolean isFeeFor(Decision payment, Booking line) {
    return line.isClearDebit()
        && line.currency().equals(payment.currency())
        && line.amountMinor() < payment.amountMinor()
        && (line.feeMinor() == line.amountMinor() || passesAsFee(line));
  }

  boolean passesAsFee(Booking debit) {
    return debit.major().compareTo(maxFee) <= 0;
  }
}
