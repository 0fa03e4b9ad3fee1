package org.tallyway.e2e;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallyway.gateway.bank.iso.Share;
import org.tallyway.runtime.config.BankSettings;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.testkit.Iso20022;

/** A payout from a spreadsheet to the bank's statement. Here some banks take ISO 20022 files. */
@SuppressWarnings("NullAway.Init")
@Tag("long")
class PayrollTest {
  private static final List<String> FILE_BANKS = List.of("bank-2", "bank-7", "bank-8", "bank-9");

  private static final List<String> FETCHED = new ArrayList<>();

  private static Cluster cluster;

  @BeforeAll
  static void up() throws Exception {
    cluster = Cluster.up("--gateways", "2", "--shards", "2", "--replicas", "1");
    for (String bank : FILE_BANKS) {
      for (String folder : Share.FOLDERS) {
        Files.createDirectories(cluster.file(bank).resolve(folder));
      }
    }
    for (LocalNode gateway : cluster.nodes(Role.GATEWAY)) {
      cluster.changeBanks(
          gateway, bank -> FILE_BANKS.contains(bank.name()) ? rail(bank.name()) : bank);
    }
    crashGateways();
  }

  private static BankSettings rail(String bank) {
    return new BankSettings(
        bank,
        "iso20022",
        false,
        Map.of(
            "directory",
            cluster.file(bank).toString(),
            "debtor_name",
            "Acme Deliveries",
            "debtor_account",
            "DE89370400440532013000",
            "debtor_bic",
            "DEUTDEFF",
            "payee_bic",
            "DEUTDEFF",
            "debtor_town",
            "Köln",
            "debtor_country",
            "DE",
            "sepa_characters",
            "true",
            "refuses_repeated_files",
            String.valueOf(!List.of("bank-2", "bank-7").contains(bank)),
            "sepa",
            String.valueOf(bank.equals("bank-9"))));
  }

  @AfterAll
  static void remove() {
    cluster.close();
  }

  @Test
  void aSpreadsheetsFilePaysWhatTheCleanOneSaysAndReconcilesWithTheBank() throws Exception {
    save(
        "saved.csv",
        """
        \uFEFFPayouts, week 1;;;;;;\r
        ID;Worker;Kind;Amount;Currency;Bank;Account\r
        s001;w-1;Pay;1.234,50;eur;Bank-3;0012345\r
        ;;;;;;\r
        s002;w-2;PAY;1500;JPY;bank-3;007\r
        s003;w-3;pay;1.234;EUR;bank-3;008\r
        s004;w-4;pay;1,25;KWD;bank-4;009\r
        """);
    assertThat(cluster.run("decide", "saved.csv", "--check").expect(1).out())
        .contains("line 6: amount 1.234 is ambiguous", "1234.50", "1.250");
    save("saved.jsonl", cluster.run("decide", "saved.csv").expect(1).out());
    cluster.run("pay", "saved.jsonl").expect(1);
    save(
        "clean.csv",
        """
        id,worker,kind,amount,currency,bank,account
        s001,w-1,pay,1234.50,EUR,bank-3,0012345
        s002,w-2,pay,1500,JPY,bank-3,007
        s004,w-4,pay,1.25,KWD,bank-4,009
        """);
    assertThat(
            Payroll.field(
                cluster.payroll().pay(cluster.run("decide", "clean.csv").expect(0)), "status"))
        .containsOnly("already_spent");

    List<String> booked = booked().stream().filter(row -> !row.contains(",bank-5,")).toList();
    assertThat(booked)
        .map(row -> row.split(",", 2)[1])
        .containsExactlyInAnyOrder(
            "123450,EUR,bank-3,0012345", "1500,JPY,bank-3,007", "1250,KWD,bank-4,009");
    String statement = "reference,amount_minor,currency,bank,account\n" + String.join("\n", booked);
    save("statement.csv", statement);
    assertThat(reconcile("bank-3", "statement.csv", 3)).as("with no profile").isEmpty();
    cluster.run("profile", "--bank", "bank-3", "statement.csv", "--confirm").expect(0);
    assertThat(reconcile("bank-3", "statement.csv", 0)).isEmpty();
    save("statement.csv", statement.replaceFirst(".*JPY.*", ""));
    assertThat(reconcile("bank-3", "statement.csv", 3))
        .singleElement()
        .asString()
        .startsWith("awaited");
    assertThat(
            cluster
                .run(
                    "reconcile",
                    "--bank",
                    "bank-3",
                    "statement.csv",
                    "--from=2020-01-01",
                    "--to=2100-01-01")
                .expect(1)
                .out())
        .contains("1 missing");
  }

  @Test
  void aPayoutGoesThroughFilesToAReconcileThatFindsAnUnbackedTransfer() throws Exception {
    save(
        "week.csv",
        """
        id,worker,kind,amount,currency,bank,account,payee_name
        paid,w-1,pay,125.50,EUR,bank-9,DE62370400440532013001,Zoë & Co
        closed,w-2,pay,80,EUR,bank-9,NL91ABNA0417164300,Ann
        slow,w-3,pay,9.99,EUR,bank-9,GB29NWBK60161331926819,Bo
        dollars,w-3,pay,9.99,USD,bank-9,GB29NWBK60161331926819,Bo
        held,w-1,hold,5,EUR,bank-9,0012345,Ann
        back,w-1,clawback,5,EUR,bank-9,0012345,Ann
        """);
    save("week.jsonl", cluster.run("decide", "week.csv").expect(0).out());
    List<JsonValue> sent = pay();
    assertThat(statuses(sent))
        .containsExactly("in_doubt", "in_doubt", "in_doubt", "wrong_bank", "executed", "executed");
    assertThat(sent.get(3).bool("spendable")).isTrue();
    assertThat(sent.subList(4, 6)).allMatch(line -> line.text("outcome").equals("recorded"));
    List<String> references = sent.stream().limit(3).map(line -> line.text("reference")).toList();

    crashGateways();
    assertThat(statuses(pay()))
        .containsExactly(
            "in_doubt", "in_doubt", "in_doubt", "wrong_bank", "already_spent", "already_spent");
    List<String> files = outbox("bank-9");
    assertThat(files)
        .flatMap(file -> Iso20022.texts(file, "EndToEndId"))
        .containsExactlyInAnyOrderElementsOf(references);
    for (int i = 0; i < files.size(); i++) {
      save(
          "bank-9/inbox/report" + i + ".xml",
          Iso20022.report(
              files.get(i),
              "PART",
              references.get(0) + " ACSC",
              references.get(1) + " RJCT AC04",
              references.get(2) + " PDNG"));
    }
    Web.until(
        "the reports are read",
        () -> requireNonNull(cluster.file("bank-9/inbox").toFile().list()).length == 0);
    List<JsonValue> reported = pay();
    assertThat(statuses(reported)).startsWith("already_spent", "bank_rejected", "in_doubt");
    assertThat(reported.get(1).bool("spendable")).isFalse();
    assertThat(outbox("bank-9")).hasSameElementsAs(files);

    save(
        "camt.xml",
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:camt.053.001.08'><BkToCstmrStmt><Stmt>"
            + entry(references.get(0), "125.50", "DE62370400440532013001")
            + entry("NOTPROVIDED", "4000.00", "DE44500105175407123457")
            + "</Stmt></BkToCstmrStmt></Document>");
    assertThat(reconcile("bank-9", "camt.xml", 1))
        .satisfiesExactly(
            first ->
                assertThat(first).contains("unbacked", "4000.00 EUR", "DE44500105175407123457"),
            second -> assertThat(second).contains("in_doubt", references.get(2)));

    String sentFile =
        files.stream().filter(file -> file.contains(references.get(0))).findFirst().orElseThrow();
    String messageId = Iso20022.texts(sentFile, "MsgId").getFirst();
    String sum = sentFile.contains(references.get(2)) ? "135.49" : "125.50";
    save("sum.csv", "text,amount,currency\nBulk %s,-%s,EUR".formatted(messageId, sum));
    assertThat(cluster.run("reconcile", "--bank", "bank-9", "sum.csv", "--check").expect(3).out())
        .contains("0 matched", "1 batch", "does not show who was paid");
    cluster.run("profile", "--bank", "bank-9", "--accept-sums", "true", "--confirm").expect(0);
    assertThat(cluster.run("reconcile", "--bank", "bank-9", "sum.csv", "--check").expect(3).out())
        .contains("1 matched", "1 whole_file", "1 in_doubt");
    save("bank-9/inbox/late.xml", Iso20022.report(sentFile, "", references.get(0) + " RJCT AC04"));
    Web.until(
        "status names the rejection that followed a settlement",
        () -> prints("both as settled and as rejected", "status"));
    String passbook = passbook("bank-9", "DE62370400440532013001");
    Web.until(
        "the worker sees that it came back",
        () -> prints("\"returned\"", "statement", "--passbook", passbook, "--json"));
    assertThat(statuses(pay())).startsWith("already_spent");

    assertThat(Iso20022.texts(sentFile, "Dbtr/PstlAdr/TwnNm")).containsExactly("Koln");
    assumeTrue(Iso20022.hasSchemas());
    for (String file : files) {
      Iso20022.validate("pain.001.001.09", file);
    }
  }

  @Test
  void aBanksOwnAccountsKeepTheirCaseAndASlipIsPaidToNobody() throws Exception {
    Files.writeString(
        cluster.nodes(Role.LOG).getFirst().files().accountForm("bank-5"), "acct_[A-Za-z0-9]{16}\n");
    save(
        "own.csv",
        """
        id,worker,kind,amount,currency,bank,account
        own-1,w-1,pay,40,EUR,bank-5,acct_1Nv0FGQ9RKHgCVdK
        own-1\u00A0,w-1,pay,40,EUR,bank-5,acct_1Nv0FGQ9RKHgCVdK
        own-2,w-2,pay,40,EUR,bank-5,1Nv0FGQ9RKHgCVdK
        own-3,w-3,pay,40,EUR,bank-6,de62370400440532013007
        """);
    assertThat(cluster.run("decide", "own.csv", "--check").expect(1).out())
        .contains("U+00A0", "must match", "check digits", "1 valid");
    Web.until("the log has read the form", () -> prints("\"issued\"", "decide", "own.csv"));
    save("own.jsonl", cluster.run("decide", "own.csv").expect(1).out());
    assertThat(statuses(cluster.run("pay", "own.jsonl").expect(1).jsonLines()))
        .containsExactly("executed", "invalid", "invalid", "invalid");
    List<String> booked = booked().stream().filter(row -> row.contains(",bank-5,")).toList();
    assertThat(booked).singleElement().asString().endsWith(",acct_1Nv0FGQ9RKHgCVdK");
    save("own-export.csv", "reference,amount_minor,currency,bank,account\n" + booked.getFirst());
    cluster.run("profile", "--bank", "bank-5", "own-export.csv", "--confirm").expect(0);
    assertThat(reconcile("bank-5", "own-export.csv", 0)).isEmpty();
    String passbook = passbook("bank-5", "acct_1Nv0FGQ9RKHgCVdK");
    assertThat(cluster.run("statement", "--passbook", passbook, "--json").expect(0).out())
        .contains("acct_1Nv0FGQ9RKHgCVdK");
  }

  @Test
  void emptiedRecordsPayNobodyTwiceAndOnlyAPersonClosesWhatCanNoLongerLeave() throws Exception {
    save(
        "wiped.csv",
        """
        id,worker,kind,amount,currency,bank,account
        wiped-1,w-1,pay,1,EUR,bank-8,0011
        wiped-2,w-2,pay,2,EUR,bank-8,0022
        """);
    save("wiped.jsonl", cluster.run("decide", "wiped.csv").expect(0).out());
    List<String> references =
        Payroll.field(cluster.run("pay", "wiped.jsonl", "--timeout", "11").expect(3), "reference");
    assertThat(cluster.run("doubts").out()).doesNotContain("bank-8");
    List<String> rows =
        cluster
            .run("doubts", "--at-bank")
            .out()
            .lines()
            .filter(row -> row.contains("bank-8"))
            .toList();
    assertThat(rows).hasSize(2);
    save("rows.txt", String.join("\n", rows));
    String[] free = {"doubts", "settle", "--list", "rows.txt", "--outcome", "not_executed"};
    assertThat(cluster.run(free).expect(1).out().lines()).allMatch(row -> row.contains("in doubt"));

    FileTrees.delete(cluster.file("bank-8/records"));
    Files.createDirectory(cluster.file("bank-8/records"));
    cluster.run("pay", "wiped.jsonl", "--timeout", "4").expect(3);
    assertThat(outbox("bank-8"))
        .flatMap(file -> Iso20022.texts(file, "EndToEndId"))
        .containsExactlyInAnyOrderElementsOf(references);

    String[] reject = {
      "doubts", "settle", "--list", "rows.txt", "--outcome", "rejected", "--overrule-bank"
    };
    assertThat(cluster.run(free).err()).contains("has not left for the bank");
    assertThat(cluster.run(reject).err()).contains("has not left for the bank");
    FileTrees.delete(cluster.file("bank-8/outbox"));
    Files.createDirectory(cluster.file("bank-8/outbox"));
    assertThat(cluster.run(free).err()).contains("went in the file");
    cluster.run(reject).expect(0);
    cluster.run("cancel", "wiped.jsonl").expect(0);
  }

  @Test
  void theManualsTransportSendsEachFileOnceThoughItsUploadFailsAfterDelivery() throws Exception {
    var transport = new ManualsTransport(cluster, "bank-2");
    String heading = "id,worker,kind,amount,currency,bank,account\n";
    save("first.csv", heading + "upload-1,w-1,pay,1,EUR,bank-2,0011\n");
    cluster.run("payout", "first.csv", "--timeout", "1");
    Web.until("a file is ready", transport::hasFileReady);

    assertThat(transport.run(1)).isEqualTo(3);
    assertThat(transport.run(1)).isEqualTo(3);

    assertThat(transport.delivered()).hasSize(1);
    String first = transport.delivered().getFirst();
    String messageId = Iso20022.texts(first, "MsgId").getFirst();
    Web.until("status names the file", () -> prints(messageId, "status"));

    save("second.csv", heading + "upload-2,w-2,pay,2,EUR,bank-2,0022\n");
    cluster.run("payout", "second.csv", "--timeout", "1");
    Web.until("a later file is ready", transport::hasFileReady);
    assertThat(transport.run(0)).as("the leftover is still there").isEqualTo(3);
    assertThat(transport.delivered()).hasSize(2).doesNotHaveDuplicates();

    for (String file : transport.delivered()) {
      save("bank-2/inbox/" + file.hashCode(), Iso20022.report(file, "ACSC"));
    }
    Web.until("the report ends the doubt", () -> !prints(messageId, "status"));
    assertThat(transport.run(0)).isZero();
    assertThat(transport.delivered()).hasSize(2);

    save("third.csv", heading + "upload-3,w-3,pay,3,EUR,bank-2,0033\n");
    cluster.run("payout", "third.csv", "--timeout", "1");
    Web.until("a third file is ready", transport::hasFileReady);
    transport.killDuringUpload();
    assertThat(transport.run(0)).isEqualTo(3);
    assertThat(transport.output()).contains("still running").doesNotContain("maybe-sent");
    transport.letUploadFinish();
    assertThat(transport.run(0)).isEqualTo(3);
    assertThat(transport.output()).contains("maybe-sent");
    assertThat(transport.delivered()).hasSize(3).doesNotHaveDuplicates();
    for (String file : transport.delivered()) {
      save("bank-2/inbox/" + file.hashCode(), Iso20022.report(file, "ACSC"));
    }
  }

  @Test
  void anEmptyFundingAccountPausesAFileBankAndItsPayoutsKeepTheirIds() throws Exception {
    String heading = "id,worker,kind,amount,currency,bank,account\n";
    save("short.csv", heading + "short-1,w-1,pay,1,EUR,bank-7,0011\n");
    save("next.csv", heading + "short-2,w-2,pay,2,EUR,bank-7,0022\n");
    cluster.run("payout", "short.csv");
    Web.until("status asks for a transport", () -> prints("tallyway fetch", "status"));
    Path ready = requireNonNull(cluster.file("bank-7/ready").toFile().listFiles())[0].toPath();
    String refused = fetched().getFirst();
    // As a restore would.
    Files.writeString(ready, refused);
    assertThat(fetched()).containsExactly(refused);
    assertThat(ready).as("left for a person").hasContent(refused);
    Files.delete(ready);
    save("bank-7/inbox/short.xml", Iso20022.report(refused, "RJCT AM04"));
    Web.until("status names the cause", () -> prints("bank-7's funding account", "status"));

    crashGateways();
    cluster.run("payout", "next.csv");
    save("next.jsonl", cluster.run("decide", "next.csv").expect(0).out());
    assertThat(cluster.run("pay", "next.jsonl", "--timeout", "11").out()).contains("bank_down");
    assertThat(fetched()).containsExactly(refused);
    assertThat(cluster.run("payout", "--id", "short-1").out()).contains("in_doubt");

    String note = "bank-7/unfunded/" + Iso20022.texts(refused, "MsgId").getFirst() + ".txt";
    cluster.run("doubts", "settle", "--list", note, "--outcome", "not_executed").expect(0);
    Files.delete(cluster.file(note));
    Web.until(
        "both payouts are paid",
        () ->
            assertDoesNotThrow(
                () -> {
                  for (String file : fetched()) {
                    if (!file.equals(refused)) {
                      save("bank-7/inbox/" + file.hashCode(), Iso20022.report(file, "ACSC"));
                    }
                  }
                  return prints("paid", "payout", "--id", "short-1")
                      && prints("paid", "payout", "--id", "short-2");
                }));
    assertThat(fetched()).flatMap(file -> Iso20022.texts(file, "EndToEndId")).hasSize(3);
  }

  @Test
  void aMissingShareKeepsNoGatewayFromStarting() throws Exception {
    Files.move(cluster.file("bank-9"), cluster.file("away"));
    try {
      crashGateways();
      Web.until("status names the share", () -> prints("bank-9's payments wait", "status"));
    } finally {
      Files.move(cluster.file("away"), cluster.file("bank-9"));
    }
    Web.until("the bank is back", () -> !prints("bank-9's payments wait", "status"));
  }

  /** What the sandbox banks have executed, as rows of a statement. */
  private static List<String> booked() throws Exception {
    return Web.get(cluster.node("bank").node().url(), "/v1/transfers", cluster.token(Token.SANDBOX))
        .json()
        .list(
            "transfers",
            it ->
                String.join(
                    ",",
                    it.text("reference"),
                    "" + it.number("amount_minor"),
                    it.text("currency"),
                    it.text("bank"),
                    it.text("account")));
  }

  private static String passbook(String bank, String account) throws Exception {
    return cluster.run("passbook", "--bank", bank, "--account", account).expect(0).out().strip();
  }

  private static boolean prints(String text, String... command) {
    return assertDoesNotThrow(() -> cluster.run(command)).out().contains(text);
  }

  private static void crashGateways() throws Exception {
    for (LocalNode gateway : cluster.nodes(Role.GATEWAY)) {
      cluster.kill(gateway);
    }
    cluster.run("up").expect(0);
  }

  private static List<JsonValue> pay() throws Exception {
    return cluster.run("pay", "week.jsonl", "--timeout", "3").expect(3).jsonLines();
  }

  private static List<String> statuses(List<JsonValue> lines) {
    return lines.stream().map(line -> line.peekText("reason").orElse(line.text("status"))).toList();
  }

  private static List<String> reconcile(String bank, String file, int exit) throws Exception {
    return cluster
        .run("reconcile", "--bank", bank, file, "--from", "2020-01-01", "--json")
        .expect(exit)
        .jsonLines()
        .stream()
        .filter(line -> line.has("finding"))
        .map(
            line ->
                String.join(
                    " ",
                    line.text("finding"),
                    line.peekText("reference").orElse(""),
                    line.text("detail")))
        .toList();
  }

  private static String entry(String reference, String amount, String iban) {
    return """
        <Ntry><Amt Ccy="EUR">%s</Amt><CdtDbtInd>DBIT</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts>
        <NtryDtls><TxDtls><Refs><EndToEndId>%s</EndToEndId></Refs>
        <RltdPties><CdtrAcct><Id><IBAN>%s</IBAN></Id></CdtrAcct></RltdPties></TxDtls></NtryDtls></Ntry>
        """
        .formatted(amount, reference, iban);
  }

  /** All that the transport of bank-7 has fetched by now. */
  private static List<String> fetched() throws IOException, InterruptedException {
    String printed = cluster.run("fetch", "--bank", "bank-7", "--into", "fetched").expect(0).out();
    for (String file : printed.lines().toList()) {
      FETCHED.add(Files.readString(cluster.file(file)));
    }
    for (String file : printed.lines().toList()) {
      cluster.run("fetch", "--bank", "bank-7", "--into", "fetched").expect(2);
      // A loop over *.xml must not find it again.
      assertThat(cluster.file(file)).doesNotExist();
      Files.delete(cluster.file(file + ".maybe-sent"));
    }
    return List.copyOf(FETCHED);
  }

  private static List<String> outbox(String bank) throws IOException {
    var contents = new ArrayList<String>();
    for (File file : requireNonNull(cluster.file(bank + "/outbox").toFile().listFiles())) {
      contents.add(Files.readString(file.toPath()));
    }
    return contents;
  }

  private static void save(String name, String content) throws IOException {
    Files.writeString(cluster.file(name), content);
  }
}
