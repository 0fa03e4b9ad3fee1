package org.tallyway.spend;

import java.util.Optional;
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
 * @param sender at a bank with neither fences nor lasting keys, the process that was granted the
 *     attempt, until it has disowned it or is known to be dead. Otherwise empty text.
 * @param predatesRails whether it was held before its bank's first enrolment, so that another rail
 *     may have had its mark
 */
public record OpenClaim(
    SlotId slot,
    String bank,
    long attempt,
    long ageMillis,
    Attention attention,
    String sender,
    boolean predatesRails)
    implements Wire {
  public static final int MAX_SENDER_BYTES = 256;

  private static final String AFTER_GATEWAY = "@";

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

  public OpenClaim(SlotId slot, String bank, long attempt, long ageMillis, Attention attention) {
    this(slot, bank, attempt, ageMillis, attention, "", false);
  }

  /**
   * @param place is the same for two processes only if they cannot both be alive
   */
  public static String sender(String gateway, String place) {
    return gateway + AFTER_GATEWAY + place;
  }

  /** The name of the gateway that may still send the attempt, if one may. */
  public Optional<String> sendingGateway() {
    return Optional.of(sender)
        .filter(its -> !its.isEmpty())
        .map(its -> its.split(AFTER_GATEWAY, -1)[0]);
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
    return new OpenClaim(slot, bank, attempt, ageMillis, Attention.OVERDUE, sender, predatesRails);
  }

  @Override
  public void encode(Encoder out) {
    out.put(slot)
        .text(bank)
        .i64(attempt)
        .number(ageMillis)
        .choice(attention)
        .text(sender)
        .bool(predatesRails);
  }

  public static OpenClaim decode(Decoder in) {
    return new OpenClaim(
        SlotId.decode(in),
        in.text(Genesis.MAX_NAME_BYTES),
        in.i64(),
        in.number(),
        in.choice(Attention.values()),
        in.text(MAX_SENDER_BYTES),
        in.bool());
  }
}
