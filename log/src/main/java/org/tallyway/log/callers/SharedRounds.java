package org.tallyway.log.callers;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.Settings;

/**
 * Lets all who ask while one round is under way share the next. Each round carries whole copies of
 * the settings, so one for each order would starve the node's lease
 * (journal/bugs/a-crowd-of-stops.md). Any thread may ask.
 */
final class SharedRounds {
  /** A round that waits for a silent lane or node holds the next one back for no longer. */
  static final Duration PATIENCE = Duration.ofMillis(300);

  private final Loop loop;
  private final Function<Settings, CompletableFuture<Boolean>> round;
  private List<CompletableFuture<Boolean>> waiting = new ArrayList<>();
  private Settings news = Settings.NONE;
  private long rounds;
  private boolean underWay;

  /**
   * @param round is begun on the loop, with the news of all who share it, and never fails
   */
  SharedRounds(Loop loop, Function<Settings, CompletableFuture<Boolean>> round) {
    this.loop = loop;
    this.round = round;
  }

  /** Gives the result of a round that began after this call, and that had this news. */
  CompletableFuture<Boolean> next(Settings own) {
    var result = new CompletableFuture<Boolean>();
    loop.execute(
        () -> {
          waiting.add(result);
          news = news.with(own);
          beginIfFree();
        });
    return result;
  }

  private void beginIfFree() {
    if (underWay || waiting.isEmpty()) {
      return;
    }
    List<CompletableFuture<Boolean>> sharing = waiting;
    waiting = new ArrayList<>();
    CompletableFuture<Boolean> begun = round.apply(news);
    news = Settings.NONE;
    underWay = true;
    long number = ++rounds;
    Loop.Timer patience = loop.schedule(PATIENCE, () -> stopWaitingFor(number));
    var _ =
        begun.thenAcceptAsync(
            result -> {
              patience.cancel();
              sharing.forEach(each -> each.complete(result));
              stopWaitingFor(number);
            },
            loop);
  }

  private void stopWaitingFor(long number) {
    if (number == rounds) {
      underWay = false;
      beginIfFree();
    }
  }
}
