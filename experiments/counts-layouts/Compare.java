import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.protocol.crypto.Hash;

/** Arguments: a layout, a directory, the number of accounts, and steps. See README.md. */
final class Compare {
  private static final int BATCH = 250;
  private static final int BUSY_ACCOUNTS = 1000;
  private static final int ENROLLED_IN_WINDOW = 250_000;
  private static final int WINDOWS_IN_SAVE = Boolean.getBoolean("watch") ? 1 : 10;

  private final SplittableRandom random = new SplittableRandom();
  private final Layout layout;
  private final int accounts;

  /** Each account's last ordinal in this run, or 0. */
  private final java.util.Map<Integer, Long> last = new java.util.HashMap<>();

  private Compare(Layout layout, int accounts) {
    this.layout = layout;
    this.accounts = accounts;
  }

  public static void main(String[] args) throws IOException {
    Path path = Path.of(args[1]);
    int accounts = Integer.parseInt(args[2]);
    long began = System.nanoTime();
    try (Layout layout =
        args[0].equals("archive")
            ? new InArchive(path, accounts / ENROLLED_IN_WINDOW)
            : new InRocks(path, args[0].equals("rocks-by-bucket"))) {
      System.out.printf("%s, %,d accounts: opened in %.0f ms%n", args[0], accounts, since(began));
      var compare = new Compare(layout, accounts);
      for (String step : Arrays.asList(args).subList(3, args.length)) {
        switch (step) {
          case "enrol" -> compare.enrol();
          case "heap" -> compare.heap();
          case "proofs" -> compare.proofs();
          default -> compare.run(step.split("x"));
        }
      }
    }
  }

  /** Tags rise with their numbers, so that enrolling writes each bucket once. */
  private Hash tag(int account) {
    var own = new SplittableRandom(account);
    long gap = Long.divideUnsigned(-1, accounts);
    return new Hash(account * gap + own.nextLong(gap), own.nextLong(), own.nextLong(), account);
  }

  private void enrol() {
    long began = System.nanoTime();
    for (int from = 0; from < accounts; from += ENROLLED_IN_WINDOW) {
      int to = Math.min(accounts, from + ENROLLED_IN_WINDOW);
      layout.enrol(IntStream.range(from, to).mapToObj(this::tag).toList());
      layout.seal();
    }
    layout.persist();
    System.out.printf("  enrolled in %.0f s%n", since(began) / 1000);
  }

  /** A tenth of the decisions are about a few busy accounts. */
  private int unevenAccount() {
    return random.nextInt(10) == 0
        ? random.nextInt(BUSY_ACCOUNTS) * (accounts / BUSY_ACCOUNTS)
        : random.nextInt(accounts);
  }

  private void run(String[] shape) throws IOException {
    int windows = Integer.parseInt(shape[0]);
    int decisions = Integer.parseInt(shape[1]);
    double[] seals = new double[windows];
    long began = System.nanoTime();
    long cpu = cpuNanos();
    long written = writtenBytes();
    for (int window = 0; window < windows; window++) {
      for (int done = 0; done < decisions; done += BATCH) {
        List<Integer> some = Stream.generate(this::unevenAccount).limit(BATCH).toList();
        check(some, layout.number(some.stream().map(this::tag).toList()));
      }
      long closed = System.nanoTime();
      layout.seal();
      seals[window] = since(closed);
      if ((window + 1) % WINDOWS_IN_SAVE == 0) {
        layout.persist();
      }
    }
    double total = (double) windows * decisions;
    Arrays.sort(seals);
    System.out.printf(
        "  %d windows of %,d: %.0f ms each; seal %.0f ms, worst %.0f; a decision takes %.1f us and writes %.0f bytes%n",
        windows,
        decisions,
        since(began) / windows,
        seals[windows / 2],
        seals[windows - 1],
        (cpuNanos() - cpu) / total / 1000,
        (writtenBytes() - written) / total);
  }

  /** Follows one account in 64, and all the busy ones. */
  private void check(List<Integer> some, long[] ordinals) {
    for (int i = 0; i < ordinals.length; i++) {
      int account = some.get(i);
      boolean followed = account % 64 == 0 || account % (accounts / BUSY_ACCOUNTS) == 0;
      Long before = followed ? last.put(account, ordinals[i]) : null;
      if (ordinals[i] < 2 || (before != null && ordinals[i] != before + 1)) {
        throw new AssertionError("account " + account + " got ordinal " + ordinals[i]);
      }
    }
  }

  private void proofs() {
    var archive = ((InArchive) layout).archive;
    long recorded = archive.sealedWindows() - accounts / ENROLLED_IN_WINDOW;
    for (long back : new long[] {2, 2, 64, recorded - 1}) {
      long window = archive.sealedWindows() - 1 - back;
      Hash root = archive.seal(window).countsRoot();
      long began = System.nanoTime();
      for (int i = 0; i < 500; i++) {
        archive.countProof(tag(unevenAccount()), window).orElseThrow().countUnder(root);
      }
      System.out.printf("  a proof %,d windows back: %.2f ms%n", back, since(began) / 500);
    }
  }

  private void heap() {
    System.gc();
    long used = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    System.out.printf("  live heap: %,d MB%n", used / 1_000_000);
  }

  private static double since(long nanos) {
    return (System.nanoTime() - nanos) / 1e6;
  }

  private static long cpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }

  private static long writtenBytes() throws IOException {
    return Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(1).split(" ")[1]);
  }
}
