package org.tallyway.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.tallyway.objects.Duty.Result;
import org.tallyway.runtime.metrics.Counter;
import org.tallyway.runtime.store.ObjectId;

/**
 * Does one {@link Duty} for every listed object, for ever. Four chores run side by side, each on
 * one object at a time: placing new objects, revisiting old ones, verifying old ones, and trying
 * again those that failed. Its memory does not grow with the number of objects.
 */
final class Keeper {
  /**
   * @param revisit the pause after each object that is revisited
   * @param verifiedBytesPerSecond the average rate at which copies are read whole
   */
  record Pace(Duration revisit, long verifiedBytesPerSecond) {}

  private static final System.Logger LOG = System.getLogger(Keeper.class.getName());
  private static final Duration IDLE = Duration.ofSeconds(1);
  private static final Duration MOST_BETWEEN_RETRIES = Duration.ofSeconds(16);

  /** Failures beyond this many are forgotten, and found again by another walk. */
  private static final int MAX_RETRIES = 1000;

  private record Walks(Walk newest, Walk placing, Walk revisiting, Walk verifying) {}

  /**
   * @param mends whether the copy was sound once, so that a change is a repair
   * @param isNeeded asked after a failure
   */
  private record Task(
      ObjectId id,
      Supplier<CompletableFuture<Result>> work,
      boolean mends,
      BooleanSupplier isNeeded) {}

  private final String name;
  private final Duty duty;
  private final Pace pace;
  private final Progress progress;
  private final Chores chores;
  private final Optional<Counter> mended;
  private final Map<String, Walks> walks = new ConcurrentSkipListMap<>();

  private final AtomicInteger replacements = new AtomicInteger();
  private volatile int replacementsWalked = -1;

  /** Whether every object must be placed again, once the placing that is under way has ended. */
  private final AtomicBoolean owesWalk = new AtomicBoolean();

  private volatile boolean walkingAgain;

  /** Guarded by this. */
  private final SequencedMap<ObjectId, Task> retries = new LinkedHashMap<>();

  private final Set<ObjectId> unlisted = new HashSet<>();
  private Duration betweenRetries = IDLE;

  /**
   * @param mended counts repairs, if the duty makes any
   */
  Keeper(
      String name,
      Duty duty,
      Pace pace,
      Progress progress,
      Chores chores,
      Optional<Counter> mended) {
    this.name = name;
    this.duty = duty;
    this.pace = pace;
    this.progress = progress;
    this.chores = chores;
    this.mended = mended;
  }

  void start() {
    chores.repeat(Duration.ZERO, this::placeNext);
    chores.repeat(IDLE, this::retryNext);
    goRound(Walks::revisiting, this::revisit);
    goRound(Walks::verifying, this::verify);
  }

  void keep(String list, Catalog whole) {
    Catalog catalog = duty.partOf(whole);
    Function<String, Walk> walk =
        kind -> new Walk(kind + " " + list + " in " + name, catalog, progress);
    Walks before =
        walks.put(
            list,
            new Walks(
                walk.apply("newest"),
                walk.apply("place"),
                walk.apply("revisit"),
                walk.apply("verify")));
    if (before != null) {
      replacements.incrementAndGet();
      List.of(before.newest(), before.placing(), before.revisiting(), before.verifying())
          .forEach(Walk::end);
    }
  }

  /**
   * Has a copy verified soon, since a read found it wrong.
   *
   * @param untilMended false if the object may have been given up, and so is tried only once
   */
  void suspect(ObjectId id, boolean untilMended) {
    var _ = retryLater(new Task(id, () -> duty.verify(id), true, () -> untilMended));
  }

  /** For an object that a walk may have passed. */
  void placeSoon(ObjectId id) {
    if (!retryLater(new Task(id, () -> duty.place(id, true), false, () -> true))) {
      doubtAll();
    }
  }

  /** For an object that is no longer listed. */
  synchronized void forget(ObjectId id) {
    unlisted.add(id);
    retries.remove(id);
  }

  /** The objects that have yet to be seen to, those that failed included. */
  long waiting() {
    long ahead = walks.values().stream().mapToLong(each -> each.placing().remaining()).sum();
    return Math.max(failing() + ahead, isInDoubt() ? 1 : 0);
  }

  /** A place that has lost one copy may have lost any, so none counts until it is seen again. */
  void doubtAll() {
    owesWalk.set(true);
  }

  boolean isInDoubt() {
    return owesWalk.get() || walkingAgain;
  }

  /** Whether a sample of the objects that were placed is still there. */
  CompletableFuture<Boolean> spotCheck(StoredObjects.World world) {
    return new SpotCheck(
            world, walks.values().stream().map(Walks::placing).toList(), this::isStillThere)
        .start();
  }

  private CompletableFuture<Boolean> isStillThere(Walk.Stop stop) {
    return attempt(stop, () -> duty.revisit(stop.id(), stop.isRecent()))
        .thenApply(result -> result == Result.SOUND);
  }

  /** Whether it has tried every object since it started, and since a catalog was last replaced. */
  boolean hasCaughtUp() {
    return replacementsWalked == replacements.get();
  }

  synchronized int failing() {
    return retries.size();
  }

  private CompletableFuture<Duration> placeNext() {
    int replaced = replacements.get();
    List<Walk.Stop> stops =
        walks.values().stream().flatMap(each -> nextToPlace(each).stream()).toList();
    if (stops.isEmpty()) {
      replacementsWalked = replaced;
      walkingAgain = owesWalk.get();
      if (walkingAgain) {
        owesWalk.set(false);
        walks.values().forEach(each -> each.placing().repeat());
        progress.save();
        return completedFuture(Duration.ZERO);
      }
    }
    return placeFirst(stops.iterator());
  }

  /**
   * A walk through ten years takes hours, and the objects with the fewest copies come last in it.
   */
  private static Optional<Walk.Stop> nextToPlace(Walks walks) {
    Optional<Walk.Stop> oldest = walks.placing().peek();
    return oldest
        .filter(stop -> !stop.isRecent())
        .flatMap(_ -> walks.newest().peekRecent())
        .or(() -> oldest);
  }

  private CompletableFuture<Duration> placeFirst(Iterator<Walk.Stop> stops) {
    if (!stops.hasNext()) {
      return completedFuture(IDLE);
    }
    Walk.Stop stop = stops.next();
    return visit(stop, () -> duty.place(stop.id(), stop.isRecent()), true)
        .thenCompose(passed -> passed ? completedFuture(Duration.ZERO) : placeFirst(stops));
  }

  private void goRound(
      Function<Walks, Walk> kind, Function<Walk.Stop, CompletableFuture<Duration>> step) {
    var passMs = new AtomicLong();
    chores.repeat(
        ScrubRest.LEAST,
        () ->
            nextInRound(walks.values().stream().map(kind).toList())
                .map(
                    stop ->
                        step.apply(stop)
                            .whenComplete((pause, _) -> passMs.addAndGet(pause.toMillis())))
                .orElseGet(
                    () ->
                        completedFuture(ScrubRest.after(Duration.ofMillis(passMs.getAndSet(0))))));
  }

  /** Asking a catalog may read the disk, so those that have ended are asked last. */
  private static Optional<Walk.Stop> nextInRound(List<Walk> round) {
    for (Walk walk :
        round.stream().sorted(Comparator.comparing(each -> each.remaining() == 0)).toList()) {
      Optional<Walk.Stop> stop = walk.peek();
      if (stop.isPresent()) {
        return stop;
      }
    }
    round.stream().filter(walk -> walk.remaining() == 0).forEach(walk -> walk.moveTo(0, true));
    return Optional.empty();
  }

  private CompletableFuture<Duration> revisit(Walk.Stop stop) {
    if (!hasBeenTried(stop)) {
      return completedFuture(MOST_BETWEEN_RETRIES);
    }
    return visit(stop, () -> duty.revisit(stop.id(), stop.isRecent()), false)
        .thenApply(passed -> passed ? pace.revisit() : MOST_BETWEEN_RETRIES);
  }

  private CompletableFuture<Duration> verify(Walk.Stop stop) {
    if (!duty.hasCopyToVerify(stop.id())) {
      stop.walk().moveTo(stop.number() + 1, true);
      return completedFuture(pace.revisit());
    }
    if (!hasBeenTried(stop)) {
      return completedFuture(MOST_BETWEEN_RETRIES);
    }
    Duration earned =
        pace.revisit().plusMillis(1000 * stop.id().size() / pace.verifiedBytesPerSecond());
    return visit(stop, () -> duty.verify(stop.id()), false)
        .thenApply(passed -> passed ? earned : MOST_BETWEEN_RETRIES);
  }

  private synchronized boolean wasPlaced(Walk.Stop stop) {
    return !retries.containsKey(stop.id()) && hasBeenTried(stop);
  }

  /** Until then it is left to the placing, which may be waiting for another replica. */
  private boolean hasBeenTried(Walk.Stop stop) {
    return walks.values().stream().anyMatch(each -> each.placing().hasPassed(stop));
  }

  /**
   * Says, on a worker, whether the walk may go on without a pause.
   *
   * @param places whether a restart would take all that the walk has passed for placed
   */
  private CompletableFuture<Boolean> visit(
      Walk.Stop stop, Supplier<CompletableFuture<Result>> work, boolean places) {
    return attempt(stop, work)
        .thenApply(
            result -> {
              if (result == Result.BLOCKED) {
                return false;
              }
              stop.walk().moveTo(stop.number() + 1, !places || (failing() == 0 && !owesWalk.get()));
              return result != Result.FAILED || failing() < MAX_RETRIES;
            });
  }

  private CompletableFuture<Result> attempt(
      Walk.Stop stop, Supplier<CompletableFuture<Result>> work) {
    var task = new Task(stop.id(), work, wasPlaced(stop), stop::isStillListed);
    return run(task)
        .thenApply(
            result -> {
              if (result == Result.FAILED && !retryLater(task)) {
                doubtAll();
              }
              return result;
            });
  }

  private CompletableFuture<Result> run(Task task) {
    return task.work()
        .get()
        .thenApplyAsync(
            result -> {
              if (result == Result.CHANGED && task.mends() && mended.isPresent()) {
                doubtAll();
                mended.get().increment();
                LOG.log(
                    System.Logger.Level.WARNING,
                    "Replaced a lost or damaged copy of " + task.id().name() + " in " + name);
              }
              return result;
            },
            chores.workers());
  }

  /** False if there is no room for it. */
  private synchronized boolean retryLater(Task task) {
    if (unlisted.contains(task.id())) {
      return true;
    }
    if (retries.size() < MAX_RETRIES) {
      retries.putIfAbsent(task.id(), task);
    }
    return retries.containsKey(task.id());
  }

  private CompletableFuture<Duration> retryNext() {
    Task task;
    synchronized (this) {
      if (retries.isEmpty()) {
        return completedFuture(IDLE);
      }
      task = retries.firstEntry().getValue();
    }
    return run(task)
        .thenApply(
            result ->
                retried(
                    task,
                    result == Result.SOUND
                        || result == Result.CHANGED
                        || !task.isNeeded().getAsBoolean()));
  }

  private synchronized Duration retried(Task task, boolean over) {
    if (over || unlisted.contains(task.id())) {
      retries.remove(task.id());
      betweenRetries = IDLE;
      return Duration.ZERO;
    }
    retries.putLast(task.id(), task);
    Duration pause = betweenRetries;
    betweenRetries = Collections.min(List.of(pause.multipliedBy(2), MOST_BETWEEN_RETRIES));
    return pause;
  }
}
