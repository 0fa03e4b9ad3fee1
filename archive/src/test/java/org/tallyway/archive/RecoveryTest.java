package org.tallyway.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallyway.archive.TestLane.tag;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.statement.LaneHistory;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.testkit.MemoryAppendFile;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryKeyValue;

class RecoveryTest {
  private static final byte[] MARKER = {4, 2};

  @Test
  void aSealAfterARestartDoesNotWaitForAccountsThatItLeavesAlone() {
    var directory = new MemoryDirectory();
    var index = new MemoryKeyValue();
    var lane = new TestLane(Archive.open(0, directory, index, Runnable::run), 1);
    lane.fill(2000, 2000);
    lane.seal();
    lane.append(List.of(tag(0), tag(5000)));
    lane.archive.persist(MARKER).join();
    // Only a reader of every account can meet this.
    directory.open("counts-rows-0000000000000000.seg").damage(100);

    lane.archive = Archive.open(0, directory, index, Runnable::run);

    assertThat(lane.seal().countsRoot()).isEqualTo(lane.countsRoot());
    assertThatThrownBy(() -> lane.archive.scrub(Long.MAX_VALUE))
        .isInstanceOf(DamagedException.class);
  }

  @Test
  void anOpenWindowWithAReusedOrdinalIsCountedAlikeAfterARestart() {
    var directory = new MemoryDirectory();
    var index = new MemoryKeyValue();
    var lane = new TestLane(Archive.open(0, directory, index, Runnable::run), 1);
    lane.append(List.of(tag(1), tag(1), tag(1)));
    Hash root = lane.seal().countsRoot();
    lane.archive.append(List.of(RawEntry.of(TestLane.entry(lane.archive.nextSlot(), tag(1), 2))));
    lane.archive.persist(MARKER).join();

    lane.archive = Archive.open(0, directory, index, Runnable::run);

    assertThat(lane.seal().countsRoot()).isEqualTo(root);
  }

  @Test
  void afterAnyCrashItOpensAtThePersistedPointAndGoesOn() {
    for (long seed = 0; seed < 8; seed++) {
      var random = new SplittableRandom(seed);
      var directory = new MemoryDirectory();
      var index = new MemoryKeyValue();
      var lane = new TestLane(Archive.open(0, directory, index, Runnable::run), seed);
      for (byte crash = 0; crash < 10; crash++) {
        for (int window = random.nextInt(5); window > 0; window--) {
          lane.fill(random.nextInt(80), 60);
          assertThat(lane.seal().countsRoot()).isEqualTo(lane.countsRoot());
        }
        lane.fill(random.nextInt(70), 60);
        long nextSlot = lane.archive.nextSlot();
        lane.archive.persist(new byte[] {crash}).join();
        addWhatWillBeLost(lane.archive);

        directory = directory.afterCrash(random);
        index = index.afterCrash(random);
        lane.archive = Archive.open(0, directory, index, Runnable::run);
        assertThat(lane.archive.marker()).containsExactly(crash);
        assertThat(lane.archive.nextSlot()).isEqualTo(nextSlot);
      }
      lane.seal();
      assertWhole(lane);
    }
  }

  @Test
  void aFlippedBitInAnyFileIsReportedAndNeverServed() {
    var directory = new MemoryDirectory();
    var index = new MemoryKeyValue();
    var lane = new TestLane(Archive.open(0, directory, index, Runnable::run), 4);
    for (int window = 0; window < 34; window++) {
      lane.fill(3, 500);
      lane.seal();
    }
    lane.archive.persist(MARKER).join();
    assertThat(directory.names()).hasSizeGreaterThan(8);
    for (String name : directory.names()) {
      MemoryDirectory damaged = directory.copy();
      damaged.open(name).damage(damaged.open(name).size() - 3);
      assertThatThrownBy(
              () -> readEverything(lane, Archive.open(0, damaged, index.copy(), Runnable::run)),
              name)
          .isInstanceOf(DamagedException.class);

      MemoryDirectory lacking = directory.copy();
      lacking.delete(name);
      assertThatThrownBy(() -> Archive.open(0, lacking, index.copy(), Runnable::run), name)
          .isInstanceOf(DamagedException.class);
    }
    assertThatThrownBy(() -> Archive.open(0, directory, new MemoryKeyValue(), Runnable::run))
        .isInstanceOf(DamagedException.class);
    assertThatThrownBy(() -> Archive.open(1, directory, index, Runnable::run))
        .hasMessageContaining("lane 0");
  }

  @Test
  void sealsAndTheMirrorGoOnPastAFlippedBitAtTheEndOfAnyFile() {
    var names = new MemoryDirectory();
    sealWindows(new TestLane(Archive.open(0, names, new MemoryKeyValue(), Runnable::run), 4), 34);
    assertThat(names.names()).hasSizeGreaterThan(8);
    for (String name : names.names()) {
      var directory = new MemoryDirectory();
      var index = new MemoryKeyValue();
      var lane = new TestLane(TestLane.salvage(directory, () -> index, () -> {}), 4);
      sealWindows(lane, 34);
      directory.open(name).damage(directory.open(name).size() - 3);

      assertThatCode(() -> sealWindows(lane, 32)).as(name).doesNotThrowAnyException();
      assertThat(lane.archive.record(65)).as(name).isPresent();
    }
  }

  /** A watch has nobody to borrow from, so it stops at bad counts, and at nothing else. */
  @Test
  void aWatchSealsRightlyPastAFlippedBitAtTheEndOfAnyFileUnlessItIsInTheCounts() {
    var names = new MemoryDirectory();
    sealWindows(new TestLane(Archive.open(0, names, new MemoryKeyValue(), Runnable::run), 4), 34);
    for (String name : names.names()) {
      var directory = new MemoryDirectory();
      var lane = new TestLane(Archive.open(0, directory, new MemoryKeyValue(), Runnable::run), 4);
      sealWindows(lane, 34);
      directory.open(name).damage(directory.open(name).size() - 3);

      try {
        sealWindows(lane, 32);
        assertThat(lane.archive.record(65)).as(name).isPresent();
      } catch (CompletionException failed) {
        assertThat(failed).hasCauseInstanceOf(DamagedException.class);
        assertThat(name).startsWith("counts-rows");
      }
    }
  }

  private static void sealWindows(TestLane lane, int count) {
    for (int window = 0; window < count; window++) {
      lane.fill(3, 500);
      CompletableFuture<Seal> seal = lane.archive.closeWindow();
      TestLane.repairAlone(lane.archive);
      assertThat(seal.getNow(null).countsRoot()).isEqualTo(lane.countsRoot());
      lane.board.accept(seal.join());
      lane.board.mirrorTo(lane.archive);
    }
  }

  @Test
  void aScrubFindsDamageThatNobodyAsksFor() {
    var directory = new MemoryDirectory();
    var lane = new TestLane(Archive.open(0, directory, new MemoryKeyValue(), Runnable::run), 7);
    lane.fill(1030, 50);
    lane.seal();
    assertThat(lane.archive.scrub(100)).isFalse();
    assertThat(lane.archive.scrub(Long.MAX_VALUE)).isTrue();
    for (String name : directory.names()) {
      MemoryAppendFile file = directory.open(name);
      file.damage(file.size() - 3);
      assertThatThrownBy(() -> lane.archive.scrub(Long.MAX_VALUE), name)
          .isInstanceOf(DamagedException.class);
      file.damage(file.size() - 3);
      assertThat(lane.archive.scrub(Long.MAX_VALUE)).isTrue();
    }
  }

  @Test
  void anExportAndItsSourceGoSeparateWaysOnSharedFiles(@TempDir Path root) {
    ExecutorService background = Executors.newFixedThreadPool(2);
    var lane = new TestLane(Archive.openOnDisk(0, root.resolve("source"), background), 5);
    lane.fill(300, 20);
    lane.seal();
    lane.fill(50, 20);
    lane.archive.export(MARKER, root.resolve("copy")).join();
    lane.fill(200, 20);
    lane.seal();
    lane.archive.persist(MARKER).join();

    try (Archive copy = Archive.openOnDisk(0, root.resolve("copy"), background)) {
      assertThat(copy.marker()).isEqualTo(MARKER);
      assertThat(copy.nextSlot()).isEqualTo(Windows.firstSlot(1) + 50);
      addWhatWillBeLost(copy);
      assertThat(copy.entries(Windows.firstSlot(1), 1000)).hasSize(150);
    }
    lane.archive.close();
    assertThat(lane.archive.<SlotProof>prove(prover -> prover.slot(0))).isEmpty();
    lane.archive = Archive.openOnDisk(0, root.resolve("source"), background);
    assertWhole(lane);
    lane.archive.close();
    background.close();
  }

  @Test
  void readersSeeWholeStatementsWhileWindowsFillAndSeal(@TempDir Path root) {
    ExecutorService threads = Executors.newFixedThreadPool(4);
    var lane = new TestLane(Archive.openOnDisk(0, root, threads), 6);
    lane.seal();
    var done = new AtomicBoolean();
    CompletableFuture<Integer> reader =
        CompletableFuture.supplyAsync(
            () -> {
              int checked = 0;
              while (!done.get()) {
                Hash tag = tag(1 + checked % 50);
                var page = lane.archive.prove(prover -> prover.statement(tag, 1, 1000));
                page.ifPresent(whole -> assertNoGap(tag, whole));
                checked += page.isPresent() ? 1 : 0;
              }
              return checked;
            },
            threads);
    for (int window = 0; window < 60; window++) {
      lane.fill(200, 300);
      CompletableFuture<Seal> seal = lane.archive.closeWindow();
      Hash expected = lane.countsRoot();
      lane.fill(200, 300);
      CompletableFuture<Void> saved = lane.archive.persist(MARKER);
      assertThat(seal.join().countsRoot()).isEqualTo(expected);
      lane.board.accept(seal.join());
      lane.board.mirrorTo(lane.archive);
      saved.join();
    }
    done.set(true);
    assertThat(reader.join()).isPositive();
    lane.archive.close();
    threads.close();
  }

  private static void assertNoGap(Hash tag, StatementPage page) {
    Status status = page.certificate().status();
    var history = new LaneHistory(tag, 0, status, page.count());
    page.entries().forEach(entry -> history.accept(entry, status));
    assertThat(history.gaps()).isEmpty();
  }

  /** Enough for one account that the index gets anchors which a crash makes stale. */
  private static void addWhatWillBeLost(Archive archive) {
    for (int i = 0; i < 100; i++) {
      long ordinal = archive.ordinals().next(archive.openWindow(), tag(0));
      archive.append(List.of(RawEntry.of(TestLane.entry(archive.nextSlot(), tag(0), ordinal))));
    }
    archive.closeWindow().join();
  }

  private static void readEverything(TestLane lane, Archive archive) {
    for (Entry entry : lane.entries) {
      Leaf leaf = entry.leaf();
      archive.prove(prover -> prover.slot(leaf.slot()));
      archive.prove(prover -> prover.statement(leaf.tag(), 1, 10));
    }
  }

  private static void assertWhole(TestLane lane) {
    for (int subject = 0; subject < 5; subject++) {
      assertThat(lane.verifiedStatement(tag(subject)))
          .isEqualTo(lane.entriesOf(tag(subject)).stream().map(Entry::leaf).toList());
    }
  }
}
