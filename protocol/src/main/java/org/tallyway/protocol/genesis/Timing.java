package org.tallyway.protocol.genesis;

import static org.tallyway.protocol.wire.InvalidException.require;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The deadlines, in board time. They scale together, and the board's write limit never does.
 *
 * @param sealMs from a reservation to its seal
 * @param marginMs how long before that deadline the log stops using a window
 * @param demandMs from a demand's confirmation to its answer
 * @param demandBlocks a demand is overdue only after this many blocks too
 * @param withdrawalMs how long a bond stays after the operator asks for it back
 */
public record Timing(
    long sealMs, long marginMs, long demandMs, long demandBlocks, long withdrawalMs)
    implements Wire {
  public static final Timing DEFAULT =
      new Timing(30_000, 15_000, 600_000, 2_000, 7 * 24 * 3_600_000L);

  public Timing {
    require(marginMs > 0 && marginMs < sealMs, "the margin must be shorter than the seal deadline");
    require(demandMs > sealMs, "the demand deadline must be longer than the seal deadline");
    require(demandBlocks > 0, "the demand deadline needs a count of blocks");
    require(withdrawalMs >= demandMs, "a withdrawal must wait at least one demand deadline");
  }

  /**
   * How long an account may complain of a window. For a window from before the lane's pledge to
   * deliver, it is also how long a demand may name its seal.
   */
  public long countsReachMs() {
    return 24 * demandMs;
  }

  /**
   * How long a demand may name any other seal. The search for a wrong count takes up to 23 demands,
   * one after another, and on the slowest board each lasts for 5/3 of a deadline.
   */
  public long searchMs() {
    return 48 * demandMs;
  }

  /** How long a demand can stay open, however slow the board. */
  public long lastAnswerMs() {
    return 2 * demandMs;
  }

  /** How far apart two windows may be sealed, and yet be lost at the cost of one bond. */
  public long stretchMs() {
    return 24 * demandMs;
  }

  /** How long a complaint may stay open before its lane gets no more windows. */
  public long deliveryMs() {
    return 2 * countsReachMs();
  }

  /** Other deadlines, for drills and tests, with the rest in the default proportions. */
  public static Timing scaled(long sealMs, long demandMs) {
    return new Timing(
        sealMs,
        sealMs / 2,
        demandMs,
        DEFAULT.demandBlocks * demandMs / DEFAULT.demandMs,
        DEFAULT.withdrawalMs / DEFAULT.demandMs * demandMs);
  }

  public static Timing decode(Decoder in) {
    return new Timing(in.number(), in.number(), in.number(), in.number(), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.number(sealMs).number(marginMs).number(demandMs).number(demandBlocks).number(withdrawalMs);
  }
}
