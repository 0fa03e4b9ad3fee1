package org.tallyway.log.book;

import java.util.Arrays;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** How many of a batch's payouts stand where: in one page, one lane or all. */
public final class BatchCounts implements Wire {
  private static final PaymentOutcome[] OUTCOMES = PaymentOutcome.values();

  /** The two parts of those that are not sent. The order is part of the format. */
  public enum Unsent {
    /** They wait for the approval, or for their turn after it. */
    AWAITING,
    /** They have had their turn, and are on their way, in a backlog or left to a person. */
    RELEASED
  }

  private final long[] outcomes = new long[OUTCOMES.length];
  private long awaiting;
  private long overLimit;
  private long releasedUtcMs;

  public long of(PaymentOutcome outcome) {
    return outcomes[outcome.ordinal()];
  }

  public long of(Unsent part) {
    return part == Unsent.AWAITING ? awaiting : of(PaymentOutcome.NOT_SENT) - awaiting;
  }

  public long overLimit() {
    return overLimit;
  }

  /** From when the age of those that were released last counts, or 0. */
  public long releasedUtcMs() {
    return releasedUtcMs;
  }

  void noteReleased(long utcMs) {
    releasedUtcMs = Math.max(releasedUtcMs, utcMs);
  }

  void count(PaymentOutcome outcome, boolean isAwaiting, boolean isOverLimit) {
    outcomes[outcome.ordinal()]++;
    awaiting += isAwaiting ? 1 : 0;
    overLimit += isOverLimit ? 1 : 0;
  }

  /** {@code times} is -1 to take them away. */
  public void add(BatchCounts more, int times) {
    Arrays.setAll(outcomes, i -> outcomes[i] + times * more.outcomes[i]);
    awaiting += times * more.awaiting;
    overLimit += times * more.overLimit;
    noteReleased(more.releasedUtcMs);
  }

  public static BatchCounts decode(Decoder in) {
    var counts = new BatchCounts();
    counts.awaiting = in.number();
    counts.overLimit = in.number();
    counts.releasedUtcMs = in.number();
    for (int i = 0, known = in.number(OUTCOMES.length); i < known; i++) {
      counts.outcomes[i] = in.number();
    }
    return counts;
  }

  @Override
  public void encode(Encoder out) {
    out.number(awaiting).number(overLimit).number(releasedUtcMs).number(outcomes.length);
    Arrays.stream(outcomes).forEach(out::number);
  }
}
