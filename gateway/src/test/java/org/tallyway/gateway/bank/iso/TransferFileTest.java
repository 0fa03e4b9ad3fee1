package org.tallyway.gateway.bank.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.testkit.Iso20022;

class TransferFileTest {
  private static final String IBAN = "DE89370400440532013000";
  private static final PostalAddress ADDRESS =
      new PostalAddress("Hohe Straße 1", "50667", "Köln", "DE");

  @Test
  void aSepaNameHasSeventyCharactersInAnyAlphabet() {
    String file = write(null, false, "𠮷" + "ö".repeat(69) + "x");

    assertThat(Iso20022.texts(file, "Cdtr/Nm")).containsExactly("𠮷" + "ö".repeat(69));
  }

  @Test
  void thePayersAddressIsWrittenOnlyAsFarAsItIsGiven() {
    String whole = write(ADDRESS, true, "Jan");
    assertThat(Iso20022.texts(whole, "Dbtr/PstlAdr/StrtNm")).containsExactly("Hohe Strasse 1");
    assertThat(Iso20022.texts(whole, "Dbtr/PstlAdr/PstCd")).containsExactly("50667");

    assertThat(write(new PostalAddress("", "", "Köln", "DE"), true, "Jan"))
        .contains("<PstlAdr><TwnNm>Koln</TwnNm><Ctry>DE</Ctry></PstlAdr>");
    assertThat(write(null, true, "Jan")).doesNotContain("PstlAdr");
  }

  @Test
  void aFileWithAnAddressFitsTheSchema() throws Exception {
    assumeTrue(Iso20022.hasSchemas());
    Iso20022.validate("pain.001.001.09", write(ADDRESS, true, "Jan"));
  }

  @ParameterizedTest
  @CsvSource({
    "'', '', DE, debtor_town",
    "'', Köln, Germany, debtor_country",
    "12345678901234567, Köln, DE, debtor_postcode",
    "'', ßßßßßßßßßßßßßßßßßß, DE, debtor_town"
  })
  void anAddressThatABankWouldRefuseIsRefused(
      String postcode, String town, String country, String option) {
    assertThatThrownBy(() -> new PostalAddress("", postcode, town, country))
        .hasMessageContaining(option);
  }

  @ParameterizedTest
  @CsvSource({
    "DEUTDEFF, UTC, 2027-01-05T22:59:00Z, 2027-01-05",
    "DEUTDEFF, UTC, 2027-01-05T23:01:00Z, 2027-01-06",
    "DEUTDEFF, UTC, 2027-07-05T22:01:00Z, 2027-07-06",
    "DBSSSGSG, America/New_York, 2027-01-05T16:01:00Z, 2027-01-06",
    "CHASUS33, America/New_York, 2027-01-06T01:00:00Z, 2027-01-05",
    "DEUTDEFF, Pacific/Kiritimati, 2027-01-05T10:01:00Z, 2027-01-06"
  })
  void aFileNeverAsksForADayThatIsOverAtItsBank(
      String bic, ZoneId ofGateway, Instant now, String day) {
    var debtor = new Debtor("Acme", null, IBAN, bic, Debtor.likelyZone(bic, ofGateway), true, true);
    var credit = new Credit(new Attempt("TW000000-0-1", 1), BigDecimal.ONE, "EUR", "Jan", IBAN);
    String file = new String(TransferFile.write("1", now, debtor, List.of(credit)), UTF_8);
    assertThat(Iso20022.texts(file, "ReqdExctnDt/Dt")).containsExactly(day);
  }

  private static String write(@Nullable PostalAddress address, boolean latin, String payee) {
    var debtor = new Debtor("Acme", address, IBAN, "DEUTDEFF", ZoneOffset.UTC, latin, true);
    var credit = new Credit(new Attempt("TW000000-0-1", 1), BigDecimal.ONE, "EUR", payee, IBAN);
    return new String(TransferFile.write("1", Instant.EPOCH, debtor, List.of(credit)), UTF_8);
  }
}
