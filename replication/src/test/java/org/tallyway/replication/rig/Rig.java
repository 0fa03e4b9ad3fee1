package org.tallyway.replication.rig;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.tallyway.replication.GroupMarker;
import org.tallyway.replication.Outcome;
import org.tallyway.replication.engine.GroupAdmin;
import org.tallyway.replication.model.Progress;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.Tuning;
import org.tallyway.runtime.RosterRegister;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.testkit.SimulatedNetwork;

/**
 * A group of real replicas on a simulated clock, network and disk. It fails the test the moment two
 * machines are given different commands for one index.
 */
public final class Rig {
  public static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int COMMAND_BYTES = 200;

  public final SimulatedClock clock = new SimulatedClock();
  public final RandomGenerator random;
  public final SimulatedNetwork network;

  /** The nodes that the trust file lists. */
  public final List<String> listed = new ArrayList<>();

  /** What some nodes' own trust files list instead. */
  public final Map<String, List<String>> listedAt = new HashMap<>();

  /** The running nodes. */
  public final Map<String, Life> lives = new TreeMap<>();

  /** Each number that a submitter was told is applied, by its index. */
  public final NavigableMap<Long, Long> confirmed = new TreeMap<>();

  /** The role of each life that starts. Only a board names no eras, and only a ledger digests. */
  public Role role;

  /** Asked for each life that starts. */
  public Supplier<Tuning> tunings = () -> Worlds.SMALL;

  /** How long the machine of each life that starts takes to open, on a thread of its own. */
  public Supplier<Duration> openTimes = () -> Duration.ZERO;

  /** Told of each life that starts. */
  public Consumer<Life> onStart = _ -> {};

  /** Whether the board answers, and takes the group's changes of members. */
  public boolean boardRuns = true;

  /** What a node that starts from now on waits for, once it has copied a peer. */
  public CompletableFuture<Void> rest = CompletableFuture.completedFuture(null);

  /** Whether a life that starts has a second thread. Pausing its loop then makes it only busy. */
  public boolean twoThreads;

  private final RosterRegister register = RosterRegister.inMemory();
  private final Map<Long, Long> applied = new HashMap<>();
  private final Path root = Worlds.memoryDirectory();
  private final Worlds.NoSync machines = new Worlds.NoSync();
  private final Map<String, Path> moved = new HashMap<>();
  private long nextNumber;
  private int backups;

  /** Founds a group of nodes n0, n1 and so on, without starting them. */
  public Rig(int size, long seed) {
    this(Role.LOG, size, seed);
  }

  public Rig(Role role, int size, long seed) {
    this.role = role;
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(clock, random);
    for (int i = 0; i < size; i++) {
      listed.add("n" + i);
      GroupMarker.write(dataDir("n" + i));
    }
  }

  public static Rig running(int size, long seed) {
    var rig = new Rig(size, seed);
    rig.listed.forEach(rig::start);
    rig.awaitAllServing();
    return rig;
  }

  public Path dataDir(String name) {
    return moved.getOrDefault(name, root.resolve(name));
  }

  /** Gives a stopped node's address to the machine with this directory. */
  public void move(String name, Path directory) {
    moved.put(name, directory);
  }

  public Life life(String name) {
    return Objects.requireNonNull(lives.get(name));
  }

  public Life start(String name) {
    Life life = startOn(name, dataDir(name));
    lives.put(name, life);
    onStart.accept(life);
    return life;
  }

  /** Starts a process that takes over a node's address, leaving any other running. */
  public Life startOn(String name, Path directory) {
    var seat =
        new Seat(name, role, () -> List.copyOf(listedAt.getOrDefault(name, listed)), directory);
    SimulatedLoop loop = clock.newLoop();
    return new Life(
        seat,
        loop,
        twoThreads ? clock.newLoop() : loop,
        network.attach(name, role),
        machines,
        tunings.get(),
        new Board(),
        random,
        this::witness,
        rest,
        openTimes.get());
  }

  /** Ends a node's process, and its machine's memory with it. */
  public void kill(String name) {
    killProcess(name);
    machines.reboot(dataDir(name));
  }

  public void killProcess(String name) {
    life(name).loop.crash();
    life(name).bulkLoop.crash();
    lives.remove(name);
    network.detach(name);
  }

  public void wipe(String name) {
    FileWork.orHalt("empty a disk", () -> FileTrees.delete(dataDir(name)));
  }

  public Path backUp(String name) {
    Path backup = root.resolve("backup-" + backups++);
    Worlds.copyTree(dataDir(name), backup);
    return backup;
  }

  public void restore(String name, Path backup) {
    Worlds.copyTree(backup, dataDir(name));
  }

  /** Cuts these nodes off from all the others, in place of any earlier cut. */
  public void isolate(String... names) {
    List<String> side = List.of(names);
    network.setReachable((from, to) -> side.contains(from) == side.contains(to));
  }

  public void heal() {
    isolate();
  }

  public void await(String what, BooleanSupplier condition) {
    assertThat(clock.runUntil(condition, PATIENCE)).as(() -> what + ": " + lives.values()).isTrue();
  }

  public List<Life> leaders() {
    return lives.values().stream().filter(life -> life.replica.leading()).toList();
  }

  public Life awaitLeader() {
    await("one leader", () -> leaders().size() == 1);
    return leaders().getFirst();
  }

  public List<String> followers() {
    String leader = awaitLeader().name;
    return lives.keySet().stream().filter(name -> !name.equals(leader)).toList();
  }

  public void awaitAllServing() {
    await("all serve", () -> lives.values().stream().allMatch(life -> life.replica.serving()));
    awaitLeader();
  }

  /** Submits a new number to one node, without waiting. */
  public CompletableFuture<Outcome<Long>> submit(Life life) {
    long number = ++nextNumber;
    var outcome = new CompletableFuture<Outcome<Long>>();
    life.loop.execute(
        () ->
            life.replica
                .submit(Tape.command(number, COMMAND_BYTES))
                .thenAccept(
                    result -> {
                      if (result instanceof Outcome.Applied<Long>(Long index)) {
                        confirmed.put(index, number);
                      }
                      outcome.complete(result);
                    }));
    return outcome;
  }

  /** Commits this many commands, one after another. */
  public void commit(int count) {
    for (int i = 0; i < count; i++) {
      CompletableFuture<Outcome<Long>> outcome = submit(awaitLeader());
      await("an outcome", outcome::isDone);
      assertThat(outcome.join()).isInstanceOf(Outcome.Applied.class);
    }
  }

  /** Repeats an operator's request until it is done or refused, or patience runs out. */
  public Progress repeat(String via, BiConsumer<GroupAdmin, Consumer<Progress>> request) {
    long end = clock.nanoTime() + PATIENCE.toNanos();
    while (true) {
      var answer = new CompletableFuture<Progress>();
      life(via).loop.execute(() -> request.accept(life(via).replica.admin(), answer::complete));
      Progress progress = clock.await(answer);
      if (progress.stage() != Progress.Stage.WAITING || clock.nanoTime() > end) {
        return progress;
      }
      clock.runFor(Duration.ofMillis(200));
    }
  }

  /** Checks that every running node comes to hold exactly what was applied anywhere. */
  public void assertAllHoldEverything() {
    awaitAllServing();
    commit(1);
    long last = confirmed.lastKey();
    await(
        "all apply",
        () -> lives.values().stream().allMatch(life -> life.tape().appliedIndex() >= last));
    assertThat(applied.entrySet().containsAll(confirmed.entrySet()))
        .as("confirmed means applied")
        .isTrue();
    for (Life life : lives.values()) {
      assertThat(life.tape().numbers().equals(applied))
          .as("%s holds everything", life.name)
          .isTrue();
    }
  }

  /** Accepts the loss of everything after an index, as a forced recovery does. */
  public void forgetAfter(long index) {
    applied.keySet().removeIf(each -> each > index);
    confirmed.tailMap(index, false).clear();
  }

  private final class Board implements RosterRegister {
    @Override
    public CompletableFuture<Optional<Position>> read() {
      return boardRuns ? register.read() : CompletableFuture.completedFuture(Optional.empty());
    }

    @Override
    public void record(Position position) {
      if (boardRuns) {
        register.record(position);
      }
    }
  }

  private void witness(long index, long number) {
    assertThat(applied.computeIfAbsent(index, _ -> number))
        .as("command %d", index)
        .isEqualTo(number);
  }
}
