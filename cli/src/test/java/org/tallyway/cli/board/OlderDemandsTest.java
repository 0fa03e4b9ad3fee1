package org.tallyway.cli.board;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.OpenDemands;
import org.tallyway.client.board.Report;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.testkit.ReceiptPrinter;

/** What a new bond waits for, on a board whose last one is lost. */
class OlderDemandsTest {
  private static final Timing TIMING = Timing.DEFAULT;
  private static final KeySchedule KEYS = KeySchedule.initial(new ReceiptPrinter(1).genesis());
  private static final Demand RANGE = new Demand.Range(0, 0, 1);

  private final List<OpenDemand> open = new ArrayList<>();
  private final OlderDemands older = new OlderDemands(board(), TIMING, this::status);
  private long timeMs = 1000;
  private int lyingNodes;

  @Test
  void itWaitsUntilAnOpenDemandIsMissedAndClosesThatItself() throws InterruptedException {
    file(RANGE);
    var said = new StringWriter();

    BondWait.await(
        List.of(
            () -> {
              timeMs += TIMING.demandMs() / 2;
              return older.obstacle();
            }),
        new PrintWriter(said));

    assertThat(open).isEmpty();
    assertThat(said.toString().lines()).singleElement().asString().contains("A demand is open");
  }

  @Test
  void laterDemandsCannotHoldTheBondBack() throws InterruptedException {
    file(RANGE);
    assertThat(older.obstacle()).isPresent();
    timeMs++;
    file(new Demand.Range(0, 1, 1));
    assertThat(older.obstacle()).isPresent();

    open.removeFirst();
    assertThat(older.obstacle()).as("its sender may not have heard yet").isPresent();
    timeMs += 3_000;

    assertThat(older.obstacle()).isEmpty();
  }

  @Test
  void norCanOneThatNamesASeal() throws InterruptedException {
    file(Demand.NthEntry.atSeal(0, Hash.ZERO, 1, 0));

    assertThat(older.obstacle()).isEmpty();
  }

  @Test
  void oneNodeCannotHideADemand() throws InterruptedException {
    file(RANGE);
    lyingNodes = 1;

    assertThat(older.obstacle()).isPresent();
  }

  @Test
  void aConditionIsAskedOnlyOnceThoseBeforeItHold() throws InterruptedException {
    var asked = new ArrayList<String>();
    BondWait.await(
        List.of(
            () -> Optional.of("Not yet.").filter(_ -> asked.add("first") && asked.size() == 1),
            () -> {
              asked.add("last");
              return Optional.empty();
            }),
        new PrintWriter(new StringWriter()));

    assertThat(asked).containsExactly("first", "first", "last");
  }

  private void file(Demand demand) {
    open.add(OpenDemand.confirmed(demand, 1, 1, timeMs, timeMs, TIMING));
  }

  private Status status() {
    return new Status(
        timeMs,
        Hash.ZERO,
        timeMs,
        0,
        Standing.SUSPENDED,
        1,
        0,
        Hash.ZERO,
        KEYS,
        List.of(),
        TreeHead.EMPTY,
        TreeHead.EMPTY,
        open.size());
  }

  private BoardApi board() {
    return (BoardApi)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {BoardApi.class},
            (_, method, arguments) ->
                completedFuture(
                    switch (method.getName()) {
                      case "askAll" ->
                          IntStream.range(0, 7).mapToObj(seat -> page(seat < lyingNodes)).toList();
                      case "openDemands" -> certified(page(false));
                      case "report" -> certified(convict((List<?>) arguments[0]));
                      default -> throw new UnsupportedOperationException(method.getName());
                    }));
  }

  private OpenDemands page(boolean lying) {
    return new OpenDemands(lying ? List.of() : List.copyOf(open), 0);
  }

  private List<?> convict(List<?> reports) {
    open.removeIf(
        its ->
            its.isOverdue(timeMs, timeMs)
                && reports.contains(
                    new Report(new Evidence.MissedDemand(its.demand().id()), null)));
    return List.of();
  }

  private <T> Certified<T> certified(T value) {
    return new Certified<>(new Certificate(status(), List.of()), value);
  }
}
