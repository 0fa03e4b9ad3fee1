package org.tallyway.reconcile;

import java.util.Optional;

/**
 * What a statement shows of the time that it covers.
 *
 * @param stated the period that it names
 * @param dated the days of its entries and balances
 * @param made the day on which it was written
 */
public record Coverage(Optional<Period> stated, Optional<Period> dated, Optional<Period> made) {
  static final Coverage UNKNOWN =
      new Coverage(Optional.empty(), Optional.empty(), Optional.empty());

  /** The time whose payments it should hold, given the days on which its own were sealed. */
  public Optional<Period> expected(Optional<Period> sealed) {
    return stated.or(() -> Period.spanning(dated, sealed)).or(() -> made);
  }
}
