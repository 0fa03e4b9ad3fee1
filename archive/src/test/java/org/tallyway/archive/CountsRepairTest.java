package org.tallyway.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallyway.archive.TestLane.tag;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.archive.counts.Borrowing;
import org.tallyway.archive.counts.Loan;
import org.tallyway.archive.loss.Loss;
import org.tallyway.archive.loss.LostLinks;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.testkit.MemoryAppendFile;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryKeyValue;

/** A log's archive loses some of its counts, beside a watch's copy of the same lane. */
class CountsRepairTest {
  private static final byte[] MARKER = {1};
  private static final String ROWS = "counts-rows-0000000000000000.seg";
  private static final String TILES = "counts-tiles-0000000000000000.seg";
  private static final String ENTRIES = "entries-0000000000000000.seg";
  private static final int SUBJECTS = 150;

  private final MemoryDirectory directory = new MemoryDirectory();
  private MemoryKeyValue index = new MemoryKeyValue();
  private final List<Long> firstEntries = new ArrayList<>();
  private final TestLane log = new TestLane(open(), 4);
  private final TestLane watch = new TestLane(TestLane.inMemory(), 4);

  @ParameterizedTest
  @CsvSource({"0, 0", "3, 0", "0, 3"})
  void lostCountsComeFromAWatchThatIsBehindOrAhead(int logAhead, int watchAhead) {
    sealWindows(log, 20 + logAhead);
    sealWindows(watch, 20 + watchAhead);
    log.fill(30, SUBJECTS);
    log.archive.persist(MARKER).join();
    directory.delete(ROWS);
    log.archive = open();

    CompletableFuture<Seal> seal = log.archive.closeWindow();
    assertThat(seal).isNotDone();
    var _ = step(lender(watch.archive));
    assertThat(seal).as("one loan brings every page on the way").isDone();
    while (log.archive.repair().isNeeded()) {
      assertThat(step(lender(watch.archive))).isEqualTo(CountsRepair.Progress.BORROWED);
    }

    assertThat(seal.getNow(null).countsRoot()).isEqualTo(log.countsRoot());
    log.board.accept(seal.join());
    assertWhole();
  }

  /** Only a map of some thousand accounts keeps a log of its changes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loggedChangesAreReadBackOrElseBorrowed(boolean damaged) {
    for (TestLane lane : List.of(log, watch)) {
      lane.append(IntStream.range(0, 8000).mapToObj(TestLane::tag).toList());
      lane.seal();
      sealWindows(lane, 2);
    }
    log.archive.persist(MARKER).join();
    if (damaged) {
      directory.open("counts-changes-0000000000000000.seg").damage(100);
    }

    log.archive = open();

    assertThat(log.archive.repair().isNeeded()).isEqualTo(damaged);
    while (log.archive.repair().isNeeded()) {
      assertThat(step(lender(watch.archive))).isEqualTo(CountsRepair.Progress.BORROWED);
    }
    assertWhole();
  }

  @Test
  void aFlippedBitAnywhereInTheCountsIsMendedAndNeverServed() {
    for (long seed = 0; seed < 24; seed++) {
      var test = new CountsRepairTest();
      sealWindows(test.log, 8);
      sealWindows(test.watch, 7);
      test.log.archive.persist(MARKER).join();
      MemoryAppendFile file = test.directory.open(seed % 2 == 0 ? ROWS : TILES);
      file.damage(new SplittableRandom(seed).nextLong(file.size()));
      test.log.archive = test.open();

      while (!test.log.archive.scrub(Long.MAX_VALUE) || test.log.archive.repair().isNeeded()) {
        if (test.log.archive.repair().isNeeded()) {
          assertThat(test.step(lender(test.watch.archive)))
              .isEqualTo(CountsRepair.Progress.BORROWED);
        }
      }

      test.assertWhole();
    }
  }

  /** The first word of a row is in its tag, the fifth is its count and the sixth is its link. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4, 5})
  void aLenderThatLiesChangesNothing(int word) {
    List.of(log, watch).forEach(lane -> lane.append(List.of(tag(0), tag(0))));
    sealWindows(log, 20);
    sealWindows(watch, 20);
    loseCounts();
    // It stops a recount, and is no account's newest entry, so no check of a link reads it.
    MemoryAppendFile entries = directory.open(ENTRIES);
    entries.damage(20);
    Borrowing.Lender liar = liarAbout(word);
    List<Hash> tags = log.entries.stream().map(entry -> entry.leaf().tag()).toList();

    CompletableFuture<?> fetched = log.archive.ordinals().fetch(tags, Runnable::run);
    for (int step = 0; step < 8 && word == 5; step++) {
      var _ = step(liar);
      assertThat(fetched).isNotDone();
    }
    while (log.archive.repair().isNeeded()) {
      var _ = step(liar, lender(watch.archive));
    }

    assertThat(fetched).isCompleted();
    entries.damage(20);
    assertWhole();
  }

  @Test
  void ifTheOnlyLenderLiesAboutLinksTheCountsComeFromTheEntries() {
    sealWindows(log, 20);
    sealWindows(watch, 20);
    loseCounts();
    List<Hash> tags = log.entries.stream().map(entry -> entry.leaf().tag()).toList();

    CompletableFuture<?> fetched = log.archive.ordinals().fetch(tags, Runnable::run);
    for (int step = 0; step < 20; step++) {
      var _ = step(liarAbout(5));
    }

    assertThat(fetched).isCompleted();
    assertWhole();
  }

  @Test
  void aLinkIntoALostEntryIsNotTakenFromOneLenderWhileAnotherHasTheTrueLink() {
    List.of(log, watch).forEach(lane -> lane.append(List.of(tag(SUBJECTS))));
    sealWindows(log, 20);
    sealWindows(watch, 20);
    loseCounts();
    MemoryAppendFile entries = directory.open(ENTRIES);
    entries.damage(20);
    Borrowing.Lender liar =
        request -> {
          Loan loan = watch.archive.lend(request).orElseThrow();
          loan.contents().forEach((page, rows) -> rows[5] = page.level() == 0 ? 1 : rows[5]);
          return CompletableFuture.completedFuture(loan);
        };
    giveUpLostEntries();

    List<Hash> tags = log.entries.stream().map(entry -> entry.leaf().tag()).toList();
    CompletableFuture<?> fetched = log.archive.ordinals().fetch(tags, Runnable::run);
    for (int step = 0; step < 20; step++) {
      var _ = step(liar, lender(watch.archive));
    }

    assertThat(fetched).isCompleted();
    entries.damage(20);
    assertWhole();
  }

  @Test
  void aLostEntryKeepsTheIndexOwedAndNotTheCounts() {
    log.append(List.of(tag(0), tag(0)));
    sealWindows(log, 20);
    loseCounts();
    index = new MemoryKeyValue();
    MemoryAppendFile entries = directory.open(ENTRIES);
    entries.damage(20);
    log.archive = open();
    giveUpLostEntries();

    for (int step = 0; step < 20; step++) {
      var _ = step();
    }

    assertThat(log.archive.repair().lacksCounts()).isFalse();
    assertThat(log.archive.repair().isNeeded()).isTrue();
    entries.damage(20);
    while (log.archive.repair().isNeeded()) {
      var _ = step();
    }
    assertWhole();
  }

  /** Its links all fall short, and the entries are too many to count in one step. */
  @Test
  void oneRecountPutsRightAllTheLinksOfAWatchThatHasGonePastALostEntry() {
    Archive past = watchPastTheLossOf(List.of(tag(0)), 150_000);

    assertThat(isServedAfterRepair(tag(1), past)).isTrue();

    assertThat(log.archive.repair().isNeeded()).isFalse();
    assertThat(tryFetch(IntStream.range(0, SUBJECTS).mapToObj(TestLane::tag).toList())).isTrue();
  }

  @Test
  void anAccountWhoseNewestEntryIsLostGetsItsCountAndItsTrueLink() {
    Archive past = watchPastTheLossOf(List.of(tag(0), tag(SUBJECTS)), 300);

    assertThat(isServedAfterRepair(tag(SUBJECTS), past)).isTrue();

    damageFirstEntries();
    log.append(List.of(tag(SUBJECTS)));
    assertWhole();
    assertThat(log.verifiedStatement(tag(SUBJECTS))).hasSize(2);
  }

  /** A lane that replays a decision for one of them could not apply a write-off behind it. */
  @Test
  void twoNeighboursWhoseNewestEntriesAreLostGetTheirCounts() {
    List<Hash> neighbours = neighbours(2);
    Archive past = watchPastTheLossOf(neighbours, 300);

    assertThat(isServedAfterRepair(neighbours.getFirst(), past)).isTrue();

    damageFirstEntries();
    log.append(neighbours);
    assertWhole();
    neighbours.forEach(tag -> assertThat(log.verifiedStatement(tag)).hasSize(2));
  }

  /** Expected to fail: they wait for a write-off, which a lane that waits for them cannot apply. */
  @Test
  void threeNeighboursWhoseNewestEntriesAreLostGetTheirCounts() {
    List<Hash> neighbours = neighbours(3);
    Archive past = watchPastTheLossOf(neighbours, 300);

    boolean served = isServedAfterRepair(neighbours.getFirst(), past);

    assertThatThrownBy(() -> assertThat(served).isTrue()).isInstanceOf(AssertionError.class);
  }

  /** The write-off has recorded their links, so their chains are whole should the entries be. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 40})
  void neighboursWhoseNewestEntriesWereWrittenOffGetTheirCountsAndTrueLinks(int count) {
    List<Hash> neighbours = neighbours(count);
    var writeOffs = new WriteOffs();
    Archive past =
        watchPastTheLossOf(
            neighbours,
            300,
            () -> {
              damageFirstEntries();
              writeOffs.record(log.archive, Long.MAX_VALUE);
              damageFirstEntries();
            });
    log.archive.writeOff(writeOffs.lines);

    assertThat(isServedAfterRepair(neighbours.getFirst(), past)).isTrue();

    damageFirstEntries();
    log.append(neighbours);
    assertWhole();
    neighbours.forEach(tag -> assertThat(log.verifiedStatement(tag)).hasSize(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 40})
  void neighboursWhoseCountsWereLostBeforeTheWriteOffGetThemFromIt(int count) {
    List<Hash> neighbours = neighbours(count);
    Archive past = watchPastTheLossOf(neighbours, 300);
    assertThat(isServedAfterRepair(neighbours.getFirst(), past)).isFalse();

    new WriteOffs().record(log.archive, Long.MAX_VALUE);

    assertThat(isServedAfterRepair(neighbours.getFirst(), past)).isTrue();
    log.append(neighbours);
    log.seal();
    long window = log.archive.sealedWindows() - 1;
    for (Hash tag : neighbours) {
      assertThat(log.archive.countProof(tag, window).orElseThrow().count()).isEqualTo(2);
      assertThat(log.archive.entry(tag, 2)).isPresent();
    }
  }

  /**
   * The replica that finds the pair stands for one whose search ended after its survey. The other
   * has a third unknown link, as if its own search had ended in doubt.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplicaThatFindsLinksAfterTheSurveyStoresWhatTheOthersDo(boolean restarts) {
    List<Hash> neighbours = neighbours(3);
    var doubter = new CountsRepairTest();
    Archive past = doubter.watchPastTheLossOf(neighbours, 300);
    assertThat(doubter.isServedAfterRepair(neighbours.getFirst(), past)).isFalse();
    var writeOffs = new WriteOffs();
    writeOffs.record(doubter.log.archive, Long.MAX_VALUE);
    var _ = watchPastTheLossOf(neighbours, 300);
    directory.open(ENTRIES).damage(firstEntries.getFirst() + 20);
    assertThat(isServedAfterRepair(neighbours.getFirst(), past)).isTrue();
    directory.open(ENTRIES).damage(firstEntries.getFirst() + 20);
    log.archive.writeOff(writeOffs.lines);
    assertThat(doubter.isServedAfterRepair(neighbours.getFirst(), past)).isTrue();
    long end = directory.open(ENTRIES).size();

    for (CountsRepairTest replica : List.of(this, doubter)) {
      replica.log.append(neighbours.subList(1, 3));
      replica.log.archive.persist(MARKER).join();
      if (restarts) {
        replica.log.archive = replica.open();
        replica.log.archive.writeOff(writeOffs.lines);
      }
      replica.log.append(neighbours.subList(1, 3));
      replica.log.seal();
    }

    assertThat(entriesFrom(end)).hasSize(4).isEqualTo(doubter.entriesFrom(end));
    loseCounts();
    giveUpLostEntries();
    log.archive.writeOff(writeOffs.lines);
    assertThat(isServedAfterRepair(neighbours.getFirst(), doubter.log.archive)).isTrue();
    damageFirstEntries();
    assertThat(log.archive.entry(neighbours.getFirst(), 1))
        .as("its sum still gives a link")
        .isPresent();
  }

  /** After a crash, the book may give the record while earlier entries are appended again. */
  @Test
  void anEntryFromBeforeTheWriteOffKeepsItsTrueLink() {
    List<Hash> neighbours = neighbours(2);
    Archive past = watchPastTheLossOf(neighbours, 300);
    assertThat(isServedAfterRepair(neighbours.getFirst(), past)).isTrue();
    long end = directory.open(ENTRIES).size();
    var lost = new Loss.Slots(0, 2, 0, end);
    log.archive.writeOff(Loss.appliedBefore(log.archive.nextSlot() + 1, List.of(lost)));

    log.append(neighbours);

    assertThat(entriesFrom(end).stream().map(StoredEntry::previous))
        .containsExactly(StoredEntry.linkTo(0), LostLinks.STAND_IN);
  }

  @Test
  void noStandInIsTakenWhileEntriesFromBeforeTheWriteOffAreStillToCome() {
    List<Hash> neighbours = neighbours(3);
    Archive past = watchPastTheLossOf(neighbours, 300);
    var lost = new Loss.Slots(0, 3, 0, firstEntries.getLast() + 2);
    log.archive.writeOff(Loss.appliedBefore(log.archive.nextSlot() + 1, List.of(lost)));

    assertThat(isServedAfterRepair(neighbours.getFirst(), past)).isFalse();
    log.append(List.of(tag(0)));
    assertThat(isServedAfterRepair(neighbours.getFirst(), past)).isTrue();
  }

  private List<StoredEntry> entriesFrom(long position) {
    MemoryAppendFile file = directory.open(ENTRIES);
    return file.readAll(position, file.size()).stream().map(StoredEntry::parse).toList();
  }

  private static List<Hash> neighbours(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(i -> new Hash(0, 0, 0, i)).toList();
  }

  private Archive watchPastTheLossOf(List<Hash> tags, int laterEntries) {
    return watchPastTheLossOf(tags, laterEntries, () -> {});
  }

  /** The log's first entries are lost for good, and then its counts. */
  private Archive watchPastTheLossOf(List<Hash> tags, int laterEntries, Runnable beforeCounts) {
    log.append(tags);
    MemoryAppendFile file = directory.open(ENTRIES);
    long position = 0;
    for (byte[] record : file.readAll(0, file.size())) {
      firstEntries.add(position);
      position += SegmentedFile.span(record.length);
    }
    log.fill(laterEntries / 3, SUBJECTS);
    for (int window = 0; window < 3; window++) {
      log.seal();
      for (Entry entry : log.entriesIn(window)) {
        boolean lost = entry.leaf().slot() < tags.size();
        var standIn = new RawEntry(Windows.VOID_LEAF, Optional.empty());
        var _ = watch.archive.append(List.of(lost ? standIn : RawEntry.of(entry)));
        if (lost) {
          watch.archive.countLost(entry.leaf().tag(), 0, 1);
        }
      }
      var _ = watch.archive.closeWindow().join();
      log.fill(window < 2 ? laterEntries / 3 : 0, SUBJECTS);
    }
    beforeCounts.run();
    loseCounts();
    damageFirstEntries();
    giveUpLostEntries();
    return watch.archive;
  }

  /** A second call undoes it. */
  private void damageFirstEntries() {
    firstEntries.forEach(start -> directory.open(ENTRIES).damage(start + 20));
  }

  /** As a leader does, it waits for no repair, and its caller comes back now and then. */
  private boolean isServedAfterRepair(Hash tag, Archive lender) {
    for (int tries = 0; tries < 2; tries++) {
      var _ = tryFetch(List.of(tag));
      for (int step = 0; step < 100 && log.archive.repair().isNeeded(); step++) {
        var _ = step(lender(lender));
      }
    }
    return tryFetch(List.of(tag));
  }

  private boolean tryFetch(List<Hash> tags) {
    return log.archive.ordinals().tryFetch(tags, Runnable::run).state() == Future.State.SUCCESS;
  }

  private void giveUpLostEntries() {
    assertThat(step()).isEqualTo(CountsRepair.Progress.NONE);
    log.archive.repair().setTime(0);
    log.archive.repair().setTime(Duration.ofMinutes(1).toNanos());
  }

  private Borrowing.Lender liarAbout(int word) {
    return request -> {
      Loan loan = watch.archive.lend(request).orElseThrow();
      loan.contents().forEach((page, content) -> content[word] += page.level() == 0 ? 1 : 0);
      return CompletableFuture.completedFuture(loan);
    };
  }

  @Test
  void withNoLenderTheCountsComeFromTheEntries() {
    sealWindows(log, 20);
    loseCounts();

    while (log.archive.repair().isNeeded()) {
      var _ = step(_ -> CompletableFuture.failedFuture(new IllegalStateException("down")));
    }

    assertThat(directory.names()).noneMatch(name -> name.startsWith("recount"));
    assertWhole();
  }

  @Test
  void aRepairGoesOnAfterARestart() {
    sealWindows(log, 20);
    sealWindows(watch, 20);
    loseCounts();
    for (int step = 0; step < 2; step++) {
      var _ = step(lender(watch.archive));
    }
    log.archive.persist(MARKER).join();

    log.archive = open();

    assertThat(log.archive.repair().lacksCounts()).isTrue();
    while (log.archive.repair().isNeeded()) {
      assertThat(step(lender(watch.archive))).isEqualTo(CountsRepair.Progress.BORROWED);
    }
    assertWhole();
  }

  @Test
  void aSaveThatWaitsForCountsEndsWhenTheArchiveIsAbandoned() {
    sealWindows(log, 3);
    log.fill(5, SUBJECTS);
    loseCounts();
    var _ = log.archive.closeWindow();
    CompletableFuture<Void> saved = log.archive.persist(MARKER);
    assertThat(saved).isNotDone();

    log.archive.abandon();

    assertThatThrownBy(() -> saved.getNow(null)).hasCauseInstanceOf(DamagedException.class);
  }

  @Test
  void aLostIndexDelaysNoSealAndComesBackWithEveryEarlierCount() {
    sealWindows(log, 300);
    log.archive.persist(MARKER).join();
    index = new MemoryKeyValue();
    // Only a reader of old entries can meet this.
    MemoryAppendFile entries = directory.open(ENTRIES);
    entries.damage(100);
    log.archive = open();

    sealWindows(log, 3);
    assertThat(log.archive.countProof(tag(0), 10)).isEmpty();
    assertThat(step()).isEqualTo(CountsRepair.Progress.NONE);
    entries.damage(100);
    log.archive.persist(MARKER).join();
    log.archive = open();
    while (log.archive.repair().isNeeded()) {
      var _ = step();
    }

    for (long window : new long[] {0, 10, 255, 256, 299, 301}) {
      long end = Windows.firstSlot(window + 1);
      assertThat(
              log.archive
                  .countProof(tag(0), window)
                  .orElseThrow()
                  .countUnder(log.board.record(window).countsRoot()))
          .isEqualTo(log.entriesOf(tag(0)).stream().filter(e -> e.leaf().slot() < end).count());
    }
    assertThat(log.archive.prove(prover -> prover.census(tag(0), 303))).isPresent();
    assertWhole();
  }

  @Test
  void countsAreProvedForAsLongAsADemandCanNameTheirSeal() {
    log.archive.keepCountsFor(Timing.DEFAULT, () -> Optional.of(400L));
    long lastAnswerMs = 1 + Timing.DEFAULT.searchMs() + Timing.DEFAULT.demandMs();
    sealWindows(log, 400);

    assertThat(provesFirstWindowAt(lastAnswerMs)).isTrue();
    log.archive.keepCountsFor(Timing.DEFAULT, Optional::empty);
    assertThat(provesFirstWindowAt(2 * lastAnswerMs - 2)).as("with the board unheard").isTrue();
    log.archive.keepCountsFor(Timing.DEFAULT, () -> Optional.of(0L));
    assertThat(provesFirstWindowAt(2 * lastAnswerMs - 1)).as("under a complaint").isTrue();
    log.archive.keepCountsFor(Timing.DEFAULT, () -> Optional.of(400L));
    assertThat(provesFirstWindowAt(2 * lastAnswerMs)).isFalse();
    assertThat(log.archive.countProof(tag(0), 400 - Prover.MAX_DISPUTED_WINDOWS)).isPresent();
  }

  /** Complaints can keep a seal in reach for any time, and only the board knows of them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostIndexWaitsForTheBoardAndDropsNoCountThatCanBeNamed(boolean countsAreLostToo) {
    sealWindows(log, 400);
    log.board.accept(log.archive.closeWindow().join());
    log.board.mirrorTo(log.archive, 10 * Timing.DEFAULT.searchMs());
    log.archive.persist(MARKER).join();
    index = new MemoryKeyValue();
    if (countsAreLostToo) {
      directory.delete(TILES);
    }
    log.archive = open();
    log.archive.keepCountsFor(Timing.DEFAULT, Optional::empty);

    for (int step = 0; step < 50; step++) {
      var _ = step();
    }
    assertThat(log.archive.repair().lacksCounts()).as("a seal waits for no board").isFalse();
    log.archive.keepCountsFor(Timing.DEFAULT, () -> Optional.of(0L));
    while (log.archive.repair().isNeeded()) {
      var _ = step();
    }

    assertThat(log.archive.countProof(tag(0), 0)).isPresent();
  }

  private boolean provesFirstWindowAt(long timeMs) {
    log.board.accept(log.archive.closeWindow().join());
    log.board.mirrorTo(log.archive, timeMs);
    log.archive.persist(MARKER).join();
    log.archive = open();
    return log.archive.countProof(tag(0), 0).isPresent();
  }

  private void loseCounts() {
    log.archive.persist(MARKER).join();
    directory.delete(TILES);
    log.archive = open();
  }

  private static void sealWindows(TestLane lane, int windows) {
    for (int window = 0; window < windows; window++) {
      lane.fill(15, SUBJECTS);
      lane.seal();
    }
  }

  /** Both ways go through their bytes. */
  private static Borrowing.Lender lender(Archive archive) {
    return request -> {
      Loan loan =
          archive.lend(Decoder.parse(request.toBytes(), Loan.Request::decode)).orElseThrow();
      return CompletableFuture.completedFuture(Decoder.parse(loan.toBytes(), Loan::decode));
    };
  }

  private CountsRepair.Progress step(Borrowing.Lender... lenders) {
    return log.archive.repair().step(List.of(lenders), Runnable::run).join();
  }

  private void assertWhole() {
    log.fill(100, SUBJECTS);
    assertThat(log.seal().countsRoot()).isEqualTo(log.countsRoot());
    log.archive.persist(MARKER).join();
    log.archive = open();
    ArchiveCheck.verify(0, directory, index);
    assertThat(log.archive.repair().isNeeded()).isFalse();
    assertThat(log.archive.subjects())
        .isEqualTo(log.entries.stream().map(entry -> entry.leaf().tag()).distinct().count());
    for (int subject = 0; subject < SUBJECTS; subject += 7) {
      assertThat(log.verifiedStatement(tag(subject)))
          .isEqualTo(log.entriesOf(tag(subject)).stream().map(Entry::leaf).toList());
    }
  }

  private Archive open() {
    return TestLane.salvage(directory, () -> index, () -> index = new MemoryKeyValue());
  }
}
