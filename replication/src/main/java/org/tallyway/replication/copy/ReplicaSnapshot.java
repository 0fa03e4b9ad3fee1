package org.tallyway.replication.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.machine.Applier;
import org.tallyway.replication.machine.StateDirectories;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.store.BackupSnapshot;

/**
 * Gathers a running replica's files as a power cut could have left them. The note of the log's end
 * and the state are taken first, and the log once it is durable beyond both.
 */
public record ReplicaSnapshot(Seat seat, World world, GroupLog log, Applier<?> applier)
    implements BackupSnapshot.Maker {
  @Override
  public CompletableFuture<Boolean> make(Path target) {
    Path state = new StateDirectories(target).live();
    try {
      Files.createDirectory(state);
      Files.copy(seat.dataDir().resolve(GroupLog.END_FILE), target.resolve(GroupLog.END_FILE));
    } catch (IOException failure) {
      return CompletableFuture.failedFuture(failure);
    }
    return CompletableFuture.supplyAsync(log::beginCopy, world.loop())
        .thenComposeAsync(
            copy ->
                export(state)
                    .thenCompose(
                        exported ->
                            exported
                                ? copy.into(target.resolve(GroupLog.DIRECTORY)).thenApply(_ -> true)
                                : completedFuture(false))
                    .whenCompleteAsync((_, _) -> copy.end(), world.loop()),
            world.loop());
  }

  private CompletableFuture<Boolean> export(Path state) {
    var done = new CompletableFuture<Boolean>();
    applier.export(state, 0, worked -> log.afterSync(() -> done.complete(worked)));
    return done;
  }
}
