package org.tallyway.simulator.cheats;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.tallyway.archive.Archive;
import org.tallyway.archive.counts.BareCounts;
import org.tallyway.archive.journal.PackedPieces;
import org.tallyway.board.Cast;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.client.board.BoardApi;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.statement.CensusRequest;
import org.tallyway.protocol.statement.ProvenEntry;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.testkit.MemoryAppendFile;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryFolders;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.watch.Watch;
import org.tallyway.watch.audit.ArchiveStore;
import org.tallyway.watch.audit.ForwardStore;
import org.tallyway.watch.board.BoardAccount;

/** One real watch of the first lane, on a disk that can lose its power. */
final class Auditor {
  private final SimulatedClock clock;
  private final Cast cast;
  private final BoardApi board;
  private final ArchiveApi source;
  private final Random random;
  private final Mirror mirror = new Mirror();
  private final Forward forward = new Forward();
  private SimulatedLoop loop;
  private Watch watch;

  private static class Disk {
    MemoryDirectory files = new MemoryDirectory();
    MemoryKeyValue index = new MemoryKeyValue();
    boolean exists;

    void wipe() {
      files = new MemoryDirectory();
      index = new MemoryKeyValue();
      exists = false;
    }

    void crash(Random random) {
      files = files.afterCrash(random);
      index = index.afterCrash(random);
    }
  }

  private final class Mirror extends Disk implements ArchiveStore {
    @Override
    public Archive open() {
      SimulatedLoop own = loop;
      return Archive.open(
          0, files, index, task -> own.schedule(Duration.ofMillis(random.nextInt(30)), task));
    }

    @Override
    public void discard() {
      wipe();
    }
  }

  private static final class Forward extends Disk implements ForwardStore {
    @Override
    public BareCounts open() {
      exists = true;
      return new BareCounts(files, index);
    }

    @Override
    public boolean exists() {
      return exists;
    }

    @Override
    public void discard() {
      wipe();
    }
  }

  Auditor(SimulatedClock clock, Cast cast, BoardApi board, ArchiveApi source, long seed) {
    this.clock = clock;
    this.cast = cast;
    this.board = board;
    this.source = source;
    random = new Random(seed);
    loop = clock.newLoop();
    watch = start();
  }

  Optional<Vouch> vouch() {
    return watch.vouches().stream().findFirst().map(Signed::message);
  }

  /** A person's word that vouching may go on. */
  void clear() {
    Watch running = watch;
    loop.execute(
        () -> {
          var _ = running.clear();
        });
  }

  void cutPower() {
    staysDownDuring(() -> {});
  }

  /** Stops as it does on a signal, which saves the mirror where it stands, and starts again. */
  void restart() {
    clock.await(CompletableFuture.supplyAsync(watch::stop, loop).thenCompose(saved -> saved));
    cutPower();
  }

  /** The window of each case that holds a place. */
  List<Long> windowsOfCases() {
    return watch.lanes().getFirst().windowsOfCases();
  }

  /** The windows that it has compared with their seals. */
  long mirroredWindows() {
    return watch.lanes().getFirst().report().mirroredWindows();
  }

  /** The slots of an account that a worker who asks this watch alone can read and verify. */
  Set<Long> slotsListedFor(Hash tag, Status status) {
    var slots = new HashSet<Long>();
    long windows = status.lane(0).sealedWindows();
    for (long slot = 0, ordinal = 1; ; ) {
      var asked = new CensusRequest(0, windows, slot, ordinal, 256);
      StatementPage page =
          watch
              .lanes()
              .getFirst()
              .archive()
              .prove(its -> Optional.of(its.leavesOf(tag, asked)))
              .orElseThrow();
      if (page.entries().isEmpty()) {
        return slots;
      }
      for (ProvenEntry entry : page.entries()) {
        Leaf leaf =
            Decoder.parse(entry.toBytes(), ProvenEntry::decode).verify(page.certificate().status());
        slots.add(leaf.slot());
        slot = leaf.slot() + 1;
        ordinal = Math.max(ordinal, leaf.ordinal() + 1);
      }
    }
  }

  void staysDownDuring(Runnable meanwhile) {
    loop.crash();
    meanwhile.run();
    mirror.crash(random);
    forward.crash(random);
    loop = clock.newLoop();
    watch = start();
  }

  private Watch start() {
    return new Watch(
        new Watch.World(
            cast.genesis,
            cast.union,
            Optional.of(new BoardAccount("union", cast.union)),
            loop,
            random,
            loop,
            board,
            Optional.empty(),
            new MemoryAppendFile(),
            () -> 1,
            _ -> true,
            _ ->
                new Watch.Lane(
                    loop,
                    mirror,
                    forward,
                    () -> List.of(source),
                    List::of,
                    new MemoryDirectory(),
                    new PackedPieces.Home(
                        StoredObjects.localOnly(LocalFolder.withoutSyncs(MemoryFolders.create()))),
                    loop),
            new Metrics()));
  }
}
