package org.tallyway.log.callers;

import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.tallyway.client.control.Freeze;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.log.book.Calendar;

/**
 * A calendar by which a payout does not age while its bank is frozen. Any node may date a lifting,
 * so one that lies in the future counts only for as long as this node saw the freeze stand.
 */
final class FreezeCalendar implements Calendar {
  /** Sound clocks differ by less. */
  private static final long SKEW_MS = 2000;

  private final Calendar time;
  private final Supplier<Freezes> freezes;

  /** When the freezes ended whose liftings were dated in the future, by their ids. */
  private final Map<String, Long> ends = new ConcurrentHashMap<>();

  private volatile Freezes seen = Freezes.NONE;
  private volatile long seenStandingAtMs;

  FreezeCalendar(Calendar time, Supplier<Freezes> freezes) {
    this.time = time;
    this.freezes = freezes;
  }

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
  public long datingMillis() {
    return time.datingMillis();
  }

  @Override
  public boolean isSettled() {
    return time.isSettled();
  }

  @Override
  public boolean isFrozen(String bank) {
    return look().stop(bank);
  }

  @Override
  public long frozenMs(String bank, long sinceUtcMs) {
    return look().frozenMs(bank, sinceUtcMs, millis(), this::endOf);
  }

  private long endOf(Freeze lifted) {
    return ends.getOrDefault(lifted.id(), lifted.liftedAtMs());
  }

  @SuppressWarnings("ReferenceEquality") // Asked for each payout, and news makes a new one.
  private Freezes look() {
    Freezes now = freezes.get();
    if (now != seen) {
      take(now);
    }
    if (!now.standing().isEmpty()) {
      seenStandingAtMs = millis();
    }
    return now;
  }

  private synchronized void take(Freezes now) {
    for (Freeze lifted : now.lifted()) {
      if (lifted.liftedAtMs() > millis() + SKEW_MS) {
        boolean stood = seen.find(lifted.id()).filter(Freeze::stands).isPresent();
        ends.putIfAbsent(lifted.id(), stood ? seenStandingAtMs : lifted.atMs());
      }
    }
    seen = now;
  }
}
