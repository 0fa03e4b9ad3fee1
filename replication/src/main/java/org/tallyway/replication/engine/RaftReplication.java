package org.tallyway.replication.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.replication.CopyCheck;
import org.tallyway.replication.GroupMarker;
import org.tallyway.replication.Replica;
import org.tallyway.replication.Replication;
import org.tallyway.replication.StateMachine;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.machine.StateDirectories;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.GroupStanding;
import org.tallyway.runtime.RosterRegister;
import org.tallyway.runtime.store.FileWork;

/** The Raft engine for one seat, in a real or a simulated world. */
public final class RaftReplication implements Replication {
  private final Seat seat;
  private final World world;
  private final CopyCheck check;
  private final RosterRegister register;
  private volatile @Nullable RaftReplica<?> replica;

  public RaftReplication(Seat seat, World world, CopyCheck check) {
    this(seat, world, check, RosterRegister.inMemory());
  }

  public RaftReplication(Seat seat, World world, CopyCheck check, RosterRegister register) {
    this.register = register;
    this.check = check;
    this.seat = seat;
    this.world = world;
  }

  /** Reads the log on the calling thread, and starts the replica in a task on the loop. */
  @Override
  public <R> RaftReplica<R> open(StateMachine.Factory<R> machines, Replica.Listener listener) {
    GroupLog log;
    Runnable unlock;
    CompletableFuture<?> prepared;
    try {
      unlock = world.disk().lock(Files.createDirectories(seat.dataDir()));
      var directories = new StateDirectories(seat.dataDir());
      directories.prepare(world.disk());
      prepared = machines.prepare(directories.live());
      log = GroupLog.recover(seat, world);
    } catch (IOException e) {
      throw new UncheckedIOException("could not read " + seat.dataDir(), e);
    }
    Path marker = GroupMarker.in(seat.dataDir());
    boolean marked = Files.exists(marker);
    var opened = new RaftReplica<>(seat, world, log, machines, check, register, listener);
    world
        .loop()
        .execute(
            () -> {
              log.start();
              if (marked) {
                found(log, marker);
              }
              opened.start(unlock, prepared);
            });
    replica = opened;
    return opened;
  }

  /** The operator's side of the replica, once that is open. */
  public Optional<GroupAdmin> admin() {
    return Optional.ofNullable(replica).map(RaftReplica::admin);
  }

  /** See {@link BackupSnapshot.Maker}. */
  public CompletableFuture<Boolean> snapshot(Path target) {
    RaftReplica<?> open = replica;
    return open == null ? completedFuture(false) : open.snapshots().make(target);
  }

  /** The voters by this node's log, or none if it has no log. */
  public List<String> voters() {
    return Optional.ofNullable(replica).map(RaftReplica::voters).orElse(List.of());
  }

  public GroupStanding standing() {
    return Optional.ofNullable(replica).map(RaftReplica::standing).orElse(GroupStanding.UNKNOWN);
  }

  /** What the operator should know although the replica works. Call it on the loop. */
  public List<String> concerns() {
    Optional<RaftReplica<?>> open = Optional.ofNullable(replica);
    return Stream.concat(open.flatMap(RaftReplica::hindrance).stream(), flaws(open)).toList();
  }

  private static Stream<String> flaws(Optional<RaftReplica<?>> open) {
    return open.flatMap(RaftReplica::flaw).stream()
        .map(
            detail ->
                "Its stored history is damaged (%s). It goes on working, and will copy a peer whose files are sound. Check the disk. If every replica says this, see docs/operating/disasters.md."
                    .formatted(detail));
  }

  /** The marker goes only once the new log is durable, so a crash between them loses neither. */
  private void found(GroupLog log, Path marker) {
    if (log.blank()) {
      log.jumpTo(Anchor.founding(seat.directory().get()));
    }
    log.afterSync(
        () ->
            world
                .keeper()
                .execute(
                    () -> FileWork.orHalt("delete " + marker, () -> Files.deleteIfExists(marker))));
  }
}
