package org.tallyway.gateway.bank.iso;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.gateway.bank.iso.BankSite.ask;
import static org.tallyway.gateway.bank.iso.BankSite.attempt;
import static org.tallyway.gateway.bank.iso.BankSite.fetchThrough;
import static org.tallyway.gateway.bank.iso.BankSite.referencesIn;
import static org.tallyway.gateway.bank.iso.BankSite.rule;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.spend.Settlement.Ending;
import org.tallyway.testkit.Iso20022;

/** A bank whose transport fetches each file through a gateway. */
class FetchingTest {
  private final PaperRegister ledger = new PaperRegister();
  private final Path home;
  private final BankSite site;
  private final FileExchange gateway;

  FetchingTest(@TempDir Path home) throws IOException {
    this.home = home;
    site = new BankSite(home.resolve("east"), ledger);
    site.plainOutbox = false;
    gateway = site.gateway(0);
  }

  @Test
  void aFileLeavesOnlyByFetchingAndItsReportSettlesIt() throws IOException {
    site.handOver(gateway, 1, 2);
    site.roundAfter(1, gateway);
    assertThat(site.list("outbox")).isEmpty();
    assertThat(gateway.concerns("east")).singleElement().asString().contains("tallyway fetch");

    String file = fetchThrough(gateway).getFirst();
    site.roundAfter(60, gateway);
    assertThat(ask(gateway, 1, 2)).containsOnly(BankAnswer.PENDING);
    assertThat(gateway.concerns("east")).isEmpty();
    site.report(gateway, file, "ACSC");
    assertThat(ask(gateway, 1, 2)).containsOnly(BankAnswer.EXECUTED);
  }

  @Test
  void aFailedUploadIsNamedByEveryGatewayUntilTheBankReportsOnItsFile() {
    site.handOver(gateway, 1);
    var file = (Fetched.File) gateway.fetch(() -> true);
    assertThat(gateway.confirmFetched(file.messageId(), Upload.FAILED))
        .isEqualTo(Fetched.Confirmed.RECORDED);
    FileExchange other = site.gateway(0);
    site.roundAfter(1, other);
    assertThat(other.concerns("east")).singleElement().asString().contains(file.messageId());
    assertThat(fetchThrough(other)).isEmpty();

    site.report(other, file.xml(), "ACTC");

    assertThat(other.concerns("east")).isEmpty();
    assertThat(gateway.confirmFetched(file.messageId(), Upload.FAILED))
        .isEqualTo(Fetched.Confirmed.REPORTED);
  }

  @Test
  void anUploadThatNeverEndsIsNamedAfterTenMinutes() throws IOException {
    site.handOver(gateway, 1);
    String messageId = ((Fetched.File) gateway.fetch(() -> true)).messageId();
    var _ = gateway.confirmFetched(messageId, Upload.BEGUN);
    Files.setLastModifiedTime(site.list("maybe-sent").getFirst(), FileTime.from(site.now));

    site.roundAfter(599, gateway);
    assertThat(gateway.concerns("east")).isEmpty();
    site.roundAfter(2, gateway);
    assertThat(gateway.concerns("east")).singleElement().asString().contains(messageId);
    var _ = gateway.confirmFetched(messageId, Upload.DONE);
    site.roundAfter(1, gateway);
    assertThat(gateway.concerns("east")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"BEGUN, false", "BEGUN, true", "FAILED, false", "FAILED, true"})
  void noTransferIsRuledUnpaidWhileItsFileMayYetBeSent(Upload upload, boolean overrule) {
    site.handOver(gateway, 1, 2);
    String messageId = ((Fetched.File) gateway.fetch(() -> true)).messageId();
    var _ = gateway.confirmFetched(messageId, upload);
    site.roundAfter(3600, gateway);

    for (Ending unpaid : List.of(Ending.REJECTED, Ending.RELEASED)) {
      assertThat(rule(site.gateway(0), attempt(1), unpaid, overrule).orElseThrow())
          .contains(messageId, "may yet be sent");
    }
    assertThat(gateway.confirmFetched(messageId, upload)).isEqualTo(Fetched.Confirmed.RECORDED);
  }

  @Test
  void aCopyThatOutlastsItsNoteAndARulingIsNeverToBeSent() throws IOException {
    site.handOver(gateway, 1, 2);
    String messageId = ((Fetched.File) gateway.fetch(() -> true)).messageId();
    var _ = gateway.confirmFetched(messageId, Upload.FAILED);
    Files.delete(site.list("maybe-sent").getFirst());
    assertThat(rule(gateway, attempt(2), Ending.REJECTED, true)).isEmpty();

    assertThat(gateway.confirmFetched(messageId, Upload.FAILED))
        .isEqualTo(Fetched.Confirmed.RULED_ON);
    site.roundAfter(1, gateway);
    assertThat(gateway.concerns("east")).isEmpty();
  }

  @Test
  void anUploadThatBeginsWhileARulingIsAdmittedUndoesThat() throws IOException {
    site.handOver(gateway, 1);
    String messageId = ((Fetched.File) gateway.fetch(() -> true)).messageId();
    Files.delete(transferFiles().getFirst());
    var told = new ArrayList<Fetched.Confirmed>();
    ledger.onceNamed = () -> told.add(site.gateway(0).confirmFetched(messageId, Upload.BEGUN));

    assertThat(rule(gateway, attempt(1), Ending.REJECTED, true)).isPresent();
    assertThat(told).containsExactly(Fetched.Confirmed.RECORDED);
  }

  @ParameterizedTest
  @EnumSource(names = {"BEGUN", "FAILED"})
  void threeUnfinishedUploadsStopFetchingUntilOneIsClearedUp(Upload upload) {
    var files = new ArrayList<Fetched.File>();
    for (int slot = 1; slot <= 4; slot++) {
      site.handOver(gateway, slot);
      if (site.gateway(0).fetch(() -> true) instanceof Fetched.File file) {
        files.add(file);
        var _ = gateway.confirmFetched(file.messageId(), upload);
      }
    }
    assertThat(files).hasSize(3);

    site.report(gateway, files.getFirst().xml(), "ACTC");
    assertThat(referencesIn(fetchThrough(gateway))).containsExactly(attempt(4).reference());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPausedBankGetsNoFileAndItsTransfersOutlastALongPause(boolean plainOutbox)
      throws IOException {
    site.plainOutbox = plainOutbox;
    FileExchange running = site.gateway(30);
    site.handOver(running, 1);
    site.roundAfter(1, running);
    site.handOver(running, 2);
    Path note = Folders.made(site.directory.resolve("unfunded")).resolve("TW1.txt");
    List<String> before = plainOutbox ? site.fetch() : List.of();
    Files.writeString(note, "");

    for (int seconds : new int[] {1, 60, 7200}) {
      site.roundAfter(seconds, running);
      assertThat(running.fetch(() -> true))
          .isInstanceOf(plainOutbox ? Fetched.Nothing.class : Fetched.Unavailable.class);
      assertThat(site.list("outbox")).isEmpty();
    }
    Files.delete(note);
    site.roundAfter(60, running);

    var all = new ArrayList<>(before);
    all.addAll(plainOutbox ? site.fetch() : fetchAll(running));
    assertThat(referencesIn(all))
        .containsExactlyInAnyOrder(attempt(1).reference(), attempt(2).reference());
  }

  @Test
  void aReportIsReadWhateverBytesItsNameHas() throws Exception {
    site.handOver(gateway, 1);
    site.deliver(".report", Iso20022.report(fetchThrough(gateway).getFirst(), "ACSC"));
    // Java can make no name that is not in the locale's encoding.
    String latin1 = "mv .report \"$(printf 'R\\374ckmeldung.xml')\"";
    var shell = new ProcessBuilder("sh", "-c", latin1);
    assertThat(shell.directory(site.directory.resolve("inbox").toFile()).start().waitFor())
        .isZero();

    assertThat(ask(gateway, 1)).containsOnly(BankAnswer.EXECUTED);
  }

  @Test
  void aRestoredFileThatItsBankHasNotReportedOnIsInDoubtAndIsNotFetchedAgain() throws IOException {
    site.handOver(gateway, 1);
    site.copyTo(home.resolve("backup"));
    assertThat(fetchThrough(gateway)).hasSize(1);
    site.restoreFrom(home.resolve("backup"));
    site.handOver(gateway, 2);

    assertThat(referencesIn(fetchThrough(gateway))).containsExactly(attempt(2).reference());
    assertThat(ask(gateway, 1, 2)).containsExactly(BankAnswer.DISPUTED, BankAnswer.PENDING);
  }

  @Test
  void aFreezeKeepsFilesWhereTheyAreAndPutsNoneInDoubt() throws IOException {
    site.handOver(gateway, 1);
    site.roundAfter(1, gateway);
    FileExchange gathering = site.gateway(30);
    site.handOver(gathering, 2);
    ledger.frozen = true;
    for (int seconds : new int[] {1, 60, 3600}) {
      site.roundAfter(seconds, gathering);
      assertThat(gathering.fetch(() -> true)).isInstanceOf(Fetched.Unavailable.class);
      assertThat(ask(gathering, 1, 2)).containsOnly(BankAnswer.PENDING);
    }

    ledger.frozen = false;
    site.roundAfter(5, gathering);
    assertThat(referencesIn(fetchThrough(gathering)))
        .containsExactlyInAnyOrder(attempt(1).reference(), attempt(2).reference());
  }

  @Test
  void aFileThatItsTransportNeverConfirmsIsInDoubt() throws IOException {
    site.handOver(gateway, 1);
    var lost = (Fetched.File) gateway.fetch(() -> true);
    site.roundAfter(6, gateway);
    assertThat(ask(gateway, 1)).containsExactly(BankAnswer.DISPUTED);
    assertThat(rule(gateway, attempt(1), Ending.RELEASED, false)).isPresent();

    String name = lost.messageId() + ".xml";
    Files.move(
        site.folderOf(lost.xml()).resolve(name), site.directory.resolve("ready").resolve(name));
    for (int round = 0; round < 2; round++) {
      assertThat(fetchThrough(gateway)).isEmpty();
      site.roundAfter(6, gateway);
      assertThat(gateway.concerns("east"))
          .as("where the manual has a person send it from")
          .singleElement()
          .asString()
          .contains(site.directory.resolve("ready").resolve(name).toString());
      assertThat(ask(gateway, 1)).containsExactly(BankAnswer.DISPUTED);
    }
  }

  @Test
  void aFileWaitsWhileTheLedgerIsSilent() {
    site.handOver(gateway, 1);
    ledger.silent = true;
    assertThat(gateway.fetch(() -> true)).isInstanceOf(Fetched.Unavailable.class);
    ledger.silent = false;
    assertThat(fetchThrough(site.gateway(0))).hasSize(1);
  }

  @Test
  void aHandOverThatCameTooLateForItsCallerIsFinishedByThatGatewayAlone() {
    site.handOver(gateway, 1);
    boolean[] inTime = {true};
    ledger.onceNamed = () -> inTime[0] = false;
    assertThat(gateway.fetch(() -> inTime[0])).isInstanceOf(Fetched.Unavailable.class);

    assertThat(fetchThrough(site.gateway(0))).isEmpty();
    assertThat(fetchThrough(gateway)).hasSize(1);
  }

  @Test
  void aHandOverThatCameTooLateForItsCallerIsNotFinishedUnderAFreeze() {
    site.handOver(gateway, 1);
    ledger.onceNamed = () -> ledger.frozen = true;
    assertThat(gateway.fetch(() -> !ledger.frozen)).isInstanceOf(Fetched.Unavailable.class);

    assertThat(gateway.fetch(() -> true)).isInstanceOf(Fetched.Unavailable.class);
    ledger.frozen = false;
    assertThat(fetchThrough(gateway)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "30, false", "30, true"})
  void aCancelledTransferIsLeftOutAndTheOthersArePaid(int gatherSeconds, boolean joined) {
    FileExchange running = site.gateway(gatherSeconds);
    site.handOver(running, 1, 2, 3);
    if (joined) {
      site.roundAfter(1, running);
    }
    ledger.recalled.add(attempt(2));

    List<String> files = fetchAll(running);

    assertThat(referencesIn(files)).containsExactly(attempt(1).reference(), attempt(3).reference());
    assertThat(ledger.cancelled).containsExactly(attempt(2));
    site.report(running, files.getFirst(), "ACSC");
    assertThat(ask(running, 1, 2, 3))
        .containsExactly(BankAnswer.EXECUTED, BankAnswer.NOT_SEEN, BankAnswer.EXECUTED);
    assertThat(running.concerns("east")).isEmpty();
  }

  @Test
  void aRecallWaitsForNeitherTheTransportNorTheEndOfAFreeze() {
    site.handOver(gateway, 1);
    assertThat(fetchThrough(gateway)).hasSize(1);
    site.handOver(gateway, 2, 4);
    site.handOver(site.gateway(30), 3);
    ledger.frozen = true;
    ledger.recalled.addAll(List.of(attempt(1), attempt(2), attempt(3)));

    gateway.withdraw(ledger.recalled.stream().map(Attempt::reference).toList(), () -> true);

    assertThat(ledger.cancelled).containsExactlyInAnyOrder(attempt(2), attempt(3));
    ledger.frozen = false;
    site.roundAfter(5, gateway);
    assertThat(rule(gateway, attempt(4), Ending.REJECTED, true).orElseThrow())
        .contains("has not left");
    assertThat(referencesIn(fetchAll(gateway))).containsExactly(attempt(4).reference());
  }

  @Test
  void aHandOverThatNobodyReceivedHeedsALaterCancellation() {
    site.handOver(gateway, 1, 2);
    ledger.onceNamed = () -> ledger.recalled.add(attempt(1));
    assertThat(gateway.fetch(ledger.recalled::isEmpty)).isInstanceOf(Fetched.Unavailable.class);

    assertThat(referencesIn(fetchAll(gateway))).containsExactly(attempt(2).reference());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestoreNeitherCancelsNorResendsWhatWasFetched(boolean cancelledFirst) throws IOException {
    site.handOver(gateway, 1, 2);
    site.copyTo(home.resolve("backup"));
    if (cancelledFirst) {
      ledger.recalled.add(attempt(1));
    }
    assertThat(fetchAll(gateway)).hasSize(1);
    site.restoreFrom(home.resolve("backup"));
    ledger.recalled.add(attempt(1));

    assertThat(fetchAll(gateway)).isEmpty();
    assertThat(ledger.cancelled).hasSize(cancelledFirst ? 1 : 0);
  }

  @Test
  void aPartThatAPersonHasMovedToReadyHeedsACancellation() throws IOException {
    site.handOver(site.gateway(30), 1, 2);
    Path part = site.list("waiting").getFirst();
    Files.move(part, Folders.made(site.directory.resolve("ready")).resolve(part.getFileName()));
    ledger.recalled.add(attempt(1));

    assertThat(referencesIn(fetchAll(gateway))).containsExactly(attempt(2).reference());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aFileThatWasTakenBackIsInDoubtOnceTheLedgerHasForgottenThat(int times) throws IOException {
    site.handOver(gateway, 1, 2, 3);
    Runnable rollBack = ledger.backUp();
    for (int slot = 1; slot <= times; slot++) {
      site.roundAfter(5, gateway);
      recall(gateway, slot);
    }
    rollBack.run();

    assertThat(fetchAll(gateway)).isEmpty();
    assertOnlyARulingIsLeftFor(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ready", "no records", "draft"})
  void aRestoreLeavesNobodyAFileWithACancelledTransferToSend(String state) throws IOException {
    site.handOver(gateway, 1, 2);
    Runnable rollBack = ledger.backUp();
    site.copyTo(home.resolve("backup"));
    recall(gateway, 1);
    rollBack.run();
    site.restoreFrom(home.resolve("backup"));
    Path file = site.list("ready").getFirst();
    Path records = site.folderOf(Files.readString(file));
    if (state.equals("no records")) {
      FileTrees.delete(site.directory.resolve("records"));
      Files.createDirectory(site.directory.resolve("records"));
    } else if (state.equals("draft")) {
      Files.move(file, records.resolve(file.getFileName()));
      site.roundAfter(6, gateway);
      ask(gateway, 1, 2);
    }

    assertThat(fetchAll(gateway)).isEmpty();
    assertThat(transferFiles()).isEmpty();
    assertThat(ask(gateway, 1, 2)).containsOnly(BankAnswer.NOT_SEEN);
    if (!state.equals("no records")) {
      assertOnlyARulingIsLeftFor(2);
    }
  }

  @Test
  void aRestoredFileIsDeletedIfItsOtherTransfersHaveLeftWithoutACancelledOne() throws IOException {
    site.handOver(gateway, 1, 2);
    site.copyTo(home.resolve("backup"));
    recall(gateway, 1);
    assertThat(fetchAll(gateway)).hasSize(1);
    site.restoreFrom(home.resolve("backup"));

    assertThat(fetchAll(gateway)).isEmpty();
    assertThat(transferFiles()).isEmpty();
    assertThat(rule(gateway, attempt(2), Ending.RELEASED, true)).isPresent();
  }

  @Test
  void aStuckFileIsNamedUntilARollbackMakesItsTransfersVoid() throws IOException {
    site.handOver(gateway, 1, 2);
    Runnable rollBack = ledger.backUp();
    FileTrees.delete(site.directory.resolve("records"));
    Files.createDirectory(site.directory.resolve("records"));
    assertThat(fetchAll(gateway)).isEmpty();
    assertThat(gateway.concerns("east"))
        .filteredOn(concern -> concern.contains("no gateway will send"))
        .singleElement()
        .asString()
        .contains(transferFiles().getFirst().toString());

    rollBack.run();

    assertThat(fetchAll(gateway)).isEmpty();
    assertThat(transferFiles()).isEmpty();
    assertThat(gateway.concerns("east")).isEmpty();
  }

  @Test
  void aTransferIsNotFlatlyCalledUnsentOnceBothRecordsOfItsFetchAreLost() throws IOException {
    site.handOver(gateway, 1);
    Runnable rollBack = ledger.backUp();
    site.copyTo(home.resolve("backup"));
    assertThat(referencesIn(fetchThrough(gateway))).containsExactly(attempt(1).reference());
    rollBack.run();
    site.restoreFrom(home.resolve("backup"));
    assertThat(fetchAll(gateway)).isEmpty();

    var forgotten = new Attempt(attempt(1).reference(), 0);
    assertThat(rule(gateway, forgotten, Ending.EXECUTED, false).orElseThrow())
        .contains("as far as this directory shows", "Ask the bank", "only if it never had it");
    assertThat(rule(gateway, forgotten, Ending.EXECUTED, true)).isEmpty();
  }

  @Test
  void aStuckFileThatIsDeletedStaysInDoubtUntilItsBankReportsOnIt() throws IOException {
    site.handOver(gateway, 1);
    var lost = (Fetched.File) gateway.fetch(() -> true);
    site.roundAfter(6, gateway);
    assertThat(ask(gateway, 1)).containsExactly(BankAnswer.DISPUTED);

    Files.delete(transferFiles().getFirst());
    site.roundAfter(1, gateway);
    assertThat(ask(site.gateway(0), 1)).containsExactly(BankAnswer.DISPUTED);
    assertThat(gateway.concerns("east")).isEmpty();
    assertThat(rule(gateway, attempt(1), Ending.RELEASED, true)).isPresent();

    site.report(gateway, lost.xml(), "ACTC");
    assertThat(ask(gateway, 1)).containsExactly(BankAnswer.PENDING);
  }

  @Test
  void noRulingFreesWhatARolledBackLedgerKnowsToBeFetched() throws IOException {
    site.handOver(gateway, 1);
    site.copyTo(home.resolve("backup"));
    String file = fetchThrough(gateway).getFirst();
    ledger.backUp().run();
    site.restoreFrom(home.resolve("backup"));

    assertThat(fetchAll(gateway)).isEmpty();
    assertThat(rule(gateway, attempt(1), Ending.RELEASED, true).orElseThrow())
        .contains("went in the file");
    site.report(gateway, file, "ACSC");
    assertThat(ask(gateway, 1)).containsExactly(BankAnswer.EXECUTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCancellationBeforeEachFetchHoldsUpNoOtherTransfer(boolean searched) {
    FileExchange hourly = site.gateway(3600);
    site.handOver(hourly, 1, 2);
    site.roundAfter(1, hourly);
    site.handOver(hourly, 3);
    ledger.recalled.add(attempt(1));
    if (searched) {
      recall(hourly, 1);
    }

    assertThat(hourly.rejoinAndFetch(site.now, () -> true))
        .isInstanceOfSatisfying(
            Fetched.File.class,
            file ->
                assertThat(referencesIn(List.of(file.xml())))
                    .containsExactly(attempt(2).reference()));
  }

  @Test
  void aCancellationBeforeEachJoinHoldsUpNoOtherTransfer() {
    FileExchange gathering = site.gateway(30);
    site.handOver(gathering, 1, 2);
    ledger.recalled.add(attempt(1));
    site.roundAfter(1, gathering);

    assertThat(referencesIn(fetchThrough(gathering))).containsExactly(attempt(2).reference());
  }

  private void recall(FileExchange running, int slot) {
    ledger.recalled.add(attempt(slot));
    running.withdraw(List.of(attempt(slot).reference()), () -> true);
  }

  private void assertOnlyARulingIsLeftFor(int slot) throws IOException {
    assertThat(transferFiles()).isEmpty();
    assertThat(ask(gateway, slot)).containsExactly(BankAnswer.NOT_SEEN);
    assertThat(gateway.concerns("east")).isEmpty();
    assertThat(rule(gateway, attempt(slot), Ending.RELEASED, false)).isEmpty();
  }

  private List<Path> transferFiles() throws IOException {
    try (Stream<Path> all = Files.walk(site.directory)) {
      return all.filter(file -> file.toString().endsWith(".xml")).toList();
    }
  }

  private List<String> fetchAll(FileExchange running) {
    var files = new ArrayList<String>();
    for (int round = 0; round < 4; round++) {
      files.addAll(fetchThrough(running));
      site.roundAfter(30, running);
    }
    return files;
  }

  @Test
  void aDamagedFileIsNotFetchedAndHoldsUpNoOther() throws IOException {
    site.handOver(gateway, 1);
    Path file = site.list("ready").getFirst();
    Files.writeString(file, Files.readString(file).replace("1.25", "9.25"));
    site.handOver(gateway, 2);

    assertThat(referencesIn(fetchThrough(gateway))).containsExactly(attempt(2).reference());
    assertThat(ask(gateway, 1)).containsExactly(BankAnswer.DISPUTED);
  }

  @Test
  void onlyAFileThatWasHandedOverCanBeConfirmed() throws IOException {
    site.handOver(gateway, 1);
    String waiting = Files.readString(site.list("ready").getFirst());
    assertThat(List.of(Iso20022.texts(waiting, "MsgId").getFirst(), "../inbox", ""))
        .allMatch(id -> gateway.confirmFetched(id, Upload.DONE) == Fetched.Confirmed.NOT_RECORDED);
  }

  @ParameterizedTest
  @EnumSource
  void noRulingIsTakenWhileItsFileIsReady(Ending ending) {
    site.handOver(gateway, 1);
    assertThat(rule(gateway, attempt(1), ending, true).orElseThrow()).contains("has not left");
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void noRestoreOrRestartGetsATransferFetchedTwice(long seed) throws IOException {
    var random = new SplittableRandom(seed);
    var sent = new ArrayList<String>();
    int backups = 0;
    FileExchange running = site.gateway(1);
    site.copyTo(home.resolve("backup-0"));
    for (int step = 1; step <= 60; step++) {
      switch (random.nextInt(8)) {
        case 0, 1 -> site.handOver(running, step);
        case 2 -> site.roundAfter(2, running);
        case 3 -> site.copyTo(home.resolve("backup-" + ++backups));
        case 4 ->
            site.restoreFrom(
                home.resolve("backup-" + random.nextInt(Math.max(0, backups - 1), backups + 1)));
        case 5 -> running = site.gateway(random.nextInt(2));
        default -> sent.addAll(referencesIn(fetchThrough(running)));
      }
    }
    assertThat(sent).isNotEmpty().doesNotHaveDuplicates();
  }
}
