package org.tallyway.log.recovery;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.archive.serve.HistoryApi;
import org.tallyway.log.store.LaneStore;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.Rpc;

/**
 * What a lane's recovery works with.
 *
 * @param loop the replica's
 * @param disk may wait for the disk
 * @param peers the names of the lane's other voters
 * @param watches the watches that hold this lane
 */
public record Helpers(
    Loop loop,
    Executor disk,
    Rpc rpc,
    Supplier<List<String>> peers,
    Supplier<List<HistoryApi>> watches) {
  /** Does {@link LaneStore#read} off the loop, and completes on it. */
  <T> CompletableFuture<Optional<T>> read(LaneStore store, Supplier<T> reader) {
    var result = new CompletableFuture<Optional<T>>();
    disk.execute(
        () -> {
          ColdRead.OWN.run(
              () -> store.read(reader), disk, found -> loop.execute(() -> result.complete(found)));
        });
    return result;
  }

  /** Completes on the loop once all that the store was given can be read. Call it on the loop. */
  CompletableFuture<Void> whenWritten(LaneStore store) {
    var written = new CompletableFuture<Void>();
    store.whenWritten(() -> loop.execute(() -> written.complete(null)));
    return written;
  }
}
