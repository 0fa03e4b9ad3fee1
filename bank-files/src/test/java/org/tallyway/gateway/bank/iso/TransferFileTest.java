package org.tallyway.gateway.bank.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Details;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PostalAddress;
import org.tallyway.testkit.Iso20022;

class TransferFileTest {
  private static final String IBAN = "DE89370400440532013000";
  private static final DebtorAddress ADDRESS =
      new DebtorAddress("Hohe Straße 1", "50667", "Köln", "DE");

  @Test
  void aFileWithAnyNumberOfEscapedCharactersIsReadBack() {
    var debtor = new Debtor("Acme", null, IBAN, "DEUTDEFF", ZoneOffset.UTC, false, false);
    String name = "A" + "&<>".repeat(46);
    Decision decision = Decision.of("id", "w", Kind.PAY, 1, "EUR", "b", IBAN, null, name, null);
    Credit credit = Credit.of(new Transfer(new Attempt("TW000000-0-1", 1), decision));

    byte[] file = TransferFile.write("1", Instant.EPOCH, debtor, Collections.nCopies(1000, credit));

    assertThat(TransferFile.read(file)).hasSize(1000).map(Credit::name).containsOnly(name);
  }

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

    assertThat(write(new DebtorAddress("", "", "Köln", "DE"), true, "Jan"))
        .contains("<PstlAdr><TwnNm>Koln</TwnNm><Ctry>DE</Ctry></PstlAdr>");
    assertThat(write(null, true, "Jan")).doesNotContain("PstlAdr");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPayeesDetailsFitTheSchemaAndSurviveTheJoiningOfFiles(boolean sepa) throws Exception {
    var debtor =
        new Debtor(
            "Acme", ADDRESS, IBAN, "DEUTDEFF", ZoneOffset.UTC, sepa, sepa, sepa, Identifiers.NONE);
    var address =
        new PostalAddress(
            "ß".repeat(70), "7".repeat(32), "8001", "Zürich <&> " + "x".repeat(50), "ZH", "CH");
    Decision decision =
        Decision.of(
                "id",
                "w",
                Kind.PAY,
                1,
                "EUR",
                "b",
                sepa ? IBAN : "021000021/00123",
                null,
                "Jan",
                null)
            .with(
                new Details(
                    null, address, sepa ? "COBADEFFXXX" : null, "week 1 " + "y".repeat(133)));

    byte[] bytes =
        TransferFile.write(
            "1",
            Instant.EPOCH,
            debtor,
            List.of(Credit.of(new Transfer(new Attempt("TW000000-0-1", 1), decision))));

    String file = new String(bytes, UTF_8);
    assertThat(debtor.obstacleTo(decision)).isEmpty();
    assertThat(file)
        .contains("<PstCd>8001</PstCd>", "<Ustrd>TW000000-0-1 week 1 y")
        .contains(
            sepa
                ? List.of("<Cd>INST</Cd>", "<BICFI>COBADEFFXXX</BICFI>")
                : List.of("<MmbId>021000021</MmbId>", "<Id>00123</Id>"));
    assertThat(TransferFile.write("1", Instant.EPOCH, debtor, TransferFile.read(bytes)))
        .isEqualTo(bytes);
    assumeTrue(Iso20022.hasSchemas());
    Iso20022.validate("pain.001.001.09", file);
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
    assertThatThrownBy(() -> new DebtorAddress("", postcode, town, country))
        .hasMessageContaining(option);
  }

  @ParameterizedTest
  @CsvSource({
    "DEUTDEFF, 2027-01-05T22:59:00Z, 2027-01-05",
    "DEUTDEFF, 2027-01-05T23:01:00Z, 2027-01-06",
    "DEUTDEFF, 2027-07-05T22:01:00Z, 2027-07-06",
    "DBSSSGSG, 2027-01-05T16:01:00Z, 2027-01-06"
  })
  void aFileAsksForTheDayThatItIsAtItsBank(String bic, Instant now, String day) {
    var debtor =
        new Debtor("Acme", null, IBAN, bic, Debtor.onlyZoneOf(bic, now).orElseThrow(), true, true);
    var credit = new Credit(new Attempt("TW000000-0-1", 1), BigDecimal.ONE, "EUR", "Jan", IBAN);
    String file = new String(TransferFile.write("1", now, debtor, List.of(credit)), UTF_8);
    assertThat(Iso20022.texts(file, "ReqdExctnDt/Dt")).containsExactly(day);
  }

  @Test
  void aFileNamesItsSenderAndTheBankOfEachAccountThatIsNoIban() throws Exception {
    var given = new Identifiers("5566778899", "CUST", "CBI", "NDEASESS");
    var debtor =
        new Debtor("Acme", null, IBAN, "DEUTDEFF", ZoneOffset.UTC, true, false, false, given);
    List<Credit> credits =
        Stream.of(IBAN, "0012345")
            .map(to -> new Credit(new Attempt("TW000000-0-1", 1), BigDecimal.ONE, "EUR", "Jan", to))
            .toList();
    String file = new String(TransferFile.write("1", Instant.EPOCH, debtor, credits), UTF_8);

    assertThat(file)
        .contains(
            "<Id><OrgId><Othr><Id>5566778899</Id><SchmeNm><Cd>CUST</Cd></SchmeNm><Issr>CBI</Issr></Othr></OrgId></Id></InitgPty>");
    assertThat(Iso20022.texts(file, "CdtrAgt/FinInstnId/BICFI")).containsExactly("NDEASESS");
    assertThat(TransferFile.read(file.getBytes(UTF_8)))
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("bank")
        .isEqualTo(credits);
    if (Iso20022.hasSchemas()) {
      Iso20022.validate("pain.001.001.09", file);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "DEUTDEFF, true, false, '', NO9386011117947, ''",
    "DEUTDEFF, true, false, '', CH9300762011623852957, debtor_town",
    "DEUTDEFF, true, true, '', CH9300762011623852957, ''",
    "UBSWCHZH, true, false, '', NL91ABNA0417164300, debtor_town",
    "UBSWCHZH, true, false, '', CH9300762011623852957, debtor_town",
    "UBSWCHZH, false, false, '', CH9300762011623852957, ''",
    "DEUTDEFF, false, false, '', TR330006100519786457841326, debtor_town",
    "DEUTDEFF, false, true, '', 0012345, payee_bic",
    "CHASUS33, false, false, CHASUS33, 0012345, ''",
    "CHASUS33, false, false, CHASUS33, BOFAUS3N/0012345, letters and digits",
    "DEUTDEFF, false, false, CHASUS33, 0012345, debtor_town"
  })
  void aPaymentThatTheFileCannotCarryIsRefusedWithTheOptionThatItNeeds(
      String bic, boolean sepa, boolean hasAddress, String payeeBic, String to, String option) {
    var given = new Identifiers("", "", "", payeeBic);
    var debtor =
        new Debtor(
            "Acme",
            hasAddress ? ADDRESS : null,
            IBAN,
            bic,
            ZoneOffset.UTC,
            true,
            sepa,
            false,
            given);
    String obstacle =
        debtor
            .obstacleTo(Decision.of("a", "w", Kind.PAY, 1, "EUR", "b", to, null, "Jan", null))
            .orElse("");
    assertThat(obstacle).contains(option);
    assertThat(obstacle.isEmpty()).isEqualTo(option.isEmpty());
  }

  private static String write(@Nullable DebtorAddress address, boolean latin, String payee) {
    var debtor = new Debtor("Acme", address, IBAN, "DEUTDEFF", ZoneOffset.UTC, latin, true);
    var credit = new Credit(new Attempt("TW000000-0-1", 1), BigDecimal.ONE, "EUR", payee, IBAN);
    return new String(TransferFile.write("1", Instant.EPOCH, debtor, List.of(credit)), UTF_8);
  }
}
