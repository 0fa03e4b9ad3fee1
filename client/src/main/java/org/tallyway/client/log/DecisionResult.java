package org.tallyway.client.log;

import org.jspecify.annotations.Nullable;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.protocol.receipt.Receipt;

/** What the log says about one decision. */
public sealed interface DecisionResult {
  /** The decision has its slot for ever. Sending it again returns the same receipt. */
  record Issued(String id, int lane, long slot, long window, String receipt)
      implements DecisionResult {
    @Override
    public String toString() {
      return "Issued[id=%s, lane=%s, slot=%s, window=%s, receipt=%s]"
          .formatted(id, lane, slot, window, Receipt.forDisplay(receipt));
    }
  }

  /**
   * The decision has its slot for ever, and is not cleared to be paid. Once it is, sending it again
   * gives the whole receipt.
   *
   * @param logged has only the receipt's public part
   * @param overLimit whether it waits for a person to resume it.
   * @param cancelled whether it was cancelled first, and so is never cleared. If it is neither, it
   *     waits for its batch.
   */
  record Pending(Issued logged, boolean overLimit, boolean cancelled) implements DecisionResult {
    public Pending(Issued logged, boolean overLimit) {
      this(logged, overLimit, false);
    }

    @Override
    public String id() {
      return logged.id();
    }

    public Remarks remarks() {
      return overLimit ? Remarks.waiting(WaitReason.OVER_LIMIT) : Remarks.NONE;
    }
  }

  /** This request did nothing, and repeating it will not help. The id is null if unreadable. */
  record Refused(@Nullable String id, Refusal reason, String detail) implements DecisionResult {}

  /** This request did nothing. Send it again later. */
  record Retry(String id, Delay reason, String detail, long afterMillis)
      implements DecisionResult {}

  /** The decision may have a slot. Send it again to find out. */
  record Unknown(String id, String reason, String detail) implements DecisionResult {}

  /** Why a decision is refused. */
  enum Refusal {
    INVALID,
    ID_CONFLICT,
    /** Its batch was approved or cancelled. */
    BATCH_CLOSED,
    /** It would take more than is left of the decision that its {@code ref} names. */
    OVER_REF,
    /** The payout that its {@code replaces} names has a successor. */
    ALREADY_REPLACED,
    /** The payout that its {@code replaces} names may still be paid, or was. */
    NOT_REPLACEABLE
  }

  /** Why a decision must wait. */
  enum Delay {
    NO_WINDOW,
    SUSPENDED,
    OVERLOADED,
    NO_LEADER,
    DISK_LOW,
    /** The decision that its {@code ref} names is not executed yet. */
    AWAITING_REF
  }

  @Nullable String id();

  /** Whether sending the decision again would tell nothing new. */
  default boolean isFinal() {
    return this instanceof Issued || this instanceof Pending || this instanceof Refused;
  }
}
