package org.tallyway.protocol.evidence;

import java.util.Arrays;
import java.util.Locale;
import org.tallyway.protocol.wire.InvalidException;

/** The eight ways to lose the bond. {@link Judge} holds the rule for each. */
public enum Offence {
  MISSED_SEAL,
  MISSED_DEMAND,
  DOUBLE_RECEIPT,
  RECEIPT_CONTRADICTS_SEAL,
  RECEIPT_OUTSIDE_WINDOW,
  MALFORMED_LEAF,
  ORDINAL_MISUSE,
  COUNT_TOO_LOW;

  /** The name used in JSON. */
  public String code() {
    return name().toLowerCase(Locale.ROOT);
  }

  public static Offence of(String code) {
    return Arrays.stream(values())
        .filter(offence -> offence.code().equals(code))
        .findFirst()
        .orElseThrow(() -> new InvalidException("there is no offence of that name"));
  }
}
