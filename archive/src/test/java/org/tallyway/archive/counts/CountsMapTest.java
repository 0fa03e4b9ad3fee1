package org.tallyway.archive.counts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.archive.TestLane;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.testkit.MemoryAppendFile;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryKeyValue;

/** The map against a plain model, with segments so small that its files are cleaned and dropped. */
class CountsMapTest {
  private static final int SEGMENT_BYTES = 4096;

  private int segmentBytes = SEGMENT_BYTES;
  private MemoryDirectory directory = new MemoryDirectory();
  private MemoryKeyValue index = new MemoryKeyValue();
  private final List<Map<Hash, Long>> countsAfter = new ArrayList<>();
  private final List<Hash> roots = new ArrayList<>();
  private CountsMap map = open(CountsMark.EMPTY);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void everyEarlierCountIsProvedAfterCrashesThatUndoSeals(long seed) {
    var random = new SplittableRandom(seed);
    for (int life = 0; life < 12; life++) {
      sealSome(random, random.nextInt(60));
      CountsMark.Paged mark = save();
      int saved = roots.size();
      sealSome(random, random.nextInt(20));
      var _ = map.save(true);
      if (random.nextBoolean()) {
        map.sync();
      }

      directory = directory.afterCrash(random);
      index = index.afterCrash(random);
      roots.subList(saved, roots.size()).clear();
      countsAfter.subList(saved, countsAfter.size()).clear();
      map = open((CountsMark.Paged) Decoder.parse(mark.toBytes(), CountsMark::decode));

      sealSome(random, 1);
      assertThat(map.subjects()).isEqualTo(countsAfter.getLast().size());
      assertThat(map.root()).isEqualTo(TestLane.countsRootOf(new TreeMap<>(countsAfter.getLast())));
      for (int proof = 0; proof < 30; proof++) {
        assertProved(tag(random), random.nextInt(roots.size()));
      }
      assertThat(map.scrub(Long.MAX_VALUE)).isTrue();
    }
  }

  @Test
  void aMapGivesNoStaleCountWhileItsLongLogIsStillReadBack() {
    segmentBytes = 16 << 20;
    map = open(CountsMark.EMPTY);
    var random = new SplittableRandom(1);
    List<Hash> tags = Stream.generate(() -> Hash.random(random)).limit(30_000).toList();
    for (long count : List.of(1L, 2L)) {
      seal(tags.stream().collect(Collectors.toMap(tag -> tag, _ -> count)));
    }
    CountsMark.Paged mark = save();
    assertThat(mark.changesSize() - mark.changesFrom()).isGreaterThan(1 << 20);

    map = open(mark);
    map = open(save());

    assertThat(map.findInMemory(tags.getLast())).isNull();
    assertThat(tags).allMatch(tag -> map.latest(tag).count() == 2);
    seal(Map.of(tags.getFirst(), 3L));
    assertThat(map.root()).isEqualTo(TestLane.countsRootOf(new TreeMap<>(countsAfter.getLast())));
  }

  @Test
  void theFilesDoNotGrowWithHistory() {
    var random = new SplittableRandom(3);
    long most = 0;
    for (int round = 0; round < 300; round++) {
      sealSome(random, 5);
      var _ = save();
      most = Math.max(most, bytesOf("counts-rows"));
    }

    assertThat(most).isLessThan(2 * map.subjects() * Rows.BYTES + 3 * SEGMENT_BYTES);
    assertThat(bytesOf("counts-tiles")).isLessThan(4 * map.subjects() * 256);
    map = open(save());
    assertThat(map.scrub(Long.MAX_VALUE)).isTrue();
  }

  @Test
  void aLargeMapThatWasLoadedInOrderNeedsLittleMoreDiskWhileItIsRewritten() {
    segmentBytes = 16 << 10;
    map = open(CountsMark.EMPTY);
    var random = new SplittableRandom(8);
    List<Hash> tags =
        Stream.generate(() -> new Hash(random.nextLong() & ~(0xfffL << 44), 0, 0, 0))
            .limit(25_000)
            .toList();
    tags.stream()
        .sorted()
        .gather(Gatherers.windowFixed(200))
        .forEach(
            some ->
                map.fill(
                    some.stream().collect(Collectors.toMap(tag -> tag, _ -> new Latest(1, 1)))));
    countsAfter.add(tags.stream().collect(Collectors.toMap(tag -> tag, _ -> 1L)));
    roots.add(map.root());
    long loaded = bytesOf("counts-rows");

    for (long count = 2; save().root().oldestBase() < loaded; count++) {
      assertThat(count).isLessThan(1000);
      assertThat(bytesOf("counts-rows")).isLessThan(loaded * 6 / 5);
      countsAfter.subList(0, countsAfter.size() - 1).replaceAll(_ -> Map.of());
      seal(Map.of(tags.get(random.nextInt(tags.size())), count));
    }

    map = open(save());
    assertThat(countsAfter.getLast())
        .allSatisfy((tag, count) -> assertThat(map.latest(tag).count()).isEqualTo(count));
  }

  /** Records of every stream are damaged while it runs, and it crashes in the midst of repairs. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void damageAndCrashesInAnyOrderChangeNoCount(long seed) {
    var random = new SplittableRandom(seed);
    var lender = new CountsMapTest();
    var sealed = new ArrayList<Map<Hash, Long>>();
    CountsMark.Paged mark = CountsMark.EMPTY;
    int saved = 0;
    for (int step = 0; step < 500; step++) {
      if (roots.size() == sealed.size()) {
        sealed.add(lender.someChanges(random));
        lender.seal(sealed.getLast());
      }
      try {
        seal(sealed.get(roots.size()));
        assertThat(roots.getLast()).isEqualTo(lender.roots.get(roots.size() - 1));
        Hash tag = tag(random);
        long count = countsAfter.getLast().getOrDefault(tag, 0L);
        assertThat(map.latest(tag)).isEqualTo(new Latest(count, count));
      } catch (MissingPages missing) {
        assertThat(borrowFrom(lender.map)).isTrue();
      }
      if (random.nextInt(4) == 0) {
        mark = save();
        saved = roots.size();
      }
      List<String> names = directory.names();
      if (random.nextInt(8) == 0 && !names.isEmpty()) {
        MemoryAppendFile file = directory.open(names.get(random.nextInt(names.size())));
        file.damage(random.nextLong(file.size()));
      }
      if (random.nextInt(12) == 0) {
        directory = directory.afterCrash(random);
        roots.subList(saved, roots.size()).clear();
        countsAfter.subList(saved, countsAfter.size()).clear();
        try {
          map = open(mark);
        } catch (DamagedException inTheLog) {
          mark = saved == 0 ? CountsMark.EMPTY : CountsMark.lost(mark);
          map = open(mark);
        }
      }
    }
    assertThat(roots).hasSizeGreaterThan(150);
  }

  @Test
  void aBadRecordOfTheLogIsMadeNeedlessOnceAScrubHasMetIt() {
    seal(Map.of(new Hash(1, 2, 3, 4), 7L));
    CountsMark.Paged mark = save();
    directory.open("counts-changes-0000000000000000.seg").damage(20);
    assertThatThrownBy(
            () ->
                CountsMap.checkOpens(
                    new CountsMap.Files(directory.copy(), "counts", SEGMENT_BYTES), mark))
        .isInstanceOf(DamagedException.class);

    assertThat(map.scrub(Long.MAX_VALUE)).isTrue();
    for (int window = 0; window < 256; window++) {
      seal(Map.of());
    }

    assertThat(open(save()).latest(new Hash(1, 2, 3, 4)).count()).isEqualTo(7);
  }

  @Test
  void aLongLogIsReadBackWholeThoughThreadsShareIt() {
    segmentBytes = 16 << 20;
    map = open(CountsMark.EMPTY);
    var random = new SplittableRandom(6);
    List<Hash> tags = Stream.generate(() -> Hash.random(random)).limit(30_000).toList();
    for (long count = 1; count <= 4; count++) {
      long next = count;
      seal(tags.stream().collect(Collectors.toMap(tag -> tag, _ -> next)));
    }

    map = open(save());

    assertThat(tags).allMatch(tag -> map.latest(tag).count() == 4);
    assertThat(map.scrub(Long.MAX_VALUE)).isTrue();
  }

  @Test
  void ordinalsCountUpWhileOtherThreadsFetchSealAndSweep() {
    segmentBytes = 4 << 20;
    map = open(CountsMark.EMPTY);
    var random = new SplittableRandom(7);
    List<Hash> tags =
        Stream.generate(() -> new Hash(random.nextLong() >>> 6, 0, 0, 0)).limit(200_000).toList();
    var accounts = new OpenAccounts(map);
    var tally = new Tally(accounts, 0);
    long[] counts = new long[tags.size()];
    try (ExecutorService threads = Executors.newFixedThreadPool(2)) {
      CompletableFuture<?> sealed = CompletableFuture.completedFuture(null);
      for (int window = 0; window < 40; window++) {
        int[] picked = random.ints(10_000, 0, tags.size()).toArray();
        var fetched =
            CompletableFuture.runAsync(
                () -> accounts.fetch(IntStream.of(picked).mapToObj(tags::get).toList()), threads);
        for (int account : picked) {
          assertThat(accounts.takeNext(window, tags.get(account))).isEqualTo(++counts[account]);
          tally.set(tags.get(account), counts[account], 1);
        }
        CountsMap.Changes changes = tally.close();
        sealed = sealed.thenApplyAsync(_ -> map.seal(changes), threads).thenRun(map::clean);
        fetched.join();
      }
      sealed.join();
    }

    assertThat(tags.stream().mapToLong(tag -> map.latest(tag).count()).toArray()).isEqualTo(counts);
  }

  /** Accounts are read before, between and during the seals of their buckets' other accounts. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aHashThatWasWorkedOutAheadIsUsedOnlyForTheChangeThatItForesaw(long seed) {
    var random = new SplittableRandom(seed);
    for (int window = 0; window < 300; window++) {
      var changes = new HashMap<Hash, Long>();
      for (int i = random.nextInt(6); i > 0; i--) {
        Hash tag = tag(random);
        long count = map.findForDecision(tag).stored().count();
        if (random.nextInt(4) > 0) {
          changes.put(tag, count + (random.nextInt(8) == 0 ? 2 : 1));
        }
      }
      seal(changes);
      assertThat(map.root()).isEqualTo(TestLane.countsRootOf(new TreeMap<>(countsAfter.getLast())));
      assertProved(tag(random), random.nextInt(roots.size()));
    }
  }

  private boolean borrowFrom(CountsMap lender) {
    return Borrowing.run(
            map,
            request -> CompletableFuture.completedFuture(lender.lend(request)),
            (_, _) -> Optional.of(Map.of()),
            Runnable::run)
        .join();
  }

  @Test
  void droppedUndoRecordsGiveNoProofAndLaterOnesStillDo() {
    var random = new SplittableRandom(4);
    sealSome(random, 600);

    UndoLog.none(index).dropWhile(window -> window < 300);

    assertThat(map.prove(tag(random), 254, roots.get(254))).isEmpty();
    assertProved(tag(random), 255);
  }

  @Test
  void aSoundRecordOfAnotherHistoryIsNotBelieved() {
    var tag = new Hash(1, 2, 3, 4);
    var other = new CountsMapTest();
    other.seal(Map.of(tag, 7L));
    seal(Map.of(tag, 8L));
    CountsMark.Paged mark = save();
    String rows = "counts-rows-0000000000000000.seg";
    directory.open(rows).mend(0, other.directory.open(rows).read(0));

    assertThatThrownBy(() -> open(mark).latest(tag)).isInstanceOf(MissingPages.class);
  }

  @Test
  void anAccountStaysInMemoryUntilItsWindowIsSealedAndOthersDoNot() {
    var accounts = new OpenAccounts(map);
    var tally = new Tally(accounts, 0);
    var random = new SplittableRandom(5);
    var used = new Hash(1, 2, 3, 4);
    var fetched = new Hash(5, 6, 7, 8);
    tally.set(used, 1, 1);
    accounts.fetch(List.of(fetched));
    Runnable crowdOut =
        () -> {
          for (int i = 0; i < 200; i++) {
            accounts.fetch(
                Stream.generate(() -> new Hash(9, random.nextLong(), 0, 0)).limit(1000).toList());
          }
        };

    crowdOut.run();
    assertThat(accounts.absent(List.of(used, fetched))).containsExactly(fetched);

    var _ = map.seal(tally.close());
    crowdOut.run();
    assertThat(accounts.held(used)).isEmpty();
    assertThat(tally.get(used)).isEqualTo(new Latest(1, 1));
  }

  private void assertProved(Hash tag, int window) {
    assertThat(
            map.prove(tag, window, roots.get(window)).orElseThrow().countUnder(roots.get(window)))
        .isEqualTo(countsAfter.get(window).getOrDefault(tag, 0L));
  }

  /** A few crowded buckets that share tiles, with tags that begin alike. */
  private static Hash tag(RandomGenerator random) {
    long start = (long) random.nextInt(-1, 1) << 62 | (long) random.nextInt(2) << 49;
    long bucket = start | (long) random.nextInt(3) << 44;
    return new Hash(bucket + random.nextInt(4), random.nextInt(-2, 2), 0, random.nextInt(3));
  }

  private void sealSome(RandomGenerator random, int windows) {
    for (int window = 0; window < windows; window++) {
      seal(someChanges(random));
    }
  }

  private Map<Hash, Long> someChanges(RandomGenerator random) {
    var changes = new HashMap<Hash, Long>();
    for (int i = random.nextInt(12); i > 0; i--) {
      Hash tag = tag(random);
      changes.put(tag, map.latest(tag).count() + 1 + random.nextInt(3));
    }
    return changes;
  }

  private void seal(Map<Hash, Long> changes) {
    var counts = new HashMap<>(countsAfter.isEmpty() ? Map.of() : countsAfter.getLast());
    counts.putAll(changes);
    var rows = new HashMap<Hash, Latest>();
    changes.forEach((tag, count) -> rows.put(tag, new Latest(count, count)));
    Map<Hash, Long> before = countsAfter.isEmpty() ? Map.of() : countsAfter.getLast();
    long[] replaced =
        rows.keySet().stream().mapToLong(tag -> before.getOrDefault(tag, 0L)).toArray();
    roots.add(map.seal(new CountsMap.Changes(roots.size(), Rows.of(rows), replaced)));
    countsAfter.add(counts);
    map.clean();
  }

  private CountsMark.Paged save() {
    CountsMark.Paged mark = map.save(true);
    map.sync();
    index.flush();
    map.dropBefore(mark);
    return mark;
  }

  private long bytesOf(String stream) {
    return directory.names().stream()
        .filter(name -> name.startsWith(stream))
        .mapToLong(name -> directory.open(name).size())
        .sum();
  }

  private CountsMap open(CountsMark.Paged mark) {
    return new CountsMap(
        new CountsMap.Files(directory, "counts", segmentBytes),
        mark,
        roots.isEmpty() ? CountsTree.EMPTY_ROOT : roots.getLast(),
        roots.size(),
        UndoLog.from(index, roots.size()),
        (_, _, _) -> false);
  }
}
