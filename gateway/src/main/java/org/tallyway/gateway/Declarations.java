package org.tallyway.gateway;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.tallyway.gateway.bank.Fault;
import org.tallyway.gateway.bank.iso.Debtor;
import org.tallyway.runtime.config.BankSettings;

/** What a gateway cannot find out about a bank, and so must be told by its settings. */
final class Declarations {
  /**
   * Sends an {@code http} bank the header {@code Idempotency-Key}. It is off because some proxies
   * then resend. Set it for a bank that acts once on each key (journal/whose-fault.md).
   */
  static final String IDEMPOTENCY_KEY = "idempotency_key";

  /**
   * Lets a request that the bank turns away free its claims. It is off because that may be a
   * proxy's copy of a request that was paid. Set it for a bank in front of which nothing resends
   * (journal/whose-fault.md).
   */
  static final String NEVER_RESENT = "never_resent";

  /**
   * Lets a list that is answered with a 4xx be sent again, at a bank without fences, and so lets
   * such a bank have lists. It is off because a bank may pay some rows before it refuses one. Set
   * it for a bank that promises not to (journal/refused-requests.md).
   */
  static final String NOT_TAKEN_ON_4XX = "not_taken_on_4xx";

  /**
   * Puts a file bank's files in a plain outbox, so that its transport needs no command. It is off
   * because a restored outbox is sent again. Set it for a bank that refuses every repeated message
   * id, for as long as any backup is kept (journal/sending-through-the-ledger.md).
   */
  static final String REFUSES_REPEATED_FILES = "refuses_repeated_files";

  private static final String TIME_ZONE = "time_zone";
  private static final String PAYEE_CODES = "payee_codes";

  private Declarations() {}

  /** Why a bank is sent nothing with these settings, in sentences that name it. */
  static Optional<String> lackingIn(BankSettings bank, Instant now) {
    // A slip may have dropped a limit. Refusing to start would stop the other banks too.
    List<String> unread = BankOptions.unreadIn(bank);
    if (!unread.isEmpty()) {
      return Optional.of(
          "%s's payments wait, since node.json gives it options that the %s adapter does not have: %s. Correct or remove them, and restart the gateway."
              .formatted(bank.name(), bank.adapter(), String.join(", ", unread)));
    }
    String waits = bank.name() + "'s payments wait, since its options in node.json do not say ";
    if (bank.adapter().equals("http")
        && !BankAdapters.isSet(bank, NEVER_RESENT)
        && !BankAdapters.isSet(bank, IDEMPOTENCY_KEY)) {
      return Optional.of(
          waits
              + "what keeps a repeated request from paying twice. Set never_resent if nothing in front of the bank resends one, or idempotency_key if it acts once on each key. Then restart the gateway.");
    }
    if (bank.adapter().equals("iso20022") && zone(bank, now).isEmpty()) {
      return Optional.of(
          waits
              + "which day it is at the bank. Set time_zone, such as America/Chicago, and restart the gateway.");
    }
    return Optional.empty();
  }

  /** Empty if none is given, and the bank's country has several. */
  static Optional<ZoneId> zone(BankSettings bank, Instant now) {
    try {
      return bank.options().containsKey(TIME_ZONE)
          ? Optional.of(ZoneId.of(bank.option(TIME_ZONE)))
          : Debtor.onlyZoneOf(bank.option("debtor_bic"), now);
    } catch (DateTimeException unknown) {
      throw BankAdapters.wrong(
          bank,
          "options." + TIME_ZONE,
          "there is no such time zone",
          "Give the bank's, such as Europe/Berlin.");
    }
  }

  static Set<String> payeeCodes(BankSettings bank) {
    Set<String> codes =
        Arrays.stream(bank.options().getOrDefault(PAYEE_CODES, "").split(",", -1))
            .map(String::strip)
            .filter(code -> !code.isEmpty())
            .collect(Collectors.toSet());
    for (String code : codes) {
      // The second copy of a paid file comes late.
      boolean ofACopy = bank.adapter().equals("iso20022") && Fault.of(code) == Fault.TIMING;
      if (!Fault.of(code).mayBeDeclared() || ofACopy) {
        throw BankAdapters.wrong(
            bank,
            "options." + PAYEE_CODES,
            code + " is about the payer or a duplicate",
            "List only the codes that are about the payee.");
      }
    }
    return codes;
  }
}
