package org.tallyway.protocol.decision;

import java.util.Collections;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import org.tallyway.protocol.wire.InvalidException;

/** What a decision tells the bank to do. */
public enum Kind {
  PAY,
  HOLD,
  CLAWBACK,
  /** Ends that much of the hold that it names, and the money becomes the worker's. */
  RELEASE;

  public static final Set<Kind> ALL = Collections.unmodifiableSet(EnumSet.allOf(Kind.class));

  private final String code = name().toLowerCase(Locale.ROOT);

  /** The name used in JSON and CSV. */
  public String code() {
    return code;
  }

  /** Whether the money goes to the worker. */
  public boolean paysWorker() {
    return this == PAY || this == RELEASE;
  }

  public static Kind of(String code) {
    for (Kind kind : ALL) {
      if (kind.code.equals(code)) {
        return kind;
      }
    }
    throw new InvalidException("kind must be pay, hold, release or clawback");
  }
}
