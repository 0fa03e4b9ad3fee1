package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Handling;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Decoder;

class PriorityTest {
  @ParameterizedTest
  @CsvSource({"1, 50", "1, 1100", "3, 2048", "4, 2048"})
  void aFileStaysBulkHoweverItIsCutUp(int lanes, int length) {
    assertThat(loggedAsInstant(lanes, length, Priority.BULK)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 200", "3, 600"})
  void aLongListStaysInstantIfItsSenderSaysSo(int lanes, int length) {
    assertThat(loggedAsInstant(lanes, length, Priority.INSTANT)).isEqualTo(length);
  }

  @Test
  void aFileAndACashOutAreTimedApartAtEachPointOfTheirWay() {
    var rig = new Rig(1, 1);
    RigNode leader = rig.node(0);
    for (int i = 0; i < 3; i++) {
      Priority priority = i == 0 ? Priority.INSTANT : Priority.BULK;
      List<Decision> row = List.of(Rig.decision("b" + i, i, 5));
      leader.core.payouts().pay(leader.loop, row, priority.urgency(), Duration.ZERO, (_, _) -> {});
      rig.run(1);
    }

    for (String point : List.of("screened", "logged", "claimed")) {
      String count = "tallyway_log_round_seconds_count{priority=\"%s\",until=\"" + point + "\"} ";
      assertThat(leader.metrics.scrape())
          .contains(count.formatted("instant") + 1, count.formatted("bulk") + 2);
    }
    assertThat(leader.metrics.scrape())
        .contains("tallyway_step_seconds_count{stage=\"logging\"} 3");
  }

  /** How many of a list reach their leaders as instant payouts. */
  private static long loggedAsInstant(int lanes, int length, Priority priority) {
    var rig = new Rig(1, lanes);
    List<Handling> logged = new ArrayList<>();
    rig.commands =
        bytes -> {
          if (Decoder.parse(bytes, Command::decode) instanceof Command.IssueTracked issue) {
            logged.addAll(issue.handlings());
          }
          return bytes;
        };
    List<PayoutResult> results = new ArrayList<>();
    RigNode door = rig.node(0);
    door.core
        .payouts()
        .pay(
            door.loop,
            IntStream.range(0, length).mapToObj(i -> Rig.decision("b" + i, i, 5)).toList(),
            priority.urgency(),
            Duration.ofSeconds(1),
            (_, result) -> results.add(result));
    rig.run(3);
    assertThat(results).hasSize(length).hasOnlyElementsOfType(PayoutResult.Logged.class);
    return logged.stream().filter(each -> each.wish() == Handling.Wish.INSTANT_PAYOUT).count();
  }
}
