package org.tallyway.cli.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.ledger.Fate;
import org.tallyway.client.ledger.HandOvers;
import org.tallyway.client.ledger.SlotId;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.ReceiptPrinter;

@SuppressWarnings("NullAway.Init")
class ReconciliationTest {
  private static final Genesis GENESIS = new ReceiptPrinter(1).genesis();
  private static final BankKey KEY = new BankKey(GENESIS.fingerprint());
  private static final String PREFIX = new SlotId(0, 0).reference(GENESIS).replaceFirst("0$", "");

  @TempDir Path directory;

  /** Slot n pays n euros to account 00n. */
  private final Map<Long, Optional<Fate>> ledger = new TreeMap<>();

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
                5 Jan;wages @2;-2,00;EUR;002
                5 Jan;@1;-1,00;EUR;001
                5 Jan;@2;-2,00;EUR;002
                5 Jan;@3;-30,00;EUR;003
                5 Jan;@4;-4,00;EUR;4
                5 Jan;@5;-5,00;USD;005
                5 Jan;@1;1,00;EUR;001
                5 Jan;@7;-7.000;EUR;007
                5 Jan;@8;-8,00;EUR;008
                5 Jan;@10;-10,00;EUR;0010
                5 Jan;bonus;-99,00;EUR;666
                5 Jan;funding;500,00;EUR;777
                5 Jan;@13;-13,00;EUR;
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
            "missing null @6",
            "in_doubt null @9");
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
            "unbacked 3 null", "missing null @4", "altered 5 @5", "unbacked 6 null");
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
          amount,status     | 1,Booked   | 2,Rejected   | missing null @2
          amount,status     | 1,Booked   | 2,Returned   | unreadable 3 @2
          debit,credit      | -1,        | -2,0         |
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
        .isInstanceOf(Failure.class)
        .hasMessageContaining("cut short");
    Path file = save("<!DOCTYPE Document [<!ENTITY a \"b\">]><Document/>");
    assertThatThrownBy(() -> Camt053.read(file, _ -> {})).hasMessageContaining("DOCTYPE");
  }

  private void execute(long... slots) {
    Arrays.stream(slots).forEach(slot -> ledger.put(slot, Optional.of(Fate.EXECUTED)));
  }

  private static String entry(String amount, String status, String details) {
    return "<Ntry><Amt Ccy='EUR'>%s</Amt><CdtDbtInd>DBIT</CdtDbtInd><Sts>%s</Sts><NtryDtls>%s</NtryDtls></Ntry>\n"
        .formatted(amount, status, details);
  }

  private static String detail(int slot, String amount) {
    return "<TxDtls><Refs><EndToEndId>@%1$s</EndToEndId></Refs>%2$s<RltdPties><CdtrAcct><Id><Othr><Id>00%1$s</Id></Othr></Id></CdtrAcct></RltdPties></TxDtls>"
        .formatted(slot, amount.isEmpty() ? "" : "<Amt Ccy='EUR'>" + amount + "</Amt>");
  }

  private List<String> camt(String entries) throws IOException {
    var bookings = new ArrayList<Booking>();
    Camt053.read(
        save(
            "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:camt.053.001.08'><BkToCstmrStmt><Stmt>\n"
                + entries
                + "</Stmt></BkToCstmrStmt></Document>"),
        bookings::add);
    return findings(bookings);
  }

  private List<String> csv(String content) throws IOException {
    var bookings = new ArrayList<Booking>();
    StatementTable.read(
        save(content),
        new StatementTable.Terms(Set.of("bank-1"), "", Optional.empty()),
        bookings::add);
    return findings(bookings);
  }

  private Path save(String content) throws IOException {
    return Files.writeString(directory.resolve("statement"), content.replace("@", PREFIX));
  }

  private List<String> findings(List<Booking> bookings) {
    var findings = new ArrayList<Finding>();
    var reconciliation =
        new Reconciliation(GENESIS, KEY, new PaperBooks(), new MemoryKeyValue(), findings::add);
    bookings.forEach(reconciliation::add);
    reconciliation.checkLedger(reconciliation.checkBookings().orElseThrow());
    return findings.stream()
        .map(
            it ->
                (it.finding().code() + " " + it.line() + " " + it.reference()).replace(PREFIX, "@"))
        .toList();
  }

  private final class PaperBooks implements Books {
    @Override
    public Logged logged(SlotId slot) {
      long n = slot.slot();
      var decision =
          Decision.of(
              "id-" + n, "w", Kind.PAY, 100 * n, "EUR", "bank-0", "00" + n, null, null, null);
      Passbook passbook = KEY.passbook(decision.account());
      Body body = passbook.encrypt(decision).published();
      return new Logged.Sealed(
          Optional.of(new Entry(new Leaf(n, passbook.tag(), 1, body.commitment()), body)),
          Instant.EPOCH);
    }

    @Override
    public Optional<HandOvers.Item> handOver(SlotId slot) {
      return Optional.ofNullable(ledger.get(slot.slot()))
          .map(fate -> new HandOvers.Item(slot.slot(), fate));
    }

    @Override
    public void forEachHandOver(int lane, Period period, Consumer<HandOvers.Item> visitor) {
      ledger.forEach((slot, fate) -> visitor.accept(new HandOvers.Item(slot, fate)));
    }
  }
}
