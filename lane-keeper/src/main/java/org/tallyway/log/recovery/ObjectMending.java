package org.tallyway.log.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.tallyway.archive.loss.Loss;
import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.archive.pack.BadObjects;
import org.tallyway.archive.pack.ObjectRepair;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.runtime.Halt;

/**
 * Repairs the objects of which no whole copy is left, one at a time, and so knows which blocks are
 * lost. It looks at each again and again, less and less often. Used on the replica's loop.
 */
final class ObjectMending {
  private static final System.Logger LOG = System.getLogger(ObjectMending.class.getName());
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final long FIRST_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofMinutes(5).toNanos();

  /**
   * @param lines what {@link WrittenOff#objectLines} was
   */
  private record Tried(ObjectRepair.Result result, long lines, long atNanos, long pauseNanos) {}

  private final Lane lane;
  private final Helpers helpers;
  private final Consumer<List<Loss>> record;
  private final Map<Integer, Tried> tried = new HashMap<>();
  private CompletableFuture<?> rounds = completedFuture(true);

  /** {@code record} adds lines to the write-offs, if this replica leads. */
  ObjectMending(Lane lane, Helpers helpers, Consumer<List<Loss>> record) {
    this.lane = lane;
    this.helpers = helpers;
    this.record = record;
  }

  void start() {
    helpers.loop().every(PERIOD, this::review);
  }

  /** Whether it has found blocks that nobody has given, and that are not written off. */
  boolean lacksBlocks(WrittenOff writtenOff) {
    return tried.values().stream()
        .filter(last -> !last.result().mayBeElsewhere())
        .flatMap(last -> last.result().lacking().stream())
        .anyMatch(block -> !writtenOff.hasBlock(block.firstSlot()));
  }

  /** Tries each bad object afresh, once the round that is under way has ended. */
  CompletableFuture<List<ObjectRepair.Result>> tryAll(LaneStore store) {
    return round(store, true);
  }

  private void review() {
    if (rounds.isDone()) {
      var _ = lane.machine().map(machine -> round(machine.store(), false));
    }
  }

  private CompletableFuture<List<ObjectRepair.Result>> round(LaneStore store, boolean all) {
    Optional<BadObjects> bad = store.archive().packed().badObjects();
    if (bad.isEmpty()) {
      return completedFuture(List.of());
    }
    CompletableFuture<List<ObjectRepair.Result>> round =
        rounds
            .thenCompose(_ -> helpers.read(store, bad.get()::numbers))
            .thenCompose(
                numbers ->
                    numbers
                        .map(its -> tryEach(store, bad.get(), its, all))
                        .orElse(completedFuture(List.of(ObjectRepair.Result.UNKNOWN))))
            .exceptionally(
                bug -> {
                  throw Halt.because("could not repair an object", bug);
                });
    rounds = round;
    return round;
  }

  private CompletableFuture<List<ObjectRepair.Result>> tryEach(
      LaneStore store, BadObjects bad, List<Integer> numbers, boolean all) {
    tried.keySet().retainAll(Set.copyOf(numbers));
    List<ObjectRepair.Result> results = new ArrayList<>();
    CompletableFuture<?> done = completedFuture(true);
    for (int number : numbers) {
      done =
          done.thenComposeAsync(
                  _ ->
                      all || isDue(store, number)
                          ? repair(store, bad, number)
                          : completedFuture(requireNonNull(tried.get(number)).result()),
                  helpers.loop())
              .thenAccept(
                  result -> {
                    results.add(result);
                    result
                        .remade()
                        .filter(_ -> isAsItWas(store, number))
                        .ifPresent(line -> record.accept(List.of(line)));
                  });
    }
    return done.thenApply(_ -> results);
  }

  private boolean isDue(LaneStore store, int number) {
    Tried last = tried.get(number);
    return last == null
        || !isAsItWas(store, number)
        || helpers.loop().nanoTime() - last.atNanos() >= last.pauseNanos();
  }

  private boolean isAsItWas(LaneStore store, int number) {
    return requireNonNull(tried.get(number)).lines() == store.archive().writtenOff().objectLines();
  }

  private CompletableFuture<ObjectRepair.Result> repair(
      LaneStore store, BadObjects bad, int number) {
    long lines = store.archive().writtenOff().objectLines();
    var watches = new WatchBlocks(store, helpers);
    return helpers
        .read(store, () -> bad.repairOf(number))
        .thenComposeAsync(
            repair ->
                repair
                    .map(its -> its.run(watches))
                    .orElse(completedFuture(ObjectRepair.Result.UNKNOWN)),
            helpers.disk())
        .thenApplyAsync(result -> note(number, lines, result), helpers.loop());
  }

  private ObjectRepair.Result note(int number, long lines, ObjectRepair.Result result) {
    Optional<Tried> last = Optional.ofNullable(tried.get(number));
    if (last.isEmpty() && !result.lacking().isEmpty()) {
      LOG.log(
          System.Logger.Level.WARNING,
          "No store, replica or watch has given some entries of window %d. Mend their object from a backup, or run `tallyway write-off`."
              .formatted(result.lacking().getFirst().window()));
    }
    long pause =
        last.map(its -> Math.min(2 * its.pauseNanos(), LONGEST_PAUSE_NANOS))
            .orElse(FIRST_PAUSE_NANOS);
    tried.put(number, new Tried(result, lines, helpers.loop().nanoTime(), pause));
    return result;
  }
}
