package org.tallyway.reconcile;

import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.tallyway.protocol.payment.SlotId;

/**
 * What is known beside one payment's lines on the statement in hand.
 *
 * @param daysBefore what was covered before that statement was read
 * @param period in which a payment must have been sealed to belong on that statement
 * @param listed the time for which it surely lists every booking
 * @param isKept whether its lines have days, without which they cannot be remembered
 */
record History(
    Profile profile,
    StatementMemory memory,
    CoveredDays days,
    CoveredDays daysBefore,
    StrayDebits strays,
    Period period,
    Optional<Period> listed,
    boolean isKept) {
  /**
   * The payment's remembered bookings that are none of these lines. Statements give a booking no
   * name that is the same in all of them, so two are one if they move the same money on a day that
   * both statements may mean. That can count too few, and never too many.
   */
  List<Booking> otherThan(List<Booking> lines, SlotId slot) {
    var others = new ArrayList<>(memory.bookingsOf(slot));
    var unpaired = new ArrayList<Booking>();
    for (Booking line : lines) {
      if (!removeOne(others, line, line.day()::equals)) {
        unpaired.add(line);
      }
    }
    for (Booking line : unpaired) {
      removeOne(
          others,
          line,
          day -> line.day().isEmpty() || day.filter(days::isInCurrentFile).isPresent());
    }
    return others;
  }

  /** Whether unbroken statements list all that was booked from a seal's day to a line's. */
  boolean isUnbroken(Instant sealedAt, Booking line) {
    LocalDate sealed = profile.dayOf(sealedAt);
    return line.day()
        .filter(day -> !day.isBefore(sealed) && days.showEveryDebit(sealed, day))
        .isPresent();
  }

  private static boolean removeOne(
      List<Booking> others, Booking line, Predicate<Optional<LocalDate>> onItsDay) {
    return others.stream()
        .filter(other -> other.movesSameMoneyAs(line) && onItsDay.test(other.day()))
        .findFirst()
        .map(others::remove)
        .orElse(false);
  }
}
