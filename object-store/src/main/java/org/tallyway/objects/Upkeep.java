package org.tallyway.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.metrics.Counter;
import org.tallyway.runtime.store.ObjectId;

/**
 * All the background work under one plan: a keeper for the folder, each store, and the dropping.
 */
final class Upkeep {
  private static final System.Logger LOG = System.getLogger(Upkeep.class.getName());
  private static final Duration SAVE_PERIOD = Duration.ofSeconds(5);
  private static final Keeper.Pace LOCAL_PACE = new Keeper.Pace(Duration.ofMillis(20), 4 << 20);

  /** Ten years' 440,000 objects are then each asked for about once a day. */
  private static final Duration STORE_REVISIT = Duration.ofMillis(200);

  private record Kept(String number, Places.Store store, StoreDuty duty, Keeper keeper) {}

  private final Places places;
  private final Chores chores;
  private final Progress progress;
  private final Independence independence;
  private final Keeper local;
  private final List<Kept> stores = new ArrayList<>();
  private final List<Keeper> keepers = new ArrayList<>();
  private final Set<String> loggedAsFailing = new HashSet<>();

  /**
   * @param followers see {@link StoredObjects#shareUploadsWith}
   */
  Upkeep(
      Places places,
      Function<ObjectId, CompletableFuture<Boolean>> download,
      Supplier<List<String>> followers) {
    this.places = places;
    StoredObjects.World world = places.world;
    chores = new Chores(world.loop(), world.workers());
    progress = new Progress(world.local(), places.plan);
    independence = new Independence(places, this::doubt);
    var rest = new LeaderRest(world, () -> leads(world.name(), followers.get()));
    local =
        add(
            "the local folder",
            new LocalDuty(places, rest, download),
            LOCAL_PACE,
            mendedIn(PlaceReport.LOCAL));
    var pace = new Keeper.Pace(STORE_REVISIT, world.storeCheckBytesPerSecond());
    for (Places.Store store : places.stores) {
      String number = String.valueOf(stores.size() + 1);
      int first = stores.size();
      var turn =
          new UploadTurn(
              () -> replicasBefore(world.name(), followers.get(), first), world.loop()::nanoTime);
      var duty = new StoreDuty(places, store, turn);
      stores.add(
          new Kept(number, store, duty, add(store.url().place(), duty, pace, mendedIn(number))));
    }
    if (places.plan.dropLocalCopies()) {
      var duty =
          new DropDuty(
              places,
              rest,
              () -> independence.isShown() && !chores.isStopped(),
              (store, id) -> suspect(store, id, true));
      var _ = add("no folder", duty, LOCAL_PACE, Optional.empty());
    }
  }

  /** A replica that has no vote yet passes for a leader, which only has it wait. */
  private static boolean leads(String node, List<String> followers) {
    return !followers.isEmpty() && !followers.contains(node);
  }

  /** Each store's line begins at another follower, and a node that is none comes last. */
  private static int replicasBefore(String node, List<String> followers, int first) {
    int place = followers.indexOf(node);
    return place < 0 ? followers.size() : Math.floorMod(place - first, followers.size());
  }

  private Keeper add(String name, Duty duty, Keeper.Pace pace, Optional<Counter> mended) {
    keepers.add(new Keeper(name, duty, pace, progress, chores, mended));
    return keepers.getLast();
  }

  private Optional<Counter> mendedIn(String place) {
    return Optional.of(
        places
            .world
            .metrics()
            .counter(
                "tallyway_objects_mended_total",
                "Lost or damaged copies of objects that were replaced.",
                "place",
                place));
  }

  /** The folder is seen to at once, and the stores when {@code spareTime} has come. */
  void start(CompletableFuture<?> spareTime) {
    local.start();
    var _ =
        spareTime.thenRun(
            () -> {
              keepers.stream().filter(keeper -> !keeper.equals(local)).forEach(Keeper::start);
              if (!stores.isEmpty()) {
                chores.repeat(Duration.ZERO, independence::review);
              }
            });
    chores.repeat(
        Duration.ZERO,
        () -> {
          PlanNote.keep(places.world.local(), places.plan);
          progress.save();
          stores.forEach(this::logChange);
          return completedFuture(SAVE_PERIOD);
        });
  }

  void stop() {
    chores.stop();
  }

  void keep(String name, Catalog catalog) {
    keepers.forEach(keeper -> keeper.keep(name, catalog));
  }

  void relist(ObjectId old, ObjectId now) {
    keepers.forEach(keeper -> keeper.forget(old));
    local.placeSoon(now);
    stores.forEach(kept -> kept.keeper().placeSoon(now));
  }

  void suspectLocal(ObjectId id) {
    local.suspect(id, true);
  }

  /** A peer mends its own copies, and a former store is left as it is. */
  void suspect(Remote source, ObjectId id, boolean damaged) {
    stores.stream()
        .filter(kept -> kept.store().remote().equals(source))
        .forEach(kept -> kept.keeper().suspect(id, damaged));
  }

  private void doubt(Places.Store store) {
    stores.stream()
        .filter(kept -> kept.store().equals(store))
        .forEach(kept -> kept.keeper().doubtAll());
  }

  /** As {@link #report}, but a place lacks nothing only if it has also passed a spot check. */
  CompletableFuture<List<PlaceReport>> check() {
    return Places.allOf(
            Stream.concat(Stream.of(local), stores.stream().map(Kept::keeper))
                .map(
                    keeper ->
                        keeper.waiting() > 0
                            ? completedFuture(false)
                            : keeper.spotCheck(places.world))
                .toList())
        .thenApply(
            passed -> {
              List<PlaceReport> known = report();
              return IntStream.range(0, known.size())
                  .mapToObj(i -> passed.get(i) ? known.get(i) : known.get(i).lackingSome())
                  .toList();
            });
  }

  List<PlaceReport> report() {
    var own =
        new PlaceReport(PlaceReport.LOCAL, local.waiting(), local.failing(), Optional.empty());
    return Stream.concat(Stream.of(own), stores.stream().map(this::reportOf)).toList();
  }

  private PlaceReport reportOf(Kept kept) {
    return new PlaceReport(
        kept.number(),
        kept.keeper().waiting(),
        kept.keeper().failing(),
        kept.store()
            .remote()
            .failure()
            .or(() -> kept.duty().refusal().filter(_ -> kept.keeper().failing() > 0))
            .or(() -> independence.refusalBy(kept.store())));
  }

  boolean isFillingAReplica() {
    return places.world.role() == Role.LOG
        && !places.plan.dropLocalCopies()
        && !local.hasCaughtUp();
  }

  /** Anyone can read these, so they name no address. */
  List<String> concerns() {
    List<String> concerns = new ArrayList<>();
    if (isFillingAReplica()) {
      concerns.add(
          "The node is still fetching its lane's objects. " + StoredObjects.KEEP_OTHER_DISKS);
    }
    for (PlaceReport place : report()) {
      if (place.failure().isPresent()) {
        concerns.add(
            "Object store %s gives no answer or takes no upload. The node's log says why."
                .formatted(place.place()));
      } else if (place.failing() > 0) {
        concerns.add(
            "Some objects are missing or damaged in %s, and the node has found no sound copy or no room for one. %s See docs/object-stores.md."
                .formatted(
                    place.place().equals(PlaceReport.LOCAL)
                        ? "the node's own folder"
                        : "object store " + place.place(),
                    StoredObjects.KEEP_OTHER_DISKS));
      }
    }
    for (Kept kept : stores) {
      if (kept.keeper().isInDoubt()) {
        concerns.add(
            "Object store %s has lost objects. The node is checking all of them, and replacing what is missing."
                .formatted(kept.number()));
      }
    }
    if (independence.isRefuted()) {
      concerns.add(
          "Two object stores are one bucket, or a watch was given a store of the log's, so local copies are kept. See docs/object-stores.md.");
    }
    return concerns;
  }

  private void logChange(Kept kept) {
    Optional<String> failure = reportOf(kept).failure();
    String store = "Object store " + kept.number() + ", " + kept.store().url();
    if (failure.isPresent() && loggedAsFailing.add(kept.number())) {
      LOG.log(System.Logger.Level.WARNING, store + ", fails: " + failure.get());
    } else if (failure.isEmpty() && loggedAsFailing.remove(kept.number())) {
      LOG.log(System.Logger.Level.INFO, store + ", works again");
    }
  }
}
