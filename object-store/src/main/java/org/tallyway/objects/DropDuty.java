package org.tallyway.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.tallyway.runtime.metrics.Counter;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;

/**
 * Deletes local copies. It relies on nothing that was noted earlier or by another node: a copy goes
 * only just after this node has read the whole object from every store, and found its hash.
 */
final class DropDuty implements Duty {
  private final Places places;
  private final LeaderRest rest;
  private final Counter dropped;
  private final BooleanSupplier storesAreIndependent;
  private final BiConsumer<Remote, ObjectId> onDamage;

  DropDuty(
      Places places,
      LeaderRest rest,
      BooleanSupplier storesAreIndependent,
      BiConsumer<Remote, ObjectId> onDamage) {
    this.places = places;
    this.rest = rest;
    dropped =
        places
            .world
            .metrics()
            .counter("tallyway_objects_dropped_total", "Local copies that were dropped.");
    this.storesAreIndependent = storesAreIndependent;
    this.onDamage = onDamage;
  }

  @Override
  public Catalog partOf(Catalog whole) {
    return new OlderObjects(whole);
  }

  @Override
  public CompletableFuture<Result> place(ObjectId id, boolean isRecent) {
    if (!places.world.local().has(id)) {
      return completedFuture(Result.SOUND);
    }
    if (!storesAreIndependent.getAsBoolean() || rest.putsOff(id)) {
      return completedFuture(Result.BLOCKED);
    }
    // Probing first spares one store from being read again and again while the other is down.
    return places
        .askEachStore(store -> store.probe(id))
        .thenCompose(
            probes ->
                allFound(probes) ? dropIfReadBack(id, isRecent) : completedFuture(Result.FAILED));
  }

  private CompletableFuture<Result> dropIfReadBack(ObjectId id, boolean isRecent) {
    return places
        .askEachStore(store -> readBack(store, id, isRecent))
        .thenApplyAsync(
            copies -> {
              if (!allFound(copies) || !storesAreIndependent.getAsBoolean()) {
                return Result.FAILED;
              }
              places.world.local().delete(id);
              dropped.increment();
              return Result.CHANGED;
            },
            places.world.workers());
  }

  /** A node that has fallen behind reads as fast as it can, unless it leads. */
  private CompletableFuture<ObjectRead<?>> readBack(
      Places.Store store, ObjectId id, boolean isRecent) {
    return (isRecent || rest.isSpared()
            ? places.verifyGently(store, id)
            : places.verify(store.remote(), id))
        .whenComplete(
            (read, _) -> {
              if (read instanceof ObjectRead.Damaged) {
                onDamage.accept(store.remote(), id);
              }
            });
  }

  private static boolean allFound(List<? extends ObjectRead<?>> reads) {
    return reads.stream().allMatch(ObjectRead.Found.class::isInstance);
  }

  @Override
  public boolean hasCopyToVerify(ObjectId id) {
    return false;
  }

  @Override
  public CompletableFuture<Result> verify(ObjectId id) {
    return completedFuture(Result.SOUND);
  }
}
