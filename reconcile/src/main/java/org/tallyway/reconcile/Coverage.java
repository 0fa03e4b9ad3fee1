package org.tallyway.reconcile;

import java.time.Duration;
import java.util.Optional;

/**
 * What a statement shows of the time that it covers.
 *
 * @param stated the period that it names
 * @param dated the days of its entries and balances
 * @param listed the time for which it surely lists every booking
 * @param made the day on which it was written
 * @param unclear why its dates do not show its days, if they do not
 */
public record Coverage(
    Optional<Period> stated,
    Optional<Period> dated,
    Optional<Period> listed,
    Optional<Period> made,
    Optional<String> unclear) {
  /** A weekend and two holidays. */
  private static final Duration LONGEST_DELAY = Duration.ofDays(4);

  /** The time whose payments it should hold, given the days on which its own were sealed. */
  public Optional<Period> expected(Optional<Period> sealed) {
    return stated.or(() -> Period.spanning(dated, sealed)).or(() -> made);
  }

  /**
   * The time whose payments no other statement can hold. If some of its own were sealed before its
   * first day, the bank books that much later, and so its last payments may be on the next.
   */
  public Period due(Optional<Period> sealed) {
    Period booked = stated.or(() -> dated).orElse(null);
    if (booked == null || sealed.isEmpty()) {
      return Period.ALWAYS;
    }
    // Seals are known by their UTC day, which a bank's own day may start within.
    long days = Duration.between(sealed.get().from(), booked.from()).toDays();
    Duration delay = Duration.ofDays(days);
    return days <= 0 || delay.compareTo(LONGEST_DELAY) > 0
        ? Period.ALWAYS
        : new Period(booked.from(), booked.to().minus(delay));
  }
}
