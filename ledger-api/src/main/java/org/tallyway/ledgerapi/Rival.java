package org.tallyway.ledgerapi;

import org.tallyway.protocol.payment.Fate;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.SlotState;

/** How a slot stands for a gateway that has found it held, and is waiting for that attempt. */
public enum Rival {
  ATTENDED,
  /** See {@link OpenClaim.Attention#FADING}. */
  FADING,
  EXECUTED,
  /** Presenting the receipt again will tell. */
  OTHER;

  public static Rival of(SlotState state) {
    return switch (state) {
      case SlotState.Held(OpenClaim claim) -> of(claim);
      case SlotState.Settled(Fate fate) when fate == Fate.EXECUTED -> EXECUTED;
      default -> OTHER;
    };
  }

  public static Rival of(OpenClaim claim) {
    return switch (claim.attention()) {
      case ATTENDED -> ATTENDED;
      case FADING -> FADING;
      case UNATTENDED, OVERDUE, CAME_BACK -> OTHER;
    };
  }
}
