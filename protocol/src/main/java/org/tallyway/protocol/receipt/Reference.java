package org.tallyway.protocol.receipt;

import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.tallyway.protocol.genesis.Genesis;

/**
 * A slot, as a bank statement names it: {@code TW3FA91C-0-1048593}. It has at most 28 characters,
 * all of which SEPA allows.
 */
public record Reference(int lane, long slot) {
  private static final Pattern FORM = Pattern.compile("TW[0-9A-F]{6}-([0-9]{1,2})-([0-9]{1,16})");

  /** The reference to this deployment's log in a line of text, in either letter case. */
  public static Optional<Reference> findIn(String text, Genesis genesis) {
    return FORM.matcher(text.toUpperCase(Locale.ROOT))
        .results()
        .filter(match -> match.group().startsWith(prefix(genesis)))
        .map(
            match ->
                new Reference(Integer.parseInt(match.group(1)), Long.parseLong(match.group(2))))
        .findFirst();
  }

  public String format(Genesis genesis) {
    return prefix(genesis) + lane + '-' + slot;
  }

  private static String prefix(Genesis genesis) {
    return "TW"
        + HexFormat.of().withUpperCase().toHexDigits(genesis.fingerprint().w0() >>> 40, 6)
        + '-';
  }
}
