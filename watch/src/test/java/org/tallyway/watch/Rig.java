package org.tallyway.watch;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.tallyway.archive.Archive;
import org.tallyway.archive.counts.BareCounts;
import org.tallyway.archive.journal.PackedPieces;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.ledgerapi.ClaimAudit;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.testkit.MemoryAppendFile;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryFolders;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.watch.audit.ArchiveStore;
import org.tallyway.watch.audit.ForwardStore;
import org.tallyway.watch.audit.LaneReport;

/** One real watch, with a paper board, log and ledger around it, on simulated time. */
final class Rig {
  static final int ACCOUNTS = 40;

  final SimulatedClock clock = new SimulatedClock();
  final Random random;
  final PaperBoard board;
  final PaperLog log;
  final PaperLedger ledger = new PaperLedger();
  final List<Server> servers;
  final Disk disk = new Disk();
  final ForwardDisk forward = new ForwardDisk();
  Watch watch;

  private final SigningKey vouchKey;
  private MemoryAppendFile alarmFile = new MemoryAppendFile();
  private SimulatedLoop loop;

  /** The watch's disk, whose syncs take a while. */
  final class Disk implements ArchiveStore {
    MemoryDirectory files = new MemoryDirectory();
    MemoryKeyValue index = new MemoryKeyValue();
    Optional<StoredObjects> objects = Optional.empty();

    @Override
    public Archive open() {
      SimulatedLoop own = loop;
      Archive archive =
          Archive.open(
              0, files, index, task -> own.schedule(Duration.ofMillis(random.nextInt(30)), task));
      objects.ifPresent(its -> archive.keepHistoryIn(its, own, 1));
      return archive;
    }

    @Override
    public void discard() {
      files = new MemoryDirectory();
      index = new MemoryKeyValue();
    }
  }

  static final class ForwardDisk implements ForwardStore {
    private MemoryDirectory files = new MemoryDirectory();
    private MemoryKeyValue index = new MemoryKeyValue();
    private boolean exists;

    @Override
    public boolean exists() {
      return exists;
    }

    @Override
    public BareCounts open() {
      exists = true;
      return new BareCounts(files, index);
    }

    @Override
    public void discard() {
      files = new MemoryDirectory();
      index = new MemoryKeyValue();
      exists = false;
    }
  }

  Rig(long seed) {
    random = new Random(seed);
    SimulatedLoop outside = clock.newLoop();
    board = new PaperBoard(outside, 1, random);
    log = new PaperLog(board, 0);
    board.counts = log::countsPage;
    outside.every(Duration.ofMillis(300), log::answerDemands);
    servers = Stream.generate(() -> new Server(() -> log.archive)).limit(3).toList();
    vouchKey = SigningKey.generate(random);
    loop = clock.newLoop();
    watch = startWatch();
  }

  /** Cuts the watch's power, and starts it again. */
  void crashWatch() {
    loop.crash();
    disk.files = disk.files.afterCrash(random);
    disk.index = disk.index.afterCrash(random);
    if (forward.exists) {
      forward.files = forward.files.afterCrash(random);
      forward.index = forward.index.afterCrash(random);
    }
    alarmFile = alarmFile.afterCrash();
    loop = clock.newLoop();
    watch = startWatch();
  }

  /** Restarts the watch on the disk of another rig's. */
  void restartWatchOn(Disk other) {
    disk.files = other.files;
    disk.index = other.index;
    crashWatch();
  }

  private Watch startWatch() {
    return new Watch(
        new Watch.World(
            board.genesis,
            vouchKey,
            Optional.of(board.union),
            loop,
            random,
            loop,
            board,
            Optional.of(new ClaimAudit(loop, ledger)),
            alarmFile,
            () -> 1,
            _ -> true,
            _ ->
                new Watch.Lane(
                    loop,
                    disk,
                    forward,
                    () -> List.<ArchiveApi>copyOf(servers),
                    List::of,
                    new MemoryDirectory(),
                    new PackedPieces.Home(
                        StoredObjects.localOnly(LocalFolder.withoutSyncs(MemoryFolders.create()))),
                    loop),
            new Metrics()));
  }

  void decide(int decisions) {
    for (int i = 0; i < decisions; i++) {
      log.decide(random.nextInt(ACCOUNTS));
    }
  }

  /** Seals windows of a few honest decisions each, a second apart. */
  void runHonestly(int windows) {
    for (int i = 0; i < windows; i++) {
      decide(random.nextInt(20));
      log.seal();
      run(1);
    }
  }

  /** From now on, nobody can give this entry. */
  void lose(Entry entry) {
    log.lostSlots.add(entry.leaf().slot());
    servers.forEach(server -> server.lostSlots.add(entry.leaf().slot()));
  }

  /** The same, for an entry whose receipt the ledger holds. */
  void losePaid(Entry entry) {
    ledger.unchecked.put(entry.leaf().slot(), log.receipt(entry.leaf()));
    lose(entry);
  }

  void run(int seconds) {
    clock.runFor(Duration.ofSeconds(seconds));
  }

  LaneReport report() {
    return watch.lanes().getFirst().report();
  }

  /** Whether the watch's vouch, with its signature checked, covers a window. */
  boolean vouchesFor(long window) {
    return report()
        .vouch()
        .filter(
            vouch ->
                vouch.isSignedBy(vouchKey.publicKey(), board.genesis)
                    && vouch.message().covers(window))
        .isPresent();
  }
}
