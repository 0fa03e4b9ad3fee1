package org.tallyway.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallyway.archive.TestLane.tag;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.archive.counts.Borrowing;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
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
  void nothingIsGivenUpIfTheOpenWindowIsNeitherInItsFileNorInTheSpare() {
    directory.open(ENTRIES).truncate(5000);
    directory.names().stream().filter(name -> name.startsWith("spare")).forEach(directory::delete);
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

  @ParameterizedTest
  @ValueSource(strings = {"entries", "tiles", "windows"})
  void aWindowIsSealedThoughAFileOfHistoryIsCutShortOrLost(String stream) {
    for (boolean lost : new boolean[] {false, true}) {
      var test = new SalvageTest();
      String name = stream + "-0000000000000000.seg";
      test.directory.open(name).truncate(1000);
      if (lost) {
        test.directory.delete(name);
      }
      TestLane sound = twin();

      test.lane.archive = test.open();
      test.lane.fill(100, 500);
      sound.fill(100, 500);

      assertThat(test.lane.seal()).isEqualTo(sound.seal());
      assertThatThrownBy(() -> test.lane.archive.entries(Windows.firstSlot(30), 1))
          .isInstanceOf(DamagedException.class);
      assertThatThrownBy(() -> ArchiveCheck.verify(0, test.directory, test.index))
          .isInstanceOf(DamagedException.class);
    }
  }

  @Test
  void aLargeOpenWindowIsSealedThoughItsFileIsLost() {
    while (directory.open(ENTRIES).size() < 17 << 20) {
      lane.fill(20_000, 500);
      lane.archive.persist(MARKER).join();
    }
    Seal sound = lane.archive.closeWindow().join();
    directory.delete(ENTRIES);

    assertThat(open().closeWindow().join()).isEqualTo(sound);
  }

  @Test
  void aMirrorWhoseEntriesAreCutShortDoesNotOpen() {
    lane.seal();
    lane.archive.persist(MARKER).join();
    directory.open(ENTRIES).truncate(5000);

    assertThatThrownBy(() -> Archive.open(0, directory, index, Runnable::run))
        .isInstanceOf(DamagedException.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void entriesThatAreCutShortAreRefilledFromAWatchAcrossRestarts(long seed) {
    var random = new SplittableRandom(seed);
    TestLane watch = twin();
    for (TestLane each : List.of(lane, watch)) {
      each.seal();
      each.seal();
      each.fill(200, 500);
      each.seal();
    }
    lane.archive.persist(MARKER).join();
    directory.open(ENTRIES).truncate(random.nextLong(directory.open(ENTRIES).size()));
    lane.archive = open();

    for (int steps = 0; !wantedSlots().isEmpty(); steps++) {
      long slot = wantedSlots().getFirst();
      List<Bytes> records = watch.archive.refill().recordsFrom(slot, 32 + random.nextInt(80));
      assertThat(lane.archive.refill().take(slot, records)).as("step " + steps).isTrue();
      lane.archive = random.nextInt(5) == 0 ? open() : lane.archive;
    }

    assertGoesOn();
  }

  @Test
  void aWatchCannotRefillEntriesWithAnythingButTheTrueRecords() {
    TestLane watch = twin();
    directory.open(ENTRIES).truncate(30_000);
    lane.archive = open();
    long slot = wantedSlots().getFirst();
    List<Bytes> sound = watch.archive.refill().recordsFrom(slot, 32);
    long size = directory.open(ENTRIES).soundSize(0);

    for (int record = 0; record < sound.size(); record++) {
      for (int at = 0; at < sound.get(record).length(); at++) {
        byte[] changed = sound.get(record).array().clone();
        changed[at] ^= 1;
        List<Bytes> offered = new ArrayList<>(sound.subList(0, record));
        offered.add(Bytes.wrap(changed));

        var _ = lane.archive.refill().take(slot, offered);
      }
    }

    assertThat(lane.archive.refill().take(slot, sound.subList(1, sound.size()))).isFalse();
    assertThat(directory.open(ENTRIES).soundSize(0))
        .as("the true ones were taken")
        .isGreaterThan(size);
    while (!wantedSlots().isEmpty()) {
      long next = wantedSlots().getFirst();
      assertThat(lane.archive.refill().take(next, watch.archive.refill().recordsFrom(next, 32)))
          .isTrue();
    }
    for (long window = 0; window < 34; window++) {
      long first = Windows.firstSlot(window);
      assertThat(lane.archive.refill().recordsFrom(first, 32))
          .isEqualTo(watch.archive.refill().recordsFrom(first, 32));
    }
  }

  private List<Long> wantedSlots() {
    lane.archive.history().forEach(SegmentedFile::locateGaps);
    return lane.archive.refill().wantedSlots();
  }

  /** Another archive with the same history. */
  private static TestLane twin() {
    return new SalvageTest().lane;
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
