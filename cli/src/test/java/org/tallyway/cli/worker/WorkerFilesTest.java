package org.tallyway.cli.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.saved.ItemVerifier;
import org.tallyway.client.saved.Verified;
import org.tallyway.csv.SpreadsheetText;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.testkit.ReceiptPrinter;

class WorkerFilesTest {
  private static final Decision DECISION =
      Decision.of(
          "d-1", "w", Kind.HOLD, 12_550, "EUR", "bank-0", "00123", "<script>\u001b[2J", null, null);

  @TempDir private Path directory;

  private final ReceiptPrinter printer = new ReceiptPrinter(1);

  private List<Verified> verify(String content) throws IOException {
    return verify(content, KeySchedule.initial(printer.genesis()));
  }

  private List<Verified> verify(String content, KeySchedule keys) throws IOException {
    List<Verified> verified = new ArrayList<>();
    var verifier = new ItemVerifier(Charter.of(printer.genesis()), keys);
    try (var input = new Input(Files.writeString(directory.resolve("file"), content).toString())) {
      input.forEach((item, _) -> verified.add(verifier.verify(item)));
    }
    return verified;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"=1+1", "+1", "-1", "@cell", "\t=1", " =1", "00123", "1E5", "TRUE", "Mar-5"})
  void textThatASpreadsheetWouldReinterpretIsMarkedAsText(String text) {
    assertEquals("'" + text, SpreadsheetText.of(text));
  }

  @ParameterizedTest
  @ValueSource(strings = {"week 1 trips", "DE89370400440532013000", "Émile", "marketing bonus"})
  void ordinaryTextIsExportedAsItIs(String text) {
    assertEquals(text, SpreadsheetText.of(text));
  }

  @Test
  void theReportNamesThePartiesWhoSitNow() throws IOException {
    Path page = directory.resolve("report.html");
    try (var report = new PrintableReport(page, printer.withNewcomer("newcomer"))) {
      report.publish(List.of("Verified."));
    }

    assertTrue(Files.readString(page).contains("run by newcomer, party-1, "));
  }

  @Test
  void aReasonStaysTextInTheReport() throws IOException {
    Path page = directory.resolve("report.html");
    try (var report = new PrintableReport(page, Charter.of(printer.genesis()))) {
      report.row("line 1", "signed", Words.decision(DECISION));
      report.publish(List.of("Verified."));
    }

    assertTrue(
        Files.readString(page)
            .contains("125.50 EUR, account 00123 at bank-0, id d-1: &lt;script&gt;\uFFFD[2J"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "R\nR",
        "\uFEFF R\r\n\r\nR\r\n",
        "\uFEFF{\"receipt\":\"R\"}\r\n{\"receipt\":\"R\"}",
        "[\"R\", {\"receipt\":\"R\"}]",
        "{\"results\":[{\"receipt\":\"R\"},{\"receipt\":\"R\"}]}"
      })
  void receiptsAreReadHoweverTheyWereSaved(String layout) throws IOException {
    String receipt = printer.print(DECISION, 5);
    var expected = new Verified.SignedReceipt(Receipt.publicPartOf(receipt), Optional.of(DECISION));

    assertEquals(List.of(expected, expected), verify(layout.replace("R", receipt)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\"id\":\"d-2\"", "\"slot\":6", "\"amount_minor\":1", "\"status\":\"proven\""})
  void aReceiptFailsBesideAFieldThatItDoesNotBearOut(String field) {
    String line = "{" + field + ",\"receipt\":\"" + printer.print(DECISION, 5) + "\"}";

    assertThrows(InvalidException.class, () -> verify(line));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"status\":\"executed\",\"outcome\":\"paid\"",
        "\"status\":\"refused\",\"reason\":\"bank_rejected\",\"outcome\":\"rejected\""
      })
  void aPayoutsLineIsASignedReceipt(String fields) throws IOException {
    String line = "{" + fields + ",\"slot\":5,\"receipt\":\"" + printer.print(DECISION, 5) + "\"}";

    assertTrue(verify(line).getFirst() instanceof Verified.SignedReceipt);
    for (String slot : List.of("\"slot\":6", "\"reference\":\"TW000000-0-6\"")) {
      assertThrows(InvalidException.class, () -> verify(line.replace("\"slot\":5", slot)));
    }
    assertThrows(
        InvalidException.class, () -> verify(line.replaceFirst("executed|refused", "proven")));
  }

  @Test
  void aReceiptIsSignedOnlyOnceItsLaneExists() throws IOException {
    String receipt = printer.print(DECISION, 1, 5);
    assertTrue(
        assertThrows(InvalidException.class, () -> verify(receipt)).toString().contains("lane 1"));
    assertEquals(1, verify(receipt, KeySchedule.initial(printer.genesis()).withLanes(2)).size());
  }

  @Test
  void aRetiredKeysReceiptInALaterWindowIsSentToSlash() {
    KeySchedule rotated =
        KeySchedule.initial(printer.genesis())
            .rotated(new ReceiptPrinter(2).genesis().operator().signingKey(), List.of(0L));
    assertTrue(
        assertThrows(InvalidException.class, () -> verify(printer.print(DECISION, 5), rotated))
            .toString()
            .contains("tallyway slash"));
  }

  @Test
  void aReceiptOfAnotherDeploymentFails() {
    assertThrows(InvalidException.class, () -> verify(new ReceiptPrinter(2).print(DECISION, 5)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "[]", "{\"receipt\":", "id,amount\n1,2", "{\"a\":1,\"a\":2}"})
  void aFileThatHoldsNothingToCheckNeverPasses(String content) {
    assertEquals(Exit.USAGE, assertThrows(Failure.class, () -> verify(content)).exit());
  }
}
