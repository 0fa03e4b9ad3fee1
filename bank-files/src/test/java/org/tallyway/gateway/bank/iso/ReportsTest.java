package org.tallyway.gateway.bank.iso;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.gateway.bank.BankAnswer.DISPUTED;
import static org.tallyway.gateway.bank.BankAnswer.EXECUTED;
import static org.tallyway.gateway.bank.BankAnswer.PENDING;
import static org.tallyway.gateway.bank.BankAnswer.REJECTED;
import static org.tallyway.gateway.bank.BankAnswer.UNFUNDED;
import static org.tallyway.gateway.bank.iso.BankSite.ask;
import static org.tallyway.gateway.bank.iso.BankSite.attempt;
import static org.tallyway.gateway.bank.iso.BankSite.rule;
import static org.tallyway.gateway.bank.iso.BankSite.transfer;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.spend.Settlement.Ending;
import org.tallyway.testkit.Iso20022;

/** Only a bank's clear word on a transfer changes its outcome, and none of its words is lost. */
@SuppressWarnings("NullAway.Init")
class ReportsTest {
  @TempDir Path home;
  private final PaperRegister ledger = new PaperRegister();
  private BankSite site;
  private FileExchange gateway;

  @BeforeEach
  void open() throws IOException {
    site = new BankSite(home, ledger);
    gateway = site.gateway(0);
  }

  @Test
  void aReportThatTakesTheNameOfOneBeingReadIsFiledWithItsOwnFile() throws IOException {
    String accepted = site.send(gateway, 1);
    String rejected = site.send(gateway, 2);
    FileExchange other = site.gateway(0);
    site.deliver("status.xml", Iso20022.report(accepted, "ACTC"));
    site.reader =
        file -> {
          StatusReport read = Inbox.read(file);
          site.reader = Inbox::read;
          other.collectReports();
          site.deliver("status.xml", Iso20022.report(rejected, "", "TW3FA91C-0-2 RJCT AC04"));
          return read;
        };
    gateway.collectReports();
    assertThat(gateway.enquire(List.of(attempt(2), attempt(1)), true))
        .containsExactly(REJECTED, PENDING);
  }

  @Test
  void aReportThatWasMisfiledIsFiledAgain() throws IOException {
    String accepted = site.send(gateway, 1);
    String rejected = site.send(gateway, 2);
    Files.writeString(
        site.folderOf(accepted).resolve("report-1.xml"),
        Iso20022.report(rejected, "", "TW3FA91C-0-2 RJCT AC04"));
    assertThat(ask(gateway, 1)).containsOnly(PENDING);
    assertThat(ask(gateway, 2)).containsOnly(REJECTED);
  }

  @ParameterizedTest
  @CsvSource({
    "RJCT, RJCT=1, RJCT AC04, REJECTED, PENDING",
    "RJCT, RJCT=3, RJCT AC04, REJECTED, UNFUNDED",
    "ACSC, ACSC=1 RJCT=2, RJCT AC04, REJECTED, PENDING",
    "ACSC, ACSC=1 PDNG=2, '', PENDING, PENDING",
    "ACSC, ACSC=2, '', PENDING, PENDING",
    "ACSC, PDNG=1, '', PENDING, PENDING",
    "ACSC, ACSC=many, '', PENDING, PENDING",
    "ACSC, ACSC=2 RJCT=1, RJCT AC04, REJECTED, EXECUTED",
    "ACSC, RJCT=1, RJCT AC04, REJECTED, EXECUTED",
    "ACSC, ACSC=1 ACCC=2 RJCT=0, '', EXECUTED, EXECUTED"
  })
  void aFilesStatusHoldsOnlyIfItsCountsCoverTheRest(
      String whole, String counts, String ofFirst, BankAnswer first, BankAnswer rest)
      throws IOException {
    String file = site.send(gateway, 1, 2, 3);
    String[] named = ofFirst.isEmpty() ? new String[0] : new String[] {"TW3FA91C-0-1 " + ofFirst};
    site.deliver("a.xml", withCounts(Iso20022.report(file, whole, named), counts));
    assertThat(ask(gateway, 1, 2, 3)).containsExactly(first, rest, rest);
  }

  @ParameterizedTest
  @CsvSource({
    "PART, 1 RJCT NARR, '', DISPUTED",
    "PART, 1 RJCT AM05, '', DISPUTED",
    "PART, 1 RJCT AM14, '', DISPUTED",
    "'', 1 CANC, '', DISPUTED",
    "PART, 1 BLCK, '', DISPUTED",
    "PART, 1 PDNG, '', EXECUTED",
    "ACSP, 1 ACSP, '', EXECUTED",
    "RJCT, 1 RJCT AM05, 2 RJCT AM05, EXECUTED",
    "'', 1 RJCT DUPL, 2 RJCT DUPL, EXECUTED"
  })
  void aFilesSettlementPaysNoTransferThatWasRefusedByName(
      String whole, String first, String second, BankAnswer answer) throws IOException {
    String file = site.send(gateway, 1, 2);
    site.report(gateway, file, whole, first, second);
    site.report(gateway, file, "ACSC");
    assertThat(ask(gateway, 1, 2)).containsExactly(answer, EXECUTED);
    site.report(gateway, file, "", "1 ACSC");
    assertThat(ask(gateway, 1)).containsOnly(EXECUTED);
  }

  @Test
  void aFilesSettlementPaysNothingUntilItIsKnownWhichTransferWasRefused() throws IOException {
    String file = site.send(gateway, 1, 2);
    site.deliver("a.xml", withCounts(Iso20022.report(file, "PART"), "RJCT=1 ACSP=1"));
    site.report(gateway, file, "ACSC");
    assertThat(ask(gateway, 1, 2)).containsOnly(DISPUTED);
    site.report(gateway, file, "PART", "1 RJCT MS03");
    assertThat(ask(gateway, 1, 2)).containsExactly(DISPUTED, EXECUTED);
  }

  @ParameterizedTest
  @CsvSource({
    "'', 1 RJCT AC04, '', 1 ACSC, true",
    "RJCT, 1 RJCT AC04, ACSC, '', true",
    "PART, 1 RJCT AC04, ACSC, '', false",
    "'', 1 ACSC, '', 1 RJCT AC04, false"
  })
  void theLedgerHearsOfAClearSettlementThatFollowsARejection(
      String whole, String named, String laterWhole, String laterNamed, boolean heard)
      throws IOException {
    String file = site.send(gateway, 1, 2);
    site.report(gateway, file, whole, named);
    site.report(gateway, file, laterWhole, laterNamed);
    site.gateway(0).tellOfLateExecutions();
    assertThat(ledger.executedLate.contains(attempt(1))).isEqualTo(heard);
    assertThat(gateway.openDisputes()).isOne();
    assertThat(site.list("records/late-executions")).isEmpty();
  }

  @Test
  void aShardThatResumesHearsOfItAgain() throws IOException {
    String file = site.send(gateway, 1);
    site.report(gateway, file, "", "1 RJCT AC04");
    site.report(gateway, file, "", "1 ACSC");
    gateway.tellOfLateExecutions();
    assertThat(ledger.executedLate).containsExactly(attempt(1));

    ledger.rollBack();
    site.gateway(0).tellOfLateExecutions();

    assertThat(ledger.executedLate).containsExactly(attempt(1));
    assertThat(ledger.awaitsRetelling).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "EXECUTED, RJCT AC04, 1, true, false",
    "EXECUTED, RJCT MS03, 1, false, false",
    "EXECUTED, ACSC, 0, false, false",
    "REJECTED, ACSC, 1, false, true",
    "REJECTED, RJCT AC04, 0, false, false"
  })
  void aReportThatContradictsARulingIsActedOn(
      Ending ruled, String later, int notes, boolean returned, boolean paid) throws IOException {
    String file = site.send(gateway, 1);
    assertThat(rule(site.gateway(0), attempt(1), ruled, true)).isEmpty();
    site.report(gateway, file, "", "1 " + later);
    gateway.tellOfLateExecutions();
    assertThat(gateway.openDisputes()).isEqualTo(notes);
    assertThat(gateway.returnsBut(List.of())).hasSize(returned ? 1 : 0);
    assertThat(ledger.executedLate).hasSize(paid ? 1 : 0);
  }

  @Test
  void aRulingOnAForgottenAttemptCanBeContradictedToo() throws IOException {
    String file = site.send(gateway, 1);
    rule(gateway, new Attempt(attempt(1).reference(), 0), Ending.EXECUTED, false);
    site.report(gateway, file, "", "1 RJCT AC04");
    assertThat(BankSite.returnsAt(gateway)).containsOnlyKeys(attempt(1).reference());
  }

  @Test
  void aRulingOnReportsThatContradictEachOtherIsNotUndoneByThem() throws IOException {
    String file = site.send(gateway, 1);
    site.report(gateway, file, "", "1 RJCT AC04");
    site.report(gateway, file, "", "1 ACSC");
    assertThat(rule(gateway, attempt(1), Ending.REJECTED, false)).isEmpty();
    site.report(gateway, file, "", "1 ACSC");
    gateway.tellOfLateExecutions();
    assertThat(ledger.executedLate).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"3 RJCT AC06, UNFUNDED", "3 RJCT AC04, UNFUNDED", "3 ACSP, REJECTED"})
  void aBlockedAccountIsThePayersIfNoTransferOfTheFileGetsThrough(String third, BankAnswer answer)
      throws IOException {
    site.report(gateway, site.send(gateway, 1, 2, 3), "", "1 RJCT AC06", "2 RJCT AG01", third);
    assertThat(ask(gateway, 1, 2)).containsOnly(answer);
    assertThat(gateway.awaitsFunds()).isEqualTo(answer == UNFUNDED);
  }

  @ParameterizedTest
  @CsvSource({"1, ''", "2, 2 RJCT AC06", "3, 2 RJCT AC06", "2, ''"})
  void aBlockedAccountThatMayBeThePayersUndoesNoSettlement(int size, String second)
      throws IOException {
    String file = site.send(gateway, IntStream.rangeClosed(1, size).toArray());
    site.report(gateway, file, "ACSC");
    site.report(gateway, file, "", "1 RJCT AC06", second);
    assertThat(gateway.returnsBut(List.of())).isEmpty();
    assertThat(gateway.openDisputes()).isOne();
  }

  @Test
  void returnsThatTheLedgerCannotTakeYetHideNoOthers() throws IOException {
    int[] slots = IntStream.range(0, 230).toArray();
    String file = site.send(gateway, slots);
    site.report(gateway, file, "ACSC");
    site.report(
        gateway,
        file,
        "",
        Arrays.stream(slots).mapToObj(slot -> slot + " RJCT AC04").toArray(String[]::new));
    for (int round = 0; round < 2; round++) {
      var told = new HashSet<>(gateway.returnsBut(List.of()).keySet());
      told.addAll(gateway.returnsBut(List.of()).keySet());
      assertThat(told).hasSize(slots.length);
    }
  }

  @Test
  void aDamagedReportLeavesOnlyItsOwnFileInDoubt() throws IOException {
    String first = site.send(gateway, 1);
    String second = site.send(gateway, 2);
    Path damaged = Files.writeString(site.folderOf(first).resolve("report-1.xml"), "");
    site.deliver("a.xml", Iso20022.report(first, "ACSC"));
    site.deliver("b.xml", Iso20022.report(second, "ACSC"));
    assertThat(ask(gateway, 1, 2)).containsExactly(DISPUTED, EXECUTED);
    assertThat(site.list("inbox")).isEmpty();
    assertThat(site.list("attention").getFirst()).content().contains(damaged.toString());
    Files.delete(damaged);
    assertThat(ask(gateway, 1)).containsOnly(EXECUTED);
  }

  @Test
  void aReportThatWasDeniedHoldsUpNoOtherAndIsReadOnceItMayBe() throws IOException {
    site.deliver("a.xml", Iso20022.report(site.send(gateway, 1), "ACSC"));
    site.deliver("b.xml", Iso20022.report(site.send(gateway, 2), "ACSC"));
    site.reader =
        file -> {
          if (file.endsWith("a.xml")) {
            throw new AccessDeniedException(file.toString());
          }
          return Inbox.read(file);
        };
    assertThat(ask(gateway, 1, 2)).containsExactly(PENDING, EXECUTED);
    site.reader = Inbox::read;
    assertThat(ask(gateway, 1)).containsOnly(EXECUTED);
  }

  @Test
  void neitherAnOldRefusalNorAStrayFilePausesTheBank() throws IOException {
    String file = site.send(gateway, 1, 2);
    site.report(gateway, file, "PART", "1 RJCT AM04");
    Path note = site.list("unfunded").getFirst();
    Files.move(note, note.resolveSibling("rows.txt"));
    site.report(gateway, file, "PART", "1 RJCT AM04");
    assertThat(gateway.awaitsFunds()).isFalse();
    site.report(gateway, file, "RJCT AM04");
    assertThat(note).content().contains(attempt(2).reference()).hasLineCount(1);
  }

  @ParameterizedTest
  @CsvSource({"AM14, false", "AM04, true"})
  void aPaymentThatIsOverALimitAgainWaitsAlone(String code, boolean pauses) throws IOException {
    site.report(gateway, site.send(gateway, 1), "", "1 RJCT " + code);
    assertThat(gateway.awaitsFunds()).isTrue();
    FileTrees.delete(home.resolve("unfunded"));
    var again = new Attempt(attempt(1).reference(), 7);
    gateway.handOver(List.of(transfer(again)), site.now, () -> true);
    site.report(gateway, site.fetch().getFirst(), "", "1 RJCT " + code);
    assertThat(gateway.enquire(List.of(again), true)).containsOnly(UNFUNDED);
    assertThat(gateway.awaitsFunds()).isEqualTo(pauses);
  }

  @Test
  void anEnquiryReadsAJoinedFilesReportOnceForAllOfItsParts() throws IOException {
    gateway = site.gateway(10);
    IntStream.range(0, 3).forEach(slot -> site.handOver(gateway, slot));
    site.roundAfter(1, gateway);
    site.report(gateway, site.fetch().getFirst(), "ACSC");
    var read = new ArrayList<Path>();
    site.reader =
        file -> {
          read.add(file);
          return Inbox.read(file);
        };
    assertThat(ask(gateway, 0, 1, 2)).containsOnly(EXECUTED);
    assertThat(read).hasSize(1);
  }

  /**
   * @param counts such as {@code ACSC=2 RJCT=1}
   */
  private static String withCounts(String report, String counts) {
    String xml =
        counts.replaceAll(
            "(\\w+)=(\\w+)",
            "<NbOfTxsPerSts><DtldNbOfTxs>$2</DtldNbOfTxs><DtldSts>$1</DtldSts></NbOfTxsPerSts>");
    return report.replace("</OrgnlGrpInfAndSts>", xml + "</OrgnlGrpInfAndSts>");
  }
}
