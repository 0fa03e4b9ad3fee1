package org.tallyway.gateway.bank.iso;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.tallyway.gateway.bank.BankAnswer.DISPUTED;
import static org.tallyway.gateway.bank.BankAnswer.EXECUTED;
import static org.tallyway.gateway.bank.BankAnswer.NOT_EXECUTED;
import static org.tallyway.gateway.bank.BankAnswer.NOT_SEEN;
import static org.tallyway.gateway.bank.BankAnswer.PENDING;
import static org.tallyway.gateway.bank.BankAnswer.REJECTED;
import static org.tallyway.gateway.bank.BankAnswer.UNKNOWN;

import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.testkit.Iso20022;

@SuppressWarnings("NullAway.Init")
class FileExchangeTest {
  private static final Instant NOW = Instant.parse("2027-01-05T09:00:00Z");
  private static final String IBAN = "DE89370400440532013000";
  private static final Transfer FIRST = transfer(1, "EUR", 12550, IBAN, "Zoë <b>& Söhne\u0007");
  private static final Transfer SECOND = transfer(2, "EUR", 1, "0012345", null);
  private static final List<Transfer> BOTH = List.of(FIRST, SECOND);

  @TempDir Path directory;
  private final PaperRegister register = new PaperRegister();
  private FileExchange sender;
  private FileExchange other;

  @BeforeEach
  void open() throws IOException {
    for (String folder : Share.FOLDERS) {
      Files.createDirectory(directory.resolve(folder));
    }
    sender = gateway(false);
    other = gateway(true);
  }

  @Test
  void aFileHoldsEachTransferExactlyAndNamesStayText() throws IOException {
    String file = send(sender);
    assertThat(Iso20022.texts(file, "InstdAmt")).containsExactly("125.50", "0.01");
    assertThat(Iso20022.texts(file, "CtrlSum")).containsOnly("125.51");
    assertThat(Iso20022.texts(file, "EndToEndId")).containsExactly("TW3FA91C-0-1", "TW3FA91C-0-2");
    assertThat(Iso20022.texts(file, "CdtrAcct/Id/IBAN")).containsExactly(IBAN);
    assertThat(Iso20022.texts(file, "CdtrAcct/Id/Othr/Id")).containsExactly("0012345");
    assertThat(Iso20022.texts(file, "Cdtr/Nm")).containsExactly("Zoë <b>& Söhne", "NOTPROVIDED");
  }

  @ParameterizedTest
  @CsvSource({"DE02120300000000202051, IBAN", "DE99120300000000202051, Othr/Id"})
  void checkDigitsThatAddUpAndAreOutOfRangeMakeNoIban(String account, String element)
      throws IOException {
    sender.handOver(List.of(transfer(1, "EUR", 1, account, null)), NOW, () -> true);
    assertThat(Iso20022.texts(outbox().getFirst(), "CdtrAcct/Id/" + element))
        .containsExactly(account);
  }

  @Test
  void aSepaBankGetsNamesInItsOwnCharacters() throws IOException {
    assertThat(Iso20022.texts(send(other), "Cdtr/Nm")).startsWith("Zoe b + Sohne");
  }

  @Test
  void filesAndReportsFitTheSchemasEvenAtTheLimits() throws Exception {
    assumeTrue(Iso20022.hasSchemas());
    var transfers = new ArrayList<>(BOTH);
    for (int i = 10; i < 1000; i++) {
      String currency = List.of("JPY", "KWD", "CLF").get(i % 3);
      transfers.add(transfer(i, currency, Decoder.MAX_NUMBER, "A".repeat(34), "n".repeat(140)));
    }
    assertThat(sender.handOver(transfers, NOW, () -> true)).containsOnly(PENDING);
    assertThat(outbox()).hasSize(4);
    for (String file : outbox()) {
      Iso20022.validate("pain.001.001.09", file);
      Iso20022.validate("pain.002.001.10", Iso20022.report(file, "PART", "TW3FA91C-0-1 RJCT AC04"));
    }
    StatusReport sample = StatusReport.read(Files.readAllBytes(Iso20022.sample("pain.002.001.10")));
    assertThat(sample.messageId()).isEqualTo("2025-11-02T18:33:03:0287");
    assertThat(new TransferReports(sample.on(FIRST.attempt(), 0)).outcome()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "ACSC, '', EXECUTED, EXECUTED",
    "ACCC, '', EXECUTED, EXECUTED",
    "RJCT FF01, '', UNFUNDED, UNFUNDED",
    "RJCT, RJCT AC01, REJECTED, UNFUNDED",
    "RJCT, '', DISPUTED, DISPUTED",
    "RJCT NARR, '', DISPUTED, DISPUTED",
    "RJCT DT01, '', DISPUTED, DISPUTED",
    "RJCT, RJCT DT01, DISPUTED, DISPUTED",
    "RJCT TM01, RJCT AC04, DISPUTED, DISPUTED",
    "PART, RJCT CH04, DISPUTED, PENDING",
    "PART, RJCT AC06, REJECTED, PENDING",
    "RJCT MS03, RJCT, UNFUNDED, UNFUNDED",
    "RJCT X917, '', DISPUTED, DISPUTED",
    "PART, RJCT NARR, DISPUTED, PENDING",
    "PART, RJCT, DISPUTED, PENDING",
    "RJCT AM05, '', PENDING, PENDING",
    "RJCT DU01, RJCT, PENDING, PENDING",
    "RJCT, RJCT AM05, PENDING, PENDING",
    "RJCT, ACSP, PENDING, PENDING",
    "RCVD, '', PENDING, PENDING",
    "ACTC, ACCP, PENDING, PENDING",
    "ACSP, PDNG, PENDING, PENDING",
    "PART, RJCT AC04, REJECTED, PENDING",
    "ACSC, RJCT AC04, REJECTED, EXECUTED",
    "'', ACSC, EXECUTED, PENDING"
  })
  void onlySettlementOrARejectionOfTheOriginalIsFinal(
      String whole, String ofFirst, BankAnswer first, BankAnswer second) throws IOException {
    String file = send(sender);
    deliver(
        "a.xml",
        ofFirst.isEmpty()
            ? Iso20022.report(file, whole)
            : Iso20022.report(file, whole, "TW3FA91C-0-1 " + ofFirst));
    assertThat(ask(other, true)).containsExactly(first, second);
    assertThat(ask(sender, true)).containsExactly(first, second);
  }

  @Test
  void reportsThatContradictEachOtherSettleNothing() throws IOException {
    String file = send(sender);
    deliver("a.xml", Iso20022.report(file, "ACSC"));
    deliver("b.xml", Iso20022.report(file, "PART", "TW3FA91C-0-1 RJCT AC04"));
    assertThat(ask(other, true)).containsExactly(DISPUTED, EXECUTED);
  }

  @ParameterizedTest
  @CsvSource({
    "<Rsn><Cd>NARR</Cd></Rsn><AddtlInf>A file with this id exists</AddtlInf>",
    "<AddtlInf>Plik o tym identyfikatorze istnieje</AddtlInf>",
    "<Rsn><Prtry>E1093</Prtry></Rsn>",
    "<Rsn><Prtry>AC04</Prtry></Rsn>",
    "<Rsn><Cd>FF01</Cd></Rsn><AddtlInf>Fichier déjà reçu</AddtlInf>"
  })
  void aRejectionInTheBanksOwnWordsFreesNothingAndALaterSettlementCounts(String reason)
      throws IOException {
    String file = send(sender);
    deliver(
        "a.xml", Iso20022.report(file, "RJCT NARR").replace("<Rsn><Cd>NARR</Cd></Rsn>", reason));
    assertThat(ask(other, true)).containsOnly(DISPUTED);
    deliver("b.xml", Iso20022.report(file, "ACSC"));
    assertThat(ask(other, true)).containsOnly(EXECUTED);
  }

  @ParameterizedTest
  @CsvSource({"AC04, Account already closed, REJECTED", "NARR, Already sent back, DISPUTED"})
  void noWordingHidesARejectionThatFollowsASettlement(String code, String words, BankAnswer alone)
      throws IOException {
    String file = send(sender);
    deliver(
        "a.xml",
        Iso20022.report(file, "", "TW3FA91C-0-1 RJCT " + code)
            .replace("</Rsn>", "</Rsn><AddtlInf>" + words + "</AddtlInf>"));
    assertThat(ask(other, true)).containsExactly(alone, PENDING);
    deliver("b.xml", Iso20022.report(file, "ACSC"));
    other.collectReports();
    assertThat(other.openDisputes()).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "RJCT AM04, '', GrpSts, UNFUNDED, UNFUNDED",
    "RJCT AM04, '', PmtInfSts, UNFUNDED, UNFUNDED",
    "RJCT AM04, RJCT, GrpSts, UNFUNDED, UNFUNDED",
    "RJCT AM04, RJCT AC04, GrpSts, REJECTED, UNFUNDED",
    "RJCT, RJCT AM04, GrpSts, UNFUNDED, UNFUNDED",
    "PART AM04, RJCT, GrpSts, UNFUNDED, PENDING",
    "PART, RJCT AM04, GrpSts, UNFUNDED, PENDING",
    "PART, RJCT AM14, GrpSts, UNFUNDED, PENDING",
    "PART, RJCT AM21, GrpSts, UNFUNDED, PENDING",
    "PART, RJCT AG07, GrpSts, UNFUNDED, PENDING",
    "RJCT AC05, '', GrpSts, UNFUNDED, UNFUNDED",
    "RJCT AC06, '', GrpSts, UNFUNDED, UNFUNDED",
    "RJCT AC06, RJCT AC06, PmtInfSts, UNFUNDED, UNFUNDED",
    "RJCT AC04, '', PmtInfSts, UNFUNDED, UNFUNDED",
    "RJCT AG01, '', GrpSts, UNFUNDED, UNFUNDED",
    "RJCT DS0A, '', GrpSts, UNFUNDED, UNFUNDED",
    "PART, RJCT RR02, GrpSts, UNFUNDED, PENDING"
  })
  void aFundingAccountThatCannotPayRejectsNothingForGoodAndPausesTheBank(
      String whole, String ofFirst, String level, BankAnswer first, BankAnswer second)
      throws IOException {
    String file = send(sender);
    String report =
        ofFirst.isEmpty()
            ? Iso20022.report(file, whole)
            : Iso20022.report(file, whole, "TW3FA91C-0-1 " + ofFirst);
    deliver(
        "a.xml",
        level.equals("GrpSts")
            ? report
            : report.replaceFirst(
                "(?s)<GrpSts>(.*)</GrpSts>(.*</StsRsnInf>)(.*</OrgnlPmtInfId>)",
                "$3<PmtInfSts>$1</PmtInfSts>$2"));
    assertThat(ask(other, true)).containsExactly(first, second);
    assertThat(other.awaitsFunds()).isTrue();
    assertThat(sender.handOver(List.of(transfer(3, "EUR", 1, IBAN, null)), NOW, () -> true))
        .containsExactly(BankAnswer.NOT_EXECUTED);
    assertThat(outbox()).hasSize(1);

    FileTrees.delete(directory.resolve("unfunded"));
    assertThat(ask(other, true)).as("lost notes free nothing").containsExactly(first, second);
    assertThat(other.awaitsFunds()).isFalse();
  }

  @Test
  void aShortageThatFollowsASettlementIsNoReturnAndCannotBeFreed() throws IOException {
    String file = send(sender);
    deliver("a.xml", Iso20022.report(file, "ACSC"));
    other.collectReports();
    deliver("b.xml", Iso20022.report(file, "PART", "TW3FA91C-0-1 RJCT AM04"));
    assertThat(ask(other, true)).containsExactly(DISPUTED, EXECUTED);
    assertThat(other.returnsBut(List.of())).isEmpty();
    assertThat(other.openDisputes()).isOne();
  }

  @Test
  void anAccountThatIsBlockedForEveryTransferIsThePayers() throws IOException {
    deliver(
        "a.xml",
        Iso20022.report(send(sender), "RJCT", "TW3FA91C-0-1 RJCT AC06", "TW3FA91C-0-2 RJCT AC06"));
    assertThat(ask(other, true)).containsOnly(BankAnswer.UNFUNDED);
  }

  @ParameterizedTest
  @CsvSource({
    "RJCT, RJCT DT01, ''",
    "PART, RJCT DT01, ''",
    "'', RJCT TM01, ''",
    "'', RJCT FF01, ''",
    "'', RJCT AM09, ''",
    "RJCT, RJCT AC04, ''",
    "'', RJCT AC04, RJCT DT01",
    "PART, RJCT AC04, RJCT AM05"
  })
  void aRejectionThatACopyCouldDrawUndoesNoSettlement(String whole, String first, String second)
      throws IOException {
    String file = send(sender);
    deliver("a.xml", Iso20022.report(file, "ACSC"));
    other.collectReports();
    deliver(
        "b.xml", Iso20022.report(file, whole, "TW3FA91C-0-1 " + first, "TW3FA91C-0-2 " + second));
    other.collectReports();
    assertThat(other.returnsBut(List.of())).isEmpty();
    assertThat(other.openDisputes()).isOne();
  }

  @Test
  void aCopyOfAnAcceptedFileRejectsNothingEvenByName() throws IOException {
    String file = send(sender);
    deliver("a.xml", Iso20022.report(file, "ACSP"));
    deliver(
        "b.xml", Iso20022.report(file, "RJCT", "TW3FA91C-0-1 RJCT AC04", "TW3FA91C-0-2 RJCT AC01"));
    assertThat(ask(other, true)).containsOnly(DISPUTED);
  }

  /** The account was closed, or a filter caught the repeat, after the original had gone. */
  @ParameterizedTest
  @CsvSource({"PART, AC04, AM05", "'', FRAD, DUPL", "'', AM02, DT01"})
  void aReportThatCallsOneTransferACopyRejectsNoOtherThatWasAccepted(
      String whole, String first, String second) throws IOException {
    String file = send(sender);
    deliver("a.xml", Iso20022.report(file, "ACSP"));
    deliver(
        "b.xml",
        Iso20022.report(file, whole, "TW3FA91C-0-1 RJCT " + first, "TW3FA91C-0-2 RJCT " + second));
    assertThat(ask(other, true)).first().isEqualTo(DISPUTED);
  }

  @Test
  void ofAnAcceptedFileOnlyANamedTransferCanBeRejected() throws IOException {
    String file = send(sender);
    deliver("a.xml", Iso20022.report(file, "ACSP"));
    deliver("b.xml", Iso20022.report(file, "RJCT FF01"));
    assertThat(ask(other, true)).containsOnly(BankAnswer.UNFUNDED);
    deliver("c.xml", Iso20022.report(file, "", "TW3FA91C-0-1 RJCT AC04"));
    assertThat(ask(other, true)).containsExactly(REJECTED, BankAnswer.UNFUNDED);
  }

  @Test
  void aRejectionsCodeAndWordsArePassedOn() throws IOException {
    var heard = new ArrayList<String>();
    other.tellRejectionsTo(
        new BankNews() {
          @Override
          public void rejected(String reference, String code, String words) {
            heard.add(String.join("|", reference, code, words));
          }

          @Override
          public void returned(
              String reference, Return.Extent extent, String code, Runnable told) {}
        });
    deliver(
        "a.xml",
        Iso20022.report(send(sender), "", "TW3FA91C-0-1 RJCT AC04")
            .replace("</Rsn>", "</Rsn><AddtlInf>Konto erloschen</AddtlInf>"));
    ask(other, true);
    assertThat(heard).containsExactly("TW3FA91C-0-1|AC04|Konto erloschen");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "urn:iso:std:iso:20022:tech:xsd:pain.002.001.03",
        "urn:iso:std:iso:20022:tech:xsd:pain.002.003.03",
        "urn:iso:std:iso:20022:tech:xsd:pain.002.001.14",
        "http://www.six-interbank-clearing.com/de/pain.002.001.03.ch.02.xsd"
      })
  void aReportOfAnyVersionCounts(String namespace) throws IOException {
    deliver("a.xml", Iso20022.report(send(sender), "ACSC").replaceFirst("urn:[^\"]*", namespace));
    assertThat(ask(other, true)).containsOnly(EXECUTED);
  }

  @ParameterizedTest
  @CsvSource({
    "ACSC, RJCT AC04, 1",
    "RJCT AC04, ACSC, 1",
    "ACSC, RJCT NARR, 1",
    "ACSC, RJCT AM05, 0",
    "ACSP, RJCT AC04, 0"
  })
  void anOutcomeThatALaterReportReversesIsNotedUntilAPersonHasSeenIt(
      String first, String second, int notes) throws IOException {
    String file = send(sender);
    deliver("a.xml", Iso20022.report(file, first));
    sender.collectReports();
    deliver("b.xml", Iso20022.report(file, "", "TW3FA91C-0-1 " + second));
    other.collectReports();
    sender.collectReports();
    assertThat(sender.openDisputes()).isEqualTo(notes);
    boolean cameBack = first.equals("ACSC") && second.equals("RJCT AC04");
    assertThat(BankSite.returnsAt(sender))
        .isEqualTo(cameBack ? Map.of("TW3FA91C-0-1", "AC04") : Map.of());
    assertThat(other.returnsBut(sender.returnsBut(List.of()).keySet())).isEmpty();
    if (notes > 0) {
      Path note =
          directory.resolve("attention/" + Iso20022.texts(file, "MsgId").getFirst() + ".txt");
      assertThat(note).content().contains("TW3FA91C-0-1").doesNotContain("TW3FA91C-0-2");
      Files.delete(note);
      sender.collectReports();
      assertThat(sender.openDisputes()).isZero();
    }
  }

  @Test
  void aHalfWrittenReportCountsOnlyOnceItIsWhole() throws IOException {
    String report = Iso20022.report(send(sender), "ACSC", "TW3FA91C-0-1 RJCT AC04");
    deliver("a.xml", report.substring(0, report.indexOf("<TxInfAndSts>")));
    assertThat(ask(other, true)).containsOnly(PENDING);
    deliver("a.xml", report);
    assertThat(ask(other, true)).containsExactly(REJECTED, EXECUTED);
  }

  @Test
  void aReportWithAnEntityOrAboutAnotherFileIsLeftUnread() throws IOException {
    String file = send(sender);
    Path status = Files.writeString(directory.resolve("status"), "ACSC");
    deliver(
        "a.xml",
        "<!DOCTYPE Document [<!ENTITY s SYSTEM \"%s\">]>".formatted(status.toUri())
            + Iso20022.report(file, "&s;"));
    deliver("b.xml", Iso20022.report(file.replace("<MsgId>", "<MsgId>../"), "ACSC"));
    assertThat(ask(other, true)).containsOnly(PENDING);
    assertThat(directory.resolve("inbox").toFile().list()).hasSize(2);
  }

  @Test
  void aReportThatTripsTheParserIsLeftUnread() throws IOException {
    String report = Iso20022.report(send(sender), "ACSC");
    deliver("a.xml", "<!DOCTYPE Document [<!-- " + Character.toString(0x1F3E6) + " -->]>" + report);
    assertThat(ask(other, true)).containsOnly(PENDING);
    assertThat(directory.resolve("inbox/a.xml")).exists();
  }

  @Test
  void aFencedAttemptNeverLeavesAndNeitherDoesItsFile() throws IOException {
    assertThat(ask(other, false)).containsOnly(NOT_SEEN);
    assertThat(other.enquire(List.of(SECOND.attempt()), true)).containsExactly(NOT_SEEN);
    assertThat(sender.handOver(BOTH, NOW, () -> true)).containsOnly(NOT_EXECUTED);
    assertThat(ask(other, true)).containsOnly(NOT_SEEN);
    assertThat(ask(sender, true)).containsOnly(NOT_EXECUTED);
    assertThat(outbox()).isEmpty();
  }

  @Test
  void aGatewayPausedOverItsDraftFindsItWithdrawn() throws IOException {
    var meanwhile = new ArrayList<BankAnswer>();
    assertThat(sender.handOver(BOTH, NOW, () -> meanwhile.addAll(ask(other, true))))
        .containsOnly(NOT_EXECUTED);
    assertThat(meanwhile).containsOnly(NOT_SEEN);
    assertThat(outbox()).isEmpty();
  }

  @Test
  void aReleasedFileThatMissedTheOutboxIsNeitherFreedNorSentLater() throws IOException {
    File outbox = directory.resolve("outbox").toFile();
    assertThat(sender.handOver(BOTH, NOW, outbox::delete)).containsOnly(UNKNOWN);
    Files.createDirectory(outbox.toPath());
    assertThat(ask(other, true)).containsOnly(PENDING);
    assertThat(outbox()).isEmpty();
  }

  @Test
  void lostOrDamagedRecordsFreeNothing() throws IOException {
    send(sender);
    Path records = directory.resolve("records");
    Path mark = records.resolve("attempts-TW3FA91C-0-x/TW3FA91C-0-1.0000000000000001");
    byte[] bytes = Files.readAllBytes(mark);
    bytes[5] ^= 1;
    Files.write(mark, bytes);
    assertThat(ask(other, true)).containsOnly(UNKNOWN);
    Files.move(records, directory.resolve("unmounted"));
    assertThat(ask(other, true)).containsOnly(UNKNOWN);
    assertThat(other.isUsable()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "attempts-TW3FA91C-0-x"})
  void emptiedRecordsFreeNothing(String lost) throws IOException {
    send(sender);
    FileTrees.delete(directory.resolve("records").resolve(lost));
    Files.createDirectories(directory.resolve("records"));
    for (FileExchange gateway : List.of(sender, other, gateway(false))) {
      assertThat(ask(gateway, true)).containsOnly(NOT_SEEN);
    }
  }

  @Test
  void recordsFromJustBeforeAReleaseFreeNothingAndTheReportStillCounts() throws IOException {
    String file = send(sender);
    String messageId = Iso20022.texts(file, "MsgId").getFirst();
    Files.delete(directory.resolve("records/files-20270105/" + messageId + "/fate"));
    assertThat(ask(other, true)).containsOnly(NOT_SEEN);
    deliver("a.xml", Iso20022.report(file, "ACSC"));
    assertThat(ask(other, true)).containsOnly(EXECUTED);
  }

  @ParameterizedTest
  @CsvSource({
    "RJCT, '', '', UNFUNDED",
    "ACTC, RJCT, '', UNFUNDED",
    "PART, RJCT, '', PENDING",
    "ACSC, RJCT, '', PENDING",
    "RJCT, ACSC, '', PENDING",
    "RJCT, '', <StsRsnInf><Rsn><Cd>NARR</Cd></Rsn><AddtlInf>Duplicate file</AddtlInf></StsRsnInf>, DISPUTED",
    "RJCT, '', <StsRsnInf><Rsn><Prtry>DOPPELEINREICHUNG</Prtry></Rsn></StsRsnInf>, DISPUTED",
    "RJCT, '', <NbOfTxsPerSts><DtldNbOfTxs>1</DtldNbOfTxs><DtldSts>ACSP</DtldSts></NbOfTxsPerSts>, PENDING",
    "RJCT, '', <NbOfTxsPerSts><DtldNbOfTxs>0</DtldNbOfTxs><DtldSts>ACSP</DtldSts></NbOfTxsPerSts>, UNFUNDED",
    "RJCT, '', <NbOfTxsPerSts><DtldNbOfTxs>2</DtldNbOfTxs><DtldSts>RJCT</DtldSts></NbOfTxsPerSts>, UNFUNDED"
  })
  void aRejectionOfTheWholeCountsOnlyIfTheRestOfTheReportAgrees(
      String group, String batch, String more, BankAnswer answer) throws IOException {
    deliver(
        "a.xml",
        Iso20022.report(send(sender), group + " FF01")
            .replace("</OrgnlGrpInfAndSts>", more + "</OrgnlGrpInfAndSts>")
            .replace(
                "</OrgnlPmtInfId>",
                "</OrgnlPmtInfId>"
                    + (batch.isEmpty() ? "" : "<PmtInfSts>" + batch + "</PmtInfSts>")));
    assertThat(ask(other, true)).containsOnly(answer);
  }

  @Test
  void ofASenderAndAFencerThatRaceBothAgreeWithTheOutbox() throws IOException {
    var released = new ArrayList<String>();
    for (int i = 0; i < 40; i++) {
      Transfer transfer = transfer(i, "EUR", 1, IBAN, null);
      var sent =
          CompletableFuture.supplyAsync(() -> sender.handOver(List.of(transfer), NOW, () -> true));
      LockSupport.parkNanos(i * 250_000L);
      List<BankAnswer> fenced = other.enquire(List.of(transfer.attempt()), true);
      assertThat(sent.join()).containsExactly(fenced.contains(NOT_SEEN) ? NOT_EXECUTED : PENDING);
      assertThat(fenced).containsAnyOf(NOT_SEEN, PENDING);
      if (sent.join().contains(PENDING)) {
        released.add(transfer.attempt().reference());
      }
    }
    assertThat(outbox())
        .flatMap(file -> Iso20022.texts(file, "EndToEndId"))
        .containsExactlyInAnyOrderElementsOf(released);
  }

  private FileExchange gateway(boolean sepa) {
    return new FileExchange(
        new Share(directory, "bank", InstantSource.fixed(NOW), true),
        new Debtor("Acme", null, IBAN, "DEUTDEFF", ZoneOffset.UTC, sepa, false),
        Duration.ZERO,
        register,
        new SplittableRandom());
  }

  private String send(FileExchange gateway) throws IOException {
    assertThat(gateway.handOver(BOTH, NOW, () -> true)).containsOnly(PENDING);
    return outbox().getFirst();
  }

  private static List<BankAnswer> ask(FileExchange gateway, boolean fence) {
    gateway.collectReports();
    return gateway.enquire(List.of(FIRST.attempt(), SECOND.attempt()), fence);
  }

  private void deliver(String name, String report) throws IOException {
    Files.writeString(directory.resolve("inbox").resolve(name), report);
  }

  private List<String> outbox() throws IOException {
    var contents = new ArrayList<String>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory.resolve("outbox"))) {
      for (Path file : files) {
        contents.add(Files.readString(file));
      }
    }
    return contents;
  }

  private static Transfer transfer(
      int slot, String currency, long amount, String account, @Nullable String name) {
    return new Transfer(
        new Attempt("TW3FA91C-0-" + slot, slot),
        Decision.of("id", "w", Kind.PAY, amount, currency, "bank-0", account, null, name, null));
  }
}
