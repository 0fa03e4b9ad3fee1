package org.tallyway.replication.practice;

import static java.util.Comparator.comparing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import org.tallyway.replication.GroupMarker;
import org.tallyway.replication.Replica;
import org.tallyway.replication.Replication;
import org.tallyway.replication.StateMachine;
import org.tallyway.replication.engine.RaftReplication;
import org.tallyway.replication.world.Disk;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.Tuning;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.Standby;
import org.tallyway.runtime.Workers;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.store.FileTrees;

/**
 * A leader and a follower in this process, joined by TLS on a loopback port of their own. A node
 * thus runs both sides' code before it has to, and no other node sees any of it.
 */
public final class PracticePair implements AutoCloseable {
  public static final List<String> NAMES = List.of(Seat.PRACTICE + "a", Seat.PRACTICE + "b");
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

  /** What one of the two is handed. */
  public record Member(String name, Path dataDir, Loop loop, Rpc rpc, Replication replication) {}

  private final Path root;
  private final EventLoops loops = new EventLoops();
  private final List<Workers> workers = new ArrayList<>();
  private final List<Replica<?>> replicas = new ArrayList<>();
  private final List<Member> members;

  public PracticePair(NodeContext context) {
    root = context.config().dataDir().resolve("practice");
    deleteFiles();
    Rpc rpc = context.rpcToItself(newLoop("peers"));
    members = NAMES.stream().map(name -> member(context, rpc, name)).toList();
  }

  public List<Member> members() {
    return members;
  }

  /** It ends with the pair. */
  public Loop newLoop(String name) {
    return loops.newLoop(Standby.THREADS + name);
  }

  /** They end with the pair. */
  public Executor newWorkers(String name, int threads) {
    workers.add(new Workers(Standby.THREADS + name, threads));
    return workers.getLast();
  }

  private Member member(NodeContext context, Rpc shared, String name) {
    var seat = new Seat(name, context.config().role(), () -> NAMES, root.resolve(name));
    GroupMarker.write(seat.dataDir());
    Loop loop = newLoop("raft");
    Executor files = newWorkers("files", 1);
    Rpc rpc = new Alias(shared, context.config().name(), name, seat.others().getFirst());
    var world =
        new World(
            loop,
            loop,
            files,
            files,
            files,
            rpc,
            new Unsynced(),
            new SplittableRandom(),
            new Metrics(),
            TUNING);
    var raft = new RaftReplication(seat, world, _ -> {});
    var replication =
        new Replication() {
          @Override
          public <R> Replica<R> open(StateMachine.Factory<R> machines, Replica.Listener listener) {
            Replica<R> opened = raft.open(machines, listener);
            replicas.add(opened);
            return opened;
          }
        };
    return new Member(name, seat.dataDir(), loop, rpc, replication);
  }

  /** Blocks, so not on a loop. */
  @Override
  public void close() {
    // The follower goes first, so that the leader has nobody to hand over to.
    try {
      replicas.stream().sorted(comparing(Replica::leading)).toList().forEach(Replica::close);
    } finally {
      workers.forEach(Workers::close);
      loops.close();
      deleteFiles();
    }
  }

  private void deleteFiles() {
    try {
      FileTrees.delete(root);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
