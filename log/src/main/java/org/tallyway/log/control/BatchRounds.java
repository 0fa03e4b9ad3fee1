package org.tallyway.log.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.tallyway.log.book.BatchCounts.Unsent;
import org.tallyway.log.book.BatchStanding;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.brakes.CurrentClearing;
import org.tallyway.log.clearing.Clearing;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.Rounds;
import org.tallyway.runtime.Loop;

/**
 * Goes round one part of the batches that have ended in one way, a step for each in turn, while
 * this node leads. With none, it looks again when a batch turns, and after a rest, since a doubt
 * may prove unsent. Used on the world's loop.
 */
public final class BatchRounds {
  private static final Duration BEAT = Duration.ofMillis(250);

  /** Between two rounds of a batch. What the first has done takes this long to reach the book. */
  private static final Duration REST = Duration.ofSeconds(1);

  public interface Step {
    /** Works from a slot on, and gives the slot to go on from unless the round is over. */
    CompletableFuture<OptionalLong> take(Due batch, Unsent part, long fromSlot);
  }

  /** {@code sinceUtcMs} is when it was approved, plus the time for which it has been moving. */
  public record Due(String name, long sinceUtcMs) {}

  private record Place(long slot, long restsUntil) {}

  private final PayoutWorld world;
  private final CurrentClearing clearing;
  private final BatchStanding.Phase ending;
  private final Unsent part;
  private final Step step;
  private final Map<String, Place> places = new HashMap<>();
  private long idleAtTurn;
  private long idleSince;

  public BatchRounds(
      PayoutWorld world,
      CurrentClearing clearing,
      BatchStanding.Phase ending,
      Unsent part,
      Step step) {
    this.world = world;
    this.clearing = clearing;
    this.ending = ending;
    this.part = part;
    this.step = step;
  }

  public void start() {
    world.loop().schedule(BEAT, this::survey);
  }

  private void survey() {
    long turns = clearing.ifLeading().map(Clearing::turns).orElse(0L);
    boolean resting = turns == idleAtTurn && world.loop().nanoTime() - idleSince < REST.toNanos();
    if (turns == 0
        || resting
        || !world.rules().clock().isSettled()
        || !world.gateways().areKnown()) {
      start();
      return;
    }
    CompletableFuture<Boolean> round =
        clearing
            .lane()
            .readBook(this::due, (_, due) -> due, world.readers())
            .thenComposeAsync(
                due -> {
                  if (due.filter(List::isEmpty).isPresent()) {
                    idleAtTurn = turns;
                    idleSince = world.loop().nanoTime();
                    places.clear();
                  }
                  return stepEach(due.orElse(List.of()));
                },
                world.loop());
    var _ =
        Rounds.orElse(false, round)
            .thenAcceptAsync(
                any -> world.loop().schedule(any ? Duration.ZERO : BEAT, this::survey),
                world.loop());
  }

  private List<Due> due(StoredBook book) {
    return book.batches().unfinished().stream()
        .filter(
            batch ->
                batch.standing().phase() == ending
                    && book.batches().counts(batch.name()).of(part) > 0)
        .map(
            batch ->
                new Due(
                    batch.name(),
                    Math.max(
                        batch.standing().approvedUtcMs(),
                        book.batches().counts(batch.name()).releasedUtcMs())))
        .toList();
  }

  /** Says whether any has further to go. */
  private CompletableFuture<Boolean> stepEach(List<Due> due) {
    Loop loop = world.loop();
    CompletableFuture<Boolean> more = completedFuture(false);
    for (Due batch : due) {
      Place place = places.getOrDefault(batch.name(), new Place(0, loop.nanoTime()));
      if (loop.nanoTime() - place.restsUntil >= 0) {
        more =
            more.thenCompose(
                any ->
                    Rounds.orElse(OptionalLong.empty(), step.take(batch, part, place.slot))
                        .thenApplyAsync(
                            next -> {
                              places.put(
                                  batch.name(),
                                  new Place(
                                      next.orElse(0),
                                      loop.nanoTime() + (next.isPresent() ? 0 : REST.toNanos())));
                              return any || next.isPresent();
                            },
                            loop));
      }
    }
    return more;
  }
}
