package org.tallyway.gateway;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.config.BankSettings;

/** Which options each built-in adapter reads, so that none is ignored in silence. */
final class BankOptions {

  private static final String REQUESTS =
      "url token_file never_resent requests_at_once requests_per_second ";
  private static final String LISTS =
      REQUESTS + "kinds payee_codes fences idempotency_key not_taken_on_4xx transfers_in_request ";
  private static final String KEYS = REQUESTS + "kinds payee_codes key_life_seconds ";
  private static final String FILES =
      """
      directory kinds gather_seconds time_zone refuses_repeated_files payee_bic payee_codes
      sepa sepa_characters sepa_instant initiator_id initiator_scheme initiator_issuer
      debtor_name debtor_account debtor_bic debtor_street debtor_postcode debtor_town debtor_country
      """;
  private static final Map<String, String> READ_BY =
      Map.of(
          "sandbox",
          LISTS,
          "http",
          LISTS + "rail http2 keep_open_seconds",
          "sandbox_keys",
          KEYS,
          "http_keys",
          KEYS + "rail",
          "stripe",
          REQUESTS + "rail test_mode payee_codes",
          MirrorRule.ADAPTER,
          "url token_file kinds",
          "iso20022",
          FILES);

  private BankOptions() {}

  /** The settings with their adapter's defaults. It refuses kinds that the adapter cannot obey. */
  static BankSettings checked(BankSettings bank) {
    String kinds = bank.options().get("kinds");
    if (kinds != null
        && (bank.adapter().equals("stripe")
            || (bank.adapter().equals("iso20022") && !kinds.strip().equals("pay")))) {
      throw BankAdapters.wrong(
          bank,
          "options.kinds",
          "the " + bank.adapter() + " adapter's kinds cannot be chosen",
          "Remove it. docs/holds.md says what such a bank is sent.");
    }

    return List.of("sandbox", "sandbox_keys").contains(bank.adapter()) ? ofSandbox(bank) : bank;
  }

  /** None for an adapter from a jar, whose options are its own. */
  static List<String> unreadIn(BankSettings bank) {
    String names = READ_BY.get(bank.adapter());
    if (names == null) {
      return List.of();
    }
    List<String> read = List.of(names.strip().split("\\s+", -1));
    return bank.options().keySet().stream().filter(key -> !read.contains(key)).sorted().toList();
  }

  private static BankSettings ofSandbox(BankSettings bank) {
    Map<String, String> options = new HashMap<>(bank.options());
    options.putIfAbsent(
        "kinds", Kind.ALL.stream().map(Kind::code).collect(Collectors.joining(",")));
    options.putIfAbsent("fences", "true");
    options.putIfAbsent(Declarations.NEVER_RESENT, "true");
    return new BankSettings(bank.name(), bank.adapter(), bank.waitForSeal(), options);
  }
}
