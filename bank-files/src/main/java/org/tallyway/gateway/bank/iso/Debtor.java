package org.tallyway.gateway.bank.iso;

import static org.tallyway.protocol.wire.InvalidException.require;

import com.ibm.icu.util.TimeZone;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.BankCodes;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Ibans;

/**
 * The account that pays.
 *
 * @param address null if none is given
 * @param zone where its bank counts the days
 * @param sepaCharacters whether its bank takes only SEPA's Latin characters in names
 * @param sepa whether its files are SEPA credit transfers
 * @param instant whether they ask for SEPA Instant
 */
public record Debtor(
    String name,
    @Nullable DebtorAddress address,
    String account,
    String bic,
    ZoneId zone,
    boolean sepaCharacters,
    boolean sepa,
    boolean instant,
    Identifiers identifiers) {

  /** With the territories that are part of it and have letters of their own in a BIC. */
  private static final Set<String> EEA =
      Set.of(
          ("AT BE BG CY CZ DE DK EE ES FI FR GR HR HU IE IS IT LI LT LU LV MT NL NO PL PT RO SE SI SK"
                  + " AX GF GP MF MQ RE YT")
              .split(" "));

  public Debtor {
    require(
        !name.isBlank() && name.length() <= Decision.MAX_PAYEE_BYTES,
        "debtor_name must be 1 to 140 characters");
    account = Decision.canonicalAccount(account);
    require(
        AccountForm.WORD.faultOf(account).isEmpty(),
        "debtor_account must be 1 to 34 letters and digits");
    require(sepa || !instant, "sepa_instant needs sepa");
    require(
        !sepa || Ibans.isValid(account), "debtor_account must be an IBAN, unless sepa is false");
    require(BankCodes.isBic(bic), "debtor_bic must be a BIC of 8 or 11 characters");
  }

  /** At a bank that needs no further identifiers. */
  public Debtor(
      String name,
      @Nullable DebtorAddress address,
      String account,
      String bic,
      ZoneId zone,
      boolean sepaCharacters,
      boolean sepa) {
    this(name, address, account, bic, zone, sepaCharacters, sepa, false, Identifiers.NONE);
  }

  /** The zone of a bank's country, if the day begins at the same moment all over it. */
  public static Optional<ZoneId> onlyZoneOf(String bic, Instant now) {
    String[] ofCountry =
        BankCodes.isBic(bic) ? TimeZone.getAvailableIDs(countryOf(bic)) : new String[0];
    List<ZoneId> zones =
        Arrays.stream(ofCountry)
            .filter(ZoneId.getAvailableZoneIds()::contains)
            .map(ZoneId::of)
            .toList();
    long calendars = zones.stream().map(zone -> offsetsInAYear(zone, now)).distinct().count();
    return calendars == 1 ? Optional.of(zones.getFirst()) : Optional.empty();
  }

  /** Why this payer's files cannot carry a payment, if they cannot. */
  Optional<String> obstacleTo(Decision payment) {
    return (sepa ? Sepa.obstacleTo(payment) : Optional.<String>empty())
        .or(() -> whatIsLackingFor(payment));
  }

  /** What every gateway must have alike, since any may write another's transfers into a file. */
  String setup() {
    return List.of(account, bic, sepa, sepaCharacters, address != null, identifiers)
        + (instant ? " instant" : "");
  }

  private Optional<String> whatIsLackingFor(Decision payment) {
    String payee = payment.account();
    String named = payment.details().payeeBank();
    boolean iban = Ibans.isValid(payee);
    boolean routed = BankCodes.routingNumberIn(payee).isPresent();
    if (AccountForm.WORD.faultOf(BankCodes.withoutRoutingNumber(payee)).isPresent()) {
      return Optional.of("a file holds an account number of 1 to 34 letters and digits");
    } else if (!iban && !routed && named != null && !named.equals(identifiers.payeeBic())) {
      // Two banks' customers with one number would share a passbook.
      return Optional.of(
          "an account at another bank than payee_bic must be an IBAN, or be written ROUTING/NUMBER");
    } else if (!iban && !routed && identifiers.payeeBic().isEmpty()) {
      return Optional.of("an account that is no IBAN needs the option payee_bic");
    } else if (iban && named != null && !BankCodes.isBic(named)) {
      return Optional.of("the payee_bank of an IBAN must be a BIC");
    }
    String from = countryOf(bic);
    String to = iban ? payee.substring(0, 2) : routed ? "US" : countryOf(identifiers.payeeBic());
    boolean withinEea = EEA.contains(from) && EEA.contains(to);
    return address == null && !withinEea && (sepa || !from.equals(to))
        ? Optional.of(
            "a transfer from %s to %s needs the options debtor_town and debtor_country"
                .formatted(from, to))
        : Optional.empty();
  }

  private static String countryOf(String bic) {
    return bic.substring(4, 6);
  }

  private static List<ZoneOffset> offsetsInAYear(ZoneId zone, Instant now) {
    return IntStream.rangeClosed(0, 365)
        .mapToObj(day -> zone.getRules().getOffset(now.plus(Duration.ofDays(day))))
        .toList();
  }
}
