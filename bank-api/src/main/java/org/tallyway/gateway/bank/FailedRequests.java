package org.tallyway.gateway.bank;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import org.tallyway.protocol.decision.Decision;

/**
 * The payments whose requests have failed as a whole. One row can spoil a list, as when a firewall
 * dislikes a payee's name, and nothing says which. So they next go in shorter lists, apart from all
 * others, until that row goes alone. No promise rests on it. Any thread may call.
 */
final class FailedRequests {
  /** Each round costs a claim and a fence. With this many parts, 1,000 are alone after three. */
  private static final int PARTS = 16;

  /** Answers do get lost, and a payment should not wait for that. */
  private static final int FAILURES_BY_CHANCE = 2;

  private static final int MOST_REMEMBERED = 20_000;

  /** Longer than a payment waits between two tries. */
  private static final long MEMORY_NANOS = Duration.ofMinutes(10).toNanos();

  private record Failed(int times, int longestList, long at) {}

  /** By id. The one that failed longest ago comes first. */
  private final LinkedHashMap<String, Failed> payments = new LinkedHashMap<>();

  /** Keeps an ordinary payment off the lock. */
  private volatile boolean empty = true;

  /**
   * Takes a request that brought no result, and says whether it had one payment, which is to blame.
   *
   * @param refused whether it was turned away for what it said, which no second try will change
   */
  synchronized boolean blamesAlone(List<Decision> list, boolean refused, long now) {
    empty = false;
    boolean blamed = false;
    for (Decision each : list) {
      Failed before = payments.getOrDefault(each.id(), new Failed(0, Capacity.LONGEST_LIST, now));
      blamed = refused || before.times() >= FAILURES_BY_CHANCE;
      int longest = blamed ? Math.ceilDiv(list.size(), PARTS) : before.longestList();
      payments.putLast(each.id(), new Failed(before.times() + 1, longest, now));
      if (payments.size() > MOST_REMEMBERED) {
        payments.pollFirstEntry();
      }
    }
    return blamed && list.size() == 1;
  }

  /** See {@link Bank#longestListWith}. */
  int longestListWith(Decision decision, long now) {
    return empty ? Capacity.LONGEST_LIST : remembered(decision, now);
  }

  private synchronized int remembered(Decision decision, long now) {
    while (!payments.isEmpty() && now - payments.firstEntry().getValue().at() > MEMORY_NANOS) {
      payments.pollFirstEntry();
    }
    empty = payments.isEmpty();
    Failed its = payments.get(decision.id());
    return its == null ? Capacity.LONGEST_LIST : its.longestList();
  }
}
