package org.tallyway.log.dispatch;

import org.tallyway.log.link.Delivered;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * Hears what becomes of a list of open payouts, each by its place in the list. It is called on the
 * dispatcher's loop, so it must do little there.
 */
public interface Waiter {
  /**
   * Its claim is granted, or it no longer waits for the payment side to keep up. It comes once for
   * each payout, before {@link #ended}.
   */
  default void taken(int index) {}

  /**
   * What a caller that stops waiting is told from now on. That is {@code AT_BANK} until the first
   * call, and never {@code NOT_SENT} after a doubt.
   */
  default void delayed(int index, PaymentOutcome soFar) {}

  /** A gateway has done its part, and it waits only for its bank's answer. */
  default void reachedBank(int index) {}

  /** It is still open after a turn to be sent: whether that is only for want of room. */
  default void tried(int index, boolean foundNoRoom) {}

  /** Once for each payout. If it is unfinished, the lane's leader finds it in the book. */
  void ended(int index, Delivered delivered);

  /** In place of all other calls, if {@link OpenPayouts#join} did not find it. */
  default void notOpen(int index) {}

  /** Asked before each step for an approved batch, which may since have been cancelled. */
  default boolean isWanted() {
    return true;
  }

  /** Follows the calls that came together. */
  default void caughtUp() {}
}
