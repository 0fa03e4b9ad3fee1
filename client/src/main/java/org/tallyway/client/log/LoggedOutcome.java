package org.tallyway.client.log;

import org.tallyway.protocol.payment.SlotId;

/** Where a lane tells the payment side the last outcome that its feed gave for a slot. */
public final class LoggedOutcome {
  public static final String PATH = "/v1/logged-outcome";

  private LoggedOutcome() {}

  public static String path(SlotId slot) {
    return PATH + "?lane=" + slot.lane() + "&slot=" + slot.slot();
  }
}
