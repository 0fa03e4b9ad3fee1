package org.tallyway.gateway.bank;

import java.util.HexFormat;

/**
 * One try at paying one receipt.
 *
 * @param reference what the bank prints on statements; the same for every try
 * @param number the bits of an {@link AttemptNumber}, granted by the ledger to one gateway for one
 *     hand-over
 */
public record Attempt(String reference, long number) {
  /** The number as banks and people see it. */
  public String numberInHex() {
    return HexFormat.of().toHexDigits(number);
  }
}
