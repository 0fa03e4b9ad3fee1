package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.receipt.Receipt;

/** The loops of one gateway share a bank's rate limit. Times are simulated. */
class SharedLimitTest {
  private static final int LIMIT = 40;
  private static final int FRONT_LOOP = 0;
  private static final Duration STEP = Duration.ofMillis(100);

  private final KeyedSide keyed = KeyedSide.asLoopsOfOneGateway(LIMIT);
  private final PaymentSide side = keyed.side;
  private final List<CompletableFuture<List<PaymentResult>>> file = new ArrayList<>();

  SharedLimitTest() {
    keyed.setTerms(", 'requests_per_second': " + LIMIT);
  }

  @Test
  void aCashOutPassesAFileOnOtherLoopsWhichGetsTheRestOfTheLimit() {
    var waits = new ArrayList<Long>();
    for (int step = 0; step < 150; step++) {
      sendMoreOfTheFile();
      if (step >= 50) {
        long sentAt = side.clock.nanoTime();
        side.send(FRONT_LOOP, Priority.INSTANT, keyed.issue(1, "A1"))
            .thenAccept(
                results -> {
                  if (results.getFirst() instanceof PaymentResult.Executed) {
                    waits.add(Duration.ofNanos(side.clock.nanoTime() - sentAt).toMillis());
                  }
                });
      }
      side.runFor(STEP);
    }
    assertThat(keyed.executions()).isGreaterThan(15 * LIMIT * 9 / 10);
    side.runFor(Duration.ofSeconds(30));

    assertThat(Collections.max(waits)).as("three turns").isLessThan(3 * 1000 / LIMIT);
    assertThat(waits).hasSize(100);
    assertThat(keyed.setTerms("").number("limited")).isZero();
  }

  @Test
  void aFileKeepsItsShareThoughCashOutsOnAnotherLoopWantTwiceTheLimit() {
    for (int step = 0; step < 150; step++) {
      side.send(FRONT_LOOP, Priority.INSTANT, keyed.issue(2 * LIMIT / 10, "A1"));
      if (step >= 50) {
        sendMoreOfTheFile();
      }
      side.runFor(STEP);
    }

    long paid =
        file.stream()
            .flatMap(list -> list.getNow(List.of()).stream())
            .filter(PaymentResult.Executed.class::isInstance)
            .count();
    assertThat(paid).as("about a quarter of 10 s").isBetween(2L * LIMIT, 3L * LIMIT);
    assertThat(keyed.setTerms("").number("limited")).isZero();
  }

  @Test
  void theLogIsToldAtOnceWhatTheLimitHasNoRoomForAndThatItMaySendOn() {
    List<Receipt> list = side.issue(10 * LIMIT, KeyedSide.BANK);
    List<SentBatch> sent =
        Stream.of(list.subList(0, 250), list.subList(250, list.size()))
            .map(batch -> new SentBatch(side, 1, batch, _ -> true, Priority.BULK))
            .toList();
    Supplier<List<String>> told =
        () -> sent.stream().flatMap(batch -> batch.results.values().stream()).toList();
    side.runFor(STEP);
    assertThat(sent).allMatch(batch -> batch.taken);
    int turnedAway = Collections.frequency(told.get(), "retry overloaded");
    assertThat(turnedAway).isBetween(8 * LIMIT, 9 * LIMIT);

    side.runFor(Duration.ofSeconds(2));
    assertThat(Collections.frequency(told.get(), "executed")).isEqualTo(list.size() - turnedAway);
    assertThat(keyed.executions()).isEqualTo(list.size() - turnedAway);
  }

  /** Each of the two other loops is offered the whole limit. */
  private void sendMoreOfTheFile() {
    for (int loop = 1; loop < PaymentSide.GATEWAYS; loop++) {
      for (Receipt receipt : keyed.issue(LIMIT / 10, "A1")) {
        file.add(side.send(loop, Priority.BULK, List.of(receipt)));
      }
    }
  }
}
