package org.tallyway.gateway.bank.keyed;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.IntSupplier;

/**
 * How often one gateway may ask a routine question of a provider that allows only so many reads for
 * each transfer. Each transfer earns some, and without any they are rare. Any thread may call.
 */
public final class Polls {
  private final Duration idleGap;
  private final int perTransfer;
  private final int mostSaved;
  private final IntSupplier gateways;
  private final int place;
  private int earned;
  private OptionalLong nextIdleAt = OptionalLong.empty();

  /**
   * @param idleGap between the polls that no transfer has earned, of all gateways together
   * @param mostSaved by all gateways together, since an old transfer counts no more
   * @param place this gateway's among them, so that those which start together then take turns
   */
  public Polls(Duration idleGap, int perTransfer, int mostSaved, IntSupplier gateways, int place) {
    this.place = place;
    this.idleGap = idleGap;
    this.perTransfer = perTransfer;
    this.mostSaved = mostSaved;
    this.gateways = gateways;
  }

  static Polls unlimited() {
    return new Polls(Duration.ZERO, 0, 0, () -> 1, 0);
  }

  void transferred() {
    if (perTransfer > 0) {
      earn();
    }
  }

  private synchronized void earn() {
    earned = Math.min(earned + perTransfer, Math.max(1, mostSaved / gateways.getAsInt()));
  }

  /** Whether one may be made now, in which case it is counted. */
  synchronized boolean take(long now) {
    long late = now - nextIdleAt.orElse(now);
    if (late >= 0) {
      long round = Math.max(1, idleGap.toNanos() * gateways.getAsInt());
      long wait = nextIdleAt.isEmpty() ? idleGap.toNanos() * (place + 1) : round - late % round;
      nextIdleAt = OptionalLong.of(idleGap.isZero() ? now : now + wait);
      return true;
    }
    if (earned == 0) {
      return false;
    }
    earned--;
    return true;
  }
}
