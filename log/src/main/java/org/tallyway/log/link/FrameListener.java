package org.tallyway.log.link;

import java.util.BitSet;
import org.tallyway.client.gateway.PaymentReply;

/**
 * Hears what becomes of a {@link Frame}'s rows, by their positions, on the link's loop. Each set is
 * the listener's to keep. Each position ends exactly once, in any method but {@link #taken} and
 * {@link #executedAfterAll}.
 */
public interface FrameListener {
  /** Why rows have no answer. */
  enum Silence {
    /** Nothing was done with them. */
    NOT_SENT,
    /** They may have been claimed. */
    UNKNOWN,
    /** The gateway refuses this node's requests, as for its token. Nothing was done. */
    REFUSED
  }

  /**
   * Their claims are granted, or they only wait for their bank or for another attempt. It is said
   * once at most, and not of a row that ends first.
   */
  void taken(BitSet positions);

  /** Their banks accepted them because of this frame. */
  void executed(BitSet positions);

  /** The same for cash-outs that have ended here as unanswered, since their gateway was slow. */
  default void executedAfterAll(BitSet positions) {}

  /** Their banks accepted them earlier. Money may have come back since. */
  void spent(BitSet positions);

  /** Any other answer. It has no reference and no attempt. */
  void replied(BitSet positions, PaymentReply reply);

  /** They may be sent again after the pause, and then go to another gateway if there is one. */
  void unanswered(BitSet positions, Silence why, long pauseMillis);
}
