package org.tallyway.cli.brakes;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.text.Terminal;

/** Reads options such as {@code EUR=1234.50}. */
final class CurrencyAmounts {
  static final String LABEL = "CUR=AMOUNT";

  private static final Pattern FORM = Pattern.compile("([A-Z]{3})=([0-9]{1,16}(?:\\.[0-9]{1,4})?)");

  private CurrencyAmounts() {}

  /** Minor units by currency. */
  static Map<String, Long> read(String option, List<String> given) {
    Map<String, Long> amounts = new TreeMap<>();
    for (String text : given) {
      try {
        Matcher parts = FORM.matcher(text);
        require(parts.matches(), "it is not a currency and an amount");
        var major = new BigDecimal(parts.group(2));
        int decimals = Decision.decimalsOf(parts.group(1));
        require(major.scale() <= decimals, "its currency has " + decimals + " decimals");
        BigInteger minor = major.movePointRight(decimals).toBigInteger();
        require(minor.compareTo(BigInteger.valueOf(Decoder.MAX_NUMBER)) <= 0, "it is too large");
        require(
            amounts.put(parts.group(1), minor.longValue()) == null, "its currency is given twice");
      } catch (InvalidException wrong) {
        throw new Failure(
            Exit.USAGE,
            option + " " + Terminal.printable(text) + " cannot be used: " + wrong.getMessage(),
            "Write it in major units, like EUR=1234.50.");
      }
    }
    return amounts;
  }
}
