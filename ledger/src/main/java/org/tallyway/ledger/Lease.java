package org.tallyway.ledger;

import java.time.Duration;
import org.tallyway.runtime.Loop;

/**
 * For how long a shard may go on granting past its mark on the board. It bounds what a rollback of
 * the shard and its watches together can hide. Only memory holds it. On the replica's loop.
 */
final class Lease {
  /** Outlasts a change of the board's leader, a lying one included. */
  static final Duration LENGTH = Duration.ofSeconds(15);

  private final Loop loop;
  private long endsAt;

  Lease(Loop loop) {
    this.loop = loop;
    endsAt = loop.nanoTime();
  }

  boolean holds() {
    return left().isPositive();
  }

  Duration left() {
    return Duration.ofNanos(Math.max(0, endsAt - loop.nanoTime()));
  }

  /** Counts from when the board or a peer was asked, so that a late answer gains nothing. */
  void extend(long askedAtNanos, Duration granted) {
    long end = askedAtNanos + granted.toNanos();
    if (granted.isPositive() && end - endsAt > 0) {
      endsAt = end;
    }
  }
}
