package org.tallyway.log.callers;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.store.Settings;
import org.tallyway.testkit.SimulatedClock;

class SharedRoundsTest {
  private record Round(Settings news, CompletableFuture<Boolean> result) {}

  private final SimulatedClock clock = new SimulatedClock();
  private final List<Round> begun = new ArrayList<>();
  private final SharedRounds rounds =
      new SharedRounds(
          clock.newLoop(),
          news -> {
            begun.add(new Round(news, new CompletableFuture<>()));
            return begun.getLast().result();
          });

  @Test
  void thoseWhoComeDuringARoundShareTheNextAndNeverTakeItsResult() {
    CompletableFuture<Boolean> first = ask("a");
    CompletableFuture<Boolean> second = ask("b");
    CompletableFuture<Boolean> third = ask("c");

    end(0, true);

    assertThat(first).isCompletedWithValue(true);
    assertThat(second).isNotDone();
    assertThat(begun).extracting(Round::news).containsExactly(news("a"), news("b").with(news("c")));
    end(1, false);
    assertThat(second).isCompletedWithValue(false);
    assertThat(third).isCompletedWithValue(false);
  }

  @Test
  void aRoundThatHangsHoldsTheNextBackOnlyBriefly() {
    CompletableFuture<Boolean> first = ask("a");
    CompletableFuture<Boolean> second = ask("b");

    clock.runFor(SharedRounds.PATIENCE);
    end(1, true);

    assertThat(second).isCompletedWithValue(true);
    assertThat(first).isNotDone();
  }

  private CompletableFuture<Boolean> ask(String key) {
    CompletableFuture<Boolean> result = rounds.next(news(key));
    clock.runFor(Duration.ofMillis(1));
    return result;
  }

  private void end(int round, boolean result) {
    begun.get(round).result().complete(result);
    clock.runFor(Duration.ofMillis(1));
  }

  private static Settings news(String key) {
    return Settings.of(key, 1, Bytes.wrap(new byte[] {1}));
  }
}
