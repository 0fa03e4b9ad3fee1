package org.tallyway.archive;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.statement.LaneHistory;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;

/**
 * Times one archive on disk: appends, seals, reopening and proofs, with every proof checked. Its
 * arguments are an empty directory, the number of subjects, the number of 300,000-entry windows,
 * and the number of void windows.
 */
final class ArchiveBenchmark {
  private static final int PEAK_WINDOW = 300_000;
  private static final int USUAL_WINDOW = 6000;
  private static final int BATCH = 250;
  private static final int BUSY_SUBJECTS = 1000;
  private static final Body BODY =
      new Body(Hash.ZERO, Bytes.wrap(new byte[Body.SALT_BYTES]), Bytes.wrap(new byte[110]));
  private static final Hash COMMITMENT = BODY.commitment();

  private final ExecutorService background = Executors.newFixedThreadPool(2);
  private final SplittableRandom random = new SplittableRandom(1);
  private final TestBoard board = new TestBoard();
  private final Path path;
  private final int subjects;
  private Archive archive;
  private long filledWindows;

  private ArchiveBenchmark(Path path, int subjects) {
    this.path = path;
    this.subjects = subjects;
    archive = Archive.openOnDisk(0, path, background);
  }

  public static void main(String[] args) {
    var benchmark = new ArchiveBenchmark(Path.of(args[0]), Integer.parseInt(args[1]));
    benchmark.enrol();
    benchmark.fill(Integer.parseInt(args[2]), PEAK_WINDOW);
    benchmark.fill(100, USUAL_WINDOW);
    benchmark.age(Integer.parseInt(args[3]));
    benchmark.reopen();
    benchmark.read();
    benchmark.archive.close();
    benchmark.background.close();
  }

  /** Gives every subject one leaf. */
  private void enrol() {
    long start = System.nanoTime();
    for (int subject = 0; subject < subjects; subject++) {
      archive.appendHashOnly(new Leaf(archive.nextSlot(), tag(subject), 1, COMMITMENT));
      if (archive.used() == PEAK_WINDOW || subject == subjects - 1) {
        certify(archive.closeWindow());
      }
    }
    report("hash-only leaves/s, sealed on the same clock", subjects / secondsSince(start));
  }

  private void fill(int windows, int entries) {
    double[] sealMillis = new double[windows];
    long ordinalNanos = 0;
    long appendNanos = 0;
    long start = System.nanoTime();
    CompletableFuture<Seal> sealing = null;
    CompletableFuture<?> saving = CompletableFuture.completedFuture(null);
    for (int window = 0; window < windows; window++) {
      for (int done = 0; done < entries; done += BATCH) {
        List<Hash> tags = Stream.generate(this::unevenTag).limit(BATCH).toList();
        long before = System.nanoTime();
        long[] ordinals =
            tags.stream()
                .mapToLong(tag -> archive.ordinals().next(archive.openWindow(), tag))
                .toArray();
        long between = System.nanoTime();
        var batch = new ArrayList<RawEntry>(BATCH);
        for (int i = 0; i < BATCH; i++) {
          var leaf = new Leaf(archive.nextSlot() + i, tags.get(i), ordinals[i], COMMITMENT);
          batch.add(RawEntry.of(new Entry(leaf, BODY)));
        }
        archive.append(batch);
        ordinalNanos += between - before;
        appendNanos += System.nanoTime() - between;
      }
      if (sealing != null) {
        certify(sealing);
      }
      int number = window;
      long closedAt = System.nanoTime();
      sealing =
          archive
              .closeWindow()
              .whenComplete((_, _) -> sealMillis[number] = secondsSince(closedAt) * 1e3);
      if (saving.isDone()) {
        saving = archive.persist(new byte[0]);
      }
    }
    certify(Objects.requireNonNull(sealing));
    archive.persist(new byte[0]).join();
    filledWindows = archive.sealedWindows();
    double total = (double) windows * entries;
    Arrays.sort(sealMillis);
    report("windows of " + entries + ": entries/s, sealed and synced", total / secondsSince(start));
    report("  ns an ordinal", ordinalNanos / total);
    report("  ns an append", appendNanos / total);
    report("  ms a seal, median", sealMillis[windows / 2]);
    report("  ms a seal, worst", sealMillis[windows - 1]);
  }

  private void age(int windows) {
    long start = System.nanoTime();
    for (int window = 1; window <= windows; window++) {
      board.accept(archive.closeWindow().join());
      if (window % 1000 == 0 || window == windows) {
        board.mirrorTo(archive);
      }
    }
    archive.persist(new byte[0]).join();
    report("void windows/s", windows / secondsSince(start));
  }

  private void reopen() {
    archive.close();
    archive = TestLane.inMemory();
    ManagementFactory.getMemoryMXBean().gc();
    long start = System.nanoTime();
    archive = Archive.openOnDisk(0, path, background);
    report("ms to reopen with " + archive.subjects() + " subjects", secondsSince(start) * 1e3);
    ManagementFactory.getMemoryMXBean().gc();
    report("MB of heap", ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1e6);
  }

  private void read() {
    Status status = board.status();
    long firstFull = Math.ceilDiv(subjects, PEAK_WINDOW);
    rate(
        "slot proofs/s, one thread, none sharing a read",
        100_000,
        () -> {
          WindowRecord window = board.record(random.nextLong(firstFull, filledWindows));
          long slot = window.firstSlot() + random.nextInt(window.used());
          SlotProof proof = archive.prove(prover -> prover.slot(slot)).orElseThrow();
          Hash root =
              Merkle.rootFromPath(
                  Merkle.leaf(proof.leaf().array()), slot, proof.treeSize(), proof.path());
          require(root.equals(status.lane(0).logRoot()), "a proof is wrong");
        });
    rate(
        "count proofs/s",
        50_000,
        () -> archive.prove(prover -> prover.count(unevenTag())).orElseThrow().verify(status));
    rate(
        "statement pages of 1,000/s, built and verified",
        20,
        () -> {
          Hash tag = tag(0);
          StatementPage page =
              archive.prove(prover -> prover.statement(tag, 2, 1000)).orElseThrow();
          var history = new LaneHistory(tag, 0, status, page.count());
          page.entries().forEach(entry -> history.accept(entry, status));
          require(history.nextOrdinal() == 1002, "a statement is short");
        });
    rate(
        "pages of 4,096 entries/s, built, sent as bytes and verified",
        300,
        () -> {
          WindowRecord window = board.record(firstFull);
          int first = random.nextInt(window.used() - EntryPage.MAX_ENTRIES);
          byte[] page =
              archive
                  .prove(
                      prover -> prover.entries(window.firstSlot() + first, EntryPage.MAX_ENTRIES))
                  .orElseThrow()
                  .toBytes();
          Decoder.parse(page, EntryPage::decode).check(window, first);
        });
  }

  private void certify(CompletableFuture<Seal> sealing) {
    board.accept(sealing.join());
    board.mirrorTo(archive);
  }

  /** A tenth of the traffic goes to a thousand accounts, and some of those are busier still. */
  private Hash unevenTag() {
    return tag(
        random.nextInt(10) == 0
            ? random.nextInt(1 + random.nextInt(BUSY_SUBJECTS))
            : random.nextInt(subjects));
  }

  private static Hash tag(int subject) {
    return Hash.random(new SplittableRandom(subject));
  }

  /** Runs a step to warm it up, and then again on the clock. */
  private static void rate(String what, int times, Runnable step) {
    IntStream.range(0, times).forEach(_ -> step.run());
    long start = System.nanoTime();
    IntStream.range(0, times).forEach(_ -> step.run());
    report(what, times / secondsSince(start));
  }

  private static double secondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private static void report(String what, double value) {
    System.out.printf(Locale.ROOT, "%-64s %,12.0f%n", what, value);
  }
}
