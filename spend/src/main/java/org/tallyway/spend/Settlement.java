package org.tallyway.spend;

import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** What became of one attempt. It is ignored unless that attempt is the slot's latest. */
public record Settlement(SlotId slot, long attempt, Ending ending) implements Wire {
  /** How an attempt ended. */
  public enum Ending {
    EXECUTED,
    REJECTED,
    /** It was not executed and never will be, so the receipt may be claimed again. */
    RELEASED
  }

  /** Not the forgotten attempt's own number, so that no bank's answer about that ends it. */
  private static final long RULING_ON_FORGOTTEN = Long.MIN_VALUE;

  private static final long RULING_ON_FORGOTTEN_RECORD = Long.MIN_VALUE + 1;
  private static final long RULING_ON_FORGOTTEN_CANCELLATION = Long.MIN_VALUE + 2;

  /** A person's word on a slot that a rollback has barred. */
  public static Settlement ofForgotten(SlotId slot, Ending ending) {
    return new Settlement(slot, RULING_ON_FORGOTTEN, ending);
  }

  /** The same for a receipt that was executed at no bank. */
  public static Settlement ofForgottenRecord(SlotId slot) {
    return new Settlement(slot, RULING_ON_FORGOTTEN_RECORD, Ending.EXECUTED);
  }

  /** The same for a receipt that was cancelled. All but its fate is as for a rejection. */
  public static Settlement ofForgottenCancellation(SlotId slot) {
    return new Settlement(slot, RULING_ON_FORGOTTEN_CANCELLATION, Ending.REJECTED);
  }

  public boolean isOfForgottenCancellation() {
    return attempt == RULING_ON_FORGOTTEN_CANCELLATION;
  }

  public boolean isOfForgottenRecord() {
    return attempt == RULING_ON_FORGOTTEN_RECORD;
  }

  public boolean isOfForgotten() {
    return attempt == RULING_ON_FORGOTTEN || isOfForgottenCancellation();
  }

  @Override
  public void encode(Encoder out) {
    out.put(slot).i64(attempt).choice(ending);
  }

  public static Settlement decode(Decoder in) {
    return new Settlement(SlotId.decode(in), in.i64(), in.choice(Ending.values()));
  }
}
