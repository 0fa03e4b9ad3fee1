package org.tallyway.client.payout;

import java.util.regex.Pattern;

/**
 * The one spelling that stands for all those of an id: its own {@link BareIds bare form}, and for a
 * number, that without leading zeros. The log stores hashes of it.
 */
public final class PlainIds {
  private static final Pattern PADDING = Pattern.compile("^0+(?=[0-9]+$)");

  private PlainIds() {}

  public static String of(String id) {
    return isPlain(id)
        ? id
        : PADDING.matcher(BareIds.of(id).findFirst().orElseThrow()).replaceFirst("");
  }

  /** Spares the usual id everything but one look at its characters. */
  private static boolean isPlain(String id) {
    boolean digitsOnly = true;
    for (int i = 0; i < id.length(); i++) {
      char c = id.charAt(i);
      boolean digit = c >= '0' && c <= '9';
      digitsOnly &= digit;
      if (!digit
          && (c < 'a' || c > 'z')
          && (i == 0 || c <= '"' || c > '~' || (c >= 'A' && c <= 'Z'))) {
        return false;
      }
    }
    return !(digitsOnly && id.startsWith("0"));
  }
}
