package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.gateway.bank.ClockReading;
import org.tallyway.gateway.bank.RequestPacer;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.gateway.bank.keyed.KeyedBank;
import org.tallyway.gateway.bank.keyed.Provider;
import org.tallyway.gateway.bank.keyed.ReadLimits;
import org.tallyway.gateway.bank.keyed.Standing;
import org.tallyway.gateway.bank.keyed.Word;
import org.tallyway.ledgerapi.RateShare;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;

/** A few of 300 gateways have work for a bank with a rate limit, before the ledger's real core. */
class BorrowedRateTest {
  private static final int GATEWAYS = 300;
  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final Duration STEP = Duration.ofMillis(100);

  private final PaymentSide side = new PaymentSide(1);
  private final Loop loop = side.outside;
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Long> arrivals = new ArrayList<>();
  private int numbered;

  @ParameterizedTest
  @CsvSource({"25, 1", "25, 7", "600, 1", "600, 7", "600, 14", "5000, 3"})
  void thoseAtWorkUseMostOfTheLimitAndNeverMore(int limit, int atWork) {
    List<BankDesk> desks = start(atWork, limit);

    offer(desks, 2 * limit, 3);
    int before = arrivals.size();
    offer(desks, 2 * limit, 5);

    assertThat((arrivals.size() - before) / 5).isGreaterThan(limit * 3 / 4);
    assertThat(mostInASecond()).isLessThanOrEqualTo(limit);
  }

  @Test
  void theRateFollowsTheWorkAwayFromGatewaysThatAreCutOff() {
    List<BankDesk> desks = start(6, 600);
    offer(desks.subList(0, 3), 1200, 3);
    IntStream.range(0, 3).forEach(number -> side.cutOff.add(nameOf(number)));

    offer(desks, 2400, 2);
    int before = arrivals.size();
    offer(desks, 2400, 1);

    assertThat(arrivals.size() - before).isGreaterThan(450);
    assertThat(mostInASecond()).isLessThanOrEqualTo(600);
  }

  @Test
  void aNewLeaderLendsNothingThatItsPredecessorHasLent() {
    List<BankDesk> desks = start(2, 600);
    offer(desks.subList(0, 1), 1200, 3);
    side.cutOff.add(nameOf(0));
    side.groups.getFirst().elect(PaymentSide.replica(0, 1));

    offer(desks, 2400, 3);
    int before = arrivals.size();
    offer(desks, 2400, 1);

    assertThat(arrivals.size() - before).isGreaterThan(450);
    assertThat(mostInASecond()).isLessThanOrEqualTo(600);
  }

  @Test
  void theLimitHoldsThroughAnyRunOfElectionsAndCuts() {
    List<BankDesk> desks = start(6, 600);
    for (int step = 0; step < 300; step++) {
      int gateway = random.nextInt(desks.size());
      switch (random.nextInt(16)) {
        case 0 -> side.groups.getFirst().elect(PaymentSide.replica(0, gateway % 3));
        case 1, 2 -> side.cutOff.add(nameOf(gateway));
        case 3 -> side.cutOff.add(PaymentSide.replica(0, gateway % 3));
        case 4, 5 -> side.cutOff.clear();
        default -> {}
      }
      IntStream.range(0, 100).forEach(_ -> pay(desks.get(gateway)));
      side.runFor(STEP);
    }

    assertThat(mostInASecond()).isBetween(450, 600);
  }

  /** Expected to fail: seven share the whole limit, and the eighth borrows beside them. */
  @Test
  void theLimitHoldsWhileOnlyTheEighthGatewayHasTheNewTrustFile() {
    List<BankDesk> desks =
        IntStream.range(0, 8).mapToObj(i -> desk(i, 600, i < 7 ? 7 : 8)).toList();
    side.runFor(Duration.ofSeconds(2));

    offer(desks, 4800, 4);

    int most = mostInASecond();
    assertThatThrownBy(() -> assertThat(most).isLessThanOrEqualTo(600))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void anIdleGatewayHasItsEnquiriesAnswered() {
    BankDesk desk = start(1, 600).getFirst();
    List<BankAnswer> answers = new ArrayList<>();

    for (int i = 0; i < 100; i++) {
      desk.enquire(desk.newAttempt("TW-" + i, random), false, answers::add);
    }
    side.runFor(Duration.ofSeconds(1));

    assertThat(answers).hasSize(100).containsOnly(BankAnswer.EXECUTED);
  }

  private int mostInASecond() {
    int most = 0;
    for (int from = 0, end = 0; end < arrivals.size(); end++) {
      while (arrivals.get(end) - arrivals.get(from) >= SECOND) {
        from++;
      }
      most = Math.max(most, end - from + 1);
    }
    return most;
  }

  private void offer(List<BankDesk> desks, int perSecond, int seconds) {
    for (int step = 0; step < 10 * seconds; step++) {
      for (int i = 0; i < perSecond / 10; i++) {
        pay(desks.get(random.nextInt(desks.size())));
      }
      side.runFor(STEP);
    }
  }

  private void pay(BankDesk desk) {
    if (desk.book(Priority.INSTANT)) {
      handOver(desk);
      return;
    }
    desk.awaitBooking(
        Priority.INSTANT,
        false,
        booked -> {
          if (booked) {
            handOver(desk);
          }
        });
  }

  private void handOver(BankDesk desk) {
    String id = "d" + numbered++;
    var decision = new Decision(id, "w", Kind.PAY, 1, "EUR", "bank", "A1", null, null, null);
    desk.handOver(
        new Transfer(desk.newAttempt("TW-" + id, random), decision),
        ClockReading.on(loop),
        _ -> {});
  }

  private static String nameOf(int gateway) {
    return "borrower-" + gateway;
  }

  private List<BankDesk> start(int count, int limit) {
    List<BankDesk> desks =
        IntStream.range(0, count).mapToObj(i -> desk(i, limit, GATEWAYS)).toList();
    side.runFor(Duration.ofSeconds(2));
    return desks;
  }

  private BankDesk desk(int number, int limit, int listed) {
    var share =
        new RateShare(
            loop,
            "bank",
            limit,
            () -> listed,
            side.ledgerAs(nameOf(number), Role.GATEWAY)::borrowRate);
    var standing =
        new Standing(
            "bank",
            BankNews.UNHEARD,
            new RequestPacer(share, loop.nanoTime()),
            ReadLimits.none(),
            () -> OptionalLong.of(loop.utcMillis()));
    return new BankDesk(loop, new KeyedBank(loop, new Counting(), standing, 4096));
  }

  private final class Counting implements Provider {
    @Override
    public Terms terms() {
      return new Terms("rail", Set.of(Kind.PAY), Duration.ofDays(1));
    }

    @Override
    public void send(Transfer transfer, BooleanSupplier mayLeave, Consumer<Word> done) {
      lookUp(transfer.attempt(), done);
    }

    @Override
    public void lookUp(Attempt attempt, Consumer<Word> done) {
      arrivals.add(loop.nanoTime());
      loop.schedule(Duration.ofMillis(50), () -> done.accept(new Word.Executed()));
    }

    @Override
    public void returns(String cursor, Consumer<Returns> done, Consumer<Word> failed) {
      throw new AssertionError("no adapter follows returns");
    }
  }
}
