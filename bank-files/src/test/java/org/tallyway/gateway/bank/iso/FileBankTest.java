package org.tallyway.gateway.bank.iso;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.testkit.Iso20022;
import org.tallyway.testkit.SimulatedClock;

class FileBankTest {
  @Test
  void aHungDiskGetsOneAnswerInTimeAndItsFileNeverLeavesLate(@TempDir Path directory)
      throws IOException {
    for (String folder : Share.FOLDERS) {
      Files.createDirectory(directory.resolve(folder));
    }
    var clock = new SimulatedClock();
    var hung = new ArrayList<Runnable>();
    var exchange =
        new FileExchange(
            new Share(directory, "bank", InstantSource.system(), true),
            new Debtor("Acme", null, "1", "DEUTDEFF", ZoneOffset.UTC, true, false),
            Duration.ZERO,
            new PaperRegister(),
            new SplittableRandom(1));
    var bank = new FileBank("bank", clock.newLoop(), hung::add, exchange, OptionalLong::empty);
    var attempt = new Attempt("TW3FA91C-0-1", 1);
    var decision = Decision.of("id", "w", Kind.PAY, 1, "EUR", "bank-0", "2", null, null, null);
    var answers = new ArrayList<BankAnswer>();

    bank.handOver(List.of(new Transfer(attempt, decision)), answers::addAll);
    clock.runFor(Duration.ofSeconds(6));
    assertThat(answers).containsExactly(BankAnswer.UNKNOWN);

    bank.enquire(List.of(attempt), true, answers::addAll);
    hung.forEach(Runnable::run);
    clock.runFor(Duration.ofSeconds(6));
    assertThat(answers).containsExactly(BankAnswer.UNKNOWN, BankAnswer.NOT_EXECUTED);
    assertThat(directory.resolve("outbox")).isEmptyDirectory();

    for (int i = 0; i < 32; i++) {
      bank.probe(_ -> {});
    }
    bank.handOver(List.of(new Transfer(new Attempt("TW3FA91C-0-1", 2), decision)), answers::addAll);
    clock.runFor(Duration.ofSeconds(1));
    assertThat(answers)
        .as("turned away by a full queue")
        .hasSize(3)
        .endsWith(BankAnswer.NOT_EXECUTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void aFileIsDatedByTheBoardsCalendar(int gatherSeconds, @TempDir Path directory)
      throws IOException {
    var site = new BankSite(directory, new PaperRegister());
    var clock = new SimulatedClock();
    var board = OptionalLong.of(Instant.parse("2031-03-04T09:00:00Z").toEpochMilli());
    var bank =
        new FileBank(
            "east", clock.newLoop(), Runnable::run, site.gateway(gatherSeconds), () -> board);
    bank.heedAgreement(true);
    bank.startRounds();

    bank.handOver(List.of(BankSite.transfer(BankSite.attempt(1))), _ -> {});
    site.now = site.now.plusSeconds(1);
    clock.runFor(Duration.ofSeconds(2));

    assertThat(Iso20022.texts(site.fetch().getFirst(), "ReqdExctnDt/Dt"))
        .containsExactly("2031-03-04");
  }

  @Test
  void aStartingGatewayClaimsNothingUntilItKnowsItsSetupAndJoinsNothingUntilThatIsAgreed(
      @TempDir Path directory) throws IOException {
    var site = new BankSite(directory, new PaperRegister());
    site.handOver(site.gateway(10), 1);
    site.now = site.now.plusSeconds(1);
    var clock = new SimulatedClock();
    var bank =
        new FileBank("east", clock.newLoop(), Runnable::run, site.gateway(10), OptionalLong::empty);
    Decision decision = BankSite.transfer(BankSite.attempt(2)).decision();
    assertThat(bank.holdsBack(decision)).isTrue();

    bank.startRounds();
    clock.runFor(Duration.ofSeconds(2));
    assertThat(bank.holdsBack(decision)).isFalse();
    assertThat(site.fetch()).isEmpty();

    bank.heedAgreement(true);
    clock.runFor(Duration.ofSeconds(2));
    assertThat(site.fetch()).hasSize(1);
  }
}
