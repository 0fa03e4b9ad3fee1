package org.tallyway.protocol.board;

import java.util.Locale;

/** Whether the operator's bond stands. */
public enum Standing {
  ACTIVE,
  SUSPENDED;

  /** The name used in JSON. */
  public String code() {
    return name().toLowerCase(Locale.ROOT);
  }
}
