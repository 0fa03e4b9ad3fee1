package org.tallyway.gateway.bank.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.gateway.bank.stripe.StripeLimits;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.Loop;
import org.tallyway.testkit.SimulatedClock;

/** A provider with Stripe's limits is read seldom, and yet none of its returns is missed. */
class SparingReadsTest {
  private static final int GATEWAYS = 3;
  private static final String OLD = "TW-OLD";

  private SimulatedClock clock = new SimulatedClock();
  private Loop loop = clock.newLoop();
  private final Map<String, Long> readUntil = new HashMap<>();
  private final List<String> returned = new ArrayList<>();
  private final List<String> listed = new ArrayList<>();
  private final List<String> expired = new ArrayList<>();
  private Duration elapsedBefore = Duration.ZERO;
  private Word answer = new Word.Executed();
  private boolean ledgerTakesReturns = true;
  private String rail = "account";
  private Duration transferTakes = Duration.ZERO;
  private int reads;
  private int fullReads;
  private int sent;
  private int requestsInTransfer = 1;
  private double perSecond = Double.POSITIVE_INFINITY;

  @Test
  void idleGatewaysStayWithinTheLeastAllowanceEvenJustAfterAPayday() {
    KeyedBank bank = start();
    IntStream.range(0, 50).forEach(i -> pay(bank, i));
    clock.runFor(Duration.ofDays(30));
    assertThat(GATEWAYS * reads).isBetween(4000, 7500);
    assertThat(fullReads).isOne();
  }

  @ParameterizedTest
  @CsvSource({"20, false, 350, 430", "300, false, 24, 32", "300, true, 350, 430"})
  void ofHundredsOfGatewaysOnlyThoseThatPayReadOftenAtAnyProvider(
      int gateways, boolean pays, int least, int most) {
    var standing =
        new Standing(
            "bank",
            new Ledger(),
            () -> perSecond,
            ReadLimits.among(() -> gateways, 0),
            () -> OptionalLong.of(loop.utcMillis()),
            loop.nanoTime());
    var bank = new KeyedBank(loop, new Stripe(), standing, 1);
    loop.execute(bank::followReturns);
    for (int second = 0; second < 3600; second++) {
      if (pays) {
        pay(bank, second);
      }
      clock.runFor(Duration.ofSeconds(1));
    }

    assertThat(reads).isBetween(least, most);
  }

  @Test
  void loopsAndResendsShareTheirGatewaysTransfers() {
    int atOnce = StripeLimits.transfersAtOnce(GATEWAYS);
    Standing standing = standing(atOnce);
    var answers = new ArrayList<BankAnswer>();
    transferTakes = Duration.ofMillis(200);
    for (int i = 0; i < 16; i++) {
      var bank = new KeyedBank(loop, new Stripe(), standing, 1);
      bank.handOver(List.of(transfer(bank, i)), answers::addAll);
      bank.send(transfer(bank, 100 + i), answers::add);
    }

    clock.runFor(Duration.ofMillis(100));
    assertThat(GATEWAYS * sent).isEqualTo(36);
    clock.runFor(Duration.ofSeconds(1));
    assertThat(answers).hasSize(32).containsOnly(BankAnswer.EXECUTED);
  }

  @Test
  void aTransferThatGetsNoPlaceSoonIsGivenBackAndLosesNone() {
    var bank = new KeyedBank(loop, new Stripe(), standing(1), 1);
    transferTakes = Duration.ofSeconds(10);
    pay(bank, 1);
    List<BankAnswer> second = pay(bank, 2);
    clock.runFor(Duration.ofSeconds(2));
    assertThat(second).containsExactly(BankAnswer.NOT_EXECUTED);

    clock.runFor(Duration.ofSeconds(10));
    pay(bank, 3);
    assertThat(sent).isEqualTo(2);
  }

  @Test
  void aReturnSoonAfterATransferIsHeardWithinSeconds() {
    KeyedBank bank = start();
    clock.runFor(Duration.ofMinutes(5));
    pay(bank, 1);
    clock.runFor(Duration.ofMinutes(5));
    listed.add("TW-1");
    clock.runFor(Duration.ofSeconds(11));
    assertThat(returned).contains("TW-1");
  }

  @Test
  void everyTransferIsReadAfterAGapThatTheListDoesNotCoverAndOnlyThen() {
    start();
    restartAfter(Duration.ofDays(20));
    restartAfter(Duration.ofDays(20));
    assertThat(fullReads).as("at the first start").isOne();

    expired.add(OLD);
    restartAfter(Duration.ofDays(31));

    assertThat(returned).containsExactly(OLD);
    restartAfter(Duration.ofDays(1));
    assertThat(fullReads).isEqualTo(2);
  }

  @Test
  void aGapStaysOpenUntilTheLedgerHasHeardWhatWasFoundInIt() {
    start();
    expired.add(OLD);
    ledgerTakesReturns = false;
    restartAfter(Duration.ofDays(31));

    ledgerTakesReturns = true;
    restartAfter(Duration.ofMinutes(1));

    assertThat(returned).containsExactly(OLD);
  }

  @Test
  void anotherAccountHasAGapOfItsOwn() {
    start();
    expired.add(OLD);
    rail = "another account";
    clock.runFor(Duration.ofHours(1));
    assertThat(returned).containsExactly(OLD);
  }

  @Test
  void aKeptFailureDrawsFewRequestsInAMonth() {
    KeyedBank bank = start();
    answer = new Word.KeptFailure();
    Transfer transfer = transfer(bank, 1);
    clock.runFor(Duration.ofSeconds(1));
    var asked = new ArrayList<BankAnswer>();
    loop.every(
        Duration.ofSeconds(20),
        () -> {
          if (bank.areOpenFor(transfer.attempt()) && bank.isDue(transfer.attempt(), true)) {
            bank.send(transfer, _ -> {});
          }
          if (bank.isDue(transfer.attempt(), false)) {
            bank.enquire(List.of(transfer.attempt()), false, asked::addAll);
          }
        });
    clock.runFor(Duration.ofDays(30));
    assertThat(sent).isBetween(1, 6);
    assertThat(asked).hasSizeBetween(100, 500 / GATEWAYS);
  }

  @Test
  void aTransferOfTwoRequestsTakesTwoTurns() {
    KeyedBank bank = start();
    perSecond = 10;
    requestsInTransfer = 2;

    IntStream.range(0, 2000).forEach(i -> pay(bank, i));

    assertThat(sent).as("in 20 s").isBetween(80, 110);
  }

  @Test
  void hundredsOfIdleGatewaysThatStartedTogetherTakeTurns() {
    Duration gap = Duration.ofMinutes(11);
    List<Polls> all =
        IntStream.range(0, 300)
            .mapToObj(place -> new Polls(gap, 10, 200, () -> 300, place))
            .toList();
    assertThat(all).allMatch(each -> each.take(0));
    for (int turn = 1; turn < 700; turn++) {
      long now = turn * gap.toNanos();
      assertThat(all.stream().filter(each -> each.take(now)).count()).isOne();
    }
  }

  @Test
  void aTransferEarnsAReadAmongHundredsOfGateways() {
    var polls = new Polls(Duration.ofMinutes(11), 10, 200, () -> 300, 0);
    assertThat(polls.take(0)).isTrue();
    polls.transferred();
    assertThat(List.of(polls.take(1), polls.take(2))).containsExactly(true, false);
  }

  @Test
  void aDeniedLookUpForAClawBackDelaysNoPayment() {
    KeyedBank bank = start();
    answer = new Word.LookUpDenied();
    IntStream.range(0, 30)
        .forEach(i -> assertThat(pay(bank, i)).containsExactly(BankAnswer.NOT_EXECUTED));
    assertThat(bank.payerFaults()).anyMatch(fault -> fault.contains("look transfers up"));
    answer = new Word.Executed();
    assertThat(pay(bank, 30)).containsExactly(BankAnswer.EXECUTED);
  }

  @Test
  void aLimitedLookUpForAClawBackPausesRequestsAndLeavesNoDoubt() {
    KeyedBank bank = start();
    answer = new Word.Limited(Duration.ofSeconds(5), true);
    assertThat(pay(bank, 1)).containsExactly(BankAnswer.NOT_EXECUTED);
    assertThat(bank.isBusy()).isTrue();
  }

  @Test
  void aLockDelaysNoOtherTransfer() {
    KeyedBank bank = start();
    answer = new Word.Locked();
    assertThat(pay(bank, 1)).containsExactly(BankAnswer.UNKNOWN);
    assertThat(bank.isBusy()).isFalse();
    answer = new Word.Executed();
    assertThat(pay(bank, 2)).containsExactly(BankAnswer.EXECUTED);
  }

  @Test
  void lookUpsInProgressAreLimited() {
    KeyedBank bank = start();
    int before = reads;
    bank.enquire(Collections.nCopies(100, new Attempt("TW-1", 2)), false, _ -> {});
    clock.runFor(Duration.ofMillis(900));
    assertThat(GATEWAYS * (reads - before + StripeLimits.transfersAtOnce(GATEWAYS)))
        .isBetween(40, 50);
  }

  private void restartAfter(Duration pause) {
    elapsedBefore = elapsedBefore.plus(pause);
    clock = new SimulatedClock();
    loop = clock.newLoop();
    start();
  }

  private KeyedBank start() {
    int atOnce = StripeLimits.transfersAtOnce(GATEWAYS);
    var bank = new KeyedBank(loop, new Stripe(), standing(atOnce), atOnce);
    loop.execute(bank::followReturns);
    loop.execute(bank::checkRights);
    clock.runFor(Duration.ofSeconds(25));
    return bank;
  }

  private Standing standing(int atOnce) {
    return new Standing(
        "bank",
        new Ledger(),
        () -> perSecond,
        StripeLimits.onReads(() -> atOnce, () -> GATEWAYS, 0),
        () -> OptionalLong.of(loop.utcMillis() + elapsedBefore.toMillis()),
        loop.nanoTime());
  }

  private Transfer transfer(KeyedBank bank, int number) {
    return new Transfer(
        bank.stamp(new Attempt("TW-" + number, number)),
        new Decision("d" + number, "w", Kind.PAY, 1, "EUR", "bank", "A1", null, null, null));
  }

  private List<BankAnswer> pay(KeyedBank bank, int number) {
    var answers = new ArrayList<BankAnswer>();
    bank.handOver(List.of(transfer(bank, number)), answers::addAll);
    clock.runFor(Duration.ofMillis(10));
    return answers;
  }

  private final class Ledger implements BankNews {
    @Override
    public void rejected(String reference, String code, String words) {}

    @Override
    public void returned(String reference, Return.Extent extent, String code, Runnable heard) {
      if (ledgerTakesReturns) {
        returned.add(reference);
        heard.run();
      }
    }

    @Override
    public void returnsRead(String of, long utcMillis, LongConsumer recorded) {
      if (utcMillis > 0) {
        readUntil.put(of, utcMillis);
      }
      loop.execute(() -> recorded.accept(readUntil.getOrDefault(of, 0L)));
    }
  }

  private final class Stripe implements Provider {
    @Override
    public Terms terms() {
      return new Terms(rail, Set.of(Kind.PAY), Duration.ofDays(1));
    }

    @Override
    public void send(Transfer transfer, BooleanSupplier mayLeave, Consumer<Word> done) {
      sent++;
      loop.schedule(transferTakes, () -> done.accept(answer));
    }

    @Override
    public int requestsToSend(Transfer transfer) {
      return requestsInTransfer;
    }

    @Override
    public void lookUp(Attempt attempt, Consumer<Word> done) {
      reads++;
      loop.schedule(Duration.ofSeconds(1), () -> done.accept(new Word.NotFound()));
    }

    @Override
    public void returns(String cursor, Consumer<Returns> done, Consumer<Word> failed) {
      reads++;
      loop.execute(() -> done.accept(new Returns(List.copyOf(listed), "", false)));
    }

    @Override
    public Optional<Duration> returnsListedFor() {
      return Optional.of(Duration.ofDays(30));
    }

    @Override
    public void allReturns(String cursor, Consumer<Returns> done, Consumer<Word> failed) {
      fullReads++;
      loop.execute(() -> done.accept(new Returns(List.copyOf(expired), "", false)));
    }
  }
}
