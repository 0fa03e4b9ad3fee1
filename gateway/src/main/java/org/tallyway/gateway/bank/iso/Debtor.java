package org.tallyway.gateway.bank.iso;

import static org.tallyway.protocol.wire.InvalidException.require;

import com.ibm.icu.util.TimeZone;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Comparator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Ibans;

/**
 * The account that pays.
 *
 * @param address null if its bank adds the address itself
 * @param zone where its bank counts the days
 * @param sepaCharacters whether its bank takes only SEPA's Latin characters in names
 * @param sepa whether its files are SEPA credit transfers
 */
public record Debtor(
    String name,
    @Nullable PostalAddress address,
    String account,
    String bic,
    ZoneId zone,
    boolean sepaCharacters,
    boolean sepa) {
  private static final Pattern BIC =
      Pattern.compile("[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?");

  public Debtor {
    require(
        !name.isBlank() && name.length() <= Decision.MAX_PAYEE_BYTES,
        "debtor_name must be 1 to 140 characters");
    account = Decision.canonicalAccount(account);
    require(
        !sepa || Ibans.isValid(account), "debtor_account must be an IBAN, unless sepa is false");
    require(BIC.matcher(bic).matches(), "debtor_bic must be a BIC of 8 or 11 characters");
  }

  /**
   * The furthest ahead of a gateway's zone and those of its bank's country. A bank waits for a date
   * that is early, and may reject one that is over.
   */
  public static ZoneId likelyZone(String bic, ZoneId gateways) {
    String[] ofCountry =
        BIC.matcher(bic).matches() ? TimeZone.getAvailableIDs(bic.substring(4, 6)) : new String[0];
    return Stream.concat(
            Arrays.stream(ofCountry).filter(ZoneId.getAvailableZoneIds()::contains).map(ZoneId::of),
            Stream.of(gateways))
        .max(Comparator.comparingInt(zone -> java.util.TimeZone.getTimeZone(zone).getRawOffset()))
        .orElseThrow();
  }
}
