package org.tallyway.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;

/** Keeps a sound copy of each object in one store. */
final class StoreDuty implements Duty {
  private static final ObjectId NEVER_STORED = ObjectId.of("labels/none", new byte[1]);

  private final Places places;
  private final Places.Store store;
  private final UploadTurn turn;
  private volatile Optional<String> refusal = Optional.empty();

  StoreDuty(Places places, Places.Store store, UploadTurn turn) {
    this.turn = turn;
    this.places = places;
    this.store = store;
  }

  /** Why the last upload failed, or which object the store could not read since. */
  Optional<String> refusal() {
    return refusal;
  }

  @Override
  public CompletableFuture<Result> place(ObjectId id, boolean isRecent) {
    return store
        .probe(id)
        .thenCompose(
            read -> {
              if (read instanceof ObjectRead.Found) {
                turn.noteFound(id, isRecent);
              }
              return read instanceof ObjectRead.Missing && !turn.isDue(id)
                  ? completedFuture(Result.BLOCKED)
                  : uploadUnlessSound(id, read);
            });
  }

  /** No other replica may have noticed a loss, so this one mends it at once. */
  @Override
  public CompletableFuture<Result> revisit(ObjectId id, boolean isRecent) {
    return store.probe(id).thenCompose(read -> uploadUnlessSound(id, read));
  }

  @Override
  public CompletableFuture<Result> verify(ObjectId id) {
    return places.verifyGently(store, id).thenCompose(read -> uploadUnlessSound(id, read));
  }

  private CompletableFuture<Result> uploadUnlessSound(ObjectId id, ObjectRead<?> stored) {
    return switch (stored) {
      case ObjectRead.Found<?> _ -> completedFuture(Result.SOUND);
      case ObjectRead.Unavailable<?>(var reason) -> passUnlessDown(id, reason);
      case ObjectRead.Missing<?> _, ObjectRead.Damaged<?> _ -> upload(id);
    };
  }

  /** A store can fail for ever on one object, which must not keep the others from being checked. */
  private CompletableFuture<Result> passUnlessDown(ObjectId id, String reason) {
    return store
        .probe(NEVER_STORED)
        .thenApply(
            other -> {
              if (other instanceof ObjectRead.Unavailable) {
                return Result.BLOCKED;
              }
              refusal = Optional.of("it cannot read " + id.key() + ": " + reason);
              return Result.FAILED;
            });
  }

  /** Only checked bytes are sent, for they may replace a sound copy that a peer has just sent. */
  private CompletableFuture<Result> upload(ObjectId id) {
    return places
        .verifyLocal(id)
        .thenCompose(
            own ->
                own instanceof ObjectRead.Found
                    ? send(id, places.world.local().file(id))
                    : relay(id));
  }

  private CompletableFuture<Result> relay(ObjectId id) {
    if (!places.world.hasRoomFor().test(id.size())) {
      return completedFuture(Result.FAILED);
    }
    return places
        .download(id)
        .thenCompose(
            copy ->
                copy.map(
                        file ->
                            send(id, file.path())
                                .whenCompleteAsync((_, _) -> file.close(), places.world.workers()))
                    .orElseGet(() -> completedFuture(Result.FAILED)));
  }

  private CompletableFuture<Result> send(ObjectId id, Path file) {
    return store
        .put(id, file)
        .thenCompose(failure -> failure.isPresent() ? completedFuture(failure) : confirm(id))
        .thenApply(
            failure -> {
              refusal = failure;
              return failure.isPresent() ? Result.FAILED : Result.CHANGED;
            });
  }

  private CompletableFuture<Optional<String>> confirm(ObjectId id) {
    return store
        .probe(id)
        .thenApply(
            read ->
                read instanceof ObjectRead.Found
                    ? Optional.empty()
                    : Optional.of("it confirmed an upload, and does not give the object back"));
  }
}
