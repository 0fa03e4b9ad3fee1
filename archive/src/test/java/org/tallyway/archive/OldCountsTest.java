package org.tallyway.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallyway.archive.TestLane.tag;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.tallyway.archive.counts.Borrowing;
import org.tallyway.archive.counts.CountsMap;
import org.tallyway.archive.counts.CountsMark;
import org.tallyway.archive.counts.OldJournal;
import org.tallyway.archive.counts.UndoLog;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.window.StoredLeaf;
import org.tallyway.archive.window.WindowStore;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.testkit.MemoryAppendFile;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryFolders;
import org.tallyway.testkit.MemoryKeyValue;

/** An archive as release 0.2.1 left it, with its counts in a journal. */
class OldCountsTest {
  private static final byte[] MARKER = {7};
  private static final String JOURNAL = "counts-0000000000000000.seg";

  private final MemoryDirectory directory = new MemoryDirectory();
  private final MemoryKeyValue index = new MemoryKeyValue();
  private final TestLane lane = new TestLane(Archive.open(0, directory, index, Runnable::run), 9);

  OldCountsTest() {
    for (int window = 0; window < 10; window++) {
      lane.fill(40, 100);
      lane.seal();
    }
    lane.fill(20, 100);
    lane.archive.persist(MARKER).join();
    Manifest manifest = Manifest.load(0, index, directory);
    directory.names().stream().filter(name -> name.startsWith("counts")).forEach(directory::delete);
    MemoryAppendFile journal = directory.open(JOURNAL);
    var windows = new WindowStore(directory, SegmentedFile.LARGE_SEGMENT_BYTES, manifest.windows());
    for (int window = 0; window < 10; window++) {
      var rows = new TreeMap<Hash, byte[]>();
      for (StoredLeaf stored : windows.leaves(window)) {
        Leaf leaf = Leaf.wellFormed(stored.bytes(), stored.slot()).orElseThrow();
        rows.put(
            leaf.tag(),
            new Encoder().put(leaf.tag()).i64(leaf.ordinal()).i64(stored.link()).toArray());
      }
      var record = new Encoder();
      rows.values().forEach(record::raw);
      journal.append(record.toArray());
    }
    journal.sync();
    index.write(
        new Batch()
            .deleteRange(new byte[] {'e'}, new byte[] {'f'})
            .deleteRange(new byte[] {'u'}, new byte[] {'v'}));
    manifest.with(new CountsMark.Journal(journal.size(), 0)).save(index);
  }

  @Test
  void aCrashAtAnyStepOfTheMigrationLosesNothing() {
    int crashes = 0;
    for (boolean crashed = true; crashed; crashes++) {
      var test = new OldCountsTest();
      var stepsLeft = new AtomicInteger(crashes);
      crashed = false;
      try {
        var _ =
            Archive.open(
                0,
                failing(Directory.class, test.directory, stepsLeft),
                failing(KeyValue.class, test.index, stepsLeft),
                Runnable::run);
      } catch (PowerCut cut) {
        crashed = true;
      }
      var random = new SplittableRandom(crashes);
      MemoryDirectory left = test.directory.afterCrash(random);
      test.lane.archive = Archive.open(0, left, test.index.afterCrash(random), Runnable::run);

      assertThat(left.names()).doesNotContain(JOURNAL);
      test.assertGoesOn();
    }
    assertThat(crashes).isGreaterThan(20);
  }

  @Test
  void aJournalThatExceedsTheHeapIsReadInPasses() {
    var counts =
        new CountsMap(
            new CountsMap.Files(new MemoryDirectory(), "counts", 4096),
            CountsMark.EMPTY,
            CountsTree.EMPTY_ROOT,
            10,
            UndoLog.none(index),
            (_, _, _) -> true);

    OldJournal.copy(
        directory, new CountsMark.Journal(directory.open(JOURNAL).size(), 0), counts, 2000);

    assertThat(counts.root()).isEqualTo(lane.board.record(9).countsRoot());
  }

  @Test
  void theSumsOfAMigratedJournalProveBorrowedLinks() {
    lane.archive = Archive.open(0, directory, index, Runnable::run);

    assertSumsProveBorrowedLinks();
  }

  private void assertSumsProveBorrowedLinks() {
    Hash root = lane.seal().countsRoot();
    lane.archive.persist(MARKER).join();
    var counts =
        new CountsMap(
            new CountsMap.Files(new MemoryDirectory(), "counts", 4096),
            CountsMark.lost(Manifest.load(0, index, directory).counts()),
            root,
            11,
            UndoLog.none(index),
            (_, _, _) -> false);

    Borrowing.Lender lender =
        request -> CompletableFuture.completedFuture(lane.archive.lend(request).orElseThrow());
    for (int round = 0; round < 10; round++) {
      var _ = Borrowing.run(counts, lender, (_, _) -> Optional.of(Map.of()), Runnable::run).join();
    }

    for (int subject = 0; subject < 100; subject++) {
      assertThat(counts.latest(tag(subject)).count())
          .isEqualTo(lane.entriesOf(tag(subject)).size());
    }
  }

  @Test
  void aDamagedJournalIsRefusedByAWatchAndRecountedByALog() {
    directory.open(JOURNAL).damage(100);

    assertThatThrownBy(() -> Archive.open(0, directory, index, Runnable::run))
        .isInstanceOf(DamagedException.class);
    lane.archive = TestLane.salvage(directory, () -> index, () -> {});
    TestLane.repairAlone(lane.archive);

    assertGoesOn();
  }

  @Test
  void countsThatWereBorrowedForADamagedJournalAreSummedBeforeAnythingIsPacked() {
    var peer = new OldCountsTest();
    Archive sound = Archive.open(0, peer.directory, peer.index, Runnable::run);
    List<Borrowing.Lender> lenders =
        List.of(request -> CompletableFuture.completedFuture(sound.lend(request).orElseThrow()));
    directory.open(JOURNAL).damage(100);
    var objects = StoredObjects.localOnly(LocalFolder.withoutSyncs(MemoryFolders.create()));
    lane.archive =
        TestLane.salvage(directory, () -> index, () -> {})
            .keepHistoryIn(objects, Runnable::run, PackedLane.LEAST_TILE_BYTES);
    while (lane.archive.repair().lacksCounts()) {
      assertThat(lane.archive.repair().step(lenders, Runnable::run).join())
          .isEqualTo(CountsRepair.Progress.BORROWED);
    }

    lane.archive.persist(MARKER).join();
    assertThat(lane.archive.packed().added().objects()).isZero();
    TestLane.repairAlone(lane.archive);
    assertSumsProveBorrowedLinks();

    assertThat(lane.archive.packed().added().objects()).isPositive();
  }

  @Test
  void countsThatWereBorrowedAreSummedThoughAnAccountsNewestEntryIsLost() {
    var peer = new OldCountsTest();
    Archive sound = Archive.open(0, peer.directory, peer.index, Runnable::run);
    List<Borrowing.Lender> lenders =
        List.of(request -> CompletableFuture.completedFuture(sound.lend(request).orElseThrow()));
    directory.open(JOURNAL).damage(100);
    long sealedEnd = Manifest.load(0, index, directory).windows().openAt();
    directory.open("entries-0000000000000000.seg").damage(sealedEnd - 3);
    Archive archive = TestLane.salvage(directory, () -> index, () -> {});

    for (int second = 0; second < 100; second++) {
      archive.repair().setTime(Duration.ofSeconds(second).toNanos());
      var _ = archive.repair().step(lenders, Runnable::run).join();
    }
    archive.persist(MARKER).join();

    assertThat(archive.repair().isNeeded()).isFalse();
    lane.archive = archive;
    assertSumsProveBorrowedLinks();
  }

  private void assertGoesOn() {
    assertThat(lane.archive.marker()).isEqualTo(MARKER);
    lane.fill(50, 120);
    assertThat(lane.seal().countsRoot()).isEqualTo(lane.countsRoot());
    for (int subject = 0; subject < 5; subject++) {
      assertThat(lane.verifiedStatement(tag(subject)))
          .isEqualTo(lane.entriesOf(tag(subject)).stream().map(Entry::leaf).toList());
    }
  }

  private static final class PowerCut extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private static <T> T failing(Class<T> type, T real, AtomicInteger stepsLeft) {
    InvocationHandler calls =
        (_, method, arguments) -> {
          if (stepsLeft.getAndDecrement() <= 0) {
            throw new PowerCut();
          }
          return method.invoke(real, arguments);
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, calls));
  }
}
