package org.tallyway.log.callers;

import java.time.Instant;
import java.util.function.Supplier;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.log.book.Calendar;

/** A calendar by which a payout does not age while its bank is frozen. */
record FreezeCalendar(Calendar time, Supplier<Freezes> freezes) implements Calendar {
  @Override
  public Instant instant() {
    return time.instant();
  }

  @Override
  public long millis() {
    return time.millis();
  }

  @Override
  public long reachedMillis() {
    return time.reachedMillis();
  }

  @Override
  public boolean isSettled() {
    return time.isSettled();
  }

  @Override
  public boolean isFrozen(String bank) {
    return freezes.get().stop(bank);
  }

  @Override
  public long frozenMs(String bank, long sinceUtcMs) {
    return freezes.get().frozenMs(bank, sinceUtcMs, millis());
  }
}
