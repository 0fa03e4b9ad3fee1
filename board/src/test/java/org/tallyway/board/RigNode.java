package org.tallyway.board;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.assembly.Assembly;
import org.tallyway.board.assembly.Ordering;
import org.tallyway.board.assembly.chain.Storage;
import org.tallyway.board.state.BoardStore;
import org.tallyway.replication.GroupMarker;
import org.tallyway.replication.machine.StateDirectories;
import org.tallyway.replication.model.Progress;
import org.tallyway.replication.world.Disk;
import org.tallyway.replication.world.Tuning;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.testkit.MemoryDisk;
import org.tallyway.testkit.SimulatedLoop;

/** One machine of a {@link BoardRig}, whose disk outlives its processes. */
public final class RigNode implements Storage, Disk {

  public final int party;

  /** Stands between the next process and the network. */
  public UnaryOperator<Rpc> transport = UnaryOperator.identity();

  /** How the next process orders blocks. */
  public Ordering.Factory ordering = Assembly::open;

  /** Each sync of the journal takes from half of this to all of it. */
  public Duration syncTime = Duration.ZERO;

  private final BoardRig rig;
  private final String name;
  private final Path dataDir;
  private final MemoryDisk disk;
  private final Map<String, ByteBuffer> memories = new HashMap<>();
  private Metrics metrics = new Metrics();
  private SimulatedLoop loop;
  private @Nullable BoardCore core;
  private @Nullable KeyValue state;

  RigNode(BoardRig rig, int party, Path root, MemoryDisk.Contents contents) {
    this.rig = rig;
    this.party = party;
    name = BoardRig.NAMES.get(party);
    dataDir = root.resolve(name);
    disk = new MemoryDisk(contents);
    loop = rig.clock.newLoop();
    GroupMarker.write(dataDir);
  }

  /** A transport on which these methods are not served. */
  public static Rpc without(Rpc rpc, String... methods) {
    return replacing(
        rpc,
        (method, loop, handler) -> {
          if (!List.of(methods).contains(method.name())) {
            rpc.serve(method, loop, handler);
          }
        });
  }

  /** A transport on which these methods are declined while the condition holds. */
  public static Rpc deafTo(Rpc rpc, BooleanSupplier now, String... methods) {
    return replacing(
        rpc,
        (method, loop, handler) ->
            rpc.serve(
                method,
                loop,
                request -> {
                  if (now.getAsBoolean() && List.of(methods).contains(method.name())) {
                    request.decline("not now");
                  } else {
                    handler.accept(request);
                  }
                }));
  }

  /** A transport on which a message of this method may be followed, 10 ms later, by another. */
  public static Rpc addingTo(Rpc rpc, RpcMethod method, Function<byte[], Optional<byte[]>> extra) {
    return calling(
        rpc,
        (peer, loop) ->
            (_, called, arguments) -> {
              if (called.getName().equals("send") && arguments[0].equals(method)) {
                extra
                    .apply((byte[]) arguments[1])
                    .ifPresent(
                        body ->
                            loop.schedule(Duration.ofMillis(10), () -> peer.send(method, body)));
              }
              return called.invoke(peer, arguments);
            });
  }

  /** A transport on which calls of this method go nowhere. */
  public static Rpc neverCalling(Rpc rpc, String method) {
    return calling(
        rpc,
        (peer, _) ->
            (_, called, arguments) ->
                called.getName().equals("call") && ((RpcMethod) arguments[0]).name().equals(method)
                    ? null
                    : called.invoke(peer, arguments));
  }

  private static Rpc calling(Rpc rpc, BiFunction<RpcPeer, Loop, InvocationHandler> through) {
    return new Rpc() {
      @Override
      public void serve(RpcMethod served, Loop loop, Consumer<RpcRequest> handler) {
        rpc.serve(served, loop, handler);
      }

      @Override
      public RpcPeer connect(String node, Loop loop) {
        return (RpcPeer)
            Proxy.newProxyInstance(
                RpcPeer.class.getClassLoader(),
                new Class<?>[] {RpcPeer.class},
                through.apply(rpc.connect(node, loop), loop));
      }
    };
  }

  private interface Serving {
    void serve(RpcMethod method, Loop loop, Consumer<RpcRequest> handler);
  }

  private static Rpc replacing(Rpc rpc, Serving serving) {
    return new Rpc() {
      @Override
      public void serve(RpcMethod method, Loop loop, Consumer<RpcRequest> handler) {
        serving.serve(method, loop, handler);
      }

      @Override
      public RpcPeer connect(String node, Loop loop) {
        return rpc.connect(node, loop);
      }
    };
  }

  public void start() {
    loop = rig.clock.newLoop();
    metrics = new Metrics();
    Rpc rpc = transport.apply(rig.network.attach(name, Role.BOARD));
    core =
        new BoardCore(
            new BoardCore.World(
                () -> rig.trust,
                rig.cast.parties.get(party),
                loop,
                loop,
                rig.cast.random,
                ordering,
                rpc,
                dataDir,
                this,
                worker -> worker.equals("journal") ? journalOn(loop) : loop,
                metrics,
                1 << 20,
                Tuning.DEFAULT.electionTimeout()));
  }

  private Executor journalOn(Loop own) {
    long[] freeAt = {own.nanoTime()};
    return task -> {
      if (syncTime.isZero() && freeAt[0] <= own.nanoTime()) {
        own.execute(task);
        return;
      }
      long nanos = syncTime.toNanos();
      freeAt[0] =
          Math.max(freeAt[0], own.nanoTime()) + rig.cast.random.nextLong(nanos / 2, nanos + 1);
      own.schedule(Duration.ofNanos(freeAt[0] - own.nanoTime()), task);
    };
  }

  /** Cuts the power, which loses the restart mark too. */
  public void kill() {
    memories.clear();
    killProcess();
  }

  /** Ends the process, and loses some of what it had not synced. */
  public void killProcess() {
    loop.crash();
    disk.crash(rig.cast.random);
    rig.network.detach(name);
    core = null;
  }

  /** Runs a copy of the node on another machine, and then returns to this one as it was. */
  public void runElsewhere(Duration time) {
    Map<String, ByteBuffer> own = Map.copyOf(memories);
    memories.clear();
    start();
    rig.clock.runFor(time);
    kill();
    memories.putAll(own);
  }

  public void emptyDisk() {
    FileWork.orHalt("empty a disk", () -> FileTrees.delete(dataDir));
  }

  public Path dataDir() {
    return dataDir;
  }

  public CompletableFuture<Void> handOver() {
    return CompletableFuture.supplyAsync(core().replica()::handOver, loop)
        .thenCompose(done -> done);
  }

  /** Asks again until the node knows who is absent, as the command does. */
  public void recoverByForce() {
    if (core().replica().administration().orElseThrow().recover(true).stage()
        == Progress.Stage.WAITING) {
      loop.schedule(Duration.ofMillis(200), this::recoverByForce);
    }
  }

  public boolean leads() {
    return core != null && core.replica().leading();
  }

  public BoardCore core() {
    return requireNonNull(core);
  }

  public SimulatedLoop loop() {
    return loop;
  }

  public Metrics metrics() {
    return metrics;
  }

  public KeyValue state() {
    return requireNonNull(state);
  }

  public BoardStore store() {
    return new BoardStore(state(), rig.cast.genesis);
  }

  @Override
  public KeyValue open(Path directory) {
    KeyValue opened = disk.keyValue(directory);
    if (directory.equals(new StateDirectories(dataDir).live())) {
      state = opened;
    }
    return opened;
  }

  @Override
  public void export(KeyValue store, Path directory) {
    store.checkpoint(directory);
  }

  @Override
  public Directory files(Path directory) {
    return disk.directory(directory);
  }

  @Override
  public Disk disk() {
    return this;
  }

  @Override
  public void sync(FileChannel file) {}

  @Override
  public void syncDirectory(Path directory) {}

  @Override
  public ByteBuffer lastingMemory(String node, Path directory, int bytes) {
    return memories.computeIfAbsent(node, _ -> ByteBuffer.allocate(bytes));
  }

  @Override
  public Runnable lock(Path directory) {
    return () -> {};
  }

  @Override
  public boolean syncsQuickly() {
    return false;
  }
}
