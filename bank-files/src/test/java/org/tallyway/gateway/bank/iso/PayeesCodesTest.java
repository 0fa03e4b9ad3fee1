package org.tallyway.gateway.bank.iso;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.gateway.bank.BankAnswer.DISPUTED;
import static org.tallyway.gateway.bank.BankAnswer.EXECUTED;
import static org.tallyway.gateway.bank.BankAnswer.PENDING;
import static org.tallyway.gateway.bank.BankAnswer.REJECTED;
import static org.tallyway.gateway.bank.BankAnswer.UNFUNDED;
import static org.tallyway.gateway.bank.iso.BankSite.ask;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.Refusals;
import org.tallyway.testkit.Iso20022;

/** A report rejects a payment only for what is about its payee, and nothing in one goes unseen. */
@SuppressWarnings("NullAway.Init")
class PayeesCodesTest {
  @TempDir Path home;
  private BankSite site;
  private FileExchange gateway;
  private String file;

  @BeforeEach
  void send() throws IOException {
    site = new BankSite(home, new PaperRegister());
    gateway = site.gateway(0);
    file = site.send(gateway, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"MS03", "AC06", "NARR"})
  void aDeclaredCodeRejectsWhatWasInDoubt(String code) {
    site.report(gateway, file, "", "1 RJCT " + code);
    assertThat(ask(gateway, 1)).containsOnly(DISPUTED);

    site.reader = report -> Inbox.read(report, Set.of(code));

    assertThat(ask(gateway, 1)).containsOnly(BankAnswer.REJECTED);
  }

  @Test
  void butNotIfItIsGivenForTheWholeFile() {
    site.reader = report -> Inbox.read(report, Set.of("MS03"));
    site.report(gateway, file, "RJCT MS03");

    assertThat(ask(gateway, 1, 2)).containsOnly(UNFUNDED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"FF01", "CH21", "AG05", "FF10", "AM10", "AM03", "TD03", "DS04", "ch99"})
  void aFileThatIsRefusedWholeRejectsNothingAndPausesTheBank(String code) {
    site.report(gateway, file, "RJCT " + code);
    assertThat(ask(gateway, 1, 2)).containsOnly(UNFUNDED);
    assertThat(gateway.awaitsFunds()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"'', CH21", "RJCT, FF01", "'', FF10", "RJCT, AM03", "'', MS03", "'', RR04"})
  void aFileThatIsRefusedTransferByTransferRejectsNothingAndPausesTheBank(
      String whole, String code) {
    site.report(gateway, file, whole, "1 RJCT " + code, "2 RJCT " + code);
    assertThat(ask(gateway, 1, 2)).containsOnly(UNFUNDED);
    assertThat(gateway.awaitsFunds()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"CH21, false", "FF10, false", "BE99, false", "CUST, false", "AG05, true"})
  void aCodeThatNamesNoPayeeRejectsNothingThoughTheRestIsSettled(String code, boolean pauses) {
    site.report(gateway, file, "PART", "1 RJCT " + code, "2 ACSC");
    assertThat(ask(gateway, 1, 2)).containsExactly(pauses ? UNFUNDED : DISPUTED, EXECUTED);
    assertThat(gateway.awaitsFunds()).isEqualTo(pauses);
  }

  @ParameterizedTest
  @CsvSource({
    "AB10, false",
    "AG09, false",
    "RC01, false",
    "AG10, false",
    "AM23, false",
    "AB10, true",
    "AC04, true"
  })
  void filesOfOneTransferPauseTheBankOnlyWhenManyAreRefusedInARow(String code, boolean whole)
      throws IOException {
    int last = 10 + Refusals.PAYEES_TO_DOUBT;
    for (int slot = 11; slot <= last; slot++) {
      assertThat(gateway.awaitsFunds()).isFalse();
      String lone = site.send(gateway, slot);
      if (whole) {
        site.report(gateway, lone, "RJCT " + code);
      } else {
        site.report(gateway, lone, "", slot + " RJCT " + code);
      }
      assertThat(ask(gateway, slot)).as("it can be freed").containsOnly(UNFUNDED);
    }
    assertThat(site.list("unfunded")).hasSize(Refusals.PAYEES_TO_DOUBT);
    assertThat(gateway.awaitsFunds()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"AM04", "AC02", "FF01"})
  void aFileOfOneTransferPausesTheBankIfItsCodeNamesThePayerOrTheFile(String code)
      throws IOException {
    site.report(gateway, site.send(gateway, 3), "RJCT " + code);

    assertThat(gateway.awaitsFunds()).isTrue();
  }

  @Test
  void onePayeesFaultRejectsNoOtherPayeeOfAFileThatIsRefusedForIt() {
    site.report(gateway, file, "RJCT", "1 RJCT AC01");
    assertThat(ask(gateway, 1, 2)).containsExactly(REJECTED, UNFUNDED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"MS03", "ED05", "AB05", "AB08", "DS24"})
  void anOrdinaryRejectionAmongAcceptedTransfersNeedsNoPerson(String code) {
    site.report(gateway, file, "PART", "1 RJCT " + code);
    assertThat(ask(gateway, 1, 2)).containsExactly(REJECTED, PENDING);
    assertThat(gateway.awaitsFunds()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"MS03", "ED05", "DS24"})
  void aCodeThatFitsEitherSideRejectsOnlyOnceAnotherTransferGoesThrough(String code) {
    site.report(gateway, file, "", "1 RJCT " + code);
    assertThat(ask(gateway, 1)).containsOnly(DISPUTED);
    assertThat(gateway.awaitsFunds()).isFalse();
    site.report(gateway, file, "", "2 ACSC");
    assertThat(ask(gateway, 1)).containsOnly(REJECTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"AC06", "AG01", "RR04", "MS03", "AB05"})
  void onlyAPersonReturnsASettledPaymentForACodeThatACopyCouldDraw(String code) {
    site.report(gateway, file, "ACSC");
    site.report(gateway, file, "", "1 RJCT " + code);
    assertThat(gateway.returnsBut(List.of())).isEmpty();
    assertThat(gateway.openDisputes()).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "RCVC, RCVC, 0",
    "RVCM, RVMC, 1",
    "RVCM, RVNM, 1",
    "'', RVNA, 0",
    "PART, RVNM, 1",
    "RVCM, '', 1"
  })
  void aCheckOfNamesSettlesNothingRefusesNothingAndShowsAMismatch(
      String whole, String status, int notes) {
    site.report(gateway, file, whole, status.isEmpty() ? "" : "1 " + status, "2 RCVC");
    assertThat(ask(gateway, 1, 2)).containsOnly(PENDING);
    site.report(gateway, file, "ACSC");
    assertThat(ask(gateway, 1, 2)).containsOnly(EXECUTED);
    assertThat(gateway.openDisputes()).isZero();
    assertThat(gateway.concerns("east")).hasSize(notes).allMatch(text -> text.contains("names"));
  }

  @ParameterizedTest
  @CsvSource({"RCVC, EXECUTED", "RVNA, EXECUTED", "RVMC, PENDING", "RVNM, PENDING"})
  void aReportThatSettlesItsFileSettlesEachNameThatItFindsNoFaultWith(
      String status, BankAnswer answer) {
    site.report(gateway, file, "ACSC", "1 " + status, "2 RCVC");
    assertThat(ask(gateway, 1, 2)).containsExactly(answer, EXECUTED);
    assertThat(gateway.openDisputes()).isZero();
  }

  @Test
  void aMismatchIsListedOnceAndHidesNoRefusalOfItsFile() throws IOException {
    site.report(gateway, file, "RVCM", "1 RVNM");
    Path note = site.list("mismatched").getFirst();
    assertThat(note).hasContent("TW3FA91C-0-1 RVNM");
    Files.delete(note);

    site.report(gateway, file, "RJCT AM04", "1 RVNM");

    assertThat(ask(gateway, 1, 2)).containsOnly(UNFUNDED);
    assertThat(gateway.mismatchNotes()).isZero();
  }

  @Test
  void whatLiesUnreadInTheInboxIsNamedUntilItIsGone() throws IOException {
    site.deliver("status.zip", "PK");
    site.deliver("other.xml", Iso20022.report(file.replace("<MsgId>TW", "<MsgId>XX"), "ACSC"));
    Files.createDirectory(home.resolve("inbox/unpacked"));
    gateway.collectReports();
    gateway.collectReports();
    assertThat(gateway.unreadReports()).isEqualTo(3);
    assertThat(gateway.concerns("east"))
        .singleElement()
        .asString()
        .contains("east", "other.xml, status.zip, unpacked");

    for (Path unread : site.list("inbox")) {
      Files.delete(unread);
    }
    gateway.collectReports();
    assertThat(gateway.concerns("east")).isEmpty();
  }
}
