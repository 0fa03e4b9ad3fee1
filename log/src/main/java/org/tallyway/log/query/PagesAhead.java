package org.tallyway.log.query;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.runtime.Loop;

/**
 * Pages of the feed that are read while their callers store the ones before. One machine's feed
 * only grows, so such a page stays true for as long as its machine stands. Any thread may use it.
 */
final class PagesAhead {
  /** Each has up to 10 MB. */
  private static final int MOST = 4;

  private static final Duration LIFE = Duration.ofSeconds(5);

  private record Ahead(LaneMachine of, CompletableFuture<Optional<FeedPart>> part) {}

  private final Lane lane;
  private final Loop loop;
  private final Map<FeedPart.Question, Ahead> pages = new HashMap<>();

  PagesAhead(Lane lane, Loop loop) {
    this.lane = lane;
    this.loop = loop;
  }

  /** Begins to read the answer to a question that is likely to come, if there is room. */
  synchronized void begin(
      FeedPart.Question question, Supplier<CompletableFuture<Optional<FeedPart>>> read) {
    Optional<LaneMachine> machine = lane.machine();
    if (machine.isPresent() && pages.size() < MOST && !pages.containsKey(question)) {
      pages.put(question, new Ahead(machine.get(), read.get()));
      loop.execute(() -> loop.schedule(LIFE, () -> drop(question)));
    }
  }

  /** Empty unless it was begun, and has events. */
  synchronized CompletableFuture<Optional<FeedPart>> take(FeedPart.Question question) {
    Ahead ahead = pages.remove(question);
    return ahead == null || !lane.machine().equals(Optional.of(ahead.of()))
        ? CompletableFuture.completedFuture(Optional.empty())
        : ahead.part().thenApply(read -> read.filter(part -> part.events().length() > 0));
  }

  private synchronized void drop(FeedPart.Question question) {
    pages.remove(question);
  }
}
