package org.tallyway.gateway.bank.stripe;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.tallyway.runtime.Loop;

/**
 * What Stripe showed of a payment too late for its claw-back to leave. The next try begins with it,
 * or a Stripe that is slower than a claim lasts would never get a reversal. Any thread may use it.
 */
final class UnusedLookUps {
  /** Far less than a key's life, so the key covers any reversal that was made meanwhile. */
  private static final Duration LIFE = Duration.ofMinutes(10);

  private record Kept(TransferGroup group, long sinceNanos) {}

  private final Loop loop;
  private final Map<String, Kept> byClawBack = new HashMap<>();

  UnusedLookUps(Loop loop) {
    this.loop = loop;
  }

  synchronized void keep(String clawBack, TransferGroup group) {
    byClawBack.values().removeIf(this::isOld);
    byClawBack.put(clawBack, new Kept(group, loop.nanoTime()));
  }

  /** Each serves once. */
  synchronized Optional<TransferGroup> take(String clawBack) {
    return Optional.ofNullable(byClawBack.remove(clawBack))
        .filter(kept -> !isOld(kept))
        .map(Kept::group);
  }

  private boolean isOld(Kept kept) {
    return loop.nanoTime() - kept.sinceNanos() > LIFE.toNanos();
  }
}
