package org.tallyway.board.assembly;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Says how many parties a rise of the level may leave behind: none at first, and one once all the
 * others have been ready for a day. That party's node stops until it is upgraded, which the board
 * tolerates as it does a crash.
 */
public final class Holdout {
  private static final Duration GRACE = Duration.ofDays(1);

  private final LongSupplier nanoTime;
  private OptionalLong sinceNanos = OptionalLong.empty();

  public Holdout(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** Notes how many parties are not known to be ready. The day never begins anew. */
  public void see(long lagging) {
    if (lagging <= 1 && sinceNanos.isEmpty()) {
      sinceNanos = OptionalLong.of(nanoTime.getAsLong());
    }
  }

  public int mayLeaveBehind() {
    long now = nanoTime.getAsLong();
    return now - sinceNanos.orElse(now) >= GRACE.toNanos() ? 1 : 0;
  }
}
