package org.tallyway.e2e;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallyway.gateway.bank.iso.Share;
import org.tallyway.runtime.config.BankSettings;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.testkit.Iso20022;

/** An outcome changes while a payout that rests on it lies in a bank file that is not fetched. */
@SuppressWarnings("NullAway.Init")
@Tag("long")
class TakenBackTest {
  /** Its files go to an outbox, from which nothing can be taken back. */
  private static final String OUTBOX_BANK = "bank-8";

  private static final List<String> FILE_BANKS = List.of("bank-5", "bank-6", "bank-7", OUTBOX_BANK);

  private static Cluster cluster;

  @BeforeAll
  static void up() throws Exception {
    cluster = Cluster.up("--gateways", "1", "--replicas", "1");
    for (String bank : FILE_BANKS) {
      for (String folder : Share.FOLDERS) {
        Files.createDirectories(cluster.file(bank).resolve(folder));
      }
    }
    LocalNode gateway = cluster.nodes(Role.GATEWAY).getFirst();
    cluster.changeBanks(
        gateway, bank -> FILE_BANKS.contains(bank.name()) ? byFiles(bank.name()) : bank);
    cluster.kill(gateway);
    cluster.run("up").expect(0);
  }

  private static BankSettings byFiles(String bank) {
    return new BankSettings(
        bank,
        "iso20022",
        false,
        Map.of(
            "directory", cluster.file(bank).toString(),
            "debtor_name", "Acme Deliveries",
            "debtor_account", "DE89370400440532013000",
            "debtor_bic", "DEUTDEFF",
            "sepa_characters", "true",
            "gather_seconds", "0",
            "refuses_repeated_files", String.valueOf(bank.equals(OUTBOX_BANK))));
  }

  @AfterAll
  static void remove() {
    cluster.close();
  }

  @Test
  void aReplacementLeavesItsFileOnceItsFirstIsAcceptedAfterAll() throws Exception {
    String bank = "bank-5";
    send("wage", "pay", 100, bank, "");
    String sent = fetchOne(bank);
    report(bank, sent, "wage", "RJCT AC04");
    awaitOutcome("wage", "rejected");
    send("again", "pay", 100, bank, ", \"replaces\": \"wage\"");
    awaitInFile("again", bank, "ready");

    report(bank, sent, "wage", "ACSP");

    awaitOutcome("again", "not_sent");
    report(bank, sent, "wage", "ACSC");
    awaitOutcome("wage", "paid");
    assertThat(fetch(bank)).isEmpty();
  }

  @Test
  void aReleaseLeavesItsFileThoughALaterRivalIsOutOfReach() throws Exception {
    String bank = "bank-6";
    releaseAndReturn("a", bank);
    send("a-earlier", "release", 30, bank, naming("a-hold"));
    awaitInFile("a-earlier", bank, "ready");
    send("a-later", "pay", 30, OUTBOX_BANK, naming("a-hold"));
    awaitInFile("a-later", OUTBOX_BANK, "outbox");

    cluster.run("returned", referenceOf("a-first"), "--undo").expect(0);

    awaitOutcome("a-earlier", "not_sent");
    assertThat(fetch(bank)).isEmpty();
    assertThat(lookUp("a-later").text("outcome")).isEqualTo("at_bank");

    Path outbox = cluster.file(OUTBOX_BANK).resolve("outbox");
    String name = requireNonNull(outbox.toFile().list((_, each) -> each.endsWith(".xml")))[0];
    report(OUTBOX_BANK, Files.readString(outbox.resolve(name)), "a-later", "ACSC");
    awaitOutcome("a-earlier", "cancelled");
    assertThat(fetch(bank)).isEmpty();
  }

  @Test
  void aReleaseThatFitsLeavesInANewFileAndIsSettledThere() throws Exception {
    String bank = "bank-7";
    releaseAndReturn("b", bank);
    send("b-large", "release", 40, bank, naming("b-hold"));
    awaitInFile("b-large", bank, "ready");
    send("b-small", "release", 10, bank, naming("b-hold"));
    awaitOutcome("b-small", "at_bank");

    cluster.run("returned", referenceOf("b-first"), "--undo").expect(0);

    awaitOutcome("b-large", "cancelled");
    String sent = fetchOne(bank);
    assertThat(Iso20022.texts(sent, "EndToEndId")).containsExactly(referenceOf("b-small"));
    report(bank, sent, "b-small", "ACSC");
    awaitOutcome("b-small", "paid");
    assertThat(fetch(bank)).isEmpty();
    assertThat(cluster.file(bank).resolve("attention").toFile().list()).isNullOrEmpty();
    assertThat(lookUp("b-small").bool("needs_person")).isFalse();
  }

  /** Of a hold of 90, 60 are released and come back. */
  private static void releaseAndReturn(String family, String bank) throws Exception {
    String first = family + "-first";
    send(family + "-hold", "hold", 90, bank, "");
    send(first, "release", 60, bank, naming(family + "-hold"));
    report(bank, fetchOne(bank), first, "ACSC");
    awaitOutcome(first, "paid");
    cluster.run("returned", referenceOf(first)).expect(0);
    awaitOutcome(first, "returned");
  }

  private static String naming(String id) {
    return ", \"ref\": \"" + id + "\"";
  }

  private static void send(String id, String kind, long minor, String bank, String more)
      throws InterruptedException {
    String body =
        """
        {"decisions": [{"id": "%s", "worker": "w-1", "kind": "%s", "amount_minor": %s, \
        "currency": "EUR", "bank": "%s", "account": "NL91ABNA0417164300", "payee_name": "Ann"%s}]}\
        """
            .formatted(id, kind, minor, bank, more);
    Web.until(
        id + " is logged",
        () -> {
          Web.post(cluster.url(Role.LOG), "/v1/payouts", cluster.token(Token.LOG), body);
          return ask(id).status() == 200;
        });
  }

  private static Web.Reply ask(String id) {
    return Web.get(cluster.url(Role.LOG), "/v1/payouts?id=" + id, cluster.token(Token.LOG));
  }

  private static JsonValue lookUp(String id) {
    return ask(id).json();
  }

  private static String referenceOf(String id) {
    return lookUp(id).text("reference");
  }

  private static void awaitOutcome(String id, String outcome) throws InterruptedException {
    Web.until(id + " is " + outcome, () -> lookUp(id).text("outcome").equals(outcome));
  }

  private static void awaitInFile(String id, String bank, String folder)
      throws InterruptedException {
    String reference = referenceOf(id);
    Path files = cluster.file(bank).resolve(folder);
    Web.until(
        id + " is in a file",
        () ->
            Stream.of(requireNonNull(files.toFile().list((_, name) -> name.endsWith(".xml"))))
                .map(name -> assertDoesNotThrow(() -> Files.readString(files.resolve(name))))
                .anyMatch(xml -> xml.contains(reference)));
    awaitOutcome(id, "at_bank");
  }

  private static void report(String bank, String sent, String id, String status) throws Exception {
    Path inbox = cluster.file(bank).resolve("inbox");
    Files.move(
        Files.writeString(
            inbox.resolve(".part"), Iso20022.report(sent, "", referenceOf(id) + " " + status)),
        inbox.resolve(UUID.randomUUID() + ".xml"));
  }

  private static String fetchOne(String bank) throws InterruptedException {
    List<String> files = new ArrayList<>();
    Web.until("a file is fetched", () -> files.addAll(assertDoesNotThrow(() -> fetch(bank))));
    assertThat(files).hasSize(1);
    return files.getFirst();
  }

  private static List<String> fetch(String bank) throws Exception {
    String into = "fetched-" + UUID.randomUUID();
    cluster.run("fetch", "--bank", bank, "--into", into).expect(0);
    List<String> files = new ArrayList<>();
    try (Stream<Path> saved = Files.list(cluster.file(into))) {
      for (Path file : saved.filter(each -> each.toString().endsWith(".xml")).toList()) {
        files.add(Files.readString(file));
      }
    }
    return files;
  }
}
