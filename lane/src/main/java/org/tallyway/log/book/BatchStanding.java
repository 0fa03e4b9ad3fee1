package org.tallyway.log.book;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * How far a batch has come. It only rises, so news of it may come twice or out of order: open,
 * closing, open again at the next turn, and so on; then approved; then cancelled.
 *
 * @param approvedUtcMs 0 unless it is approved
 */
public record BatchStanding(Phase phase, long turn, long approvedUtcMs) implements Wire {
  public static final BatchStanding NONE = new BatchStanding(Phase.NONE, 0, 0);
  public static final BatchStanding CANCELLED = new BatchStanding(Phase.CANCELLED, 0, 0);

  /** The order is part of the format. */
  public enum Phase {
    NONE,
    OPEN,
    /** It takes nothing while an approval compares it. */
    CLOSING,
    APPROVED,
    CANCELLED
  }

  public static BatchStanding open(long turn) {
    return new BatchStanding(Phase.OPEN, turn, 0);
  }

  public static BatchStanding closing(long turn) {
    return new BatchStanding(Phase.CLOSING, turn, 0);
  }

  /** Whether it will never take another payout. */
  public boolean hasEnded() {
    return phase == Phase.APPROVED || phase == Phase.CANCELLED;
  }

  public boolean isAfter(BatchStanding other) {
    return (hasEnded() || other.hasEnded() || turn == other.turn)
        ? phase.compareTo(other.phase) > 0
        : turn > other.turn;
  }

  public static BatchStanding decode(Decoder in) {
    return new BatchStanding(in.choice(Phase.values()), in.number(), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.choice(phase).number(turn).number(approvedUtcMs);
  }
}
