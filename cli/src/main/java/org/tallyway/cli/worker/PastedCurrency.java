package org.tallyway.cli.worker;

import java.util.Currency;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Currencies as banks write them, in capitals. The page reads the same ones. */
final class PastedCurrency {
  /** The currencies that a sign may stand for. */
  static final Map<String, String> SIGNS =
      Map.ofEntries(
          Map.entry("€", "EUR"),
          Map.entry("£", "GBP|EGP|FKP|GIP|SHP"),
          Map.entry("¥", "JPY|CNY"),
          Map.entry("₹", "INR"),
          Map.entry("₺", "TRY"),
          Map.entry("₽", "RUB"),
          Map.entry("₴", "UAH"),
          Map.entry("₦", "NGN"),
          Map.entry("₱", "PHP"),
          Map.entry("₩", "KRW"),
          Map.entry("₪", "ILS"),
          Map.entry("ZŁ", "PLN"),
          Map.entry("KČ", "CZK"),
          Map.entry("KR", "SEK|NOK|DKK|ISK"),
          Map.entry("FT", "HUF"),
          Map.entry("LEI", "RON"),
          Map.entry("$", "USD|CAD|AUD|NZD|SGD|HKD|TWD|JMD|TTD|MXN|BRL|ARS|CLP|COP|UYU"));

  /** These codes are also everyday words on a bank line. */
  static final Set<String> WORDS =
      Set.of("ALL", "TOP", "TRY", "CUP", "PEN", "BOB", "MOP", "SOS", "RON", "MAD", "GEL");

  static final Set<String> CODES =
      Currency.getAvailableCurrencies().stream()
          .map(Currency::getCurrencyCode)
          .collect(Collectors.toUnmodifiableSet());

  private PastedCurrency() {}

  static boolean isKnown(String unit) {
    return CODES.contains(unit) || SIGNS.containsKey(unit);
  }

  static boolean mayStandFor(String unit, String code) {
    return unit.equals(code) || code.matches(SIGNS.getOrDefault(unit, ""));
  }
}
