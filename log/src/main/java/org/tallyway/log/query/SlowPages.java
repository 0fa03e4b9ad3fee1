package org.tallyway.log.query;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.runtime.Loop;

/**
 * The last pages of the feed that were slow to make. A leader cannot tell whether a reader still
 * waited for one. If it had to be made anew, it would come too late again, and the reader would
 * never catch up. Any thread may use it.
 */
final class SlowPages {
  /** Each has up to 10 MB. */
  private static final int MOST = 2;

  private static final Duration SLOW = Duration.ofMillis(500);
  private static final Duration LIFE = Duration.ofSeconds(10);

  private record Sent(LaneMachine of, FeedPart part, long atNanos) {}

  private final Lane lane;
  private final Loop loop;
  private final SequencedMap<FeedPart.Question, Sent> pages = new LinkedHashMap<>();

  SlowPages(Lane lane, Loop loop) {
    this.lane = lane;
    this.loop = loop;
  }

  /** Call it as a question comes, and tell the result of the page that is then sent. */
  Consumer<FeedPart> awaiting(FeedPart.Question question) {
    long askedAt = loop.nanoTime();
    Optional<LaneMachine> machine = lane.machine();
    return part -> {
      if (part.events().length() > 0 && loop.nanoTime() - askedAt >= SLOW.toNanos()) {
        machine.ifPresent(its -> keep(question, its, part));
      }
    };
  }

  private synchronized void keep(FeedPart.Question question, LaneMachine of, FeedPart part) {
    pages.putLast(question, new Sent(of, part, loop.nanoTime()));
    if (pages.size() > MOST) {
      pages.pollFirstEntry();
    }
    loop.schedule(LIFE, this::dropOld);
  }

  /** A question that follows on from a page shows that it has arrived, so that one is dropped. */
  synchronized Optional<FeedPart> answerTo(FeedPart.Question question) {
    pages.values().removeIf(sent -> question.after().equals(Optional.of(sent.part().next())));
    return Optional.ofNullable(pages.get(question))
        .filter(sent -> lane.machine().equals(Optional.of(sent.of())))
        .map(Sent::part);
  }

  private synchronized void dropOld() {
    pages.values().removeIf(sent -> loop.nanoTime() - sent.atNanos() >= LIFE.toNanos());
  }
}
