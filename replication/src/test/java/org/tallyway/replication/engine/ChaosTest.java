package org.tallyway.replication.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tallyway.replication.model.Progress;
import org.tallyway.replication.rig.Life;
import org.tallyway.replication.rig.Rig;
import org.tallyway.replication.rig.Worlds;
import org.tallyway.replication.world.Tuning;
import org.tallyway.runtime.Loop;

/**
 * Seeded faults on the real engine, under load. {@code -Dtallyway.chaos.runs=N} runs more seeds,
 * and {@code -Dtallyway.chaos.first=S} starts at another.
 */
class ChaosTest {
  private static final int FAULTS = 40;
  private static final List<Integer> SIZES = List.of(3, 3, 5, 4, 7);

  private final Map<String, List<Path>> backups = new TreeMap<>();

  /** Nodes that have lost state and have not served since. */
  private final Set<String> recovering = new TreeSet<>();

  private final List<String> staleReads = new ArrayList<>();

  /** The machine that each node last left, with its disk and its memory as they were. */
  private final Map<String, Path> formerMachines = new TreeMap<>();

  private boolean machinesStayUp;

  /** Whether a group may go on with one absent, and so withstands only one old disk. */
  private boolean hasty;

  static LongStream seeds() {
    long first = Long.getLong("tallyway.chaos.first", 0);
    return LongStream.range(first, first + Long.getLong("tallyway.chaos.runs", 40));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void nothingConfirmedIsLostOrReadStaleAndTheGroupRecovers(long seed) {
    withstandFaults(Rig.running(sizeFor(seed), seed), seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void thatHoldsWhenEveryStartHasOtherLimits(long seed) {
    var rig = new Rig(sizeFor(seed), seed);
    rig.tunings = () -> anyLimits(rig.random);
    rig.listed.forEach(rig::start);
    rig.awaitAllServing();
    withstandFaults(rig, seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void thatHoldsWhenOnlyProcessesDieAndNodesMoveToOtherMachinesAndBack(long seed) {
    machinesStayUp = true;
    withstandFaults(Rig.running(sizeFor(seed), seed), seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void thatHoldsWhenMachinesOpenSlowlyAndRollCallsDoWithoutOneVoter(long seed) {
    hasty = true;
    machinesStayUp = seed % 4 == 0;
    Rig rig = Rig.running(sizeFor(seed), seed);
    rig.openTimes = () -> Duration.ofMillis(rig.random.nextInt(600));
    rig.onStart = life -> life.loop.execute(() -> life.replica.allowOneAbsent(false, true));
    withstandFaults(rig, seed);
  }

  /** Timeouts of 60 ms to 1.9 s, so that one node's may be shorter than another's heartbeat. */
  private static Tuning anyLimits(RandomGenerator random) {
    Tuning usual = Worlds.SMALL;
    return new Tuning(
        Duration.ofMillis(60L << random.nextInt(6)),
        usual.segmentBytes(),
        usual.spareSegments(),
        usual.cachedBytes(),
        usual.retainedBytes() * random.nextInt(4),
        usual.persistBytes(),
        usual.persistInterval(),
        usual.copyBytesPerSecond() << random.nextInt(8));
  }

  private int sizeFor(long seed) {
    return hasty ? 5 : SIZES.get((int) (seed % SIZES.size()));
  }

  private void withstandFaults(Rig rig, long seed) {
    int size = sizeFor(seed);
    if (seed % 2 == 1) {
      rig.listed.add("spare");
      rig.start("spare");
    }
    Loop.Timer load = rig.clock.newLoop().every(Duration.ofMillis(8), () -> writeAndRead(rig));
    for (int fault = 0; fault < FAULTS; fault++) {
      inject(rig, size);
      // Some faults follow within a message's flight, and others once the group has settled.
      rig.clock.runFor(
          Duration.ofNanos(
              rig.random.nextLong(rig.random.nextBoolean() ? 5_000_000 : 900_000_000)));
      recovering.removeIf(name -> rig.lives.containsKey(name) && rig.life(name).replica.serving());
    }
    load.cancel();
    mend(rig);
    rig.clock.runFor(Duration.ofSeconds(2));
    for (String name : rig.listed) {
      Progress added = rig.repeat(rig.awaitLeader().name, (admin, done) -> admin.add(name, done));
      assertThat(added.detail()).contains("is a voter");
    }
    rig.assertAllHoldEverything();
    assertThat(staleReads).isEmpty();
  }

  private void writeAndRead(Rig rig) {
    rig.leaders().forEach(rig::submit);
    Life reader = rig.lives.get(anyName(rig));
    if (reader != null && !rig.confirmed.isEmpty()) {
      long confirmed = rig.confirmed.lastKey();
      reader.loop.execute(
          () ->
              reader
                  .replica
                  .awaitCurrent()
                  .thenAccept(
                      current -> {
                        if (current && reader.tape().appliedIndex() < confirmed) {
                          staleReads.add(reader.name + " lacks " + confirmed);
                        }
                      }));
    }
  }

  private void inject(Rig rig, int size) {
    String name =
        rig.leaders().isEmpty() || rig.random.nextInt(3) > 0
            ? anyName(rig)
            : rig.leaders().getFirst().name;
    Life life = rig.lives.get(name);
    if (life == null) {
      rig.start(name);
      return;
    }
    if (hasty && rig.random.nextInt(6) == 0) {
      cutPowerOfAllBut(rig, name, size);
      return;
    }
    switch (rig.random.nextInt(machinesStayUp ? 22 : 16)) {
      case 0 -> kill(rig, name);
      case 1, 16, 17, 18 -> restart(rig, name, () -> {});
      case 2 -> backups.computeIfAbsent(name, _ -> new ArrayList<>()).add(rig.backUp(name));
      case 3, 4 -> loseState(name, size, () -> restart(rig, name, () -> rollBack(rig, name)));
      case 5 -> loseState(name, size, () -> damage(rig, life));
      case 6 -> rig.isolate(name, anyName(rig));
      case 7 -> rig.network.setReachable((from, _) -> !from.equals(name));
      case 8 -> life.loop.pause();
      case 9 -> life.syncTime = Duration.ofMillis(rig.random.nextInt(1, 200));
      case 10 ->
          rig.network.setConditions(
              Duration.ZERO, Duration.ofMillis(rig.random.nextInt(60)), rig.random.nextDouble(0.2));
      case 11 -> life.loop.execute(life.replica::handOver);
      case 12, 13 -> changeMembers(rig, size);
      case 19, 20, 21 -> loseState(name, size, () -> restart(rig, name, () -> move(rig, name)));
      default -> mend(rig);
    }
  }

  /** The one that is spared runs on, cut off. Another may come back on its last moment's disk. */
  private void cutPowerOfAllBut(Rig rig, String spared, int size) {
    List<String> rest = rig.lives.keySet().stream().filter(name -> !name.equals(spared)).toList();
    String restored = anyName(rig);
    Path backup = rig.backUp(restored);
    rig.clock.runFor(Duration.ofMillis(rig.random.nextInt(100)));
    rest.forEach(name -> kill(rig, name));
    if (rest.contains(restored)) {
      loseState(restored, size, () -> rig.restore(restored, backup));
    }
    rig.isolate(spared);
    rest.forEach(rig::start);
    rig.clock.runFor(Duration.ofMillis(rig.random.nextInt(2_500)));
  }

  /** Keeps within the fault bound of the smallest group that the run can have. */
  private void loseState(String name, int size, Runnable fault) {
    if (recovering.contains(name) || recovering.size() < (hasty ? 1 : (size - 1) / 2)) {
      recovering.add(name);
      fault.run();
    }
  }

  private void rollBack(Rig rig, String name) {
    List<Path> kept = backups.getOrDefault(name, List.of());
    int pick = rig.random.nextInt(kept.size() + 1);
    if (pick == kept.size()) {
      rig.wipe(name);
    } else {
      rig.restore(name, kept.get(pick));
    }
  }

  private static void damage(Rig rig, Life life) {
    life.loop.resume();
    life.replica.reportDamage("a page fails its checksum");
    rig.clock.settle();
  }

  private void move(Rig rig, String name) {
    Path former = formerMachines.put(name, rig.dataDir(name));
    rig.move(name, former == null ? rig.backUp(name) : former);
  }

  private void kill(Rig rig, String name) {
    if (machinesStayUp) {
      rig.killProcess(name);
    } else {
      rig.kill(name);
    }
  }

  private void restart(Rig rig, String name, Runnable meanwhile) {
    kill(rig, name);
    meanwhile.run();
    rig.start(name);
  }

  private static void changeMembers(Rig rig, int size) {
    String name = anyName(rig);
    for (Life leader : rig.leaders()) {
      GroupAdmin admin = leader.replica.admin();
      leader.loop.execute(
          () -> {
            List<String> voters = admin.members().voters();
            if (voters.size() > size) {
              admin.remove(name, _ -> {});
            } else {
              rig.listed.stream()
                  .filter(each -> !voters.contains(each))
                  .forEach(each -> admin.add(each, _ -> {}));
            }
          });
    }
  }

  private static void mend(Rig rig) {
    rig.heal();
    rig.network.setConditions(Duration.ZERO, Duration.ofMillis(1), 0);
    for (String name : rig.listed) {
      Life life = rig.lives.containsKey(name) ? rig.life(name) : rig.start(name);
      life.loop.resume();
      life.syncTime = Duration.ofMillis(1);
    }
  }

  private static String anyName(Rig rig) {
    return rig.listed.get(rig.random.nextInt(rig.listed.size()));
  }
}
