package org.tallyway.gateway.bank.iso;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallyway.gateway.bank.BankAnswer.DISPUTED;
import static org.tallyway.gateway.bank.BankAnswer.EXECUTED;
import static org.tallyway.gateway.bank.BankAnswer.NOT_EXECUTED;
import static org.tallyway.gateway.bank.BankAnswer.NOT_SEEN;
import static org.tallyway.gateway.bank.BankAnswer.PENDING;
import static org.tallyway.gateway.bank.BankAnswer.UNKNOWN;
import static org.tallyway.gateway.bank.iso.BankSite.ask;
import static org.tallyway.gateway.bank.iso.BankSite.attempt;
import static org.tallyway.gateway.bank.iso.BankSite.referencesIn;
import static org.tallyway.gateway.bank.iso.BankSite.rule;
import static org.tallyway.gateway.bank.iso.BankSite.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.spend.Settlement.Ending;

/** A transfer leaves once at most, and never after it was called unsent. */
@SuppressWarnings("NullAway.Init")
class LeavingTest {
  /** A test cannot set a file's time of change, so a part that is made then looks untouched. */
  private static final Instant AFTER_ANY_COPY = Instant.parse("2099-01-01T00:00:00Z");

  private static final Attempt FORGOTTEN = new Attempt(attempt(1).reference(), 0);

  @TempDir Path home;
  private final PaperRegister ledger = new PaperRegister();
  private BankSite site;
  private FileExchange gateway;

  @BeforeEach
  void open() throws IOException {
    site = new BankSite(home.resolve("share"), ledger);
    gateway = site.gateway(10);
  }

  @Test
  void noRulingRejectsATransferUntilTheTransportHasTakenIt() throws IOException {
    site.handOver(gateway, 1);
    assertThat(rule(gateway, attempt(1), Ending.REJECTED, true).orElse("")).contains("waiting");
    assertThat(rule(gateway, attempt(1), Ending.EXECUTED, true).orElse("")).contains("waiting");
    site.roundAfter(1, gateway);
    assertThat(rule(gateway, attempt(1), Ending.REJECTED, true).orElse("")).contains("outbox");
    FileTrees.delete(site.directory.resolve("records"));
    assertThat(rule(gateway, attempt(1), Ending.REJECTED, true).orElse("")).contains("Mount it");
    Files.createDirectory(site.directory.resolve("records"));
    assertThat(rule(gateway, attempt(1), Ending.REJECTED, true).orElse("")).contains("outbox");
    site.fetch();
    assertThat(rule(gateway, attempt(1), Ending.REJECTED, true)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, RELEASED", "0, REJECTED", "10, RELEASED"})
  void anotherDirectoryFreesNothingThatHasLeft(int gatherSeconds, Ending ruling)
      throws IOException {
    gateway = site.gateway(gatherSeconds);
    site.handOver(gateway, 1);
    site.roundAfter(1, gateway);
    FileExchange astray = new BankSite(home.resolve("other"), ledger).gateway(0);
    assertThat(ask(astray, 1)).containsOnly(NOT_SEEN);
    assertThat(rule(astray, attempt(1), ruling, false).orElse("")).contains("went in the file");
  }

  @Test
  void whatAnotherDirectoryHasFreedLeavesNeitherAloneNorWithOthers() throws IOException {
    site.handOver(gateway, 1, 2);
    FileExchange astray = new BankSite(home.resolve("other"), ledger).gateway(0);
    assertThat(rule(astray, attempt(1), Ending.RELEASED, false)).isEmpty();
    assertThat(rule(astray, attempt(3), Ending.RELEASED, false)).isEmpty();
    assertThat(site.gateway(0).handOver(List.of(transfer(attempt(3))), site.now, () -> true))
        .containsOnly(NOT_EXECUTED);
    site.roundAfter(1, gateway);
    List<String> sent = site.fetch();
    assertThat(referencesIn(sent)).containsExactly(attempt(2).reference());
    site.report(gateway, sent.getFirst(), "ACSC");
    assertThat(ask(gateway, 1, 2)).containsExactly(NOT_SEEN, EXECUTED);
  }

  @Test
  void rejectingAFileThatHasLeftOverrulesTheBankOnlyIfItHasReportedOnIt() throws IOException {
    site.send(site.gateway(0), 1);
    site.report(gateway, site.send(site.gateway(0), 2), "ACSP");
    assertThat(rule(gateway, attempt(1), Ending.REJECTED, false)).isEmpty();
    assertThat(rule(gateway, attempt(2), Ending.REJECTED, false)).isPresent();
    assertThat(rule(gateway, attempt(2), Ending.REJECTED, true)).isEmpty();
  }

  @Test
  void aSecondBankIsRefusedTheDirectoryAndTouchesNothingInIt() throws IOException {
    site.handOver(gateway, 1);
    FileExchange west = site.gateway("west", 10);
    assertThat(west.handOver(List.of(transfer(attempt(2))), site.now, () -> true))
        .containsOnly(NOT_EXECUTED);
    site.roundAfter(1, west);
    assertThat(site.fetch()).isEmpty();
    assertThat(ask(west, 1)).containsOnly(UNKNOWN);
    assertThat(west.concerns("west")).singleElement().asString().contains("belongs to east");
  }

  @Test
  void aTransferThatTheLedgerHasForgottenIsNotSentAndCanThenBeFreed() throws IOException {
    site.handOver(gateway, 1);
    ledger.end(attempt(1));
    assertThat(rule(gateway, FORGOTTEN, Ending.RELEASED, false).orElse("")).contains("waiting");
    site.roundAfter(1, gateway);
    assertThat(site.fetch()).isEmpty();
    assertThat(rule(gateway, FORGOTTEN, Ending.EXECUTED, false).orElse("")).contains("never left");
    assertThat(rule(gateway, FORGOTTEN, Ending.RELEASED, false)).isEmpty();
  }

  @Test
  void aForgottenTransferThatWentInAFileIsNotFreed() throws IOException {
    String file = site.send(site.gateway(0), 1);
    assertThat(rule(gateway, FORGOTTEN, Ending.RELEASED, true).orElse("")).contains("went in");
    site.report(gateway, file, "ACSC");
    assertThat(rule(gateway, FORGOTTEN, Ending.REJECTED, true)).isPresent();
    assertThat(rule(gateway, FORGOTTEN, Ending.EXECUTED, false)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredShareSendsNothingAgainWhetherOrNotItIsSettled(boolean settled) throws IOException {
    site.handOver(gateway, 1);
    site.copyTo(home.resolve("backup"));
    site.roundAfter(1, gateway);
    assertThat(site.fetch()).hasSize(1);
    if (settled) {
      ledger.spend(attempt(1));
    }
    site.restoreFrom(home.resolve("backup"));
    site.roundAfter(20, site.gateway(10));
    assertThat(site.fetch()).isEmpty();
    assertThat(site.list("waiting")).isEmpty();
    assertThat(ask(gateway, 1)).containsOnly(NOT_SEEN);
  }

  @Test
  void aShareThatIsRestoredBeforeAnUpgradedGatewayHasRunSendsNothingAgain() throws IOException {
    assertThat(sentAgainFromAPartOfTheLastRelease(Instant.now().minusSeconds(60))).isEmpty();
    assertThat(site.list("waiting")).hasSize(1);
  }

  @Test
  void norDoesOneThatIsPutBackToASnapshot() throws IOException {
    assertThat(sentAgainFromAPartOfTheLastRelease(AFTER_ANY_COPY)).isEmpty();
  }

  @Test
  void aPartThatTheLastReleaseLeftWaitingIsInDoubtUntilAPersonHasSentIt() throws IOException {
    leaveWaitingAsTheLastReleaseDid(AFTER_ANY_COPY);
    site.roundAfter(20, gateway);
    assertThat(ask(gateway, 1)).containsOnly(DISPUTED);
    Path part = site.list("waiting").getFirst();
    assertThat(gateway.concerns("east")).singleElement().asString().contains(part.toString());

    Files.move(part, site.directory.resolve("outbox").resolve(part.getFileName()));
    site.roundAfter(20, gateway);
    List<String> sent = site.fetch();
    site.report(gateway, sent.getFirst(), "ACSC");

    assertThat(sent).hasSize(1);
    assertThat(ask(gateway, 1)).containsOnly(EXECUTED);
    assertThat(gateway.concerns("east")).isEmpty();
  }

  private List<String> sentAgainFromAPartOfTheLastRelease(Instant made) throws IOException {
    leaveWaitingAsTheLastReleaseDid(made);
    site.copyTo(home.resolve("backup"));
    // That release sends it, and tells the ledger nothing.
    site.restoreFrom(home.resolve("backup"));
    site.roundAfter(20, site.gateway(10));
    return site.fetch();
  }

  private void leaveWaitingAsTheLastReleaseDid(Instant made) throws IOException {
    site.now = made;
    site.handOver(gateway, 1);
    try (Stream<Path> files = Files.walk(site.directory)) {
      Files.delete(files.filter(file -> file.endsWith("for-ledger")).findFirst().orElseThrow());
    }
  }

  @Test
  void aRestoredShareDoesNotSendAgainWhatLeftBeforeTheLedgerNamedFiles() throws IOException {
    site.handOver(gateway, 1);
    site.copyTo(home.resolve("backup"));
    site.roundAfter(1, gateway);
    Files.deleteIfExists(site.folderOf(site.fetch().getFirst()).resolve("for-ledger"));
    ledger.forgetName(attempt(1));
    assertThat(ask(site.gateway(10), 1)).containsOnly(PENDING);

    site.restoreFrom(home.resolve("backup"));
    site.roundAfter(20, site.gateway(10));

    assertThat(site.fetch()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "RJCT AC04, REJECTED, ACSC, 1, true",
    "ACSC, PAID, RJCT AC04, 1, false",
    "RJCT AC04, REJECTED, ACSP, 1, false",
    "ACSC, PAID, ACSP, 0, false",
    "ACSC, PAID, ACSC, 0, false",
    "RJCT AC04, REJECTED, RJCT AC04, 0, false"
  })
  void aReportThatReversesOneThatARestoreHasLostIsNoted(
      String lost, PaymentOutcome recorded, String later, int notes, boolean paid)
      throws IOException {
    String file = site.send(site.gateway(0), 1, 2);
    site.copyTo(home.resolve("backup"));
    site.report(gateway, file, "", "1 " + lost);
    ledger.outcomes.put(attempt(1), recorded);
    site.restoreFrom(home.resolve("backup"));
    FileExchange restarted = site.gateway(0);

    site.report(restarted, file, "", "1 " + later);
    for (int round = 0; round < 3; round++) {
      ledger.silent = round == 0;
      restarted.tellOfLateExecutions();
    }
    restarted.collectReports();

    assertThat(restarted.openDisputes()).isEqualTo(notes);
    assertThat(ledger.executedLate.contains(attempt(1))).isEqualTo(paid);
    assertThat(ledger.acceptedLate).hasSize(later.equals("ACSP") ? notes : 0);
    assertThat(restarted.returnsBut(List.of())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"NOT_SENT, true", "AT_BANK, true", "IN_DOUBT, true", "AT_BANK, false", "PAID, false"})
  void soIsTheSettlementOfATransferThatWasFreed(PaymentOutcome recorded, boolean freed)
      throws IOException {
    if (freed) {
      assertThat(notesOnTheSettlementOfAFreedTransfer(recorded)).isOne();
    } else {
      assertThat(notesOnTheSettlementOf(site.send(site.gateway(0), 1), recorded)).isZero();
    }
    assertThat(ledger.executedLate.contains(attempt(1))).isEqualTo(freed);
  }

  @Test
  void andOfOneThatHasBeenPaidAgainSince() throws IOException {
    assertThat(notesOnTheSettlementOfAFreedTransfer(PaymentOutcome.PAID)).isOne();
  }

  @Test
  void theNoteOnASettlementThatARollbackForgotSaysNothingOfARejection() throws IOException {
    Runnable rollBack = ledger.backUp();
    String file = site.send(site.gateway(0), 1);
    rollBack.run();
    ledger.outcomes.put(attempt(1), PaymentOutcome.IN_DOUBT);

    site.report(gateway, file, "ACSC");
    for (int round = 0; round < 3; round++) {
      gateway.tellOfLateExecutions();
    }
    gateway.collectReports();

    assertThat(ledger.executedLate).contains(attempt(1));
    assertThat(gateway.openDisputes()).isOne();
    assertThat(gateway.concerns("bank"))
        .singleElement()
        .asString()
        .contains("the ledger has no record")
        .doesNotContain("rejected");
    try (Stream<Path> all = Files.walk(home)) {
      Path note =
          all.filter(each -> each.toString().contains("/attention/")).findAny().orElseThrow();
      assertThat(note).content().contains(attempt(1).reference()).doesNotContain("called both");
    }
  }

  private int notesOnTheSettlementOfAFreedTransfer(PaymentOutcome recorded) throws IOException {
    String file = site.send(site.gateway(0), 1);
    site.copyTo(home.resolve("backup"));
    site.report(gateway, file, "RJCT AM04");
    assertThat(rule(gateway, attempt(1), Ending.RELEASED, false)).isEmpty();
    ledger.end(attempt(1));
    site.restoreFrom(home.resolve("backup"));
    return notesOnTheSettlementOf(file, recorded);
  }

  private int notesOnTheSettlementOf(String file, PaymentOutcome recorded) {
    ledger.outcomes.put(attempt(1), recorded);
    if (recorded == PaymentOutcome.PAID) {
      ledger.spend(attempt(1));
    }
    FileExchange restarted = site.gateway(0);
    site.report(restarted, file, "ACSC");
    for (int round = 0; round < 4; round++) {
      ledger.silent = round == 1;
      restarted.tellOfLateExecutions();
    }
    restarted.collectReports();
    return restarted.openDisputes();
  }

  @Test
  void aRestoredOutboxIsNotSentAgain() throws IOException {
    site.plainOutbox = false;
    site.handOver(site.gateway(0), 1);
    site.copyTo(home.resolve("backup"));
    assertThat(BankSite.fetchThrough(site.gateway(0))).hasSize(1);
    ledger.spend(attempt(1));

    site.restoreFrom(home.resolve("backup"));

    assertThat(site.fetch()).isEmpty();
    assertThat(BankSite.fetchThrough(site.gateway(0))).isEmpty();
  }

  @Test
  void aContradictionIsNotedThoughTheGatewayThatFiledItDies() throws IOException {
    String file = site.send(site.gateway(0), 1, 2);
    ledger.outcomes.put(attempt(1), PaymentOutcome.REJECTED);
    ledger.outcomes.put(attempt(2), PaymentOutcome.UNKNOWN);
    site.report(site.gateway(0), file, "ACSC");

    assertThat(notesAfterSomeRoundsOf(site.gateway(0), site.gateway(0))).isOne();
    assertThat(ledger.executedLate).containsExactly(attempt(1));

    Files.delete(site.list("attention").getFirst());
    assertThat(notesAfterSomeRoundsOf(site.gateway(0)))
        .as("the ledger is still silent on the other")
        .isZero();
    ledger.outcomes.put(attempt(2), PaymentOutcome.CANCELLED);
    assertThat(notesAfterSomeRoundsOf(site.gateway(0))).isOne();
    assertThat(ledger.executedLate).containsExactlyInAnyOrder(attempt(1), attempt(2));
    assertThat(site.list("records/unchecked")).isEmpty();
  }

  @Test
  void aContradictionIsNotedThoughItsGatewayDiesAsItFilesTheReport() throws IOException {
    String file = site.send(site.gateway(0), 1);
    ledger.outcomes.put(attempt(1), PaymentOutcome.REJECTED);
    site.reader =
        report -> {
          if (report.startsWith(site.folderOf(file))) {
            throw new IllegalStateException("it dies just after the move");
          }
          return Inbox.read(report);
        };
    assertThatThrownBy(() -> site.report(site.gateway(0), file, "ACSC"))
        .hasMessageContaining("it dies");
    site.reader = Inbox::read;

    assertThat(notesAfterSomeRoundsOf(site.gateway(0))).isOne();
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void aSettlementOfWhatRelease020SentIsNotedUnlessTheLedgerHeardOfItFromHere(
      boolean heard, int notes) throws IOException {
    String file = site.send(site.gateway(0), 1);
    Files.delete(site.folderOf(file).resolve("for-ledger"));
    site.report(gateway, file, "ACSC");
    if (heard) {
      assertThat(BankSite.ask(gateway, 1)).containsExactly(BankAnswer.EXECUTED);
    }
    ledger.spend(attempt(1));
    ledger.outcomes.put(attempt(1), PaymentOutcome.PAID);

    assertThat(notesAfterSomeRoundsOf(gateway)).isEqualTo(notes);
  }

  private static int notesAfterSomeRoundsOf(FileExchange... gateways) {
    for (int round = 0; round < 4; round++) {
      List.of(gateways).forEach(FileExchange::tellOfLateExecutions);
    }
    gateways[0].collectReports();
    return gateways[0].openDisputes();
  }

  @Test
  void aSettledFileThatARestoreHasPutBackIsTakenOutOfTheOutbox() throws IOException {
    IntStream.rangeClosed(1, 3).forEach(slot -> site.handOver(site.gateway(0), slot));
    ledger.spend(attempt(1));
    assertThat(rule(gateway, attempt(2), Ending.EXECUTED, false)).isEmpty();
    ledger.spend(attempt(2));
    site.roundAfter(1, gateway);
    site.roundAfter(1, gateway);
    assertThat(referencesIn(site.fetch()))
        .containsExactlyInAnyOrder(attempt(2).reference(), attempt(3).reference());
    assertThat(gateway.concerns("east")).hasSize(1);
  }

  @Test
  void gatewaysHaveOneSetupOnlyIfTheyShareADirectory() throws IOException {
    FileExchange same = site.gateway(0);
    FileExchange astray = new BankSite(home.resolve("other"), ledger).gateway(10);
    List.of(gateway, same, astray).forEach(FileExchange::collectReports);
    assertThat(gateway.setup()).isEqualTo(same.setup()).isNotEqualTo(astray.setup());
  }

  @Test
  void aShareRestoredToTheMiddleOfAJoinSendsNothingAgain() throws IOException {
    site.handOver(gateway, 1);
    site.now = site.now.plusSeconds(1);
    gateway.sendWhatIsDue(site.now, () -> false);
    site.copyTo(home.resolve("backup"));
    site.roundAfter(1, gateway);
    assertThat(site.fetch()).hasSize(1);
    site.restoreFrom(home.resolve("backup"));
    site.roundAfter(20, site.gateway(10));
    assertThat(site.fetch()).isEmpty();
    assertThat(ask(gateway, 1)).containsOnly(DISPUTED);
  }

  @Test
  void aTransferThatWasBoundToADraftWhichARestoreTookAwayCanBeFreed() throws IOException {
    gateway = site.gateway(0);
    ledger.silent = true;
    var _ = gateway.handOver(List.of(transfer(attempt(1))), site.now, () -> true);
    ledger.silent = false;
    loseFilesButNotTheirMarks();

    FileExchange other = site.gateway(0);
    assertThat(ask(other, 1)).containsOnly(NOT_SEEN);
    assertThat(rule(other, attempt(1), Ending.RELEASED, false)).isEmpty();
    assertThat(site.fetch()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void oneThatLeftBeforeItsFilesRecordsWereLostIsNotFreedButCanBeRuledOn(int gatherSeconds)
      throws IOException {
    gateway = site.gateway(gatherSeconds);
    site.handOver(gateway, 1, 2);
    site.roundAfter(1, gateway);
    assertThat(site.fetch()).hasSize(1);
    loseFilesButNotTheirMarks();

    assertThat(rule(gateway, attempt(1), Ending.RELEASED, false).orElse(""))
        .contains("went in the file");
    assertThat(rule(gateway, attempt(1), Ending.REJECTED, false).orElse(""))
        .contains("went in the file");
    assertThat(rule(gateway, attempt(1), Ending.REJECTED, true)).isEmpty();
    assertThat(rule(gateway, attempt(2), Ending.EXECUTED, false)).isEmpty();
  }

  /** As a restore does between a draft and its marks, or a backup that copies folder by folder. */
  private void loseFilesButNotTheirMarks() throws IOException {
    FileTrees.delete(site.directory.resolve("records/files-20270105"));
  }

  @Test
  void whatWaitsOutALongSilenceOfTheLedgerLeavesAfterIt() throws IOException {
    site.handOver(gateway, 1);
    ledger.silent = true;
    site.roundAfter(1, gateway);
    site.roundAfter(3600, gateway);
    assertThat(site.fetch()).isEmpty();
    ledger.silent = false;
    site.roundAfter(3, gateway);
    assertThat(site.fetch()).hasSize(1);
  }

  @Test
  void aGatewayPausedOnceTheLedgerHasItsFileHoldsItUpOnlyUntilItWakes() throws IOException {
    site.handOver(gateway, 1);
    FileExchange other = site.gateway(10);
    ledger.onceNamed = () -> site.roundAfter(10, other);
    site.roundAfter(1, gateway);
    assertThat(site.fetch()).isEmpty();
    site.roundAfter(10, other);
    assertThat(site.fetch()).hasSize(1);
    assertThat(ask(other, 1)).containsOnly(PENDING);
  }

  @Test
  void aFileThatMissedTheOutboxIsInDoubtUntilAPersonHasMovedIt() throws IOException {
    Path outbox = site.directory.resolve("outbox");
    site.gateway(0).handOver(List.of(transfer(attempt(1))), site.now, outbox.toFile()::delete);
    Files.createDirectory(outbox);
    site.now = site.now.plusSeconds(10);
    assertThat(ask(gateway, 1)).containsOnly(DISPUTED);
    assertThat(rule(gateway, attempt(1), Ending.REJECTED, true)).isPresent();
    gateway.collectReports();
    Path folder = site.list("records/files-20270105").getFirst();
    Path draft = folder.resolve(folder.getFileName() + ".xml");
    assertThat(gateway.concerns("east")).singleElement().asString().contains(draft.toString());

    Files.move(draft, outbox.resolve("by-hand.xml"));
    assertThat(ask(gateway, 1)).containsOnly(PENDING);
    assertThat(gateway.concerns("east")).isEmpty();
  }

  @Test
  void anOverduePartIsInDoubtAtEveryGateway() throws IOException {
    site.handOver(gateway, 1);
    site.roundAfter(900, site.gateway(10));
    assertThat(site.fetch()).isEmpty();
    assertThat(ask(gateway, 1)).containsOnly(DISPUTED);
    assertThat(gateway.concerns("east")).singleElement().asString().contains("waiting");
  }

  @Test
  void aSlowJoinGoesOnInSlicesAndAFastClockDoesNotWithdrawIt() throws IOException {
    IntStream.range(0, 5).forEach(slot -> site.handOver(gateway, slot));
    FileExchange fast = site.gateway(1);
    for (int slice = 0; slice <= 5; slice++) {
      assertThat(site.list("outbox")).isEmpty();
      site.now = site.now.plusSeconds(3);
      gateway.sendWhatIsDue(site.now, () -> false);
      site.now = site.now.plusSeconds(1);
      fast.sendWhatIsDue(site.now.plus(Duration.ofHours(2)), () -> true);
    }
    assertThat(site.fetch())
        .singleElement()
        .matches(file -> referencesIn(List.of(file)).size() == 5);
    assertThat(site.list("records/files-20270105")).as("five parts and one file").hasSize(6);
  }

  @Test
  void aDamagedMarkHoldsUpOnlyItsOwnPart() throws IOException {
    site.handOver(gateway, 1);
    Files.writeString(site.list("records/files-20270105").getFirst().resolve("joined-0"), "?");
    site.handOver(gateway, 2);
    site.roundAfter(1, gateway);
    assertThat(referencesIn(site.fetch())).containsExactly(attempt(2).reference());
  }

  @Test
  void aShareThatIsMountedLateIsNamedUntilThenAndNothingIsMadeInItsPlace() throws IOException {
    Files.move(site.directory, home.resolve("away"));
    Files.createDirectory(site.directory);
    gateway = site.gateway(0);
    site.roundAfter(1, gateway);
    assertThat(gateway.concerns("east")).singleElement().asString().contains("east", "Mount it");
    assertThat(site.directory).isEmptyDirectory();
    site.restoreFrom(home.resolve("away"));
    site.send(gateway, 1);
    assertThat(gateway.concerns("east")).isEmpty();
  }
}
