package org.tallyway.simulator.load;

import org.tallyway.sandbox.bank.Delays;

/** The bank of a run under load. */
public enum BankKind {
  /** It has fences, and takes 1 s over every transfer. An engine rests content with "pending". */
  STEADY(1000),

  /**
   * As on the real day: it has keys, and takes 3 s at the 98th percentile. An engine asks again
   * until it hears "paid".
   */
  REAL_DAY(3000);

  private final int p98Millis;

  BankKind(int p98Millis) {
    this.p98Millis = p98Millis;
  }

  Delays delays() {
    return new Delays(1000, p98Millis);
  }
}
