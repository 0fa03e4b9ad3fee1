package org.tallyway.archive.counts;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.tallyway.archive.BucketReads;
import org.tallyway.archive.TestLane;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.DiskDirectory;
import org.tallyway.testkit.MemoryKeyValue;

/** A 512th of a map of 200 million accounts: its buckets are as full, and are swept as often. */
@Isolated("It counts what every thread allocates.")
class FullBucketsTest {
  private static final int SCALE = 512;
  private static final int BUCKETS = CountsTree.BUCKETS / SCALE;
  private static final int ROWS = 190;
  private static final int WINDOW = 55_000 / SCALE;

  @TempDir Path folder;

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] counts = new long[BUCKETS * ROWS];
  private final BucketReads reads = new BucketReads();
  private CountsMap map;
  private OpenAccounts accounts;
  private Tally tally;

  @BeforeEach
  void fill() {
    Directory directory = reads.in(new DiskDirectory(folder));
    map =
        new CountsMap(
            new CountsMap.Files(directory, "counts", CountsMap.SEGMENT_BYTES / SCALE),
            CountsMark.EMPTY,
            CountsTree.EMPTY_ROOT,
            0,
            UndoLog.none(new MemoryKeyValue()),
            (_, _, _) -> false);
    long[] rows = new long[counts.length * Rows.LONGS];
    for (int account = 0; account < counts.length; account++) {
      Rows.put(rows, account * Rows.LONGS, tag(account), new Latest(++counts[account], 1));
    }
    map.fill(rows);
    accounts = new OpenAccounts(map);
    tally = new Tally(accounts, 0);
  }

  @AfterEach
  void close() {
    map.close();
  }

  @Test
  void aDecisionAllocatesLessThanOneCopyOfItsBucket() {
    decideAtRandom(200);
    assertThat(map.save(true).patchesSize()).as("patches").isGreaterThan(BUCKETS * 8 * Rows.BYTES);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long before = threads.getTotalThreadAllocatedBytes();
    decideAtRandom(100);
    long each = (threads.getTotalThreadAllocatedBytes() - before) / (100 * WINDOW);

    assertThat(each).isLessThan(ROWS * CountsTree.ROW_BYTES);
    assertRootIsOfTheCounts();
  }

  @Test
  void aSealReadsOnlyTheBucketsThatChangedTwice() {
    number(IntStream.of(0, ROWS, 2 * ROWS, 2 * ROWS + 1, 3 * ROWS, 3 * ROWS));
    reads.count.set(0);

    var _ = map.seal(tally.close());

    assertThat(reads.count).hasValue(2);
    assertRootIsOfTheCounts();
  }

  @Test
  void aCrowdedBucketIsReadOnceForAllItsAccountsInAWindow() {
    int crowd = 20_000;
    for (int window = 0; window < 3; window++) {
      List<Hash> tags =
          IntStream.range(window * crowd / 2, (window + 2) * crowd / 2)
              .mapToObj(at -> new Hash(tag(0).w0(), 1, 2, 4 + at * 0x9E3779B97F4A7C15L))
              .toList();
      accounts = new OpenAccounts(map);
      tally = new Tally(accounts, window);
      reads.count.set(0);

      accounts.fetch(tags);

      assertThat(window == 0 || reads.count.get() <= 2).as("%s reads", reads.count).isTrue();
      for (int at = 0; at < crowd; at++) {
        long count = tally.get(tags.get(at)).count();
        assertThat(count).isEqualTo(window > 0 && at < crowd / 2 ? 1 : 0);
        tally.set(tags.get(at), count + 1, 1);
      }
      var _ = map.seal(tally.close());
      map.clean();
    }
    assertThat(map.prove(tag(0), 2, map.root())).isEmpty();
    assertThat(map.sample(tag(0), 2, map.root()).orElseThrow().rows().length())
        .isEqualTo((CountsTree.MAX_BUCKET_ROWS + 1) * CountsTree.ROW_BYTES);
  }

  @Test
  void aBucketThatIsSealedWhileItIsReadKeepsNoHashOfItsOldRows() {
    number(IntStream.of(0));
    var _ = map.seal(tally.close());
    number(IntStream.of(0));
    CountsMap.Changes early = tally.close();
    reads.afterNext(
        () -> CompletableFuture.runAsync(() -> map.seal(early), Thread.ofPlatform()::start).join());

    number(IntStream.of(1));
    assertThat(map.sealedWindows()).isEqualTo(2);
    var _ = map.seal(tally.close());

    assertRootIsOfTheCounts();
  }

  private static Hash tag(int account) {
    long bucket = account / ROWS;
    long spread = bucket / Tile.WIDTH * SCALE * Tile.WIDTH + bucket % Tile.WIDTH;
    return new Hash(spread << (Long.SIZE - CountsTree.DEPTH) | account, 1, 2, 3);
  }

  private void decideAtRandom(int windows) {
    for (int window = 0; window < windows; window++) {
      number(random.ints(WINDOW, 0, counts.length));
      var _ = map.seal(tally.close());
      // A step of the sweep renews at least one whole tile, which is much of so small a map.
      if (window % 10 == 0) {
        map.clean();
      }
    }
  }

  private void number(IntStream picked) {
    int[] numbers = picked.toArray();
    List<Hash> tags = IntStream.of(numbers).mapToObj(FullBucketsTest::tag).toList();
    accounts.fetch(tags);
    for (int i = 0; i < numbers.length; i++) {
      tally.set(tags.get(i), accounts.takeNext(tally.window(), tags.get(i)), 1);
      counts[numbers[i]]++;
    }
  }

  private void assertRootIsOfTheCounts() {
    Map<Hash, Long> all = new TreeMap<>();
    IntStream.range(0, counts.length).forEach(account -> all.put(tag(account), counts[account]));
    assertThat(map.root()).isEqualTo(TestLane.countsRootOf(new TreeMap<>(all)));
  }
}
