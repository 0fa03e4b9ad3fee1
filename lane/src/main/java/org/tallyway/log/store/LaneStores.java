package org.tallyway.log.store;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Opens a replica's store: at its start, and again whenever its files have been replaced. */
@FunctionalInterface
public interface LaneStores {
  LaneStore open(Path directory);

  /** May begin the work of the next {@link #open}, and completes when that would not wait. */
  default CompletableFuture<?> prepare(Path directory) {
    return CompletableFuture.completedFuture(null);
  }

  /** The same stores, of which one that is prepared is opened on that thread. */
  default LaneStores preparedOn(Executor thread) {
    LaneStores stores = this;
    var begun = new AtomicReference<@Nullable CompletableFuture<LaneStore>>();
    return new LaneStores() {
      @Override
      public CompletableFuture<?> prepare(Path directory) {
        var opening = CompletableFuture.supplyAsync(() -> stores.open(directory), thread);
        begun.set(opening);
        return opening;
      }

      @Override
      public LaneStore open(Path directory) {
        CompletableFuture<LaneStore> opening = begun.getAndSet(null);
        return opening == null ? stores.open(directory) : opening.join();
      }
    };
  }
}
