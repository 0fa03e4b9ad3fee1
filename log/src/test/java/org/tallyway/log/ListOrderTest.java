package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.Loop;

/** A list executes just what its rows would, sent one at a time. */
class ListOrderTest {
  private static final int LONGEST_STORY = 8;

  @ParameterizedTest(name = "seed {0}, {1} lanes, {2} workers")
  @CsvSource({"1, 1, 30", "2, 2, 30", "3, 1, 150", "4, 2, 150", "5, 3, 150"})
  void randomFamilies(long seed, int lanes, int workers) {
    compare(seed, lanes, workers, _ -> {});
  }

  @ParameterizedTest(name = "seed {0}, after {1} ms")
  @CsvSource({
    "6, 0", "7, 10", "8, 20", "9, 40", "10, 80", "11, 150", "12, 0", "13, 0", "14, 2", "15, 4",
    "16, 6", "17, 0"
  })
  void soItDoesWhileALaneLosesItsLeader(long seed, long afterMillis) {
    compare(
        seed,
        2,
        40,
        rig -> {
          Loop faults = rig.clock.newLoop();
          faults.schedule(Duration.ofMillis(afterMillis), rig.node(3)::crash);
          faults.schedule(
              Duration.ofMillis(afterMillis + 2500),
              () -> {
                rig.node(4).lead();
                rig.node(3).restart();
              });
        });
  }

  private static void compare(long seed, int lanes, int workers, Consumer<Rig> fault) {
    var random = new Random(seed);
    List<List<Decision>> stories =
        IntStream.range(0, workers).mapToObj(worker -> story(worker, random)).toList();
    var singly = new RefRig(seed, lanes);
    var together = new RefRig(seed, lanes);
    // So some rows are related only through decisions that the list lacks.
    int loggedBefore = 2 * (int) (seed % 2);
    List<Decision> list = new ArrayList<>();
    for (int step = 0; step < LONGEST_STORY; step++) {
      int at = step;
      List<Decision> rows = new ArrayList<>(stories.stream().map(story -> story.get(at)).toList());
      Collections.shuffle(rows, random);
      send(singly, rows);
      if (step < loggedBefore) {
        send(together, rows);
      } else {
        list.addAll(rows);
      }
    }

    fault.accept(together.rig);
    send(together, list);
    together.rig.run(20);

    for (List<Decision> story : stories) {
      List<String> ids = story.stream().map(Decision::id).toList();
      assertThat(ids.stream().filter(together.executed::contains).toList())
          .as(
              "%s",
              story.stream()
                  .map(
                      row ->
                          row.id()
                              + " "
                              + row.kind()
                              + " "
                              + row.amountMinor()
                              + " of "
                              + row.ref())
                  .toList())
          .isEqualTo(ids.stream().filter(singly.executed::contains).toList());
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 2"})
  void theFirstRowsOfAFamilyThatIsLongerThanACheckWin(long seed, int lanes) {
    var log = new RefRig(seed, lanes);
    log.pay("hold", Kind.HOLD, 600, null);
    List<Decision> releases =
        IntStream.range(0, 900)
            .mapToObj(i -> RefRig.decision("free-" + i, Kind.RELEASE, 1, "hold"))
            .toList();

    send(log, releases);

    assertThat(log.executed.subList(1, log.executed.size()))
        .containsExactlyInAnyOrderElementsOf(
            releases.stream().limit(600).map(Decision::id).toList());
  }

  @Test
  void manyUnlikeRivalsHoldUpNoOtherWorkerAndAllGetTheirTurns() {
    var log = new RefRig(1, 2);
    log.pay("hold", Kind.HOLD, 600, null);
    List<Decision> list = new ArrayList<>(story(7, new Random(1)).subList(0, 2));
    for (int i = 0; i < 200; i++) {
      list.add(RefRig.decision("part-" + i, i % 2 == 0 ? Kind.RELEASE : Kind.CLAWBACK, 1, "hold"));
    }
    RigNode node = log.rig.node(2);
    List<PayoutResult> results = new ArrayList<>(Collections.nCopies(list.size(), null));
    node.core
        .payouts()
        .pay(node.loop, list, Priority.INSTANT.urgency(), Duration.ofSeconds(3), results::set);
    log.rig.run(4);

    assertThat(log.executed).contains(list.getFirst().id());
    assertThat(results.getLast()).isInstanceOf(PayoutResult.NotLogged.class);

    send(log, list);
    assertThat(log.executed).containsAll(list.stream().map(Decision::id).toList());
  }

  /** As the manual says, it repeats in their order the rows that must come again. */
  private static void send(RefRig log, List<Decision> list) {
    List<Decision> open = list;
    for (int tries = 0; !open.isEmpty(); tries++) {
      assertThat(tries).isLessThan(20);
      List<Decision> sent = open;
      List<PayoutResult> results = new ArrayList<>(Collections.nCopies(sent.size(), null));
      RigNode node = log.rig.node(2);
      node.core
          .payouts()
          .pay(
              node.loop,
              sent,
              Priority.ofList(sent.size()).urgency(),
              Duration.ofSeconds(3),
              results::set);
      while (results.contains(null)) {
        log.rig.run(0.5);
      }
      open =
          IntStream.range(0, sent.size())
              .filter(
                  i ->
                      results.get(i) instanceof PayoutResult.NotLogged(var why)
                          && !(why instanceof DecisionResult.Refused))
              .mapToObj(sent::get)
              .toList();
    }
    log.rig.run(4);
  }

  private static List<Decision> story(int worker, Random random) {
    List<Decision> rows = new ArrayList<>();
    rows.add(row(worker, 0, Kind.PAY, 100, null));
    while (rows.size() < LONGEST_STORY) {
      Decision named = rows.get(random.nextInt(rows.size()));
      List<Kind> kinds =
          switch (named.kind()) {
            case PAY -> List.of(Kind.HOLD, Kind.HOLD, Kind.CLAWBACK);
            case HOLD -> List.of(Kind.RELEASE, Kind.RELEASE, Kind.CLAWBACK);
            case RELEASE -> List.of(Kind.CLAWBACK);
            case CLAWBACK -> List.of();
          };
      if (!kinds.isEmpty()) {
        long minor = Math.max(1, named.amountMinor() * (2 + random.nextInt(4)) / 5);
        rows.add(
            row(worker, rows.size(), kinds.get(random.nextInt(kinds.size())), minor, named.id()));
      }
    }
    return rows;
  }

  private static Decision row(int worker, int step, Kind kind, long minor, @Nullable String ref) {
    return new Decision(
        "w" + worker + "-" + step,
        "w" + worker,
        kind,
        minor,
        "EUR",
        Rig.BANK,
        "A" + worker,
        null,
        null,
        ref);
  }
}
