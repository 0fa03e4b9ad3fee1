package org.tallyway.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.csv.DecimalMark;
import org.tallyway.csv.UnusableFileException;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;

/** One statement at a time, with no memory of others. */
class ReconciliationTest extends OnPaper {
  private static final Instant TUESDAY = Instant.EPOCH.plus(Duration.ofDays(1));

  @Test
  void eachKindOfDisagreementIsNamedWithItsLine() throws IOException {
    execute(1, 2, 3, 4, 5, 6, 7, 13);
    ledger.put(8L, Optional.of(Fate.REJECTED));
    ledger.put(9L, Optional.empty());
    ledger.put(12L, Optional.of(Fate.REJECTED));
    assertThat(
            csv(
                """
                Statement of account
                Date;Description;Amount;Currency;Counterparty IBAN
                1.1.1970;wages @2;-2,00;EUR;002
                1.1.1970;@1;-1,00;EUR;001
                1.1.1970;@2;-2,00;EUR;002
                1.1.1970;@3;-30,00;EUR;003
                1.1.1970;@4;-4,00;EUR;4
                1.1.1970;@5;-5,00;USD;005
                1.1.1970;@1;1,00;EUR;001
                1.1.1970;@7;-7.000;EUR;007
                1.1.1970;@8;-8,00;EUR;008
                1.1.1970;@10;-10,00;EUR;0010
                1.1.1970;bonus;-99,00;EUR;666
                1.1.1970;funding;500,00;EUR;777
                1.1.1970;@13;-13,00;EUR;
                """))
        .containsExactlyInAnyOrder(
            "repeated 5 @2",
            "altered 6 @3",
            "altered 7 @4",
            "altered 8 @5",
            "altered 9 @1",
            "unreadable 10 @7",
            "unbacked 11 @8",
            "unbacked 12 @10",
            "unbacked 13 null",
            "credit 14 null",
            "unchecked 15 @13",
            "awaited null @6",
            "in_doubt null @9");
  }

  @Test
  void onlyASoleDebitOfWhatWasDecidedToItsAccountMaySettleAPayment() throws IOException {
    LongStream.rangeClosed(1, 6).forEach(slot -> ledger.put(slot, Optional.empty()));
    String table =
        "reference,amount,currency,account\n@1,-1,EUR,001\n@2,-2,EUR,002\n@2,-2,EUR,002\n@3,-3,EUR,003\n@3,3,EUR,003\n@4,-9,EUR,004\n@5,-5,EUR,001\n@6,-6,EUR,";

    csv(table);
    assertThat(unsettled).containsExactly(1L);

    csv(table + "\n@7,x,EUR,007");
    assertThat(unsettled).isEmpty();
  }

  @Test
  void aReleaseIsBookedAsAPaymentAndAnAccountWithoutItsRoutingNumber() throws IOException {
    paying = Kind.RELEASE;
    routing = "021000021/";
    execute(1, 2);

    assertThat(csv("reference,amount,currency,account\n@1,-1,EUR,001\n@2,-2,EUR,001"))
        .containsExactly("altered 3 @2");
  }

  @Test
  void aStatementThatAgreesHasNoFindingsHoweverItShowsDebits() throws IOException {
    execute(1, 2);
    assertThat(csv("reference,amount,currency,account\n@1,1,EUR,001\n@2,2.00,EUR,002")).isEmpty();
    assertThat(csv("Reference,Debit,Credit,Ccy,IBAN\n@1,1,,EUR,001\n@2,2,0,EUR,002")).isEmpty();
    assertThat(
            csv(
                """
                reference,kind,amount_minor,currency,bank,account
                @1,pay,100,EUR,bank-0,001
                @2,pay,200,EUR,bank-0,002
                @3,pay,300,EUR,bank-1,003
                """))
        .isEmpty();
  }

  @Test
  void aCamt053IsReadTransferByTransferAndNoEntryHidesMoney() throws IOException {
    execute(1, 2, 3, 4, 5);
    assertThat(
            camt(
                entry("1.00", "BOOK", detail(1, ""))
                    + entry("7.00", "<Cd>BOOK</Cd>", detail(2, "2") + detail(3, "3.000"))
                    + entry("4.00", "<Cd>PDNG</Cd>", detail(4, "4"))
                    + entry("50.00", "BOOK", detail(5, "5"))
                    + entry("9.00", "BOOK", "")))
        .containsExactlyInAnyOrder(
            "unbacked 3 null", "awaited null @4", "altered 5 @5", "unbacked 6 null");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          kind,amount       | pay,-1     | pay,2        | altered 3 @2
          kind,amount,D/C   | pay,1,D    | pay,2,C      | altered 3 @2
          amount,Dr/Cr      | 1,DR       | 2,CR         | altered 3 @2
          amount,direction  | 1,debit    | -2,debit     | unreadable 3 @2
          debit,credit      | 1,         | -2,          | unreadable 3 @2
          amount,status     | 1,Booked   | 2,Rejected   | awaited null @2
          amount,status     | 1,Booked   | 2,Returned   | asked
          debit,credit      | -1,        | -2,0         |
          amount,status     | -1,Paid    | -2,Refunded  | unreadable 3 @2
          amount,State      | -1,Paid    | -2,On hold   | unreadable 3 @2
          amount,Pay status | -1,Paid    | -2,          | asked
          amount,status     | -1,        | -2,          |
          amount            | 1          | +2           | unreadable 3 @2
          amount            | 1          | 2.00+        | unreadable 3 @2
          amount,Type       | 1,Debit    | 2,Credit     | altered 3 @2
          amount,Code       | -1,SCT     | -2,Reversal  | asked
          amount,Text,Type  | 1,Lohn,Debit | 2,Rückgabe, | asked
          amount,Fase       | -1,Done    | -2,Declined  | asked
          amount,Text,Type  | 1,Sent,Debit | 2,SEPA received, | asked
          amount,Refunded   | -1,false   | -2,true      | asked
          amount,return_code| -1,        | -2,AC04      | asked
          amount,Stage      | -1,Done    | -2,Queued    | asked
          amount,Stage      | -1,Done    | -2,Paid      |
          amount,Info       | -1,Umsatz gebucht | -2,Umsatz vorgemerkt | asked
          amount,Details    | -1,        | -2,Payment cancelled | asked
          amount,Details    | -1,        | -2,VOIDED    | asked
          amount,Causale,D/C | 1,Bonifico,D | 2,Bonifico respinto,D | asked
          amount,Details,Type | 1,Payout,Debit | 2,Sent back by the bank, | asked
          amount,Soort,Type | 1,Loon,Debit | 2,Teruggestort, | asked
          amount,Paid       | -1,Yes     | -2,No        | asked
          amount,Posted     | -1,1 Jan 1970 | -2,2 Jan 1970     |
          amount,Cancelled  | -1,false   | -2,true      | asked
          amount,Error code | -1,        | -2,AC04      | asked
          amount,Reason     | 1,         | 2,Returned by the bank | asked
          amount,Reason     | 1,         | 2,AC04 account closed | asked
          amount,Reason,kind| 1,,pay     | 2,AC04 account closed,pay | asked
          amount,Reason     | -1,        | -2,CUST by the customer | asked
          amount,Code       | -1,SALA    | -2,ms03      | asked
          amount,Code       | -1,SALA    | -2,NARR      | asked
          amount,Details    | -1,        | -2,SEPA/FOCR/1 | asked
          amount,Details    | -1,        | -2,Code_BE04 | asked
          amount,Code name  | -1,        | -2,RR04      | asked
          amount,Details    | -1,ACME TECH | -2,From BE04 5390 0754 7034 |
          amount,Key        | -1,WK04    | -2,550e8400-ac04-41d4-a716-446655440000 |
          amount,id,Name    | 1,a,ERIN   | 2,x-ac04,NOOR |
          amount,reason,kind| 1,Week,pay | 2,Refund of fuel,pay |
          amount,Credit     | 1,         | 2,2          | asked
          amount,Type,D/C   | 1,Transfer out,D | 2,Transfer in, | unreadable 3 @2
          amount,Typ        | 1,         | 2,Visszautalás | asked
          amount,Code       | 1,         | 2,159        | asked
          amount,Booked on  | 1,2027-01-05 | 2,2027-01-05 |
          amount,reversed   | -1,false   | -2,f         |
          amount,Amount refunded | -1,0.00 | -2,0.00 EUR |
          amount,status,receipt status | -1,Booked,Complete | -2,Booked,Pending | asked
          amount,status,receipt status | -1,Booked,Complete | -2,Failed, | asked
          amount,receipt status | -1,Complete | -2,Pending | asked
          amount,Stage,status | -1,Done,Done | -2,Done,Pending | unreadable 3 @2
          amount,Ccy        | -1,eur     | -2,          |
          amount,Ccy        | -1,EUR     | -2,USD       | unreadable 3 @2
          amount,id,Name    | 1,a,Ann    | 2,refund-7,H |
          """)
  void moneyThatCameBackOrNeverLeftIsNotThePayment(
      String columns, String first, String second, @Nullable String finding) throws IOException {
    execute(1, 2);
    assertThat(
            csv(
                "reference,currency,account,%s\n@1,EUR,001,%s\n@2,EUR,002,%s"
                    .formatted(columns, first, second)))
        .isEqualTo(finding == null ? List.of() : List.of(finding));
  }

  @ParameterizedTest
  @CsvSource({
    "Text, Lohn, Rückgabe",
    "Text, Sent, SEPA received",
    "Causale, Bonifico, Bonifico respinto",
    "Details, Payout, Sent back by the bank",
    "Soort, Loon, Teruggestort",
    "Type, Transfer out, Transfer in"
  })
  void aListWithNoSignsWhoseTextVariesIsNotConfirmedWithoutAnAnswer(
      String column, String first, String second) throws IOException {
    execute(1, 2);
    assertThat(
            csv(
                "reference,currency,account,amount,%s\n@1,EUR,001,1,%s\n@2,EUR,002,2,%s"
                    .formatted(column, first, second)))
        .containsExactly(ASKED);
  }

  @Test
  void aCamt053sReturnIsNotThePaymentWhateverItsDetailSays() throws IOException {
    execute(1);
    String original =
        detail(1, "1").replace("<RltdPties>", "<CdtDbtInd>DBIT</CdtDbtInd><RltdPties>");
    assertThat(camt(entry("1.00", "BOOK", original).replaceFirst("DBIT", "CRDT")))
        .containsExactly("altered 2 @1");
  }

  @Test
  void aCamt053EntryInAnotherCurrencyIsAddedUpOrNamed() throws IOException {
    execute(1, 2);
    String entry =
        entry("900.00", "BOOK", detail(1, "1") + detail(2, "2")).replaceFirst("EUR", "USD");
    assertThat(camt(entry)).containsExactly("unreadable 2 null");
    String exchanged =
        "<AmtDtls><CntrValAmt><Amt Ccy='USD'>450</Amt></CntrValAmt></AmtDtls><RltdPties>";
    assertThat(camt(entry.replace("<RltdPties>", exchanged))).isEmpty();
  }

  @Test
  void aCamt053ThatIsCutShortOrHasEntitiesIsRefused() throws IOException {
    assertThatThrownBy(() -> camt("<Ntry>"))
        .isInstanceOf(UnusableFileException.class)
        .hasMessageContaining("cut short");
    Path file = save("<!DOCTYPE Document [<!ENTITY a \"b\">]><Document/>");
    assertThatThrownBy(() -> Camt.read(file, _ -> {}, _ -> {})).hasMessageContaining("DOCTYPE");
  }

  @Test
  void aFileOfNothingButReturnsMatchesNothing() throws IOException {
    execute(1, 2);
    assertThat(csv("Reference,Amount,Currency,IBAN\n@1,+1.00,EUR,001\nReturn @2,2.00,EUR,002"))
        .containsExactly(ASKED);
    assertThat(csv("Reference,Amount,Currency,IBAN\n@1,+1.00,EUR,001\n@2,+2.00,EUR,002"))
        .containsExactly("unreadable 2 @1", "unreadable 3 @2");
    assertThat(returns).as("a plus or a word alone").isEmpty();
    assertThat(csv("Text,Amount,Ccy,IBAN\n@1,-1,EUR,001\n@2,-2,EUR,002\nReturned,2,EUR,002"))
        .containsExactly("returned 4 null");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          @2,-2,002 / @2,2,002                    | 2 whole
          @2,2,002 / @2,-2,002                    | 2 whole
          @2,-2, / @2,2,                          | 2 whole
          @1,-1,001 / Return @2,2,002             |
          @2,-2,002 / Refund @2,0.05,             | 2 part 5
          @2,-2,002 / @2,0.05,002 / @2,0.10,002   | 2 part 15
          @2,-2,002 / @2,0.50,002 / @2,1.50,002   | 2 whole
          @2,-2,002 / Return fee @2,-0.30,        |
          @2,-2,002 / Fee refund @2,0.30,         | 2 part 30
          @2,-2,002 / Return @2,2,009             |
          @2,-2,002 / Return @2,20,002            |
          @2,-2,002 / @2,-2,002 / Recall @2,2,002 |
          @1,1,001 / @2,-0.50,002 / @2,2,002      |
          @2,-2,002 / @2,2,002 / @2,2.0.0,002     |
          @2,-4,002 / @2,2,002                    |
          @2,-2,002 / @2,-20,002 / @2,2,002       |
          @2,-2,002 / @2,-0.30,002 / @2,0.30,002  |
          @2,-2,002 / @2,-0.30,002 / @2,2,002     | 2 whole
          @1,-1,001 / Return duplicate @2,2,002   |
          @1,-1,001 / Return AM05 @2,2,002        |
          @1,-1,001 / Return Duplessis @2,2,002   |
          """)
  void aTableRecordsNothingAndOffersOnlyAnAmountThatCameIn(String rows, @Nullable String offer)
      throws IOException {
    execute(1, 2);
    assertThat(csv("Text,Amount (EUR),IBAN\n" + rows.replace(" / ", "\n"))).isNotEmpty();
    assertThat(returns).isEmpty();
    assertThat(offered).isEqualTo(offer == null ? List.of() : List.of(offer));
  }

  /**
   * Each letter is an entry: a debit, a credit, a reversal, a return, or one for a closed account.
   */
  @ParameterizedTest
  @CsvSource({
    "DR, 2 whole",
    "DA, 2 whole",
    "A, 2 whole",
    "R,",
    "C,",
    "DC,",
    "V,",
    "DV,",
    "DDV,",
    "DVD,",
    "DDA,",
    "DDRR,",
    "AA,"
  })
  void onlyTheBanksCodeForThatVeryTransferRecordsAReturn(String entries, @Nullable String recorded)
      throws IOException {
    execute(2);
    String debit = entry("2", "BOOK", detail(2, ""));
    String credit = debit.replace("DBIT", "CRDT");
    Map<Character, String> kinds =
        Map.of(
            'D', debit,
            'C', credit,
            'V', returned(credit, "AC04").replace("<Sts>", "<RvslInd>true</RvslInd><Sts>"),
            'R', returned(credit, "MS03"),
            'A', returned(credit, "AC04"));
    camt(entries.chars().mapToObj(kind -> kinds.get((char) kind)).collect(Collectors.joining()));
    assertThat(returns).isEqualTo(recorded == null ? List.of() : List.of(recorded));
  }

  @Test
  void aBatchThatFallsShortIsUnbackedAndChangesNoOutcome() throws IOException {
    execute(1, 2);
    String batch = entry("1", "BOOK", detail(1, "1") + detail(2, "2"));
    assertThat(camt(batch)).containsExactly("unbacked 2 null");
    assertThat(settled()).isEmpty();
    assertThat(camt(returned(batch.replace("DBIT", "CRDT"), "AC04"))).contains("unbacked 2 null");
    assertThat(returns).isEmpty();
  }

  @Test
  void whatABatchSaysOfItselfHoldsForEachOfItsReturns() throws IOException {
    execute(1, 2);
    String batch =
        returned(entry("3", "BOOK", detail(1, "1") + detail(2, "2")), "AC04")
            .replace("DBIT", "CRDT");
    camt(batch);
    assertThat(returns).containsExactly("1 whole", "2 whole");
    camt(batch.replace("</Ntry>", "<AddtlNtryInf>AM05 duplicate</AddtlNtryInf></Ntry>"));
    assertThat(returns).isEmpty();
  }

  @Test
  void anAmountThatWasNotBookedAsComingInIsNeitherRecordedNorOffered() throws IOException {
    execute(2);
    String ordered = "<AmtDtls><InstdAmt><Amt Ccy='EUR'>2</Amt></InstdAmt></AmtDtls><RltdPties>";
    camt(
        returned(entry("0.05", "BOOK", detail(2, "").replace("<RltdPties>", ordered)), "AC04")
            .replace("DBIT", "CRDT")
            .replaceFirst("EUR", "USD"));
    assertThat(returns).isEmpty();
    assertThat(csv("debit,credit,currency,account,text\n,-2,EUR,002,@2")).isNotEmpty();
    assertThat(offered).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "date,amount,currency,account,text\n1970-01-01,-99,EUR,666,transfer",
        "amount,currency,account\n-99,EUR,666",
        "date,debit,credit,currency,balance\n1970-01-01,99,,EUR,1"
      })
  void aLoneDebitAboveAnotherHeaderIsNotTakenForASummary(String first) throws IOException {
    assertThatThrownBy(() -> csv(first + "\nText,IBAN,Amount EUR\n@1,001,-1"))
        .hasMessageContaining("second header");
  }

  @ParameterizedTest
  @CsvSource({
    "10, 9, CRDT, true, true",
    "0.50, 0.50, DBIT, true, true",
    "0, 0, CRDT, true, true",
    "10, 2, CRDT, false, false",
    "10, 2, CRDT, true, false",
    "10, 9, DBIT, true, false"
  })
  void aCamtsEntriesMustLeadToItsClosingBalance(
      String opening, String closing, String side, boolean whole, boolean clean)
      throws IOException {
    execute(1);
    String balance =
        "<Bal><Tp><CdOrPrtry><Cd>%s</Cd></CdOrPrtry></Tp><Amt Ccy='EUR'>%s</Amt><CdtDbtInd>%s</CdtDbtInd></Bal>";
    assertThat(
            camt(
                "<StmtPgntn><PgNb>1</PgNb><LastPgInd>%s</LastPgInd></StmtPgntn>".formatted(whole)
                    + balance.formatted("OPBD", opening, "CRDT")
                    + balance.formatted("CLBD", closing, side)
                    + entry("1", "BOOK", detail(1, ""))
                    + entry("5", "PDNG", "")))
        .hasSize(clean ? 0 : 1)
        .allMatch(finding -> finding.startsWith("unreadable"));
  }

  @ParameterizedTest
  @CsvSource({
    "1 true, true",
    "1 false;2 true, true",
    "1 false;2 true;1 true, true",
    "1 false, false",
    "2 true, false",
    "1 false;3 true, false",
    "1 false;1 true, false"
  })
  void aCamtMustHaveAllOfItsPages(String pages, boolean whole) throws IOException {
    execute(1);
    String paging =
        pages
            .replaceAll(
                "(\\d) (\\w+)", "<StmtPgntn><PgNb>$1</PgNb><LastPgInd>$2</LastPgInd></StmtPgntn>")
            .replace(";", "</Stmt><Stmt>");
    assertThat(camt(paging + entry("1", "BOOK", detail(1, ""))))
        .hasSize(whole ? 0 : 1)
        .allMatch(finding -> finding.startsWith("unreadable"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Amount EUR        | Balance,,-50;@1,001,-1;Balance,,-51         | 0
          Amount EUR        | Balance,,-51;@1,001,-1;Balance,,-50         | 0
          Amount EUR        | Opening balance,,0;@1,001,-1;Balance,,-1    | 0
          Amount EUR        | Balance,,-51;Opening balance,,-50;@1,001,-1 | 0
          Amount EUR        | Opening balance,,9;@1,001,-1;Balance,,-8    | 1
          Amount EUR        | @1,001,-1;Balance,,-50;Balance,,-50         | 2
          Amount EUR        | @1,001,1;Balance,,50                        | 1
          Amount EUR        | Balance,,51;@1,001,1;Balance,,50            | 0
          Debit EUR,Credit  | @1,001,1,;Balance,,50,                      | 1
          Debit EUR,Credit  | @1,001,1,;Balance,,,50                      | 0
          Amount EUR,D/C    | @1,001,1,D;Balance,,50,D                    | 1
          Amount EUR,D/C    | @1,001,1,D;Balance,,50,                     | 0
          """)
  void aBalanceThatMayBeADebitMustFollowFromAnother(String columns, String rows, int unclear)
      throws IOException {
    execute(1);
    assertThat(csv("Text,IBAN," + columns + "\n" + rows.replace(';', '\n')))
        .hasSize(unclear)
        .allMatch(finding -> finding.startsWith("unreadable"));
  }

  @ParameterizedTest
  @CsvSource({"PRCD 10;OPBD 10;CLBD 9, 0", "PRCD 10;OPBD 10;CLBD 2, 1", "PRCD 7;OPBD 10;CLBD 9, 0"})
  void aCamtWithTwoOpeningBalancesIsAddedUpToo(String balances, int findings) throws IOException {
    execute(1);
    String stated =
        balances.replaceAll(
            "(\\w+) (\\d+);?",
            "<Bal><Tp><CdOrPrtry><Cd>$1</Cd></CdOrPrtry></Tp><Amt Ccy='EUR'>$2</Amt><CdtDbtInd>CRDT</CdtDbtInd></Bal>");
    assertThat(camt(stated + entry("1", "BOOK", detail(1, "")))).hasSize(findings);
  }

  @ParameterizedTest
  @CsvSource({
    "TtlNtries, 1, 1.00, 0",
    "TtlNtries, 2, 6.00, 0",
    "TtlNtries, 3, 6.00, 1",
    "TtlNtries, 2, 6.01, 1",
    "TtlDbtNtries, 2, 500, 1"
  })
  void aCamtMustHaveTheEntriesThatItsSummaryCounts(String of, int count, String sum, int findings)
      throws IOException {
    execute(1);
    String summary =
        "<TxsSummry><%1$s><NbOfNtries>%2$s</NbOfNtries><Sum>%3$s</Sum></%1$s></TxsSummry>"
            .formatted(of, count, sum);
    assertThat(camt(summary + entry("1", "BOOK", detail(1, "")) + entry("5", "PDNG", "")))
        .hasSize(findings);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Amount EUR         | Opening balance,,9;@1,001,-1;@2,002,-2;@3,003,-3;Closing balance,,3 | 0
          Amount EUR         | Closing balance,,3;Opening balance,,9;@1,001,-1;@2,002,-2;@3,003,-3 | 0
          Amount EUR         | Opening balance,,9;@1,001,-1;@2,002,-2;@3,003,-3;Closing balance,,1 | 1
          Amount EUR         | Opening balance,,9;@1,001,-1;@2,002,-2;@3,003,-3;Closing balance,,  | 0
          Amount EUR,Balance | @1,001,-1,99;@2,002,-2,97;@3,003,-3,94                              | 0
          Amount EUR,Balance | @3,003,-3,94;@1,001,-1,99;@2,002,-2,97                              | 0
          Amount EUR,Balance | @1,001,-1,94;@2,002,-2,94;@3,003,-3,94                              | 0
          Amount EUR,Balance | @1,001,-1,;@2,002,-2,;@3,003,-3,94                                  | 0
          Amount EUR,Balance | @1,001,-1,99;@2,002,-2,97;@3,003,-3,44                              | 1
          Amount EUR,Balance | @1,001,-1,99;@2,002,-2,97;@3,003,-3,94;Closing balance,,,94         | 0
          Amount EUR,Balance | @1,001,-1,99;@2,002,-2,97;@3,003,-3,94;Closing balance,,,44         | 1
          Debit EUR,Credit,Name | @1,001,1,,A;@2,002,2,,B;@3,003,3,,C;Closing balance,,50,,Eve     | 1
          """)
  void aTablesRowsMustLeadFromBalanceToBalance(String columns, String rows, int findings)
      throws IOException {
    execute(1, 2, 3);
    assertThat(csv("Text,IBAN," + columns + "\n" + rows.replace(';', '\n'))).hasSize(findings);
  }

  /** A balance with a star is intermediate. */
  @ParameterizedTest
  @CsvSource({
    "1 false OPBD 10 CLBD* 9, 2 true OPBD* 9 CLBD 7, 0",
    "1 false OPBD 10 CLBD* 9, 2 true OPBD* 9 CLBD 2, 1",
    "1 false OPBD 10, 2 true CLBD 7, 0",
    "1 false OPBD 10, 2 true CLBD 2, 1",
    "1 false OPBD 10 CLBD 7, 2 true OPBD 10 CLBD 7, 0",
    "1 false OPBD 10 CLBD 9, 2 true OPBD 9 CLBD 7, 0",
    "1 false OPBD 10 CLBD 9, 2 true OPBD 4 CLBD 2, 1",
    "OPBD 10 CLBD* 9, OPBD* 9 CLBD 7, 0",
    "OPBD 10 CLBD* 9, OPBD* 9 CLBD 2, 1",
    "OPBD 10 CLBD* 9, OPBD* 4 CLBD 2, 1",
    "OPBD 10 CLBD* 9, OPBD* 9 CLBD* 7, 1",
    "OPBD* 10 CLBD* 9, OPBD* 9 CLBD 7, 1"
  })
  void aCamtsPagesAreAddedUpTogether(String first, String second, int findings) throws IOException {
    execute(1, 2);
    assertThat(
            camt(
                page(first)
                    + entry("1", "BOOK", detail(1, ""))
                    + "</Stmt><Stmt>"
                    + page(second)
                    + entry("2", "BOOK", detail(2, ""))))
        .hasSize(findings)
        .allMatch(finding -> finding.startsWith("unreadable"));
  }

  @ParameterizedTest
  @CsvSource({
    "00, OPBD 10 ITBD 9, 0",
    "00, OPBD 10 ITBD 2, 1",
    "12, OPBD 10 ITBD 2, 0",
    "12, OPBD 10 ITBD 3 ITBD 2, 0",
    "12, OPBD 10 ITBD 7 ITBD 2, 1",
    "00, OPBD 10 ITBD 2 CLBD 9, 0"
  })
  void aReportMustLeadToItsInterimBalance(String hour, String balances, int findings)
      throws IOException {
    execute(1);
    seals.put(1L, Instant.EPOCH.plus(Duration.ofHours(13)));
    String time =
        "<FrToDt><FrDtTm>1970-01-01T%s:00:00Z</FrDtTm><ToDtTm>1970-01-01T15:00:00Z</ToDtTm></FrToDt>"
            .formatted(hour);
    String entries = time + page(balances) + entry("1", "BOOK", detail(1, ""));
    assertThat(camt("BkToCstmrAcctRpt", "Rpt", entries)).hasSize(findings);
  }

  private static String page(String brief) {
    return brief
        .replaceAll(
            "^(\\d) (\\w+)", "<StmtPgntn><PgNb>$1</PgNb><LastPgInd>$2</LastPgInd></StmtPgntn>")
        .replaceAll(
            "([A-Z]{4})(\\*?) (\\d+)",
            "<Bal><Tp><CdOrPrtry><Cd>$1</Cd></CdOrPrtry>$2</Tp><Amt Ccy='EUR'>$3</Amt><CdtDbtInd>CRDT</CdtDbtInd></Bal>")
        .replace("*", "<SubTp><Cd>INTM</Cd></SubTp>");
  }

  @ParameterizedTest
  @CsvSource({"Dbt, 1, 1, 0", "Dbt, 2, 1, 1", "Dbt, 1, 6, 1", "Cdt, 1, 50, 0", "Cdt, 2, 50, 1"})
  void aSummaryCountsEachDirectionApart(String side, int count, int sum, int gaps)
      throws IOException {
    execute(1);
    String summary =
        "<TxsSummry><Ttl%1$sNtries><NbOfNtries>%2$s</NbOfNtries><Sum>%3$s</Sum></Ttl%1$sNtries></TxsSummry>"
            .formatted(side, count, sum);
    String funding = entry("50", "BOOK", "").replace("DBIT", "CRDT");
    assertThat(camt(summary + funding + entry("1", "BOOK", detail(1, ""))))
        .filteredOn(finding -> finding.startsWith("unreadable"))
        .hasSize(gaps);
  }

  /** The last balance is given as it should be, and as it is after a debit that is left out. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Amount EUR;running_balance | a;-1;99/b;-2;97/c;-3;#                   | 94      | 44
          Amount EUR;Running Bal.    | a;-1;99/b;-2;97/c;-3;#                   | 94      | 44
          Amount EUR;Balance         | a;-1;2.00 CR/b;-2;0.00/c;-3;#            | 3.00 DR | 9.00 DR
          Amount KWD;Balance         | a;-1.250;9.000/b;-2.000;7.000/c;-3.000;# | 4.000   | 1.000
          Amount JPY;Balance         | a;-1,250;9,000/b;-2,000;7,000/c;-3,000;# | 4,000   | 1,000
          amount_minor;Balance       | Opening balance;;9.00/a;-100;8.00/b;-200;6.00/Closing balance;;# | 6.00 | 1.00
          amount_minor;Balance       | Opening balance;;900/a;-100;800/b;-200;600/Closing balance;;#    | 600  | 100
          Amount EUR;Balance         | in;10;10/a;-1;9/b;-2;7/c;-3;#            | 4       | 0
          Amount EUR;Balance         | c;-3;#/b;-2;7/a;-1;9/in;10;10            | 4       | 0
          Amount EUR | Opening balance;9/a;-1/Closing balance;#/Opening balance;#/b;-2 | 8 | 3
          Amount EUR | b;-2/Opening balance;#/Closing balance;#/a;-1/Opening balance;9 | 8 | 3
          Amount EUR | Opening balance;9/a;-1/Closing balance;8/Opening balance;8/b;-2/Closing balance;# | 6 | 1
          Amount EUR | Total;#/a;-1/b;-2                                        | -3      | -50
          """)
  void aTablesOwnFiguresShowADebitThatItLacks(String columns, String rows, String whole, String cut)
      throws IOException {
    String table = "Text;%s;Date\n%s;".formatted(columns, rows.replace("/", ";\n"));
    assertThat(faults(table.replace("#", whole))).isEmpty();
    assertThat(faults(table.replace("#", cut))).hasSize(1);
  }

  @Test
  void daysMayStandNewestFirstAndTheirRowsOldestFirst() throws IOException {
    String table =
        "Text;Amount EUR;Balance;Date\nin;10;17;#\nc;-3;14;#\na;-1;9;1970-01-02\nb;-2;7;1970-01-02";
    assertThat(faults(table.replace("#", "1970-01-03"))).isEmpty();
    assertThat(faults(table.replace("#", "1970-01-01"))).hasSize(1);
  }

  private List<String> faults(String table) throws IOException {
    var bookings = new ArrayList<Booking>();
    answers = Answers.of("EUR", Optional.of(DecimalMark.POINT));
    Path file = save(table);
    try (var statement = BankStatement.open(file, confirmedBlindly(file).orElseThrow(), answers)) {
      var _ = statement.read(Set.of(), bookings::add);
    }
    return bookings.stream().map(Booking::fault).filter(fault -> !fault.isEmpty()).toList();
  }

  @Test
  void aRowThatSaysDebitIsNoHold() throws IOException {
    execute(1, 2);
    holds.add(2L);
    assertThat(csv("Type,Text,IBAN,Amount EUR\nDebit,@1,001,1\nDebit,@2,002,2"))
        .contains("altered 3 @2")
        .noneMatch(finding -> finding.endsWith("@1"));
  }

  @Test
  void theStatementsOwnIbanIsNotTakenForThePayees() throws IOException {
    execute(1, 2);
    assertThat(csv("Own IBAN,Text,Amount EUR\n999,@1,-1\n999,@2,-2"))
        .containsExactly("unchecked 2 @1", "unchecked 3 @2");
  }

  @Test
  void aNegativeBalanceDoesNotTurnAListOfPaymentsIntoCredits() throws IOException {
    execute(1, 2);
    assertThat(csv("Text,IBAN,Amount EUR\n@1,001,1\n@2,002,2\nClosing balance,,-3")).isEmpty();
  }

  @Test
  void aRowInAnotherEncodingIsNotMatched() throws IOException {
    execute(1, 2);
    assertThat(csv("Text,IBAN,Amount EUR\n@1,001,-1\nR\uFFFDckgabe @2,002,-2"))
        .containsExactly("unreadable 3 @2");
    assertThatThrownBy(() -> csv("Text,IBAN,Amount EUR,R\uFFFDckgabe\n@1,001,-1,ja"))
        .hasMessageContaining("UTF-8");
  }

  @Test
  void noRowHidesInAQuotedCellOrIsReadByAnotherTablesHeader() throws IOException {
    execute(1, 2);
    String first = "IBAN,Amount EUR,Text\n001,-1,@1\n";
    assertThat(csv(first + "IBAN,Amount EUR,Text\n002,-2,@2")).isEmpty();
    assertThatThrownBy(() -> csv(first + "IBAN,Credit EUR,Text\n002,-2,@2"))
        .hasMessageContaining("line 3 is a second header");
    assertThatThrownBy(() -> csv(first + "002,-2,\"@2\n666,-99,screen 55\""))
        .hasMessageContaining("other rows");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          amount,status     | @1,-1,Completed / @2,-2,Abgelehnt            | 2
          amount,status     | @1,-1,Completed / @2,-2,Rejected             |
          amount,status     | @1,-1,booked / @2,-2,booked / @2,2,returned  | 2
          amount,IBAN       | @1,-1,001 / @2,2,002                         | 2
          amount,IBAN       | @1,-1,001 / @2,-2,002 / @2,-2,002            | 2
          amount,IBAN       | @1,-1,001 / @2,-2,002 / Retoure,2,002        | 2
          amount,IBAN       | @1,-1,001 / Fee for @2,-0.30,                | 2
          debit,credit      | @1,1, / @2,,2                                | 2
          """)
  void onlyASoleClearDebitSettlesAForgottenPayment(
      String columns, String rows, @Nullable Long unclear) throws IOException {
    answers = Answers.of("EUR", Optional.empty());
    save("reference," + columns + "\n" + rows.replace(" / ", "\n"));
    assertThat(settled()).containsExactly(1L);
    assertThat(booked().unclear().keySet())
        .map(SlotId::slot)
        .isEqualTo(unclear == null ? List.of() : List.of(unclear));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          -2,EUR,002    | true
          -2,EUR,       | true
          -2,,002       | true
          -0.30,EUR,    | false
          -0.30,,002    | false
          -2,USD,002    | false
          -2,EUR,009    | false
          """)
  void onlyTheDecidedTransferSettlesAForgottenPayment(String row, boolean settles)
      throws IOException {
    holds.add(3L);
    answers = Answers.of("EUR", Optional.empty());
    save("Text,Amount,Ccy,IBAN\n@1,-1,EUR,001\nSpesen @2," + row + "\n@3,-3,EUR,003");
    assertThat(settled()).isEqualTo(settles ? List.of(1L, 2L) : List.of(1L));
    save("Text,Amount,Ccy,IBAN\n@1,-1,EUR,001\n@2,-2,EUR,");
    logLies = true;
    assertThat(settled()).as("with no key and no account").containsExactly(1L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Date          | 2027-01-05       | 2027-01-07       | 05 | 08
          Created (UTC) | 2027-01-05 09:00 | 2027-01-07T17:00:00Z | 05 | 08
          Buchungstag   | 05.01.27         | 07.01.27         | 05 | 08
          Date          | 05/01/2027       | 17/01/2027       | 05 | 18
          Date          | 05/01/2027       | 07/01/2027       |    |
          Date          | 1/5/2027         | 1/17/2027        | 05 | 18
          Date          | 5 Jan 2027       | 07-JAN-2027      | 05 | 08
          Date          | 2027-01-05       | 2027-01-04       | 05 | 06
          Date          | 5 Jan            | 7 Jan            |    |
          Date          | 2027-01-05       | 7 Jan 2027       | 05 | 08
          """)
  void aTablesDatesAndBalancesGiveItsDays(
      String heading, String paid, String balance, @Nullable String from, @Nullable String to)
      throws IOException {
    Path file =
        save("%s,Text,Amount EUR\n%s,@1,-1\n%s,Balance,9".formatted(heading, paid, balance));
    if (from == null || to == null) {
      assertThat(confirmedBlindly(file)).isEmpty();
    } else {
      assertThat(coverage(file).dated()).contains(january(from, to));
    }
  }

  @Test
  void aPaymentThatWasRuledExecutedAfterARollbackIsBackedByItsDecision() throws IOException {
    execute(1);
    ruledExecuted.add(2L);
    String first = "Text,Amount EUR,IBAN\n@1,-1,001\n";
    assertThat(csv(first + "@2,-2,002")).isEmpty();
    assertThat(csv(first + "@2,-3,002")).containsExactly("altered 3 @2");
    assertThat(csv(first + "@2,-2,009")).containsExactly("unbacked 3 @2");
  }

  @Test
  void aRuledPaymentIsMissedByTheBankWhoseKeyOpensIt() throws IOException {
    execute(1);
    ruledExecuted.add(2L);
    String statement = "Text,Amount EUR,IBAN\n@1,-1,001\n";
    assertThat(csv(statement)).containsExactly("awaited null @2");
    logLies = true;
    assertThat(csv(statement)).isEmpty();
  }

  @Test
  void aDocumentThatUpsetsTheParserIsRefusedLikeAnyOther() throws IOException {
    Path file = save("<!DOCTYPE Document [<!-- \uD83C\uDFE6 -->]><Document/>");
    assertThatThrownBy(() -> Camt.read(file, _ -> {}, _ -> {}))
        .isInstanceOf(UnusableFileException.class);
  }

  private static Period january(String from, String to) {
    return new Period(Period.start("2027-01-" + from), Period.start("2027-01-" + to));
  }

  /** What the statement that was saved last settles. */
  private List<Long> settled() throws IOException {
    return booked().paid().stream().map(SlotId::slot).toList();
  }

  private BookedSlots booked() throws IOException {
    Path file = directory.resolve("statement");
    return booked(file, confirmedBlindly(file).orElse(profile));
  }

  private Coverage coverage(Path file) throws IOException {
    try (var statement = BankStatement.open(file, confirmedBlindly(file).orElseThrow(), answers)) {
      return statement.read(Set.of(), _ -> {});
    }
  }

  /** The repeat was on an earlier statement, and the worker still has the payment. */
  @ParameterizedTest
  @CsvSource({"AM05,", "DUPL,", "FOCR,", "AC04, 2 whole"})
  void aCreditThatRecallsARepeatIsNoReturn(String code, @Nullable String recorded)
      throws IOException {
    execute(2);
    String why = "<RtrInf><Rsn><Cd>" + code + "</Cd></Rsn></RtrInf></TxDtls>";
    String credit = entry("2", "BOOK", detail(2, "").replace("</TxDtls>", why));
    assertThat(camt(credit.replace("DBIT", "CRDT"))).containsExactly("altered 2 @2");
    assertThat(returns).isEqualTo(recorded == null ? List.of() : List.of(recorded));
  }

  @Test
  void aCreditMayUndoADebitInAnotherCurrency() throws IOException {
    execute(2);
    csv("Text,Amount,Ccy,IBAN\n@2,-2,EUR,002\n@2,-2.20,USD,002\n@2,2,EUR,002");
    assertThat(returns).isEmpty();
  }

  /** Whatever words a later list of them may hold. */
  @ParameterizedTest
  @ValueSource(strings = {"-2,002", "-2,", "2,002", "2,"})
  void noWordsRecordAReturn(String amountAndAccount) throws IOException {
    execute(2);
    Stream<String> listed =
        Pattern.compile("\\p{L}{3,}").matcher(BankWords.RETURNED).results().map(MatchResult::group);
    for (String word : Stream.concat(listed, Stream.of("Storno", "Received", "Credit")).toList()) {
      csv("Type,Text,Amount (EUR),IBAN\n%1$s,%1$s @2,%2$s".formatted(word, amountAndAccount));
      assertThat(returns).as(word).isEmpty();
      camt(
          entry("2", "BOOK", lines(2, "@2", word).replace("</TxDtls>", "<RtrInf/></TxDtls>"))
              .replaceAll("<RltdPties>.*</RltdPties>", ""));
      assertThat(returns).as(word).isEmpty();
    }
  }

  @Test
  void aPayeesNameIsNoWordOfTheBanks() throws IOException {
    execute(1, 2);
    assertThat(
            csv(
                """
                Amount,Currency,Description,Payment Reference,Payee Name,Payee Account Number
                -1,EUR,Sent money to Luca Stornaiuolo,@1,,001
                -2,EUR,Sent money to Ann Retour,@2,Ann Retour,002
                """))
        .isEmpty();
  }

  @Test
  void aRecordedReturnMustBeOnTheStatement() throws IOException {
    execute(2);
    cameBack.put(2L, 200L);
    String paid = "Text,Amount (EUR),IBAN\n@2,-2,002\n";
    assertThat(csv(paid + "@2 RETURN AC04,2,002")).isEmpty();
    assertThat(returns).isEmpty();
    assertThat(csv(paid)).containsExactly("unconfirmed_return 2 @2");
    assertThat(csv(paid + "@2,0.05,002")).containsExactly("unconfirmed_return 3 @2");
    cameBack.put(2L, 5L);
    assertThat(csv(paid + "@2,0.05,002")).containsExactly("part_returned 3 @2");
    assertThat(returns).isEmpty();
  }

  @Test
  void aDebitBelongsToOnePeriodAndItsReturnToAny() throws IOException {
    execute(1, 2);
    seals.put(2L, TUESDAY);
    String tuesday = "Text,Amount (EUR),IBAN\n@2,-2,002\n";
    cameBack.put(1L, 100L);
    assertThat(csv(tuesday + "Return @1,1,001")).as("its own days").isEmpty();
    cameBack.clear();
    asked = Optional.of(Period.dayOf(TUESDAY));
    assertThat(csv(tuesday)).isEmpty();
    assertThat(csv(tuesday + "@1,-1,001")).containsExactly("other_period 3 @1");
    csv(tuesday + "@1,-1,001\nReversal @1,1,001");
    assertThat(returns).as("a repeat that was undone").isEmpty();
  }

  @Test
  void aHoldNeedNotBeListedUnlessTheLogsKeyDoesNotShowThatItIsOne() throws IOException {
    execute(1, 2, 3);
    holds.add(2L);
    String statement = "Text,Amount (EUR),IBAN\n@1,-1,001";
    assertThat(csv(statement)).containsExactly("awaited null @3");
    logLies = true;
    assertThat(csv(statement)).containsExactly("awaited null @2", "awaited null @3");
    csv("Text,Amount (EUR),IBAN\n@1,-1,\nReturn @1,1,");
    assertThat(returns).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Amount,Total fees | -1.61,0.61     | fee 2 @1
          Amount,Total fees | -1.00,0.61     |
          Amount,Total fees | -1.62,0.61     | altered 2 @1
          gross,fee,net     | -1,0.25,-1.25  |
          Net,Fee           | -1.25,-0.25    | fee 2 @1
          """)
  void aFeeMayBeInsideTheAmountOrBesideIt(String columns, String cells, @Nullable String finding)
      throws IOException {
    execute(1);
    assertThat(csv("Text,Ccy,IBAN,%s\n@1,EUR,001,%s".formatted(columns, cells)))
        .isEqualTo(finding == null ? List.of() : List.of(finding));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Booked on,Wording,Amount (€),IBAN\n1.1.1970,@1,-1,001\n1.1.1970,@2,-2,002",
        "Text;IBAN;Amount EUR\n@1;001;-1;\n@2;002;-2;",
        "Text;IBAN;Amount EUR;\n@1;001;-1\n@2;002;-2",
        "Account,Currency,Date\n99999,EUR,2027-01-05\n\nText,IBAN,Amount EUR\n@1,001,-1\n@2,002,-2",
        "Account,Ccy,Paid in,Paid out\n99999,EUR,0.00,3.00\nText,IBAN,Amount EUR\n@1,001,-1\n@2,002,-2",
        "Date;Text;IBAN;Amount (EUR)\n1.1.1970;@1;001;-1,00\n1.1.1970;@2;002;-2,00",
        "Datum;Verwendungszweck;IBAN;Betrag in €\n1.1.1970;@1;001;-1,00\n1.1.1970;@2;002;-2,00",
        "Memo,IBAN,Money out [eur],Money in [eur]\n@1,001,1,\n@2,002,2,",
        "Account,Counterparty,EUR amount,Text\n999,001,-1,@1\n999,002,-2,@2",
        "Counterparty,Account,Amount_EUR,Text\nAnn,001,-1,@1\nBo,002,-2,@2",
        "IBAN,Account,Amount EUR,Text\n001,999,-1,@1\n002,999,-2,@2",
        "Balance;900,00;EUR\n\nText;IBAN;Amount EUR\n@1;001;-1\n@2;002;-2",
        "Account;99999;Currency;EUR;Date;2027-01-05\nDate;Text;Type;Name;IBAN;Amount;Ccy\n;@1;;;001;-1;EUR\n;@2;;;002;-2;EUR",
        "Text,Amount EUR,Account,Beneficiary account number,Beneficiary IBAN\n@1,-1,Main,,001\n@2,-2,Main,002,",
        "IBAN/BBAN;Bedrag EUR;Tegenrekening IBAN/BBAN;Text\n999;-1;001;@1\n999;-2;002;@2",
        "Text,IBAN,Amount EUR,Status\n@1,001,-1,Booked\n@2,002,-2,Booked\nx,003,-4,Pending\nTotal,,-7,",
        "Text;IBAN;Amount EUR\nOpening balance;;9\n@1;001;-1\n@2;002;-2\nTotal;;-3",
        "Text;IBAN;Amount EUR\n\"wages @\n1\";001;-1\n@2 2027;002;-2"
      })
  void aBanksOwnLayoutNeedsNoEdit(String export) throws IOException {
    execute(1, 2);
    assertThat(csv(export)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Currency", "Transaction currency", "Valuta"})
  void aRowThatNamesOnlyAnotherCurrencyIsNoMatch(String heading) throws IOException {
    execute(1, 2);
    assertThat(csv("Text,IBAN,Amount (EUR),%s\n@1,001,-1,EUR\n@2,002,-2,USD".formatted(heading)))
        .containsExactly("unreadable 3 @2");
  }

  @Test
  void aSignInTheAmountsHeadingMakesAHeaderAmongUnknownOnes() throws IOException {
    execute(1);
    assertThat(csv("Booked on,Wording,Amount (€)\n1.1.1970,@1,-1"))
        .containsExactly("unchecked 2 @1");
  }

  @Test
  void oneRowWithACellTooManyIsNotRead() throws IOException {
    execute(1, 2);
    assertThat(csv("Text,IBAN,Amount EUR,Memo\n@1,001,-1,\n@2,002,-2,50,"))
        .containsExactly("unreadable 3 @2");
  }

  @Test
  void aTableThatCannotBeReadIsRefusedWithItsCause() {
    assertThatThrownBy(() -> csv("Date;Wording;Sum\n1.1.1970;@1;-1"))
        .hasMessageContaining("not known: Wording, Sum");
    assertThatThrownBy(() -> csv("@1;;-1\nText;IBAN;Amount EUR\n@2;002;-2"))
        .hasMessageContaining("line 1 looks like data");
    assertThatThrownBy(() -> csv("PK\3\4\0\0statement.xml")).hasMessageContaining("ZIP");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          @1          | <RtrInf><Rsn><Cd>AC04</Cd></Rsn></RtrInf>  | altered 3 @1
          @1          | ''                                         | altered 3 @1
          NOTPROVIDED | <RtrInf><Rsn><Cd>AC04</Cd></Rsn></RtrInf>  | returned 3 null
          NOTPROVIDED | <AddtlTxInf>SEPA RETOURE</AddtlTxInf>      | returned 3 null
          NOTPROVIDED | <BkTxCd><Domn><Fmly><SubFmlyCd>RRTN</SubFmlyCd></Fmly></Domn></BkTxCd> | returned 3 null
          NOTPROVIDED | ''                                         | returned 3 null
          """)
  void aReturnIsNamedWithOrWithoutItsReference(String reference, String mark, String finding)
      throws IOException {
    execute(1);
    String back = detail(1, "").replace("@1", reference).replace("</TxDtls>", mark + "</TxDtls>");
    // A mark is enough, even if the bank has kept a charge.
    String amount = mark.isEmpty() ? "1" : "0.90";
    assertThat(
            camt(
                entry("1", "BOOK", detail(1, ""))
                    + entry(amount, "BOOK", back).replace("DBIT", "CRDT")))
        .containsExactly(finding);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          <Sts>BOOK      | <RvslInd>true</RvslInd><Sts>BOOK | altered 2 @1
          BOOK           | <Prtry>HELD</Prtry>              | unreadable 2 @1
          DBIT           | D                                | unreadable 2 @1
          """)
  void anEntryThatIsNotPlainlyABookedDebitIsNoMatch(String plain, String odd, String finding)
      throws IOException {
    execute(1, 2);
    assertThat(
            camt(
                entry("1", "BOOK", detail(1, "")).replace(plain, odd)
                    + entry("2", "BOOK", detail(2, ""))))
        .containsExactly(finding);
  }

  @Test
  void aFeeIsNamedOnlyIfItExplainsTheDifference() throws IOException {
    execute(1, 2);
    String fee = "<Chrgs><Rcrd><Amt Ccy='EUR'>0.50</Amt></Rcrd></Chrgs><RltdPties>";
    String charged = detail(1, "1").replace("<RltdPties>", fee);
    String second = entry("2", "BOOK", detail(2, ""));
    assertThat(camt(entry("1.50", "BOOK", charged) + second)).containsExactly("fee 2 @1");
    assertThat(camt(entry("1.60", "BOOK", charged) + second)).containsExactly("altered 2 @1");
    assertThat(camt(entry("1.00", "BOOK", charged) + second)).isEmpty();
    assertThat(camt(entry("3.50", "BOOK", charged + detail(2, "2")))).containsExactly("fee 2 null");
    assertThat(camt(entry("3.60", "BOOK", charged + detail(2, "2"))))
        .containsExactly("unbacked 2 null");
  }

  @Test
  void aReferenceMayBreakAnywhereAndDigitsMayFollowIt() throws IOException {
    execute(1, 12);
    String reference = PREFIX + 12;
    for (int at = 1; at < reference.length(); at++) {
      String broken = lines(12, "Pay " + reference.substring(0, at), reference.substring(at));
      assertThat(camt(entry("12", "BOOK", broken) + entry("1", "BOOK", lines(1, "@1", "2 Jan"))))
          .isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"BkToCstmrAcctRpt, Rpt", "BkToCstmrDbtCdtNtfctn, Ntfctn"})
  void reportsAndNotificationsAreReadAsStatements(String message, String part) throws IOException {
    execute(1);
    assertThat(camt(message, part, entry("1", "BOOK", detail(1, "")))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "04T00:00:00, 04T00:00:00, , , 04T00:00, 05T00:00",
    "04T00:00:00+01:00, 04T00:00:00+01:00, 04, 04, 03T23:00, 04T23:00",
    "04T00:00:00, 05T00:00:00, 04, 04, 04T00:00, 05T00:00",
    "04T00:00:00+01:00, 04T24:00:00+01:00, 04, 04, 03T23:00, 04T23:00",
    "04T00:00:00, 06T00:00:00, 06, 04, 04T00:00, 07T00:00",
    "04T00:00:00, 06T00:00:00, , 06, 04T00:00, 07T00:00",
    "04T00:00:00+01:00, 04T23:59:59+01:00, 04, 04, 03T23:00, 04T23:00",
    "04T08:00:00, 04T11:59:59, , 04, 04T08:00, 04T12:00",
    ", , 04, , 04T00:00, 05T00:00",
    ", , , , 09T00:00, 10T00:00"
  })
  void thePeriodCoversTheDaysThatTheStatementBooks(
      @Nullable String from,
      @Nullable String to,
      @Nullable String balance,
      @Nullable String booked,
      String start,
      String end)
      throws IOException {
    String statement =
        (from == null
                ? ""
                : "<FrToDt><FrDtTm>#%s</FrDtTm><ToDtTm>#%s</ToDtTm></FrToDt>".formatted(from, to))
            + (balance == null
                ? ""
                : "<Bal><Tp><CdOrPrtry><Cd>CLBD</Cd></CdOrPrtry></Tp><Dt><Dt>#%s</Dt></Dt></Bal>"
                    .formatted(balance))
            + (booked == null
                ? ""
                : "<Ntry><BookgDt><Dt>#%s</Dt></BookgDt></Ntry>".formatted(booked));
    Path file =
        save(
            "<Document><BkToCstmrStmt><GrpHdr><CreDtTm>#09T06:00:00</CreDtTm></GrpHdr><Stmt>%s</Stmt></BkToCstmrStmt></Document>"
                .formatted(statement)
                .replace("#", "2027-01-"));
    assertThat(Camt.read(file, _ -> {}, _ -> {}).expected(Optional.empty()))
        .contains(new Period(Period.start("2027-01-" + start), Period.start("2027-01-" + end)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"IBAN,Credit EUR,Text", "\nIBAN,Amount,Currency,Text 1"})
  void aSecondHeaderIsSeenAtTheEndOfARowOrWithDigitsInIt(String header) throws IOException {
    execute(1, 2, 3);
    assertThatThrownBy(
            () -> csv("IBAN,Amount EUR,Text\n001,-1,@1\n003,-3,@3 " + header + "\n002,-2,@2"))
        .hasMessageContaining("second header");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1970-01-01,Cash withdrawal,,-5000.00,EUR",
        ",Cash withdrawal,,5000.00,EUR",
        ",Cash,,-5000",
        "1970-01-01,\"Cash\nwithdrawal\",666,-5000.00,EUR",
        "1970-01-01;Cash withdrawal;666;-5000,00;EUR"
      })
  void noDebitAboveTheHeaderPassesForATitle(String row) {
    execute(1);
    assertThatThrownBy(() -> csv(row + "\nDate,Text,Account,Amount,Currency\n,@1,001,-1,EUR"))
        .hasMessageContaining("line 1 looks like data");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Source | Balance | 1970-01-01,Balance,To card 4242,-50 | unbacked 3 null
          Source | Balance | 1970-01-01,Balance,,-50             | unbacked 3 null
          Source | Wallet  | 1970-01-01,Balance,To card 4242,-50 | unbacked 3 null
          Name   | Ann     | ,TOTAL,Card payment,-50             | unreadable 3 null
          Name   | Ann     | 1970-01-01,TOTAL,,-50               | unreadable 3 null
          Name   | Ann     | 1970-01-01,,Total,-50               | unreadable 3 null
          Name   | Ann     | 1970-01-01,Total,1 payment,-1       |
          Name   | Ann     | ,Total,,-50                         | unreadable 3 null
          Name   | Ann     | ,Total,,-1                          |
          Name   | Ann     | ,,Summe,-1                          |
          Name   | Ann     | ,,Summe,-50                         | unreadable 3 null
          Name   | Ann     | 1970-01-01,,Invoice,-1              | unbacked 3 null
          Name   | Ann     | 1970-01-01,Eve,Closing balance,-50  | unbacked 3 null
          Name   | Acme    | 1970-01-01,Acme,Closing balance,-50 |
          Saldo  | 99      | 1970-01-01,49,Closing balance,-50   | unbacked 3 null
          Saldo  | 100     | 1970-01-01,50,Balance,-50           | unbacked 3 null
          Saldo  | -50     | 1970-01-01,-50,Closing balance,-50  |
          Saldo  | 99      | 1970-01-01,99,Closing balance,      |
          Name   | Ann     | 1970-01-01,,Balance,-50             | unreadable 3 null
          Name   | Ann     | ,,Saldo,-50                         | unreadable 3 null
          Name   | Ann     | 1970-01-01,,Balance,50              |
          Saldo  | -50     | 1970-01-01,-50,Balance,-50          |
          Name   | Ann     | ,,Invoice,-1                        | unbacked 3 null
          Name   | Ann     | ,Eve,,-1                            | unbacked 3 null
          Name   | Ann     | ,,Total debits,-1                   |
          Name   | Ann     | ,,Gesamtbetrag,-1                   |
          Name   | Ann     | 1970-01-01,Closing balance,Main,-50 | unbacked 3 null
          """)
  void aTransferIsNotTakenForABalanceOrATotal(
      String heading, String ofPayment, String row, @Nullable String finding) throws IOException {
    execute(1);
    assertThat(
            csv(
                "Date,%s,Text,Amount EUR,IBAN\n1970-01-01,%s,@1,-1,001\n%s,"
                    .formatted(heading, ofPayment, row)))
        .isEqualTo(finding == null ? List.of() : List.of(finding));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Debit,Credit | 1,   | @1,,1,Rejected              | unreadable 3 @1
          Amount       | -1   | @1,1,Failed                 | unreadable 3 @1
          Amount       | -1   | Return of wages,1,Failed    | unreadable 3 null
          Amount,D/C   | 1,D  | @1,1,C,Cancelled            | unreadable 3 @1
          Amount       | -1   | @1,1,Pending                |
          Amount       | -1   | Top-up,500,Failed           | unreadable 3 null
          Amount       | 1    | @2,2,Rejected               |
          """)
  void moneyThatCameBackIsNamedThoughItsStatusSaysFailed(
      String columns, String paid, String row, @Nullable String finding) throws IOException {
    execute(1);
    assertThat(
            csv(
                "Ccy,IBAN,Text,%s,Status\nEUR,001,@1,%s,Completed\nEUR,001,%s"
                    .formatted(columns, paid, row)))
        .isEqualTo(finding == null ? List.of() : List.of(finding));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Time           | 13:20:01    | 1:21 PM      | true
          Balance        | 9000.00     | 8998.00      | false
          Balance        | 8999        | 9000         | false
          Balance        | 9000.00     | 9002.00      | false
          Transaction ID | 900121      | 900122       | true
          BIC            | COBADEFFXXX | ABNANL2A     | false
          Info           | COBADEFFXXX | STORNATA     | false
          Update         | ''          | Visszautalás | false
          """)
  void aListWithNoSignsIsConfirmedUnaskedOnlyIfNoCellCanMarkAReturn(
      String heading, String first, String second, boolean matches) throws IOException {
    execute(1, 2);
    String split = PREFIX.replace("-0-", "- 0-") + 2;
    assertThat(
            csv("Text,Amount EUR,IBAN,%s\n@1,1,001,%s\n%s,2,002,%s"
                    .formatted(heading, first, split, second))
                .isEmpty())
        .isEqualTo(matches);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Thu, 07 Jan 2027",
        "Thursday, January 7, 2027",
        "07JAN2027",
        "7. Januar 2027",
        "7 janv. 2027",
        "7 januari 2027",
        "2027-01-07+01:00",
        "2027-01-07-05:00",
        "2027-01-07Z",
        "2027.01.07.",
        "7. 1. 2027.",
        "2027年1月7日",
        "2027년 1월 7일 13:00"
      })
  void aDateIsReadAsBanksWriteIt(String date) throws IOException {
    Path file = save("Date;Text;Amount EUR\n" + date + ";@1;-1");
    assertThat(coverage(file).dated()).contains(january("07", "08"));
  }

  @Test
  void aDateWithNoPunctuationIsReadUnderAHeadingForDates() throws IOException {
    Path file = save("Transactiedatum,Text,Amount EUR\n20270107,@1,-1");
    assertThat(coverage(file).dated()).contains(january("07", "08"));
  }

  @Test
  void aRowThatIsMarkedAsTheDebitsAreIsNoFunding() throws IOException {
    execute(1);
    String paid = "Text,IBAN,Amount EUR,Sens\n@1,001,-1,D\n";
    assertThat(csv(paid + "Virement,666,5000,D")).containsExactly("unreadable 3 null");
    assertThat(csv(paid + "Virement,666,5000,C")).containsExactly("credit 3 null");
  }

  @Test
  void aMandateIsNoDate() throws IOException {
    Path file = save("Mandate,Text,Amount EUR\nM-770,@1,-1");
    assertThat(coverage(file).dated()).isEmpty();
  }

  @Test
  void aDescriptionMayHaveLinesWithManyCommas() throws IOException {
    execute(1);
    assertThat(csv("Text,IBAN,Amount EUR\n\"Smith, John, 12 High St\n@1, week 1\",001,-1"))
        .isEmpty();
  }

  /** The payment was sealed on the first of the month. */
  @ParameterizedTest
  @CsvSource({
    "BkToCstmrStmt, Stmt, 01, 01, 2 whole",
    "BkToCstmrStmt, Stmt, 02, 02,",
    "BkToCstmrStmt, Stmt, 22, 22,",
    "BkToCstmrStmt, Stmt, 01, 04,",
    "BkToCstmrDbtCdtNtfctn, Ntfctn, 01, 01,"
  })
  void aDebitAndItsReturnMayBeOfARepeatUnlessTheStatementCoversTheSeal(
      String message, String part, String opened, String day, @Nullable String recorded)
      throws IOException {
    execute(2);
    String balance =
        "<Bal><Tp><CdOrPrtry><Cd>%s</Cd></CdOrPrtry></Tp><Dt><DtTm>1970-01-%sT12:00:00Z</DtTm></Dt></Bal>";
    String debit =
        entry("2", "BOOK", detail(2, ""))
            .replace("<Sts>", "<BookgDt><Dt>1970-01-" + day + "</Dt></BookgDt><Sts>");
    camt(
        message,
        part,
        balance.formatted("OPBD", opened)
            + balance.formatted("CLBD", day)
            + debit
            + returned(debit.replace("DBIT", "CRDT"), "MS02"));
    assertThat(returns).isEqualTo(recorded == null ? List.of() : List.of(recorded));
    assertThat(offered).isEqualTo(recorded == null ? List.of("2 whole") : List.of());
  }

  /** Each letter is an entry, as in the test of the bank's codes. */
  @ParameterizedTest
  @CsvSource({
    "DR, 2, '', '',",
    "DA, 2, '', '',",
    "DR, 50, '', '',",
    "DA, 2, 002, <RvslInd>true</RvslInd>,",
    "DA, 50, '', <RvslInd>true</RvslInd>,",
    "DA, x, '', '',",
    "DR, 2, 009, '', 2 whole",
    "DR, 1, '', '', 2 whole",
    "A, 50, '', '', 2 whole"
  })
  void aDebitWithNoReferenceMayBeARepeatOrUndoAReturn(
      String entries, String amount, String account, String mark, @Nullable String recorded)
      throws IOException {
    execute(2);
    String debit = entry("2", "BOOK", detail(2, ""));
    String credit =
        returned(debit.replace("DBIT", "CRDT"), entries.endsWith("A") ? "AC04" : "MS02");
    String other = detail(2, "").replace("@2", "NOTPROVIDED").replace("002", account);
    camt(
        (entries.startsWith("D") ? debit : "")
            + credit
            + entry(amount, "BOOK", other).replace("<Sts>", mark + "<Sts>"));
    assertThat(returns).isEqualTo(recorded == null ? List.of() : List.of(recorded));
  }

  @ParameterizedTest
  @CsvSource({
    "MANUAL-77, Sent by hand as @2 seemed lost, '', '',",
    "@2, and @3, '', '',",
    "NOTPROVIDED, @2 and @3, '', '',",
    "@2, wages, 0.10, '',",
    "@2, wages, '', <Btch><NbOfTxs>3</NbOfTxs></Btch>,",
    "@2, wages @2, 2, <Btch><NbOfTxs>1</NbOfTxs></Btch>, 2 whole",
    "NOTPROVIDED, wages @2, '', '', 2 whole"
  })
  void aReturnIsRecordedOnlyIfItIsOfThatTransferAlone(
      String id, String text, String amount, String batch, @Nullable String recorded)
      throws IOException {
    execute(2);
    String back =
        detail(2, amount)
            .replace("@2", id)
            .replace("</TxDtls>", "<RmtInf><Ustrd>" + text + "</Ustrd></RmtInf></TxDtls>");
    camt(returned(entry("2", "BOOK", batch + back), "AC04").replace("DBIT", "CRDT"));
    assertThat(returns).isEqualTo(recorded == null ? List.of() : List.of(recorded));
  }

  private static String lines(int slot, String first, String second) {
    return detail(slot, "")
        .replace("@" + slot, "NOTPROVIDED")
        .replace(
            "</TxDtls>",
            "<RmtInf><Ustrd>%s</Ustrd><Ustrd>%s</Ustrd></RmtInf></TxDtls>"
                .formatted(first, second));
  }
}
