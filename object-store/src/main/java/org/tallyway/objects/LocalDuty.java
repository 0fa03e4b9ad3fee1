package org.tallyway.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;

/** Keeps a sound copy of each object in the node's folder, unless the plan leaves it to stores. */
final class LocalDuty implements Duty {
  private final Places places;
  private final LocalFolder local;
  private final LeaderRest rest;
  private final Function<ObjectId, CompletableFuture<Boolean>> download;

  LocalDuty(
      Places places, LeaderRest rest, Function<ObjectId, CompletableFuture<Boolean>> download) {
    this.places = places;
    this.rest = rest;
    this.local = places.world.local();
    this.download = download;
  }

  @Override
  public CompletableFuture<Result> place(ObjectId id, boolean isRecent) {
    if (isRecent) {
      rest.noteNew(id);
    }
    return keep(id, isRecent);
  }

  private CompletableFuture<Result> keep(ObjectId id, boolean isRecent) {
    if (local.has(id)) {
      return completedFuture(Result.SOUND);
    }
    return mayBeDropped(isRecent) ? fetchUnlessStored(id) : fetch(id);
  }

  @Override
  public CompletableFuture<Result> revisit(ObjectId id, boolean isRecent) {
    return mayBeDropped(isRecent) ? completedFuture(Result.SOUND) : keep(id, isRecent);
  }

  @Override
  public boolean hasCopyToVerify(ObjectId id) {
    return local.has(id);
  }

  @Override
  public CompletableFuture<Result> verify(ObjectId id) {
    return places
        .verifyLocal(id)
        .thenCompose(
            read ->
                switch (read) {
                  case ObjectRead.Found<?> _, ObjectRead.Missing<?> _ ->
                      completedFuture(Result.SOUND);
                  case ObjectRead.Damaged<?> _, ObjectRead.Unavailable<?> _ -> fetch(id);
                });
  }

  private boolean mayBeDropped(boolean isRecent) {
    return places.plan.dropLocalCopies() && !isRecent;
  }

  /** A node that came with an empty disk must not assume that its peers have uploaded all. */
  private CompletableFuture<Result> fetchUnlessStored(ObjectId id) {
    return places
        .askEachStore(store -> store.probe(id))
        .thenCompose(
            answers -> {
              if (answers.stream().anyMatch(ObjectRead.Found.class::isInstance)) {
                return completedFuture(Result.SOUND);
              }
              return answers.stream().allMatch(ObjectRead.Unavailable.class::isInstance)
                  ? completedFuture(Result.BLOCKED)
                  : fetch(id);
            });
  }

  private CompletableFuture<Result> fetch(ObjectId id) {
    return places.world.hasRoomFor().test(id.size())
        ? download.apply(id).thenApply(fetched -> fetched ? Result.CHANGED : Result.FAILED)
        : completedFuture(Result.FAILED);
  }
}
