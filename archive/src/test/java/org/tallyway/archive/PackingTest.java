package org.tallyway.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.archive.counts.Borrowing;
import org.tallyway.archive.counts.Loan;
import org.tallyway.archive.pack.Block;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.window.SealedWindow;
import org.tallyway.objects.LocalFolder;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.statement.CensusRequest;
import org.tallyway.protocol.statement.ProvenEntry;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;
import org.tallyway.testkit.MemoryAppendFile;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedStore;

class PackingTest {
  private static final Hash BUSY = TestLane.tag(0);

  private final PackedLane packed = new PackedLane(new SimulatedClock(), 1);
  private final TestLane lane = packed.lane;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void packedHistoryReadsExactlyAsUnpackedWhateverWasSealed(long seed) {
    var random = new SplittableRandom(seed);
    Archive plain = TestLane.inMemory();
    int[] sizes = {0, 1, 2, 31, 32, 33, 127, 128, 129, 256, 700, 1025};
    for (int window = 0; window < 25; window++) {
      for (int left = sizes[random.nextInt(sizes.length)]; left > 0; left--) {
        appendAnything(random, List.of(plain, lane.archive));
      }
      var _ = plain.closeWindow().join();
      lane.seal();
    }
    lane.board.mirrorTo(plain);
    packed.pack();
    if (seed % 2 == 0) {
      packed.dropLocalCopies();
    }

    assertThat(lane.archive.packed().saved().windows()).isGreaterThan(15);
    for (int i = 0; i < 100; i++) {
      long window = i % 25;
      int used = plain.sealed(window).used();
      long slot = Windows.firstSlot(window) + random.nextInt(used + 2);
      int limit = 1 + random.nextInt(400);
      List<Integer> indexes = random.ints(12, 0, used + 9).distinct().sorted().boxed().toList();
      Hash tag = TestLane.tag(random.nextInt(40));
      List<Function<Prover, Optional<Object>>> requests =
          List.of(
              prover -> Optional.of(prover.slot(slot)),
              prover -> Optional.of(prover.entries(slot, limit)),
              prover -> Optional.of(prover.leaves(window, indexes)),
              prover -> Optional.of(prover.entries(tag, 1 + limit % 50, limit)),
              prover -> Optional.of(prover.entryAfter(tag, limit)),
              prover -> Optional.of(prover.census(tag, window)),
              prover ->
                  Optional.of(
                      prover.leavesOf(tag, new CensusRequest(0, 25, 0, 1, limit)).entries()));
      for (var request : requests) {
        assertThat(packed.prove(request)).isEqualTo(plain.prove(request));
      }
      assertThat(packed.prove(_ -> Optional.of(lane.archive.seal(window))))
          .contains(plain.seal(window));
      assertThat(packed.prove(_ -> Optional.of(lane.archive.refill().recordsFrom(slot, limit))))
          .contains(plain.refill().recordsFrom(slot, limit));
    }
  }

  @Test
  void aLargeObjectIsPackedInStepsAndComesOutTheSameThoughTheArchiveClosesBetweenTwo() {
    var atOnce = new PackedLane(packed.clock, 1);
    for (TestLane each : List.of(lane, atOnce.lane)) {
      for (int entries : List.of(40_000, 1)) {
        each.fill(entries, 30);
        each.seal();
      }
    }
    atOnce.lane.archive.pack();
    atOnce.pack();

    packed.pack();
    packed.clock.runFor(Duration.ofMillis(100));
    packed.pack();
    assertThat(PackedLane.ids(lane.archive)).isEmpty();
    lane.archive.close();
    assertThat(packed.root.resolve(LocalFolder.UNFINISHED)).isEmptyDirectory();

    lane.archive = packed.open();
    packed.pack();
    packed.clock.runFor(Duration.ofMillis(400));
    packed.pack();
    assertThat(PackedLane.ids(lane.archive))
        .hasSize(1)
        .isEqualTo(PackedLane.ids(atOnce.lane.archive));
  }

  @Test
  void anObjectInHandIsBegunAgainIfAWriteOffEndsItSooner() {
    var late = new PackedLane(packed.clock, 1);
    for (TestLane each : List.of(lane, late.lane)) {
      for (int entries : List.of(20, 40_000, 1)) {
        each.fill(entries, 30);
        each.seal();
      }
    }
    packed.pack();
    assertThat(packed.root.resolve(LocalFolder.UNFINISHED)).isNotEmptyDirectory();

    for (PackedLane each : List.of(packed, late)) {
      each.directory.open("entries-0000000000000000.seg").damage(40);
    }
    late.writeOff();
    lane.archive.writeOff(late.writeOffs.lines);
    late.pack();
    packed.clock.runFor(Duration.ofSeconds(1));
    List.of(packed, late).forEach(PackedLane::pack);

    assertThat(PackedLane.ids(lane.archive))
        .hasSize(2)
        .isEqualTo(PackedLane.ids(late.lane.archive));
    assertThat(packed.root.resolve(LocalFolder.UNFINISHED)).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aNodeThatCrashesAtAnyStepMakesTheSameObjectsAsOneThatPacksAtTheEnd(long seed) {
    var random = new SplittableRandom(seed);
    var crashing = new PackedLane(packed.clock, 1);
    for (int window = 0; window < 40; window++) {
      lane.fill(random.nextInt(200), 30);
      lane.seal();
      Archive other = crashing.lane.archive;
      while (other.openWindow() <= window) {
        var _ =
            other.append(lane.entriesIn(other.openWindow()).stream().map(RawEntry::of).toList());
        var _ = other.closeWindow().join();
      }
      lane.board.mirrorTo(other);
      for (int saves = window == 39 ? 2 : random.nextInt(3); saves > 0; saves--) {
        other.persist(new byte[0]).join();
      }
      if (random.nextBoolean()) {
        crashing.directory = crashing.directory.afterCrash(random);
        crashing.lane.archive = crashing.open();
      }
    }
    packed.pack();

    assertThat(PackedLane.ids(crashing.lane.archive))
        .hasSizeGreaterThan(10)
        .isEqualTo(PackedLane.ids(lane.archive));
    lane.archive = crashing.lane.archive;
    assertThat(lane.verifiedStatement(BUSY)).hasSameSizeAs(lane.entriesOf(BUSY));
    var _ = ArchiveCheck.verify(0, crashing.directory.copy(), crashing.index.copy());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 256, 1000})
  void aColdStatementWaitsForSixteenRequestsInTurn(int page) {
    for (int window = 0; window < 1500; window++) {
      lane.append(List.of(TestLane.tag(1), BUSY, TestLane.tag(2)));
      lane.board.accept(lane.archive.closeWindow().join());
    }
    lane.board.mirrorTo(lane.archive);
    packed.pack();
    packed.dropLocalCopies();
    long began = packed.clock.nanoTime();

    List<ProvenEntry> entries = new ArrayList<>();
    for (int pages = 0; pages * page < 1500; pages++) {
      int first = 1 + pages * page;
      entries.addAll(
          packed.prove(prover -> prover.statement(BUSY, first, page)).orElseThrow().entries());
    }

    assertThat(entries)
        .map(ProvenEntry::body)
        .isEqualTo(lane.entriesOf(BUSY).stream().map(Entry::body).toList());
    assertThat(Duration.ofNanos(packed.clock.nanoTime() - began))
        .isLessThan(PackedLane.REQUEST.multipliedBy(17));
    assertThat(packed.store.gets()).isBetween(1400L, 1500L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"down", "silent", "lost", "changed"})
  void aFailingStoreIsNoDamageAndHoldsUpNoSeal(String fault) {
    fillAndPack();
    ObjectId first = PackedLane.ids(lane.archive).getFirst();
    var sound = (ObjectRead.Found<byte[]>) packed.folder.read(first, 0, (int) first.size());
    packed.dropLocalCopies();
    switch (fault) {
      case "down" -> packed.store.set(SimulatedStore.Condition.DOWN);
      case "silent" -> packed.store.set(SimulatedStore.Condition.SILENT);
      case "lost" -> packed.store.lose(first.key());
      default -> packed.store.damage(first.key(), 500);
    }

    var waiting =
        ColdRead.PUBLIC.run(() -> lane.archive.prove(prover -> prover.slot(0)), packed.loop);
    fillAndPack();
    assertThat(lane.archive.scrub(Long.MAX_VALUE)).isTrue();

    assertThat(packed.clock.await(waiting)).isEmpty();
    assertThat(lane.archive.flaws()).isEmpty();
    packed.store.set(SimulatedStore.Condition.WELL);
    packed.store.plant(first, sound.value());
    assertThat(packed.prove(prover -> prover.slot(0))).isPresent();
  }

  @Test
  void neighboursThatAreReadOneByOneShareOneRequest() {
    fillAndPack();
    packed.dropLocalCopies();

    for (Entry entry : lane.entries.subList(0, Block.SLOTS)) {
      assertThat(packed.prove(prover -> prover.leaf(entry.leaf().slot())))
          .contains(entry.leaf().bytes());
    }

    assertThat(packed.store.gets()).isOne();
  }

  @Test
  void aFetchHoldsNoLockOfTheArchive() {
    fillAndPack();
    packed.dropLocalCopies();
    var waiting =
        ColdRead.OWN.run(
            () -> lane.archive.prove(prover -> prover.statement(BUSY, 1, 50)), packed.loop);
    packed.clock.runFor(PackedLane.REQUEST.multipliedBy(3));

    lane.archive.close();

    assertThat(packed.clock.await(waiting)).isEmpty();
  }

  @Test
  void noChangedByteOfALocalBlockIsServed() throws IOException {
    lane.fill(3, 2);
    lane.seal();
    fillAndPack();
    Path file = packed.folder.file(PackedLane.ids(lane.archive).getFirst());
    byte[] sound = Files.readAllBytes(file);

    for (int at = 0; at < lane.archive.packed().block(0).length(); at++) {
      byte[] changed = sound.clone();
      changed[at] ^= 1;
      Files.write(file, changed);
      assertThatThrownBy(() -> lane.archive.entries(0, 3)).isInstanceOf(NotFetched.class);
    }
  }

  @Test
  void aDamagedEntryIsPackedOnlyOnceItIsMended() {
    lane.fill(300, 30);
    lane.seal();
    List<Bytes> records = lane.archive.refill().recordsFrom(0, 300);
    packed.directory.open("entries-0000000000000000.seg").damage(40);

    fillAndPack();
    assertThat(PackedLane.ids(lane.archive)).isEmpty();
    assertThat(lane.archive.refill().take(0, records)).isTrue();
    packed.pack();

    assertThat(PackedLane.ids(lane.archive)).isNotEmpty();
    assertThat(lane.verifiedStatement(BUSY)).hasSameSizeAs(lane.entriesOf(BUSY));
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 9000, 45_000})
  void packingPassesAnEntryThatIsGivenUpAndKeepsEveryOther(int damagedByte) {
    lane.fill(300, 30);
    lane.seal();
    packed.directory.open("entries-0000000000000000.seg").damage(damagedByte);
    fillAndPack();
    assertThat(PackedLane.ids(lane.archive)).isEmpty();

    lane.archive = packed.open();
    packed.writeOff();
    packed.pack();
    packed.pack();

    assertThat(lane.archive.packed().saved().windows()).isEqualTo(10);
    assertThat(lane.archive.flaws()).isEmpty();
    List<Leaf> lost = new ArrayList<>();
    for (Entry entry : lane.entriesIn(0)) {
      packed
          .prove(_ -> Optional.of(lane.archive.entries(entry.leaf().slot(), 1)))
          .ifPresentOrElse(
              read -> assertThat(read).containsExactly(RawEntry.of(entry)),
              () -> lost.add(entry.leaf()));
    }
    assertThat(lost).hasSize(1);
    Leaf leaf = lost.getFirst();
    assertThat(packed.prove(prover -> prover.confirm(leaf.slot(), leaf.bytes()))).isPresent();
    assertThat(packed.prove(prover -> prover.statement(leaf.tag(), 1, 1000))).isEmpty();
    IntStream.range(0, 30)
        .mapToObj(TestLane::tag)
        .filter(tag -> !tag.equals(leaf.tag()))
        .forEach(tag -> assertThat(lane.verifiedStatement(tag)).hasSameSizeAs(lane.entriesOf(tag)));
  }

  @Test
  void packingPassesAnEntryThatIsGivenUpThoughItsTileIsLostToo() {
    lane.fill(300, 30);
    lane.seal();
    packed.directory.open("entries-0000000000000000.seg").damage(40);
    packed.directory.open("tiles-0000000000000000.seg").damage(40);
    fillAndPack();

    lane.archive = packed.open();
    packed.writeOff();
    packed.pack();
    packed.pack();

    assertThat(lane.archive.packed().saved().windows()).isEqualTo(10);
    assertThat(lane.archive.flaws()).isEmpty();
    assertThat(unreadInFirstWindow()).containsExactly(0L);
    assertThat(unprovenInFirstWindow()).isEqualTo(LongStream.range(0, 32).boxed().toList());
  }

  @ParameterizedTest
  @CsvSource({"20, false", "20, true", "300, false", "300, true"})
  void packingPassesAWindowThatHasLostAllItsTiles(int entries, boolean andLastEntry) {
    lane.fill(entries, 30);
    lane.seal();
    MemoryAppendFile file = packed.directory.open("entries-0000000000000000.seg");
    if (andLastEntry) {
      file.damage(file.size() - 3);
    }
    for (long at = 40; at < SealedWindow.tilesBytes(entries); at += 100) {
      packed.directory.open("tiles-0000000000000000.seg").damage(at);
    }
    fillAndPack();
    assertThat(PackedLane.ids(lane.archive).isEmpty()).isEqualTo(andLastEntry);

    lane.archive = packed.open();
    packed.writeOff();
    packed.pack();
    packed.pack();

    assertThat(PackedLane.ids(lane.archive)).isNotEmpty();
    assertThat(unreadInFirstWindow()).hasSize(andLastEntry ? 1 : 0);
    assertThat(unprovenInFirstWindow()).hasSize(andLastEntry ? entries : 0);
  }

  @Test
  void anEntryWhoseLinkNobodyKnowsIsKeptInItsPlaceAsALastResort() {
    lane.append(Stream.of(100, 101).map(TestLane::tag).toList());
    lane.fill(200, 30);
    MemoryAppendFile file = packed.directory.open("entries-0000000000000000.seg");
    long position = file.size();
    lane.append(Stream.of(101, 101).map(TestLane::tag).toList());
    lane.seal();
    List<Bytes> records = lane.archive.refill().recordsFrom(192, 32);
    List<RawEntry> proven = lane.archive.entries(192, 32);
    LongStream.of(0, SegmentedFile.span(file.read(0).length), position)
        .forEach(start -> file.damage(start + 40));
    fillAndPack();

    var _ = lane.archive.refill().takeProven(192, records, proven, true);
    lane.archive = packed.open();
    packed.writeOff();
    packed.pack();
    packed.pack();

    assertThat(unreadInFirstWindow()).containsExactly(0L, 1L);
    assertThat(packed.prove(prover -> prover.statement(TestLane.tag(101), 2, 25)))
        .hasValueSatisfying(page -> assertThat(page.entries()).hasSize(2));
    assertThat(packed.prove(prover -> prover.statement(TestLane.tag(101), 1, 25))).isEmpty();
    assertThat(lane.archive.flaws()).isEmpty();
  }

  private List<Long> unreadInFirstWindow() {
    return lane.entriesIn(0).stream()
        .filter(
            entry ->
                !packed
                    .prove(_ -> Optional.of(lane.archive.entries(entry.leaf().slot(), 1)))
                    .equals(Optional.of(List.of(RawEntry.of(entry)))))
        .map(entry -> entry.leaf().slot())
        .toList();
  }

  private List<Long> unprovenInFirstWindow() {
    return lane.entriesIn(0).stream()
        .map(Entry::leaf)
        .filter(leaf -> packed.prove(prover -> prover.confirm(leaf.slot(), leaf.bytes())).isEmpty())
        .map(Leaf::slot)
        .toList();
  }

  @Test
  void lostRecentEntriesAreRefilledThoughTheirLinksLeadIntoAStore() {
    fillAndPack();
    long slot = Windows.firstSlot(lane.archive.sealedWindows() - 1);
    List<Bytes> records = lane.archive.refill().recordsFrom(slot, 1000);
    packed.dropLocalCopies();
    packed.directory.open("entries-0000000000000000.seg").truncate(100);
    lane.archive = packed.open();

    lane.archive.history().forEach(SegmentedFile::locateGaps);
    assertThat(lane.archive.refill().wantedSlots()).containsExactly(slot);
    assertThat(packed.prove(_ -> Optional.of(lane.archive.refill().take(slot, records))))
        .contains(true);

    assertThat(lane.archive.history()).noneMatch(SegmentedFile::hasGaps);
    assertThat(lane.archive.scrub(Long.MAX_VALUE)).isTrue();
  }

  @Test
  void aLostIndexIsFilledFromObjectsThatOnlyAStoreHas() {
    fillAndPack();
    packed.dropLocalCopies();
    packed.index = new MemoryKeyValue();
    lane.archive = packed.open();

    for (int steps = 0; steps < 100 && lane.archive.repair().isNeeded(); steps++) {
      packed.clock.await(lane.archive.repair().step(List.of(), packed.loop));
      packed.clock.runFor(Duration.ofMillis(100));
    }

    assertThat(lane.archive.repair().isNeeded()).isFalse();
    assertThat(packed.prove(prover -> prover.census(BUSY, 10)).orElseThrow().leaves())
        .isEqualTo(lane.entriesOf(BUSY).size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaneThatLostItsCountsSealsWhileItsStoreIsDownAndTakesNoFalseLink(boolean liarFirst) {
    fillAndPack();
    TestLane watch = new TestLane(TestLane.inMemory(), 1);
    for (int window = 0; window < 10; window++) {
      watch.fill(200, 30);
      watch.seal();
    }
    for (TestLane each : List.of(lane, watch)) {
      each.append(List.of(TestLane.tag(99)));
      each.seal();
    }
    packed.pack();
    packed.dropLocalCopies();
    packed.store.set(SimulatedStore.Condition.DOWN);
    packed.directory.names().stream()
        .filter(name -> name.startsWith("counts"))
        .forEach(packed.directory::delete);
    lane.archive = packed.open();
    Borrowing.Lender lender = request -> completedFuture(watch.archive.lend(request).orElseThrow());
    assertThat(lane.archive.ordinals().tryFetch(List.of(BUSY), Runnable::run))
        .isCompletedExceptionally();
    var waiting = lane.archive.ordinals().fetch(List.of(BUSY), Runnable::run);
    for (int step = 0; liarFirst && step < 10; step++) {
      var _ = lane.archive.repair().step(List.of(withFalseLinks(lender)), Runnable::run);
      packed.clock.runFor(Duration.ofMinutes(1));
      assertThat(waiting).isNotDone();
    }
    for (int step = 0; step < 10 && !waiting.isDone(); step++) {
      assertThat(lane.archive.repair().step(List.of(lender), Runnable::run)).isCompleted();
    }

    assertThat(waiting).isCompleted();
    List.of(lane, watch).forEach(each -> each.append(List.of(BUSY)));
    assertThat(lane.seal()).isEqualTo(watch.seal());
    packed.store.set(SimulatedStore.Condition.WELL);
    packed.clock.runFor(Duration.ofMinutes(1));
    int count = lane.entriesOf(BUSY).size();
    assertThat(packed.prove(prover -> prover.statement(BUSY, count - 5, 6)))
        .isNotEmpty()
        .isEqualTo(watch.archive.prove(prover -> prover.statement(BUSY, count - 5, 6)));
  }

  private static Borrowing.Lender withFalseLinks(Borrowing.Lender honest) {
    return request -> honest.lend(request).thenApply(PackingTest::linkedToTheFirstEntry);
  }

  /** The sixth word of a row is its link. */
  private static Loan linkedToTheFirstEntry(Loan loan) {
    loan.contents()
        .replaceAll(
            (page, words) ->
                IntStream.range(0, words.length)
                    .mapToLong(at -> page.level() == 0 && at % 6 == 5 ? 1 : words[at])
                    .toArray());
    return loan;
  }

  @Test
  void aCrowdOfPublicReadsIsCutShortAndDelaysNoDemand() {
    fillAndPack();
    packed.dropLocalCopies();
    var crowd =
        IntStream.range(0, 9000)
            .mapToObj(
                _ ->
                    ColdRead.PUBLIC.run(
                        () -> lane.archive.prove(prover -> prover.leaf(0)), packed.loop))
            .toList();
    long began = packed.clock.nanoTime();

    assertThat(packed.prove(prover -> prover.leaf(150))).isPresent();

    assertThat(Duration.ofNanos(packed.clock.nanoTime() - began))
        .isLessThan(PackedLane.REQUEST.multipliedBy(2));
    assertThat(crowd.getLast()).isCompletedWithValue(Optional.empty());
  }

  @Test
  void readersMeetNoDamageWhileRecentFilesAreDroppedBeneathThem(@TempDir Path path)
      throws Exception {
    try (Archive archive = Archive.openOnDisk(0, path, Runnable::run);
        var threads = Executors.newFixedThreadPool(2)) {
      lane.archive = archive.keepHistoryIn(packed.objects, Runnable::run);
      fillAndPack();
      var done = new AtomicBoolean();
      Runnable reads =
          () ->
              assertThat(
                      archive.entries(Windows.firstSlot(archive.packed().saved().windows()), 4096))
                  .isNotEmpty();
      var readers =
          Stream.of(reads, () -> archive.scrub(1 << 20))
              .map(
                  step ->
                      CompletableFuture.runAsync(
                          () -> {
                            while (!done.get()) {
                              step.run();
                            }
                          },
                          threads))
              .toList();

      try {
        for (int window = 0; window < 50; window++) {
          lane.fill(4000, 1000);
          lane.seal();
          archive.persist(new byte[0]).join();
        }
      } finally {
        done.set(true);
      }

      readers.forEach(CompletableFuture::join);
      assertThat(archive.flaws()).isEmpty();
      assertThat(path.resolve("entries-0000000000000000.seg")).doesNotExist();
    }
  }

  private void fillAndPack() {
    for (int window = 0; window < 10; window++) {
      lane.fill(200, 30);
      lane.seal();
    }
    packed.pack();
  }

  /** Mostly an honest entry, and otherwise whatever a crooked operator or a preload can leave. */
  private static void appendAnything(SplittableRandom random, List<Archive> archives) {
    Archive first = archives.getFirst();
    long slot = first.nextSlot();
    Hash tag = TestLane.tag(random.nextInt(40));
    Entry stray = TestLane.entry(slot + 1, tag, 1);
    int kind = random.nextInt(150);
    if (kind == 0) {
      var leaf = new Leaf(slot, Hash.random(random), 1, Hash.ZERO);
      archives.forEach(archive -> archive.appendHashOnly(leaf));
      return;
    }
    long ordinal = kind < 4 ? 1 : first.ordinals().next(first.openWindow(), tag);
    RawEntry entry =
        switch (kind) {
          case 1 -> new RawEntry(Bytes.wrap(new byte[random.nextInt(128)]), Optional.empty());
          case 2 -> RawEntry.of(stray);
          case 4 -> RawEntry.of(new Entry(new Leaf(slot, tag, ordinal, Hash.ZERO), stray.body()));
          case 5 ->
              new RawEntry(TestLane.entry(slot, tag, ordinal).leaf().bytes(), Optional.empty());
          default -> RawEntry.of(TestLane.entry(slot, tag, ordinal));
        };
    archives.forEach(archive -> archive.append(List.of(entry)));
  }
}
