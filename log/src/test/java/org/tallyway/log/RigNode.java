package org.tallyway.log;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallyway.archive.Archive;
import org.tallyway.archive.Salvage;
import org.tallyway.archive.counts.Borrowing;
import org.tallyway.archive.window.Packer;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Origin;
import org.tallyway.log.book.PayoutRules;
import org.tallyway.log.ids.IdWorld;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.state.Operator;
import org.tallyway.log.store.Bookkeeper;
import org.tallyway.log.store.LaneStore;
import org.tallyway.log.windows.RebootProof;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.replication.Replica;
import org.tallyway.replication.Replication;
import org.tallyway.replication.StateMachine;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryFolders;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.testkit.SimulatedNetwork;
import org.tallyway.testkit.replication.MemoryGroup;

/** One simulated log node, whose disk outlives a crash. */
final class RigNode {
  static final Duration MAX_PAYOUT_AGE = Duration.ofSeconds(60);

  static final Instant FOUNDED = Instant.parse("2027-01-01T00:00:00Z");

  /** So few that look-ups often have to go back to the stored index. */
  static final int RECENT_IDS = 4;

  final String name;
  final int lane;
  Operator operator;
  final Metrics metrics = new Metrics();
  boolean reachesBoard = true;
  boolean reachesWatch;
  boolean diskLow;
  boolean idsDamaged;
  boolean archiveIndexDamaged;
  boolean damageRecurs;
  boolean idsUnopenable;
  boolean archiveIndexUnopenable;
  Duration maxPayoutAge = MAX_PAYOUT_AGE;
  Duration wallClockError = Duration.ZERO;
  long accountLimit = Long.MAX_VALUE;
  Function<Archive, Bookkeeper> bookkeeper = Bookkeeper::of;
  List<Borrowing.Lender> lenders = List.of();
  SimulatedLoop loop;
  SimulatedLoop writers;
  SimulatedLoop queries;

  /** Whether all reads but those for cash-outs' repeats wait for {@link #queries}. */
  boolean readersBusy;

  /** How long each of those reads takes, one after another. */
  Duration readTime = Duration.ZERO;

  /** How long each read for the feed, a list or a caller's look-up takes. */
  Duration queryTime = Duration.ZERO;

  /** How long it takes to learn from its quorum that it is current. */
  Duration quorumTime = Duration.ZERO;

  long reads;
  private long readersFreeAt;

  LogCore core;
  private final Rig rig;
  final MemoryGroup group;
  private final SimulatedNetwork network;
  MemoryDirectory files = new MemoryDirectory();
  MemoryDirectory journal = new MemoryDirectory();
  MemoryDirectory prints = new MemoryDirectory();
  long objectTileBytes = Packer.LEAST_TILE_BYTES;
  final LocalFolder folder = LocalFolder.withoutSyncs(MemoryFolders.create());
  StoredObjects objects = StoredObjects.localOnly(folder);
  MemoryKeyValue archiveIndex = new MemoryKeyValue();
  MemoryKeyValue ids = new MemoryKeyValue();

  /** Where the next process starts, if the machine has a declared identity. */
  Optional<RebootProof.Start> start = Optional.empty();

  Optional<RebootProof.Held> tenureHeld = Optional.empty();

  RigNode(Rig rig, MemoryGroup group, String name, int lane, Operator operator) {
    this(rig, group, rig.network, name, lane, operator);
  }

  private RigNode(
      Rig rig,
      MemoryGroup group,
      SimulatedNetwork network,
      String name,
      int lane,
      Operator operator) {
    this.network = network;
    reachesWatch = network.equals(rig.network);
    this.rig = rig;
    this.group = group;
    this.name = name;
    this.lane = lane;
    this.operator = operator;
    loop = rig.clock.newLoop();
    writers = rig.clock.newLoop();
    queries = rig.clock.newLoop();
    core = boot();
  }

  /** Loses a random part of what was not synced. */
  void crash() {
    files = files.afterCrash(rig.random);
    journal = journal.afterCrash(rig.random);
    prints = prints.afterCrash();
    archiveIndex = archiveIndex.afterCrash(rig.random);
    ids = ids.afterCrash(rig.random);
    loop.crash();
    writers.crash();
    queries.crash();
    network.detach(name);
    core.close();
  }

  /** Has a crashed node lose what its machine kept in memory, too. */
  void reboot() {
    group.reboot(name);
    start =
        start.map(
            last -> new RebootProof.Start(last.machine(), last.place(), Hash.random(rig.random)));
  }

  void restart() {
    loop = rig.clock.newLoop();
    writers = rig.clock.newLoop();
    queries = rig.clock.newLoop();
    core = boot();
  }

  /** Starts a node that knows of this one's lane, and has not been added to it. */
  RigNode startOutsider() {
    group.keepOut("outsider");
    return new RigNode(rig, group, "outsider", lane, operator);
  }

  /** Starts a copy of this node's whole lane as it is now, which can reach only the board. */
  List<RigNode> startCopyOfLane() {
    MemoryGroup copy = group.copy(rig.clock.newLoop());
    var apart = new SimulatedNetwork(rig.clock, rig.random);
    return Rig.names(lane).stream()
        .map(each -> new RigNode(rig, copy, apart, each, lane, operator))
        .toList();
  }

  /** The archive as of its last save, as a watch might hold it. */
  Archive copyOfArchive() {
    return Archive.open(lane, files.copy(), archiveIndex.copy(), Runnable::run);
  }

  /** Asks for receipts, with the priority that a request of this length has. */
  void decide(List<Decision> decisions, Consumer<List<DecisionResult>> done) {
    Urgency urgency = Priority.ofList(decisions.size()).urgency();
    core.payouts().front().decide(loop, Origin.OPERATOR, decisions, urgency, done);
  }

  void lead() {
    group.elect(name);
  }

  void leaveLaneWithoutLeader() {
    group.depose();
  }

  void persist() {
    core.lane().machine().ifPresent(machine -> rig.clock.await(machine.persist()));
  }

  private Replication seat() {
    return new Replication() {
      @Override
      public <R> Replica<R> open(StateMachine.Factory<R> machines, Replica.Listener listener) {
        Replica<R> replica =
            Tampering.<Replica<R>, byte[]>with(
                Replica.class,
                group.seat(name, Path.of(name)).open(machines, listener),
                "submit",
                command -> rig.commands.apply(command));
        return Tampering.<Replica<R>, List<byte[]>>with(
            Replica.class,
            Tampering.<Replica<R>, CompletableFuture<Boolean>>after(
                Replica.class, replica, "awaitCurrent", RigNode.this::afterQuorumTime),
            "submitInOrder",
            all -> all.stream().map(rig.commands).toList());
      }
    };
  }

  private CompletableFuture<Boolean> afterQuorumTime(CompletableFuture<Boolean> current) {
    return quorumTime.isZero()
        ? current
        : current.thenApplyAsync(same -> same, task -> loop.schedule(quorumTime, task));
  }

  /** RocksDB refuses every write once a compaction has met damage. */
  private static Batch unless(boolean damaged, Batch write) {
    if (damaged) {
      throw new DamagedException("a compaction met a bad block");
    }
    return write;
  }

  private KeyValue mendable(KeyValue store, Runnable mend) {
    return Tampering.before(
        KeyValue.class,
        store,
        "setDamageAside",
        _ -> {
          if (!damageRecurs) {
            mend.run();
          }
        });
  }

  private KeyValue openIds() {
    if (idsUnopenable) {
      throw new DamagedException("its manifest fails a checksum");
    }
    return Tampering.<KeyValue, Batch>with(
        KeyValue.class,
        mendable(ids, () -> idsDamaged = false),
        "write",
        write -> rig.indexWrites.apply(unless(idsDamaged, write)));
  }

  private final class IdIndexPlace implements Salvage.IndexPlace {
    @Override
    public KeyValue open() {
      return openIds();
    }

    @Override
    public void clear() {
      ids = new MemoryKeyValue();
      idsUnopenable = false;
    }
  }

  private final class ArchiveIndex implements Salvage.IndexPlace {
    @Override
    public KeyValue open() {
      if (archiveIndexUnopenable) {
        throw new DamagedException("its manifest fails a checksum");
      }
      return Tampering.<KeyValue, Batch>with(
          KeyValue.class,
          mendable(archiveIndex, () -> archiveIndexDamaged = false),
          "write",
          write -> unless(archiveIndexDamaged, write));
    }

    @Override
    public void clear() {
      archiveIndex = new MemoryKeyValue();
      archiveIndexUnopenable = false;
    }
  }

  private void read(Runnable task) {
    reads++;
    if (readTime.isZero()) {
      (readersBusy ? queries : loop).execute(task);
    } else {
      readersFreeAt = Math.max(readersFreeAt, loop.nanoTime()) + readTime.toNanos();
      loop.schedule(Duration.ofNanos(readersFreeAt - loop.nanoTime()), task);
    }
  }

  private void query(Runnable task) {
    if (queryTime.isZero()) {
      queries.execute(task);
    } else {
      queries.schedule(queryTime, task);
    }
  }

  private LogCore boot() {
    objects = new StoredObjects(folder, loop, loop);
    return new LogCore(
        new LogCore.World(
            name,
            lane,
            operator,
            new LogCore.Threads(
                new WeighedLoop(loop, rig.replicaLoopBytes), loop, loop, loop, loop, loop),
            network.attach(name, Role.LOG),
            number -> rig.listed.apply(number),
            seat(),
            _ ->
                new LaneStore(
                    new IdIndexPlace(),
                    new IdWorld(lane, rig.idSizes, prints, objects, writers),
                    journal,
                    sealers ->
                        Salvage.open(lane, files, new ArchiveIndex(), sealers)
                            .keepHistoryIn(objects, writers, objectTileBytes),
                    bookkeeper,
                    new LaneStore.Writers(writers, writers, writers, writers, writers)),
            rig.recentIds,
            rig.board.client(name, loop, () -> reachesBoard),
            () -> diskLow,
            accountLimit,
            () -> lenders,
            () -> List.of(rig.watch.seenBy(this)),
            rig.random,
            new RebootProof(start, tenureHeld, held -> tenureHeld = Optional.of(held)),
            new PayoutWorld(
                operator,
                new PayoutRules(
                    () -> FOUNDED.plus(wallClockError).plusNanos(rig.clock.nanoTime()),
                    PayoutRules.USUAL_FIRST_TRY,
                    maxPayoutAge),
                rig.gateway.forNode(),
                loop,
                loop,
                this::read,
                loop,
                this::query,
                10_000),
            metrics));
  }
}
