package org.tallyway.gateway.bank.iso;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.tallyway.gateway.bank.BankAnswer.EXECUTED;
import static org.tallyway.gateway.bank.BankAnswer.PENDING;
import static org.tallyway.gateway.bank.BankAnswer.REJECTED;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.testkit.Iso20022;

@SuppressWarnings("NullAway.Init")
class GatheringTest {
  private static final String IBAN = "DE89370400440532013000";

  /** The time of each thread's latest call. */
  private static final ThreadLocal<Instant> SHARE_TIME =
      ThreadLocal.withInitial(() -> Instant.EPOCH);

  @TempDir Path directory;
  private final PaperRegister register = new PaperRegister();
  private FileExchange first;
  private FileExchange second;

  @BeforeEach
  void open() throws IOException {
    for (String folder : Share.FOLDERS) {
      Files.createDirectory(directory.resolve(folder));
    }
    first = gateway();
    second = gateway();
  }

  @Test
  void cashOutsThroughAnyGatewayShareOneFileEachPeriod() throws IOException {
    for (int i = 0; i < 30; i++) {
      handOver(i % 2 == 0 ? first : second, i, i + 1, i);
      first.sendWhatIsDue(at(i + 0.5), () -> true);
      second.sendWhatIsDue(at(i + 0.6), () -> true);
    }
    gateway().sendWhatIsDue(at(31), () -> true);
    assertThat(outbox()).hasSize(4);
    assertSentOnce(30);
  }

  @Test
  void aJoinedFileIsASepaFileAndItsReportSettlesEachPart() throws Exception {
    handOver(first, 0, 1, 0);
    handOver(second, 1, 2, 0);
    List<Attempt> both = List.of(attempt(0), attempt(1));
    assertThat(second.enquire(both, true)).containsOnly(PENDING);
    first.sendWhatIsDue(at(1), () -> true);
    String file = outbox().getFirst();
    assertThat(Iso20022.texts(file, "CtrlSum")).containsOnly("2.50");
    assertThat(Iso20022.texts(file, "Cdtr/Nm")).containsExactly("Zoe + Co", "Zoe + Co");
    assertThat(Iso20022.texts(file, "CdtrAcct/Id/IBAN")).containsExactly(IBAN, IBAN);
    assertThat(Iso20022.texts(file, "PmtTpInf/SvcLvl/Cd")).containsExactly("SEPA");
    assertThat(Iso20022.texts(file, "ChrgBr")).containsExactly("SLEV");

    Files.writeString(
        directory.resolve("inbox/a"), Iso20022.report(file, "ACSC", "TW3FA91C-0-1 RJCT AC04"));
    second.collectReports();
    assertThat(second.enquire(both, true)).containsExactly(EXECUTED, REJECTED);
    assumeTrue(Iso20022.hasSchemas());
    Iso20022.validate("pain.001.001.09", file);
  }

  @Test
  void aFullFileDoesNotWait() throws IOException {
    handOver(first, 0, 500, 0);
    handOver(first, 500, 1000, 0.01);
    handOver(first, 1000, 1001, 0.02);
    first.sendWhatIsDue(at(0.1), () -> true);
    assertThat(outbox()).hasSize(1);
    assertSentOnce(1000);
  }

  @Test
  void anotherGatewaySendsWhatOneDiedOver() throws IOException {
    handOver(first, 0, 2, 0);
    assertThatThrownBy(
            () ->
                first.sendWhatIsDue(
                    at(1),
                    () -> {
                      throw new CancellationException();
                    }))
        .isInstanceOf(CancellationException.class);
    assertThat(outbox()).isEmpty();
    second.sendWhatIsDue(at(11), () -> true);
    assertSentOnce(2);
  }

  @Test
  void aGatewayPausedOverItsJoinedFileFindsItWithdrawn() throws IOException {
    handOver(first, 0, 2, 0);
    first.sendWhatIsDue(
        at(1),
        () -> {
          second.sendWhatIsDue(at(11), () -> true);
          return true;
        });
    assertSentOnce(2);
  }

  @Test
  void neitherFolderSendsAnythingAgainWhenItIsPutBack(@TempDir Path backup) throws IOException {
    handOver(first, 0, 2, 0);
    copy(directory, backup);
    first.sendWhatIsDue(at(1), () -> true);

    restore(backup, Gathering.FOLDER);
    second.sendWhatIsDue(at(20), () -> true);
    restore(backup, "records");
    second.sendWhatIsDue(at(40), () -> true);
    restore(backup, Gathering.FOLDER);
    second.sendWhatIsDue(at(3600), () -> true);
    assertSentOnce(2);
  }

  @Test
  void aDamagedPartStaysAndHoldsUpNoOther() throws IOException {
    handOver(first, 1, 2, 0);
    Path part = list(Gathering.FOLDER).getFirst();
    Files.writeString(part, Files.readString(part).replace("1.25", "9.25"));
    handOver(first, 0, 1, 0);
    second.sendWhatIsDue(at(1), () -> true);
    assertSentOnce(1);
    assertThat(part).exists();
  }

  @Test
  void aPartThatCannotBeParsedHoldsUpNoOther() throws IOException {
    handOver(first, 1, 2, 0);
    Path part = list(Gathering.FOLDER).getFirst();

    Files.writeString(part, "<Document>");
    try (Stream<Path> files = Files.walk(directory)) {
      Path checksum = files.filter(file -> file.endsWith("checksum")).findAny().orElseThrow();
      Files.delete(checksum);
      Marks.prepare(checksum, Sha256.of(Files.readAllBytes(part)).hex());
    }
    handOver(first, 0, 1, 0);

    second.sendWhatIsDue(at(1), () -> true);

    assertSentOnce(1);
    assertThat(part).exists();
  }

  @Test
  void gatewaysThatRaceSendEachTransferOnce() throws IOException {
    for (int round = 0; round < 20; round++) {
      int seconds = 10 * round;
      handOver(first, 2 * round, 2 * round + 1, seconds);
      handOver(second, 2 * round + 1, 2 * round + 2, seconds);
      var rival =
          CompletableFuture.runAsync(() -> first.sendWhatIsDue(at(seconds + 1), () -> true));
      // Its clock runs ahead, so it takes the other's work for abandoned.
      second.sendWhatIsDue(at(seconds + 11), () -> true);
      rival.join();
    }
    first.sendWhatIsDue(at(300), () -> true);
    assertSentOnce(40);
  }

  private FileExchange gateway() {
    return new FileExchange(
        new Share(directory, "bank", SHARE_TIME::get, true),
        new Debtor("Acme", null, IBAN, "DEUTDEFF", ZoneOffset.UTC, true, true),
        Duration.ofSeconds(10),
        register,
        new SplittableRandom());
  }

  private static void handOver(FileExchange gateway, int from, int to, double seconds) {
    var payment = Decision.of("a", "w", Kind.PAY, 125, "EUR", "b", IBAN, null, "Zoë & Co", null);
    List<Transfer> transfers =
        IntStream.range(from, to).mapToObj(slot -> new Transfer(attempt(slot), payment)).toList();
    assertThat(gateway.handOver(transfers, at(seconds), () -> true)).containsOnly(PENDING);
  }

  private void assertSentOnce(int count) throws IOException {
    assertThat(outbox())
        .flatMap(file -> Iso20022.texts(file, "EndToEndId"))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, count).mapToObj(slot -> attempt(slot).reference()).toList());
  }

  private static Attempt attempt(int slot) {
    return new Attempt("TW3FA91C-0-" + slot, -1L - slot);
  }

  private static Instant at(double seconds) {
    Instant time = Instant.parse("2027-01-05T09:00:00Z").plusMillis((long) (seconds * 1000));
    SHARE_TIME.set(time);
    return time;
  }

  private List<String> outbox() throws IOException {
    var contents = new ArrayList<String>();
    for (Path file : list("outbox")) {
      contents.add(Files.readString(file));
    }
    return contents;
  }

  private List<Path> list(String folder) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve(folder))) {
      return files.toList();
    }
  }

  private void restore(Path backup, String folder) throws IOException {
    FileTrees.delete(directory.resolve(folder));
    copy(backup.resolve(folder), Files.createDirectory(directory.resolve(folder)));
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.skip(1).toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
