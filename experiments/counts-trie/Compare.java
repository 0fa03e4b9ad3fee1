import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.archive.counts.CountsJournal;
import org.tallyway.archive.counts.CountsMap;
import org.tallyway.archive.counts.Tally;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.store.DiskDirectory;
import org.tallyway.runtime.store.FileTrees;

/** Runs the same uneven traffic through {@code buckets} or {@code trie}, and checks the counts. */
final class Compare {
  private static final int SUBJECTS = 9_000_000;
  private static final int BUSY_SUBJECTS = 1000;
  private static final int PEAK_WINDOW = 300_000;

  private interface Counts {
    long count(Hash tag);

    /** Does whatever must happen before the seal, such as gathering the window's changes. */
    void stage(TreeMap<Hash, Long> window);

    void seal();

    /** The proof's size, once it has shown the expected count. */
    int proveAndCheck(Hash tag, long expected);
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final int[] expected = new int[SUBJECTS];
  private final Counts counts;

  private Compare(Counts counts) {
    this.counts = counts;
  }

  public static void main(String[] args) throws IOException {
    Path scratch = Files.createTempDirectory("counts");
    new Compare(args[0].equals("trie") ? new Trie() : new Bucketed(scratch)).run();
    FileTrees.delete(scratch);
  }

  private void run() {
    for (int first = 0; first < SUBJECTS; first += PEAK_WINDOW) {
      window(IntStream.range(first, first + PEAK_WINDOW).toArray());
    }
    for (int entries : new int[] {PEAK_WINDOW, 30_000, 6000, 1500, 600}) {
      int windows = entries == PEAK_WINDOW ? 9 : 41;
      List<double[]> times =
          Stream.generate(() -> window(IntStream.generate(this::uneven).limit(entries).toArray()))
              .limit(windows)
              .toList();
      print("%,7d a window: seal %.1f ms, look-up %.0f ns", entries, median(times, 0), median(times, 1));
    }
    ManagementFactory.getMemoryMXBean().gc();
    long heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    print("heap %.0f MB", (heap - (long) Integer.BYTES * SUBJECTS) / 1e6);
    long start = System.nanoTime();
    IntSummaryStatistics sizes =
        random
            .ints(200_000, 0, SUBJECTS + SUBJECTS / 10)
            .map(each -> counts.proveAndCheck(tag(each), each < SUBJECTS ? expected[each] : 0))
            .summaryStatistics();
    double micros = (System.nanoTime() - start) / 1e3 / sizes.getCount();
    print("proof %.0f bytes, at most %d; %.1f us to make and check", sizes.getAverage(), sizes.getMax(), micros);
  }

  /** Returns the milliseconds to seal, and the nanoseconds for each look-up. */
  private double[] window(int[] subjects) {
    List<Hash> tags = Arrays.stream(subjects).mapToObj(Compare::tag).toList();
    long start = System.nanoTime();
    long found = tags.stream().mapToLong(counts::count).sum();
    double lookUp = (double) (System.nanoTime() - start) / subjects.length;
    check(found == Arrays.stream(subjects).mapToLong(each -> expected[each]).sum());
    var window = new TreeMap<Hash, Long>();
    for (int i = 0; i < subjects.length; i++) {
      window.put(tags.get(i), (long) ++expected[subjects[i]]);
    }
    counts.stage(window);
    start = System.nanoTime();
    counts.seal();
    return new double[] {(System.nanoTime() - start) / 1e6, lookUp};
  }

  /** A tenth of the traffic goes to a thousand accounts, and some of those are busier still. */
  private int uneven() {
    return random.nextInt(random.nextInt(10) == 0 ? 1 + random.nextInt(BUSY_SUBJECTS) : SUBJECTS);
  }

  private static Hash tag(int subject) {
    return Hash.random(new SplittableRandom(subject));
  }

  private static double median(List<double[]> times, int column) {
    return times.stream().mapToDouble(each -> each[column]).sorted().toArray()[times.size() / 2];
  }

  private static void check(boolean right) {
    if (!right) {
      throw new IllegalStateException("a count is wrong");
    }
  }

  private static void print(String format, Object... values) {
    System.out.printf(Locale.ROOT, format + "%n", values);
  }

  /** The product's map. Its seal also sorts, writes the journal and keeps an undo record. */
  private static final class Bucketed implements Counts {
    private final CountsJournal journal;
    private final CountsMap map;
    private final Tally tally;
    private Hash root = Hash.ZERO;

    Bucketed(Path directory) {
      journal = new CountsJournal(new DiskDirectory(directory), SegmentedFile.SMALL_SEGMENT_BYTES, CountsJournal.Mark.EMPTY);
      map = new CountsMap(journal, 0);
      tally = new Tally(map);
    }

    @Override
    public long count(Hash tag) {
      return tally.get(tag).count();
    }

    @Override
    public void stage(TreeMap<Hash, Long> window) {
      journal.dropBefore(journal.mark());
      map.forgetBefore(tally.window() - 3);
      window.forEach((tag, count) -> tally.set(tag, count, 0));
    }

    @Override
    public void seal() {
      root = map.seal(tally.close());
    }

    @Override
    public int proveAndCheck(Hash tag, long expected) {
      CountProof proof = map.prove(tag, tally.window() - 1).orElseThrow();
      check(proof.countUnder(root) == expected);
      return proof.toBytes().length - Hash.BYTES;
    }
  }

  /** The trie gets its changes sorted, and keeps neither a journal nor an undo record. */
  private static final class Trie implements Counts {
    private final CountsTrie trie = new CountsTrie(SUBJECTS);
    private TreeMap<Hash, Long> staged = new TreeMap<>();
    private Hash root = Hash.ZERO;

    @Override
    public long count(Hash tag) {
      return trie.count(tag);
    }

    @Override
    public void stage(TreeMap<Hash, Long> window) {
      staged = window;
    }

    @Override
    public void seal() {
      staged.forEach(trie::set);
      root = trie.seal();
    }

    @Override
    public int proveAndCheck(Hash tag, long expected) {
      CountsTrie.Proof proof = trie.prove(tag);
      check(proof.countUnder(root, tag) == expected);
      return proof.bytes();
    }
  }
}
