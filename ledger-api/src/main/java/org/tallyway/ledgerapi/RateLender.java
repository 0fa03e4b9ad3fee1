package org.tallyway.ledgerapi;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Divides each bank's rate among the gateways that want it. None gets less than another unless it
 * wants less, and the loans that run at any moment add up to the pool at most. One leader of the
 * first shard keeps it, in memory (journal/lending-a-banks-rate.md).
 */
public final class RateLender {
  /** The tenth more is for clocks that run at different rates. */
  private static final long HELD_NANOS = RateLoan.LENGTH.toNanos() * 11 / 10;

  private record Lent(RateLoan asked, int rate, long until) {}

  /** By bank and gateway, the loans that may still be in use, oldest first. */
  private final Map<String, Map<String, ArrayDeque<Lent>>> banks = new HashMap<>();

  private final long opensAt;

  /** It lends nothing until the loans that anyone was asked for before {@code now} have ended. */
  public RateLender(long now) {
    opensAt = now + HELD_NANOS;
  }

  /** Gives the gateway's rate, in place of any that it has. */
  public int lend(String gateway, RateLoan asked, long now) {
    forgetEnded(now);
    Map<String, ArrayDeque<Lent>> borrowers =
        banks.computeIfAbsent(asked.bank(), _ -> new HashMap<>());
    ArrayDeque<Lent> own = borrowers.remove(gateway);
    int rate = now - opensAt < 0 ? 0 : rateBeside(borrowers.values(), asked);
    own = own == null ? new ArrayDeque<>() : own;
    own.add(new Lent(asked, rate, now + HELD_NANOS));
    borrowers.put(gateway, own);
    return rate;
  }

  private static int rateBeside(Collection<ArrayDeque<Lent>> others, RateLoan asked) {
    // While the limit is being changed, the lowest counts.
    int pool = asked.pool();
    long held = 0;
    for (ArrayDeque<Lent> loans : others) {
      pool = Math.min(pool, loans.getLast().asked().pool());
      held += loans.stream().mapToInt(Lent::rate).max().orElseThrow();
    }
    int[] wants =
        others.stream().mapToInt(its -> its.getLast().asked().wanted()).sorted().toArray();
    int left = pool;
    int sharers = wants.length + 1;
    for (int i = 0; i < wants.length && wants[i] < left / sharers; i++) {
      left -= wants[i];
      sharers--;
    }
    return Math.clamp(pool - held, 0, Math.min(asked.wanted(), Math.ceilDiv(left, sharers)));
  }

  private void forgetEnded(long now) {
    for (Map<String, ArrayDeque<Lent>> borrowers : banks.values()) {
      borrowers.values().forEach(loans -> loans.removeIf(loan -> now - loan.until() >= 0));
      borrowers.values().removeIf(ArrayDeque::isEmpty);
    }
    banks.values().removeIf(Map::isEmpty);
  }
}
