package org.tallyway.protocol.decision;

import java.util.Locale;
import org.tallyway.protocol.wire.InvalidException;

/** What a decision tells the bank to do. */
public enum Kind {
  PAY,
  HOLD,
  CLAWBACK;

  private final String code = name().toLowerCase(Locale.ROOT);

  /** The name used in JSON and CSV. */
  public String code() {
    return code;
  }

  public static Kind of(String code) {
    for (Kind kind : values()) {
      if (kind.code.equals(code)) {
        return kind;
      }
    }
    throw new InvalidException("kind must be pay, hold or clawback");
  }
}
