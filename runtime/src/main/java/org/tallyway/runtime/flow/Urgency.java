package org.tallyway.runtime.flow;

import java.util.function.BooleanSupplier;

/**
 * What the door knows about a piece of work, and every queue behind it needs. It travels with the
 * work, and is never worked out again.
 *
 * @param instant whether a person waits for it
 * @param abandoned whether its caller has gone. Any thread may ask.
 */
public record Urgency(boolean instant, BooleanSupplier abandoned) {
  /** For work that no caller can abandon. */
  public static final Urgency INSTANT = new Urgency(true, () -> false);

  public static final Urgency BULK = new Urgency(false, () -> false);

  public boolean isAbandoned() {
    return abandoned.getAsBoolean();
  }
}
