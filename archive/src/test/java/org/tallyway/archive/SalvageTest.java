package org.tallyway.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallyway.archive.TestLane.tag;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallyway.archive.counts.Borrowing;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.window.Seal;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryKeyValue;

class SalvageTest {
  private static final byte[] MARKER = {1, 2, 3};
  private static final String ENTRIES = "entries-0000000000000000.seg";
  private static final String COUNTS = "counts-tiles-0000000000000000.seg";

  private final MemoryDirectory directory = new MemoryDirectory();
  private MemoryKeyValue index = new MemoryKeyValue();
  private final TestLane lane = new TestLane(open(), 4);

  SalvageTest() {
    for (int window = 0; window < 34; window++) {
      lane.fill(12, 500);
      lane.seal();
    }
    lane.fill(5, 500);
    lane.archive.persist(MARKER).join();
  }

  @Test
  void aFlippedBitThatOpeningMeetsIsMendedInAnyFile() {
    int mended = 0;
    for (String name : directory.names()) {
      var test = new SalvageTest();
      var file = test.directory.open(name);
      file.damage(file.size() - 3);

      test.lane.archive = test.open();

      if (test.lane.archive.mended().isPresent() || name.startsWith("counts")) {
        mended++;
        test.assertGoesOn();
      }
    }
    assertThat(mended).isGreaterThanOrEqualTo(7);
  }

  @Test
  void soIsTheLossOfAnyFileThatFollowsFromTheEntriesOrTheBoard() {
    for (String name : directory.names()) {
      if (!name.matches("(entries|tiles|windows)-.*")) {
        var test = new SalvageTest();
        test.directory.delete(name);

        test.lane.archive = test.open();

        test.assertGoesOn();
      }
    }
  }

  @Test
  void aLostIndexIsRebuilt() {
    index = new MemoryKeyValue();

    lane.archive = open();

    assertGoesOn();
  }

  @Test
  void soIsOneThatHasFallenBackToAnEarlierSave() {
    MemoryKeyValue earlier = index.copy();
    lane.fill(200, 3);
    lane.seal();
    lane.archive.persist(MARKER).join();
    index = earlier;

    lane.archive = open();

    assertGoesOn();
  }

  @Test
  void aRebuildThatWasCutShortIsDoneAgain() {
    directory.delete(COUNTS);
    index = new MemoryKeyValue();
    directory.open(ENTRIES).damage(5000);
    Archive first = open();
    TestLane.repairAlone(first);
    assertThat(first.repair().isNeeded()).isTrue();
    directory.open(ENTRIES).damage(5000);

    lane.archive = open();

    assertGoesOn();
  }

  @Test
  void nothingIsGivenUpIfEntriesAreMissing() {
    directory.open(ENTRIES).truncate(5000);
    List<String> names = directory.names();

    assertThatThrownBy(this::open).isInstanceOf(DamagedException.class);

    assertThat(directory.names()).isEqualTo(names);
    assertThat(Manifest.numberIn(index)).isOne();
  }

  @Test
  void aSealAfterDamageToTheCountsDoesNotWaitForEveryEntry() {
    directory.open(COUNTS).damage(directory.open(COUNTS).size() - 3);
    // Only a reader of old entries can meet this.
    directory.open(ENTRIES).damage(5000);

    var watch = new TestLane(TestLane.inMemory(), 4);
    for (int window = 0; window < 33; window++) {
      watch.fill(12, 500);
      watch.seal();
    }
    Borrowing.Lender lender =
        request -> CompletableFuture.completedFuture(watch.archive.lend(request).orElseThrow());

    Archive archive = open();
    CompletableFuture<Seal> seal = archive.closeWindow();
    while (!seal.isDone()) {
      assertThat(archive.repair().step(List.of(lender), Runnable::run).join())
          .isEqualTo(CountsRepair.Progress.BORROWED);
    }

    assertThat(seal.join().countsRoot()).isEqualTo(lane.countsRoot());
    assertThat(archive.flaws()).isEmpty();
  }

  /** Expected to fail: an archive opens only with every entry that it has confirmed. */
  @Test
  void aWindowIsSealedThoughTheFileOfEntriesIsCutShort() {
    directory.open(ENTRIES).truncate(5000);

    assertThatThrownBy(() -> open().closeWindow().join())
        .as("a known issue; once it is fixed, assert this directly")
        .isInstanceOf(DamagedException.class);
  }

  private void assertGoesOn() {
    assertThat(lane.archive.marker()).isEqualTo(MARKER);
    lane.entries.forEach(entry -> lane.archive.countProof(entry.leaf().tag(), 33));
    TestLane.repairAlone(lane.archive);
    lane.fill(100, 500);
    assertThat(lane.seal().countsRoot()).isEqualTo(lane.countsRoot());
    lane.archive.persist(MARKER).join();

    lane.archive = open();

    assertThat(lane.archive.mended()).isEmpty();
    ArchiveCheck.verify(0, directory, index);
    for (int subject = 0; subject < 5; subject++) {
      assertThat(lane.verifiedStatement(tag(subject)))
          .isEqualTo(lane.entriesOf(tag(subject)).stream().map(Entry::leaf).toList());
    }
  }

  private Archive open() {
    return TestLane.salvage(directory, () -> index, () -> index = new MemoryKeyValue());
  }
}
