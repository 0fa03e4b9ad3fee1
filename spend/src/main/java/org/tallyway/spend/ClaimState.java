package org.tallyway.spend;

import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.payment.Fate;

/** Where a slot stands in the ledger's replicated record. */
public enum ClaimState {
  /** Nothing is recorded. */
  OPEN,
  /** One attempt has been granted. Its gateway's silence frees nothing. */
  HELD,
  /**
   * An {@link Earmark} that an older release may have granted. Its leaf may be no more than a wrong
   * guess.
   */
  ORPHAN,
  /** It was presented after a rollback, and may have been paid before. Only a person can say. */
  FORGOTTEN,
  /** Its last attempt can never be executed. The same receipt may be claimed again. */
  RELEASED,
  EXECUTED,
  REJECTED,
  CANCELLED;

  /** Whether money may be on its way, or may have moved unrecorded. */
  public boolean isHeld() {
    return this == HELD || this == ORPHAN || this == FORGOTTEN;
  }

  public boolean hasEndedUnpaid() {
    return this == REJECTED || this == CANCELLED;
  }

  /** How the receipt ended, if it has. */
  public @Nullable Fate fate() {
    return switch (this) {
      case OPEN, HELD, ORPHAN, FORGOTTEN, RELEASED -> null;
      case EXECUTED -> Fate.EXECUTED;
      case REJECTED -> Fate.REJECTED;
      case CANCELLED -> Fate.CANCELLED;
    };
  }

  public static ClaimState of(Fate fate) {
    return switch (fate) {
      case EXECUTED -> EXECUTED;
      case REJECTED -> REJECTED;
      case CANCELLED -> CANCELLED;
    };
  }

  /**
   * Every change that there is. Nothing leads from a held state to another, or from a final one.
   */
  boolean mayBecome(ClaimState next) {
    boolean ends = next == EXECUTED || next == REJECTED;
    return switch (this) {
      case OPEN -> next != OPEN && next != RELEASED;
      case RELEASED -> ends || next == HELD || next == FORGOTTEN || next == CANCELLED;
      case HELD, FORGOTTEN -> ends || next == RELEASED;
      case ORPHAN -> ends || next == OPEN;
      case EXECUTED, REJECTED, CANCELLED -> false;
    };
  }
}
