package org.tallyway.archive.counts;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.DiskDirectory;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;

/** Times one archive's counts alone, and checks every ordinal. See README.md. */
public final class AgedCounts {
  private static final int LIST = 100;

  private final Path dir;
  private final int accounts;
  private final KeyValue index;
  private final CountsMap map;
  private final OpenAccounts open;
  private final Tally tally;
  private final List<Integer> sizes = new ArrayList<>();
  private final int[] busy = new int[1000];
  private final byte[] counts;
  private final Map<String, List<double[]>> costs = new LinkedHashMap<>();

  private AgedCounts(Path dir, int accounts) throws Exception {
    this.dir = Files.createDirectories(dir);
    this.accounts = accounts;
    counts = new byte[accounts];
    CountsMark.Paged mark = CountsMark.EMPTY;
    Hash root = CountsTree.EMPTY_ROOT;
    if (Files.exists(dir.resolve("mark"))) {
      var in = new Decoder(Files.readAllBytes(dir.resolve("mark")));
      mark = (CountsMark.Paged) CountsMark.decode(in);
      root = Hash.decode(in);
      while (in.remaining() > 0) {
        sizes.add(in.number(1 << 20));
        window(sizes.size() - 1, sizes.getLast(), new long[sizes.getLast()]);
      }
    }
    index = RocksKeyValue.open(dir.resolve("index"));
    long began = System.nanoTime();
    map =
        new CountsMap(
            new CountsMap.Files(new DiskDirectory(dir), "counts", CountsMap.SEGMENT_BYTES),
            mark,
            root,
            sizes.size(),
            UndoLog.from(index, sizes.size()),
            (_, _, _) -> false);
    long opened = System.nanoTime();
    var _ = map.latest(tag(0));
    System.out.printf(
        "opened in %d ms; first count after %d ms%n",
        (opened - began) / 1_000_000, (System.nanoTime() - began) / 1_000_000);
    open = new OpenAccounts(map);
    tally = new Tally(open, sizes.size());
  }

  public static void main(String[] args) throws Exception {
    var run = new AgedCounts(Path.of(args[0]), Integer.parseInt(args[1]));
    for (String step : Arrays.copyOfRange(args, 2, args.length)) {
      switch (step) {
        case "fill" -> run.fill();
        case "forget" -> run.costs.clear();
        case "read" -> run.readEveryBucket();
        case "evict" -> run.evict();
        default -> {
          String[] times = step.split("x");
          for (int left = Integer.parseInt(times[0]); left > 0; left--) {
            run.decide(Integer.parseInt(times[1]));
          }
        }
      }
    }
    run.save();
    run.report();
    System.exit(0);
  }

  /** The accounts rise with their numbers. */
  private Hash tag(int account) {
    long step = Long.divideUnsigned(-1, accounts);
    var random = new SplittableRandom(account);
    return new Hash(
        account * step + random.nextLong(step),
        random.nextLong(),
        random.nextLong(),
        random.nextLong());
  }

  private void fill() throws Exception {
    for (int from = 0; from < accounts; from += 1_000_000) {
      long[] rows = new long[Math.min(1_000_000, accounts - from) * Rows.LONGS];
      for (int at = 0; at < rows.length; at += Rows.LONGS) {
        Rows.put(rows, at, tag(from + at / Rows.LONGS), new Latest(1, 1));
      }
      map.fill(rows);
    }
    save();
  }

  /** Each bucket is hashed once more when it is first read, which a node has done in a minute. */
  private void readEveryBucket() {
    var _ =
        Reads.URGENT.each(CountsTree.BUCKETS, 1, bucket -> map.rowsOf(Page.bucket(bucket)).length);
  }

  /** Drops the files from the page cache, with GNU dd. */
  private void evict() throws Exception {
    String each = "for f in *.seg; do dd if=$f iflag=nocache count=0 status=none; done";
    new ProcessBuilder("sh", "-c", each).directory(dir.toFile()).inheritIO().start().waitFor();
  }

  /** A tenth are about a thousand busy accounts, and one in a hundred about a new one. */
  private List<Hash> window(int number, int size, long[] ordinals) {
    var random = new SplittableRandom(~number);
    var tags = new ArrayList<Hash>();
    for (int i = 0; i < size; i++) {
      int kind = random.nextInt(100);
      if (kind < 10) {
        int which = (int) Math.pow(busy.length, random.nextDouble()) - 1;
        tags.add(Hash.random(new SplittableRandom(Long.MIN_VALUE + which)));
        ordinals[i] = ++busy[which];
      } else if (kind == 10) {
        tags.add(Hash.random(random));
        ordinals[i] = 1;
      } else {
        int account = random.nextInt(accounts);
        tags.add(tag(account));
        ordinals[i] = ++counts[account] + 1;
      }
    }
    return tags;
  }

  private void decide(int size) throws Exception {
    long[] ordinals = new long[size];
    List<Hash> tags = window(sizes.size(), size, ordinals);
    sizes.add(size);
    time("number", size, () -> number(tags, ordinals));
    time("seal", size, () -> map.seal(tally.close()));
    time("sweep and save", size, this::sweep);
  }

  private void number(List<Hash> tags, long[] ordinals) {
    for (int i = 0; i < tags.size(); i++) {
      if (i % LIST == 0) {
        open.fetch(tags.subList(i, Math.min(tags.size(), i + LIST)));
      }
      if (open.takeNext(tally.window(), tags.get(i)) != ordinals[i]) {
        throw new AssertionError("a wrong ordinal");
      }
      tally.set(tags.get(i), ordinals[i], (1L << 36) + i);
    }
  }

  private void sweep() throws Exception {
    map.clean();
    save();
  }

  private void save() throws Exception {
    CountsMark.Paged mark = map.save(true);
    map.sync();
    var out = new Encoder().put(mark).put(map.root());
    sizes.forEach(out::number);
    Files.write(dir.resolve("mark"), out.toArray());
    map.dropBefore(mark);
  }

  private interface Work {
    void run() throws Exception;
  }

  /** The processor time is the whole process's, so the collector's is in it. */
  private void time(String name, int size, Work work) throws Exception {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    var system =
        (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long bytes = threads.getTotalThreadAllocatedBytes();
    long cpu = system.getProcessCpuTime();
    long wall = System.nanoTime();
    work.run();
    costs
        .computeIfAbsent(name, _ -> new ArrayList<>())
        .add(
            new double[] {
              (system.getProcessCpuTime() - cpu) / 1e3 / size,
              (double) (threads.getTotalThreadAllocatedBytes() - bytes) / size,
              (System.nanoTime() - wall) / 1e3 / size
            });
  }

  private void report() {
    double[] all = new double[3];
    costs.forEach(
        (name, each) -> {
          double[] mean = new double[3];
          Arrays.setAll(mean, i -> each.stream().mapToDouble(one -> one[i]).average().orElse(0));
          Arrays.setAll(all, i -> all[i] + mean[i]);
          print(name, mean);
        });
    print("all", all);
    byte[] bucket = new byte[accounts / CountsTree.BUCKETS * CountsTree.ROW_BYTES];
    long began = System.nanoTime();
    for (int i = 0; i < 100_000; i++) {
      bucket[0] = (byte) CountsTree.bucketHash(bucket, 0, bucket.length).w0();
    }
    System.out.printf(
        "one hash takes %.1f us; root %s%n", (System.nanoTime() - began) / 1e8, map.root());
  }

  private static void print(String name, double[] cost) {
    System.out.printf(
        "%-15s %5.1f us of processor, %6.0f bytes, %5.1f us of waiting%n",
        name, cost[0], cost[1], cost[2]);
  }
}
