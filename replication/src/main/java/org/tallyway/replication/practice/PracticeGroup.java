package org.tallyway.replication.practice;

import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import org.tallyway.replication.GroupMarker;
import org.tallyway.replication.Replica;
import org.tallyway.replication.StateMachine;
import org.tallyway.replication.engine.RaftReplication;
import org.tallyway.replication.world.Disk;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.Tuning;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.Workers;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;

/**
 * A leader and a follower in this process, joined by TLS on a loopback port of their own. A node
 * thus runs both sides' code before it has to, and no other node sees any of it.
 */
public final class PracticeGroup<R> implements AutoCloseable {
  /** With fewer processors the compiler cannot finish in time, and the start is only delayed. */
  public static final boolean PAYS = Runtime.getRuntime().availableProcessors() >= 4;

  private static final List<String> NAMES = List.of(Seat.PRACTICE + "a", Seat.PRACTICE + "b");
  private static final Tuning TUNING =
      new Tuning(
          Duration.ofMillis(600), 4 << 20, 1, 1 << 20, 0, 4 << 20, Duration.ofSeconds(1), 1 << 20);

  /** The real replica's syncs should not queue behind these. */
  private static final class Unsynced implements Disk {
    @Override
    public boolean syncsQuickly() {
      return true;
    }

    @Override
    public void sync(FileChannel file) {}

    @Override
    public void syncDirectory(Path directory) {}

    @Override
    public Runnable lock(Path dataDir) {
      return () -> {};
    }

    @Override
    public ByteBuffer lastingMemory(String node, Path dataDir, int bytes) {
      return ByteBuffer.allocateDirect(bytes);
    }
  }

  private final Path root;
  private final EventLoops loops = new EventLoops();
  private final Loop loop = loops.newLoop("practice-raft");
  private final Workers files = new Workers("practice-files", 1);
  private final List<Replica<R>> replicas = new ArrayList<>();

  /**
   * @param machines is given the group's loop, and a thread for work on files
   */
  public PracticeGroup(
      NodeContext context, BiFunction<Loop, Executor, StateMachine.Factory<R>> machines) {
    root = context.config().dataDir().resolve("practice");
    deleteFiles();
    Rpc rpc = context.rpcToItself(loop);
    for (String name : NAMES) {
      var seat = new Seat(name, context.config().role(), () -> NAMES, root.resolve(name));
      GroupMarker.write(seat.dataDir());
      var world =
          new World(
              loop,
              loop,
              files,
              files,
              files,
              new Alias(rpc, context.config().name(), name, seat.others().getFirst()),
              new Unsynced(),
              new SplittableRandom(),
              new Metrics(),
              TUNING);
      replicas.add(
          new RaftReplication(seat, world, _ -> {})
              .open(machines.apply(loop, files), Replica.Listener.NONE));
    }
  }

  /** Completes, on the group's loop, once the command is applied or has been turned away. */
  public CompletableFuture<?> submit(byte[] command) {
    return CompletableFuture.supplyAsync(() -> leaderOrAny().submit(command), loop)
        .thenCompose(outcome -> outcome);
  }

  /** Any thread. */
  public boolean hasLeader() {
    return leaderOrAny().leading();
  }

  /** Blocks, so not on a loop. */
  @Override
  public void close() {
    // The follower goes first, so that the leader has nobody to hand over to.
    Replica<R> leader = leaderOrAny();
    replicas.stream().filter(replica -> !replica.equals(leader)).forEach(r -> r.stop().join());
    leader.stop().join();
    files.close();
    loops.close();
    deleteFiles();
  }

  private Replica<R> leaderOrAny() {
    return replicas.getFirst().leading() ? replicas.getFirst() : replicas.getLast();
  }

  private void deleteFiles() {
    FileWork.orHalt("delete " + root, () -> FileTrees.delete(root));
  }
}
