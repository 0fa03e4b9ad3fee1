package org.tallyway.spend;

import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A held claim, whose outcome the ledger has not been told.
 *
 * @param ageMillis for how long the leader has known of the grant. A restart makes it younger,
 *     never older, and {@link RulingRule} rests on that.
 */
public record OpenClaim(SlotId slot, String bank, long attempt, long ageMillis, Attention attention)
    implements Wire {
  /** A claim that no gateway has attended for this long is in doubt, and is fenced. */
  public static final long GRACE_MILLIS = 2_000;

  /** A working gateway attends its claims several times in this long. */
  public static final long UNATTENDED_MILLIS = 600;

  /**
   * How lately a gateway has said that it is waiting for the claim's bank. This only paces
   * enquiries: a fence is safe at any time.
   */
  public enum Attention {
    ATTENDED,
    /** Enough to stop waiting for its gateway's word, though not yet to fence it. */
    FADING,
    /** Its gateway seems to be lost, so a payer who is waiting may fence it. */
    UNATTENDED,
    /** It is in doubt. */
    OVERDUE,
    /** Only in a person's list: it was executed, and what is in doubt is its return. */
    CAME_BACK;

    public static Attention after(long silenceMillis) {
      if (silenceMillis >= UNATTENDED_MILLIS) {
        return silenceMillis >= GRACE_MILLIS ? OVERDUE : UNATTENDED;
      }
      return silenceMillis >= UNATTENDED_MILLIS / 2 ? FADING : ATTENDED;
    }
  }

  /** A payment whose return a person must confirm or take back after a rollback. */
  public static OpenClaim ofReturn(SlotId slot, String bank) {
    return new OpenClaim(slot, bank, AttemptNumber.FORGOTTEN.bits(), 0, Attention.CAME_BACK);
  }

  public boolean cameBack() {
    return attention == Attention.CAME_BACK;
  }

  public boolean isForgotten() {
    return AttemptNumber.isForgotten(attempt);
  }

  public boolean isUnattended() {
    return attention == Attention.UNATTENDED || isOverdue();
  }

  public boolean isOverdue() {
    return attention == Attention.OVERDUE;
  }

  /** The same claim, to be fenced without more waiting. */
  public OpenClaim overdue() {
    return new OpenClaim(slot, bank, attempt, ageMillis, Attention.OVERDUE);
  }

  @Override
  public void encode(Encoder out) {
    out.put(slot).text(bank).i64(attempt).number(ageMillis).choice(attention);
  }

  public static OpenClaim decode(Decoder in) {
    return new OpenClaim(
        SlotId.decode(in),
        in.text(Genesis.MAX_NAME_BYTES),
        in.i64(),
        in.number(),
        in.choice(Attention.values()));
  }
}
