package org.tallyway.replication.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Ballot;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Members;
import org.tallyway.replication.model.Payload;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.rig.Tape;
import org.tallyway.replication.rig.Worlds;
import org.tallyway.replication.world.Disk;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.testkit.SimulatedNetwork;

class GroupLogTest {
  private static final Anchor FOUNDING = Anchor.founding(List.of("a", "b", "c"));
  private static final int SECTOR = 512;

  private final SimulatedClock clock = new SimulatedClock();
  private final RandomGenerator random = new SplittableRandom(1);
  private final Path dataDir = Worlds.memoryDirectory();
  private SimulatedLoop loop = clock.newLoop();
  private Metrics metrics = new Metrics();
  private Disk disk = new Worlds.NoSync();
  private List<String> group = List.of("a", "b", "c");

  @Test
  void entriesAndTheBallotSurviveACrashAndAreReadBackFromDisk() throws IOException {
    GroupLog log = founded();
    write(log, 200, 1);
    log.save(new Ballot(7, Optional.of("b")));
    clock.runFor(Duration.ofSeconds(1));

    GroupLog reopened = open();
    assertThat(reopened.ballot()).isEqualTo(new Ballot(7, Optional.of("b")));
    assertThat(reopened.last()).isEqualTo(new Position(1, 201));
    assertThat(numbers(reopened)).isEqualTo(LongStream.rangeClosed(2, 201).boxed().toList());
    assertThat(damageFound()).isZero();
  }

  @Test
  void whatArrivesDuringASyncSharesTheNext() throws IOException {
    GroupLog log = founded();
    var syncs = new ArrayList<Long>();
    log.onSync(() -> syncs.add(log.syncedIndex()));
    log.append(command(2, 1));
    clock.settle();
    LongStream.rangeClosed(3, 9).forEach(index -> log.append(command(index, 1)));
    clock.runFor(Duration.ofSeconds(1));
    assertThat(syncs).containsExactly(2L, 9L);
  }

  @ParameterizedTest
  @CsvSource({"true, true, true", "true, false, false", "false, true, false"})
  void onlyAFollowerWithAQuickDiskSyncsOnItsLoop(boolean follows, boolean quick, boolean onLoop)
      throws IOException {

    disk =
        new Worlds.NoSync() {

          @Override
          public boolean syncsQuickly() {
            return quick;
          }
        };
    GroupLog log = founded();

    log.append(command(2, 1));
    if (follows) {
      log.allowSyncOnLoop();
    }
    clock.settle();

    assertThat(log.syncedIndex())
        .as("before the writer has had any time")
        .isEqualTo(onLoop ? 2 : 1);
    clock.runFor(Duration.ofSeconds(1));
    assertThat(log.syncedIndex()).isEqualTo(2);
    assertThat(open().last()).isEqualTo(new Position(1, 2));
  }

  @Test
  void anOverruledEntryNeverComesBackOrCountsAsSynced() throws IOException {
    GroupLog log = founded();
    write(log, 3, 1);
    log.append(new Entry(5, 1, new Payload.Command(Tape.command(-1, 200))));
    log.append(new Entry(6, 1, new Payload.Command(Tape.command(-1, 200))));
    clock.settle();
    log.cutAfter(4);
    log.append(new Entry(5, 2, new Payload.NewTerm()));
    clock.runUntil(() -> log.syncedIndex() > 4, Duration.ofSeconds(1));
    assertThat(log.syncedIndex()).isEqualTo(5);
    write(log, 3, 2);
    assertThat(numbers(open())).containsExactly(2L, 3L, 4L, 6L, 7L, 8L);
  }

  @Test
  void aTornLastWriteIsDroppedWithoutAlarm() throws IOException {
    write(founded(), 5, 1);
    Worlds.flipByte(fileInUse(), 6 * SECTOR + 100);
    assertThat(open().last().index()).isEqualTo(5);
    assertThat(damageFound()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aBadFrameBeforeAGoodOneIsDamage(int frame) throws IOException {
    write(founded(), 5, 1);
    Worlds.flipByte(fileInUse(), frame * SECTOR + 14);
    assertThat(open().last().index()).isEqualTo(Math.max(0, frame - 1));
    assertThat(damageFound()).isOne();
  }

  /** Up to the summary, each frame holds the entry of its own number. */
  @ParameterizedTest
  @CsvSource({"3, 4, 8", "4, 4, 8", "5, 0, 4", "6, 0, 5", "7, 0, 6"})
  void onlyABadFrameThatTheMachineHasPersistedIsPassedOver(int frame, long base, long last)
      throws IOException {
    GroupLog log = founded();
    write(log, 5, 1);
    log.notePersisted(4);
    clock.runFor(Duration.ofSeconds(1));
    write(log, 2, 1);
    Worlds.flipByte(fileInUse(), frame * SECTOR + 14);

    for (int life = 0; life < 2; life++) {
      GroupLog reopened = open();
      clock.runFor(Duration.ofSeconds(1));
      assertThat(reopened.outline().base().index()).isEqualTo(base);
      assertThat(numbers(reopened))
          .isEqualTo(LongStream.rangeClosed(Math.max(2, base + 1), last).boxed().toList());
    }
  }

  @Test
  void aChangeOfMembersInABadFrameStillStands() throws IOException {
    GroupLog log = founded();
    Members next = Members.voting(List.of("a", "b", "d"));
    log.append(new Entry(2, 1, new Payload.Reconfigure(next)));
    log.append(command(3, 1));
    log.commitThrough(3);
    clock.runFor(Duration.ofSeconds(1));
    log.save(new Ballot(7, Optional.of("b")));
    log.notePersisted(3);
    clock.runFor(Duration.ofSeconds(1));
    Worlds.flipByte(fileInUse(), 2 * SECTOR + 14);

    GroupLog reopened = open();

    assertThat(reopened.last()).isEqualTo(new Position(1, 3));
    assertThat(reopened.outline().members()).isEqualTo(next);
    assertThat(reopened.ballot()).isEqualTo(new Ballot(7, Optional.of("b")));
    assertThat(damageFound()).isOne();
  }

  @Test
  void aNodeWithoutPeersRefusesADamagedLog() throws IOException {
    group = List.of("a");
    write(founded(), 5, 1);
    Worlds.flipByte(fileInUse(), 3 * SECTOR + 14);
    assertThatThrownBy(this::open).isInstanceOf(DamagedException.class);
  }

  @Test
  void aNewerFormatIsRefusedByName() throws IOException {
    founded();
    Path file = fileInUse();
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).put(12, (byte) 3);
    var crc = new CRC32C();
    crc.update(bytes.array(), 8, bytes.getInt(8) - 8);
    Files.write(file, bytes.putInt(4, (int) crc.getValue()).array());
    assertThatThrownBy(this::open).hasMessageContaining("has format 3");
  }

  @Test
  void filesAreReusedAndTheirOldFramesAreNotMistakenForNew() throws IOException {
    GroupLog log = founded();
    Set<Path> everSeen = new HashSet<>();
    for (int round = 0; round < 100; round++) {
      write(log, 11, 1);
      log.trimDisk(log.commitIndex(), log.commitIndex());
      everSeen.addAll(files());
    }
    assertThat(everSeen).hasSizeLessThan(6);
    GroupLog reopened = open();
    assertThat(reopened.last().index()).isEqualTo(1101);
    assertThat(numbers(reopened))
        .isEqualTo(
            LongStream.rangeClosed(reopened.outline().base().index() + 1, 1101).boxed().toList());
    assertThat(damageFound()).isZero();
  }

  @Test
  void nothingIsDroppedThatTheMachineHasNotPersisted() throws IOException {
    GroupLog log = founded();
    write(log, 600, 1);
    log.trimDisk(100, log.commitIndex());
    assertThat(log.outline().base().index()).isBetween(50L, 100L);
  }

  @Test
  void aFailedSyncHaltsAndIsNeverReportedDurable() throws IOException {
    boolean[] failing = {false};
    disk =
        new Worlds.NoSync() {
          @Override
          public void sync(FileChannel file) throws IOException {
            if (failing[0]) {
              throw new IOException("input/output error");
            }
          }
        };
    GroupLog log = founded();
    failing[0] = true;
    assertThatThrownBy(() -> write(log, 1, 1)).isInstanceOf(Halt.Halted.class);
    assertThat(log.syncedIndex()).isOne();
  }

  private GroupLog open() throws IOException {
    loop.crash();
    loop = clock.newLoop();
    metrics = new Metrics();
    Executor worker = Worlds.worker(loop, () -> 1_000_000);
    Rpc rpc = new SimulatedNetwork(clock, random).attach("a", Role.LOG);
    var world =
        new World(loop, loop, worker, worker, worker, rpc, disk, random, metrics, Worlds.SMALL);
    GroupLog log = GroupLog.recover(new Seat("a", Role.LOG, () -> group, dataDir), world);
    log.start();
    return log;
  }

  /** A log of two frames: its start, and the first entry of term 1. */
  private GroupLog founded() throws IOException {
    GroupLog log = open();
    log.jumpTo(FOUNDING);
    clock.runFor(Duration.ofSeconds(1));
    log.append(new Entry(1, 1, new Payload.NewTerm()));
    clock.runFor(Duration.ofSeconds(1));
    return log;
  }

  /** Appends and commits commands, each in a frame of its own. */
  private void write(GroupLog log, int count, int term) {
    for (int i = 0; i < count; i++) {
      log.append(command(log.last().index() + 1, term));
      log.commitThrough(log.last().index());
      clock.runFor(Duration.ofMillis(10));
    }
  }

  private static Entry command(long index, int term) {
    return new Entry(index, term, new Payload.Command(Tape.command(index, 200)));
  }

  private List<Long> numbers(GroupLog log) {
    List<Long> numbers = new ArrayList<>();
    for (long next = log.outline().base().index() + 1; next <= log.last().index(); ) {
      var read = new CompletableFuture<List<Entry>>();
      log.read(next, read::complete);
      assertThat(clock.await(read)).isNotEmpty();
      for (Entry entry : read.join()) {
        assertThat(entry.index()).isEqualTo(next++);
        if (entry.payload() instanceof Payload.Command(byte[] bytes)) {
          numbers.add(ByteBuffer.wrap(bytes).getLong());
        }
      }
    }
    return numbers;
  }

  private long damageFound() {
    return metrics.counter("tallyway_raft_damage_total", "", "in", "log").value();
  }

  private List<Path> files() throws IOException {
    return FileTrees.walk(dataDir).stream().filter(Files::isRegularFile).toList();
  }

  private Path fileInUse() throws IOException {
    for (Path file : files()) {
      if (Files.readAllBytes(file)[0] != 0) {
        return file;
      }
    }
    throw new AssertionError("no file is in use");
  }
}
