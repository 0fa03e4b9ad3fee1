package org.tallyway.reconcile;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.csv.UnusableFileException;
import org.tallyway.reconcile.TableLayout.Meaning;
import org.tallyway.reconcile.TableLayout.Role;

/** Which tables need a person, and what holds once a person has confirmed one. */
class ProfileTest extends OnPaper {
  private static final String FOREIGN = "Kelt;Közlemény;Számla;Összeg;Fázis\n";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          reference,amount,currency,account           | @1,-1,EUR,001          | true
          reference,amount,currency,account,direction | @1,1,EUR,001,debit     | true
          reference,amount_minor,currency,kind        | @1,100,EUR,pay         | true
          Buchungstag,Verwendungszweck,Betrag (EUR)   | 1.2.1970,@1,-1         | true
          reference,amount,currency                   | @1,1,EUR               | false
          reference,amount,currency,Stage             | @1,-1,EUR,Queued       | false
          reference,amount,currency,                  | @1,-1,EUR,Queued       | false
          reference,amount,currency,date              | @1,-1,EUR,01/02/1970   | false
          reference,amount,currency,details           | @1,-1,EUR,Cancelled    | false
          """)
  void onlyTheManualsOwnTableIsReadWithoutAGuess(String header, String row, boolean own)
      throws IOException {
    try (var statement = BankStatement.open(save(header + "\n" + row), profile, answers)) {
      assertThat(statement.guesses().isEmpty()).isEqualTo(own);
    }
  }

  @Test
  void aTableInAnyLanguageIsReadOnceAPersonHasExplainedIt() throws IOException {
    execute(1, 2, 3);
    confirmForeign();

    assertThat(
            csv(
                FOREIGN
                    + "27/01/04;@1;001;-1;Kész\n27/01/04;@2;002;-2;Kész\n27/01/04;@3;003;-3;Vár"))
        .containsExactly("awaited null @3");
    assertThat(matched).isEqualTo(2);
  }

  @Test
  void aValueThatTheProfileDoesNotKnowIsUnreadable() throws IOException {
    execute(1, 2);
    confirmForeign();

    assertThat(csv(FOREIGN + "27/01/04;@1;001;-1;Hiba\n31/31/31;@2;002;-2;Kész"))
        .containsExactly("unreadable 2 @1", "unreadable 3 @2");
  }

  @Test
  void aLaterAnswerKeepsTheEarlierOnes() throws IOException {
    execute(1, 2);
    confirmForeign();
    String later = FOREIGN + "27/01/04;@1;001;-1;Kész\n27/01/04;@2;002;-2;Hiba";
    confirm(later, new Answers(Map.of(), Map.of("Hiba", Meaning.FAILED), null, "", null, null));

    assertThat(profile.tables()).hasSize(1);
    assertThat(csv(later)).containsExactly("awaited null @2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Refund of fuel", "AC04", "fee", "Total", "Closing balance", "pending"})
  void underAProfileFreeTextDecidesNothing(String text) throws IOException {
    execute(1);
    String table = "Reference,Note,Amount EUR,IBAN\n@1,%1$s,-1,001\n,%1$s,-9,666\n,%1$s,50,777";
    confirm(table.formatted("wages"), NO_ANSWERS);

    assertThat(csv(table.formatted(text))).containsExactly("unbacked 3 null", "credit 4 null");
  }

  @Test
  void aStatusInAPhraseIsAskedAboutThoughEveryPaymentOfTheSampleIsBooked() throws IOException {
    execute(1);
    String table = "Text,Amount EUR,IBAN,Info\n@1,-1,001,Umsatz ";
    assertThat(csv(table + "gebucht")).containsExactly(ASKED);

    confirm(
        table + "gebucht",
        new Answers(Map.of(), Map.of("Umsatz gebucht", Meaning.BOOKED), null, "", null, null));
    assertThat(csv(table + "gebucht")).isEmpty();
    assertThat(csv(table + "vorgemerkt")).containsExactly("unreadable 2 @1");
  }

  @Test
  void aTableWithNoKnownHeadingIsToldHowToExplainThem() {
    assertThatThrownBy(() -> csv(FOREIGN + "27/01/04;@1;001;-1;Kész"))
        .hasMessageContaining("tallyway profile --column");
  }

  @Test
  void aCreditWithNothingButWordsOfAReturnIsLeftToAPerson() throws IOException {
    execute(1);
    assertThat(csv("Text,Amount EUR,IBAN\n@1,-1,001\nReturn of wages,1,\nTop-up,1,"))
        .containsExactly("unchecked 3 null", "credit 4 null");
  }

  @ParameterizedTest
  @CsvSource({"'', true", "-, true", "0.00, true", "n/a, false", "#REF!, false", "\uFF15, false"})
  void aCreditsDebitCellMustBeEmptyOrZero(String cell, boolean isCredit) throws IOException {
    execute(1);
    assertThat(csv("Text,Debit EUR,Credit,IBAN\n@1,1,,001\nTop-up," + cell + ",5,"))
        .containsExactly((isCredit ? "credit" : "unreadable") + " 3 null");
  }

  @Test
  void aListOfDebitsStaysOneWhenALaterRowHasAMinus() throws IOException {
    execute(1, 2);
    confirm("Reference,Amount EUR,IBAN\n@1,1,001", NO_ANSWERS);

    assertThat(csv("Reference,Amount EUR,IBAN\n@1,1,001\n@2,-2,002"))
        .containsExactly("unreadable 3 @2");
  }

  @Test
  void packedDatesUnderAnUnknownHeadingGiveTheTablesDays() throws IOException {
    execute(1, 2);
    seals.put(2L, Instant.parse("1970-01-02T09:00:00Z"));

    assertThat(csv("Boekdag,Text,Amount EUR,IBAN\n19700101,@1,-1,001\n19700102,Top-up,9,"))
        .containsExactly("credit 3 null", "awaited null @2");
  }

  @Test
  void aBareListSettlesNothingUntilItIsConfirmed() throws IOException {
    String list = "reference,amount,currency\n@1,1,EUR";
    assertThatThrownBy(() -> booked(save(list), profile))
        .isInstanceOf(UnusableFileException.class)
        .hasMessageContaining("no confirmed profile");

    confirm(list, NO_ANSWERS);
    assertThat(booked(save(list), profile).paid()).hasSize(1);
  }

  @Test
  void aTableIsReadInTheProfilesEncoding() throws IOException {
    execute(1);
    profile = new Profile(UTF_16, "UTC", 3, BigDecimal.ZERO, false, List.of());
    String table = "Text\tWährung\tBetrag\tIBAN\nLöhne " + PREFIX + "1\tEUR\t-1,00\t001";

    assertThat(findings(Files.writeString(directory.resolve("wide"), table, UTF_16), profile))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Kontostand;1.1.1970;;620,50;EUR;;  |
          Kontostand;1.1.1970;620,50         |
          Solde au 01/01/1970;620,50         |
          Closing balance: 620.50 EUR        |
          Total;2 payments;-3,00             |
          End of statement                   |
          Total;-4,00                        | unreadable 4 null
          Bargeld;1.1.1970;-620,50           | unreadable 4 null
          """)
  void aShortRowPassesOnlyAsABalanceATrueTotalOrARemark(String row, @Nullable String finding)
      throws IOException {
    execute(1, 2);
    assertThat(
            csv(
                "Datum;Text;IBAN;Betrag;Währung\n1.1.1970;@1;001;-1,00;EUR\n1.1.1970;@2;002;-2,00;EUR\n"
                    + row))
        .isEqualTo(finding == null ? List.of() : List.of(finding));
  }

  @Test
  void aShortClosingBalanceMustStillFollowFromTheOpeningOne() throws IOException {
    execute(1);
    String table = "Text;IBAN;Betrag;Währung\nAnfangssaldo;10,00\n@1;001;-1,00;EUR\nEndsaldo;";
    assertThat(csv(table + "9,00")).isEmpty();
    assertThat(csv(table + "4,00")).containsExactly("unreadable 4 null");
  }

  @Test
  void aSmallDebitThatQuotesAPaymentIsNoRepeatAndPassesOnlyAsAConfirmedFee() throws IOException {
    execute(20);
    String table = "Text,Amount EUR,IBAN\nCost of @20,-0.40,\n@20,-20,0020";
    assertThat(csv(table)).containsExactly("possible_fee 2 @20");
    assertThat(matched).isEqualTo(1);

    var rows = new ArrayList<Booking>();
    try (var statement = BankStatement.open(save(table), profile, answers)) {
      var _ = statement.read(Set.of(), rows::add);
    }
    profile = new Profile(UTF_8, "UTC", 3, Proposal.likelyFee(rows), false, List.of());
    assertThat(csv(table)).containsExactly("fee 2 @20");
    assertThat(csv(table.replace("0.40", "0.41"))).containsExactly("possible_fee 2 @20");
    assertThat(csv(table.replace("0.40,", "0.40,666"))).containsExactly("possible_fee 2 @20");
    assertThat(csv(table.replace("0.40", "15"))).containsExactly("altered 2 @20");
    assertThat(csv("Text,Amount EUR,IBAN\nCost of @20,-0.40,"))
        .containsExactly("fee 2 @20", "awaited null @20");
  }

  @Test
  void aChargeThatACamtCodesIsAFeeThoughItNamesThePayee() throws IOException {
    execute(2);
    String code = "<BkTxCd><Domn><Fmly><SubFmlyCd>CHRG</SubFmlyCd></Fmly></Domn></BkTxCd><Sts>";
    String charge = entry("0.40", "BOOK", detail(2, "")).replace("<Sts>", code);

    assertThat(camt(charge + entry("2", "BOOK", detail(2, "")))).containsExactly("fee 2 @2");
  }

  @Test
  void aCutReferenceIsTracedByItsAccountAndAmount() throws IOException {
    execute(12, 120, 121, 1234);
    String table =
        "Text,Amount EUR,IBAN\n@12,-121,00121\n@12,-12,0012\n@12,-1234,001234\n@12,-120,";

    assertThat(csv(table + "00120"))
        .containsExactly("cut_reference 2 @121", "cut_reference 4 @1234", "cut_reference 5 @120");
    assertThat(matched).isEqualTo(4);
    assertThat(csv(table)).contains("unchecked 5 @120");
    assertThat(csv(table + "666")).contains("altered 5 @12", "awaited null @120");
    assertThat(csv(table + "00120\n@12,-120,00120")).contains("repeated 6 @120");
    assertThat(csv(table.replace("-120", "-999") + "00120")).contains("altered 5 @120");
  }

  @Test
  void aReturnWithACutReferenceIsNotRecorded() throws IOException {
    execute(120);
    String credit = entry("120", "BOOK", detail(120, "").replace("@120", "@12"));

    assertThat(camt(returned(credit.replace("DBIT", "CRDT"), "AC04"))).contains("altered 2 @120");
    assertThat(returns).isEmpty();
  }

  private void confirmForeign() throws IOException {
    confirm(
        FOREIGN + "27/01/04;@1;001;-1;Kész",
        new Answers(
            Map.of("Összeg", Role.AMOUNT, "Számla", Role.ACCOUNT, "Fázis", Role.STATUS),
            Map.of("Kész", Meaning.BOOKED, "Fázis:Vár", Meaning.PENDING),
            null,
            "EUR",
            null,
            DateOrder.YMD));
  }

  private void confirm(String table, Answers given) throws IOException {
    try (var statement = BankStatement.open(save(table), profile, given)) {
      Proposal proposal = statement.proposal().orElseThrow();
      assertThat(proposal.questions()).isEmpty();
      profile = profile.with(proposal.layout());
    }
  }
}
