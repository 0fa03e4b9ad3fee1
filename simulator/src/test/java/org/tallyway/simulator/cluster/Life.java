package org.tallyway.simulator.cluster;

import com.fasterxml.jackson.core.JsonGenerator;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.board.marks.RosterMarks;
import org.tallyway.objects.HttpPeer;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.replication.Replica;
import org.tallyway.replication.Replication;
import org.tallyway.replication.StateMachine;
import org.tallyway.replication.engine.RaftReplication;
import org.tallyway.replication.rig.Worlds;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.testkit.MemoryDisk;
import org.tallyway.testkit.SimulatedLoop;

/** One run of one node's process: what a real node's shell would give its core. */
final class Life {
  private static final long QUICK_NANOS = Duration.ofMillis(1).toNanos();

  final Cluster cluster;
  final Deployment deployment;
  final Host host;
  final Path dataDir;
  final MemoryDisk disk;
  final SplittableRandom random;
  final Rpc rpc;
  final Metrics metrics = new Metrics();
  final Platform platform;
  final Sizes sizes;
  final Loop loop;

  /** The thread that copies the replicated state between peers. */
  final SimulatedLoop mover;

  private final List<SimulatedLoop> loops = new ArrayList<>();
  private final long originNanos;
  private @Nullable Replica<?> replica;

  Life(Cluster cluster, Host host, Path dataDir) {
    this.dataDir = dataDir;
    platform = cluster.taps.platform(host);
    sizes = cluster.taps.sizes();
    disk = new MemoryDisk(cluster.contents, platform::read);
    this.cluster = cluster;
    this.host = host;
    deployment = cluster.deployment;
    random = cluster.dice.random().split();
    originNanos = random.nextLong() >> 8;
    rpc = cluster.taps.rpc(host.name(), cluster.network.attach(host.name(), host.node().role()));
    loop = newLoop();
    mover = newThread();
  }

  void start() {
    cluster.http.close(host.name());
    loop.execute(
        () -> {
          switch (host.node().role()) {
            case BOARD -> Shells.board(this);
            case LOG -> Shells.log(this);
            case LEDGER -> Shells.ledger(this);
            case GATEWAY -> Shells.gateway(this);
            case WATCH -> Shells.watch(this);
            case BANK -> Shells.bank(this);
          }
        });
  }

  void crash() {
    platform.crashed();
    loops.forEach(SimulatedLoop::crash);
    disk.crash(random);
  }

  List<SimulatedLoop> loops() {
    return loops;
  }

  Optional<Replica<?>> replica() {
    return Optional.ofNullable(replica);
  }

  /** For a role whose replica is not Raft's. */
  void follow(Replica<?> own) {
    replica = own;
  }

  void onReplica(Consumer<Replica<?>> action) {
    loop.execute(() -> replica().ifPresent(action));
  }

  Loop newLoop() {
    return platform.loop(newThread());
  }

  private SimulatedLoop newThread() {
    SimulatedLoop made = cluster.clock.newLoop();
    made.setOrigin(originNanos);
    loops.add(made);
    return made;
  }

  /** A thread that computes. */
  Executor newWorker() {
    return platform.worker(newLoop(), () -> random.nextLong(QUICK_NANOS));
  }

  /** A thread that waits for the disk. */
  Executor newWriter() {
    return Worlds.worker(newLoop(), () -> random.nextLong(host.syncTime().toNanos()));
  }

  /** The thread that syncs the Raft log or the board's journal. */
  Executor newLogWriter() {
    return Worlds.worker(
        newLoop(),
        () -> random.nextLong(host.syncTime().toNanos()) + host.logSyncDelay().toNanos());
  }

  HttpClient http(Loop on) {
    return cluster.http(host.name(), on);
  }

  /** For a log node or a watch, once. */
  StoredObjects openObjects() {
    Loop on = newLoop();
    return new StoredObjects(
        new StoredObjects.World(
            host.name(),
            host.node().role(),
            LocalFolder.withoutSyncs(dataDir.resolve(LocalFolder.NAME)),
            on,
            newWorker(),
            cluster::store,
            Optional.of(HttpPeer.allOf(host.node(), host::heard, http(on))),
            _ -> !host.diskLow(),
            StoredObjects.USUAL_STORE_CHECK_BYTES_PER_SECOND,
            metrics));
  }

  Routes listen(BooleanSupplier ready) {
    return listen(ready, List::of);
  }

  Routes listen(BooleanSupplier ready, Supplier<List<String>> concerns) {
    Json.Fields health =
        out -> {
          out.writeBooleanField("leader", host.leads());
          if (replica != null) {
            replica.standing().writeFields(out);
          }
          Json.writeList(out, "concerns", concerns.get(), JsonGenerator::writeString);
        };
    Routes routes =
        platform.listen(cluster.http.listen(host.name(), loop), loop, this::newLoop, metrics);
    routes.get(
        "/health",
        Routes.Access.PUBLIC,
        call -> call.respond(Response.json(ready.getAsBoolean() ? 200 : 503, Json.object(health))));
    return routes;
  }

  /** The real Raft engine. */
  Replication replication() {
    Node node = host.node();
    List<String> group = deployment.names(node.role(), node.group());
    var raft =
        new RaftReplication(
            new Seat(node.name(), node.role(), () -> group, dataDir),
            new World(
                loop,
                newLoop(),
                newLogWriter(),
                newWorker(),
                Worlds.worker(mover, () -> random.nextLong(QUICK_NANOS)),
                rpc,
                host.machine,
                random,
                metrics,
                sizes.tuning()),
            _ -> {},
            new RosterMarks(
                loop,
                rpc,
                () -> host.heard().nodes(Role.BOARD).stream().map(Node::name).toList(),
                node.role(),
                node.group()));
    return new Replication() {
      @Override
      public <R> Replica<R> open(StateMachine.Factory<R> machines, Replica.Listener listener) {
        Replica<R> opened = raft.open(machines, listener);
        replica = replica == null ? opened : replica;
        return opened;
      }
    };
  }
}
