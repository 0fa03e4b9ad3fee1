package org.tallyway.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.archive.store.Scrubber;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.statement.LaneHistory;
import org.tallyway.protocol.statement.ProvenEntry;
import org.tallyway.protocol.statement.ProvenLeaves;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;
import org.tallyway.runtime.store.ObjectStore;

/**
 * Measures appending, packing and the scrub on disk, and then reads with every object in a store
 * that takes 60 ms a request. Every answer is checked. Its arguments are an empty directory, and
 * the numbers of decisions, of accounts, and of decisions in a window.
 */
final class HistoryBenchmark {
  private static final int STATEMENT = 1500;
  private static final int WORKERS = 8;
  private static final int DEMANDS = 10_000;
  private static final int DEMANDS_IN_PAGE = 1000;

  private final SplittableRandom random = new SplittableRandom();
  private final TestBoard board = new TestBoard();
  private final EventLoops loops = new EventLoops();
  private final ExecutorService threads = Executors.newFixedThreadPool(2);
  private final Map<String, Long> nanos = new TreeMap<>();
  private final List<Leaf> sampled = new ArrayList<>();
  private final Path path;
  private final StoredObjects objects;
  private final Archive archive;

  private HistoryBenchmark(Path path) {
    this.path = path;
    objects =
        new StoredObjects(
            LocalFolder.open(path.resolve("objects")), loops.newLoop("objects"), threads);
    archive =
        Archive.openOnDisk(0, path.resolve("archive"), Runnable::run)
            .keepHistoryIn(objects, _ -> {});
    archive.keepCountsFrom(Windows.MAX_WINDOW);
  }

  public static void main(String[] args) throws IOException {
    var benchmark = new HistoryBenchmark(Path.of(args[0]));
    long decisions = Long.parseLong(args[1]);
    benchmark.write(decisions, Integer.parseInt(args[2]), Integer.parseInt(args[3]));
    benchmark.reportCosts(decisions);
    benchmark.read("local", 0);
    benchmark.moveToStore();
    benchmark.read("cold", WORKERS / 2);
    benchmark.archive.close();
    benchmark.loops.close();
    benchmark.threads.close();
  }

  private void write(long decisions, int accounts, int inWindow) {
    long workerEvery = decisions / STATEMENT / WORKERS;
    for (long done = 0; done < decisions; ) {
      var batch = new ArrayList<RawEntry>();
      for (int left = Math.min(512, inWindow - archive.used()); left > 0; left--, done++) {
        int anyone = WORKERS + random.nextInt(random.nextInt(5) == 0 ? 1000 : accounts);
        Entry entry =
            entry(
                archive.nextSlot() + batch.size(),
                done % workerEvery == 0 ? (int) (done / workerEvery % WORKERS) : anyone);
        batch.add(RawEntry.of(entry));
        if (done % (decisions / DEMANDS) == 1) {
          sampled.add(entry.leaf());
        }
      }
      timed("append", () -> archive.append(batch));
      if (archive.used() == inWindow || done >= decisions) {
        timed("seal, with the counts", () -> board.accept(archive.closeWindow().join()));
      }
      if (done % 1_000_000 < batch.size() || done >= decisions) {
        board.mirrorTo(archive);
        timed("pack", archive::pack);
        archive.persist(new byte[0]).join();
      }
    }
  }

  private Entry entry(long slot, int account) {
    Hash tag = TestLane.tag(account);
    var body =
        new Body(Hash.random(random), bytes(Body.SALT_BYTES), bytes(random.nextInt(104, 124)));
    return new Entry(
        new Leaf(slot, tag, archive.ordinals().next(archive.openWindow(), tag), body.commitment()),
        body);
  }

  private Bytes bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return Bytes.wrap(bytes);
  }

  private void reportCosts(long decisions) throws IOException {
    timed(
        "scrub of the recent files and tables",
        () -> new Scrubber(archive.history()).check(Long.MAX_VALUE));
    nanos.forEach((what, total) -> report("ns a decision: " + what, (double) total / decisions));
    var sizes = new TreeMap<String, Long>();
    for (Path file : FileTrees.walk(path)) {
      if (Files.isRegularFile(file)) {
        sizes.merge(
            path.relativize(file).subpath(0, 2).toString().replaceAll("-.*", ""),
            Files.size(file),
            Long::sum);
      }
    }
    sizes.forEach((what, total) -> report("bytes a decision: " + what, (double) total / decisions));
  }

  private void read(String where, int firstWorker) {
    for (int worker = firstWorker; worker < firstWorker + WORKERS / 2; worker++) {
      Hash tag = TestLane.tag(worker);
      long began = System.nanoTime();
      List<StatementPage> pages =
          Stream.of(1L, 1001L)
              .map(
                  first ->
                      ask(prover -> prover.statement(tag, first, 1000, threads))
                          .join()
                          .orElseThrow())
              .toList();
      report("ms a " + where + " statement", (System.nanoTime() - began) / 1e6);
      var history = new LaneHistory(tag, 0, board.status(), pages.getFirst().count());
      pages.forEach(page -> page.entries().forEach(entry -> history.accept(entry, board.status())));
      assertThat(history.gaps()).isEmpty();
      assertThat(history.count()).isGreaterThanOrEqualTo(STATEMENT);
    }
    demand(where + " leaves", leaf -> prover -> prover.confirm(leaf.slot(), leaf.bytes()));
    demand(
        where + " entries by ordinal",
        leaf ->
            prover ->
                prover.entries(leaf.tag(), leaf.ordinal(), leaf.ordinal()).stream()
                    .findFirst()
                    .map(ProvenEntry::sealed));
  }

  private void demand(
      String what, Function<Leaf, Function<Prover, Optional<ProvenLeaves>>> request) {
    Collections.shuffle(sampled, random);
    long began = System.nanoTime();
    for (List<Leaf> page :
        sampled.stream().gather(Gatherers.windowFixed(DEMANDS_IN_PAGE)).toList()) {
      var answers = page.stream().map(request).map(this::ask).toList();
      for (int i = 0; i < page.size(); i++) {
        WindowProof proof = answers.get(i).join().orElseThrow().proof();
        proof.check(board.record(Windows.windowOf(page.get(i).slot())));
        assertThat(proof.only().leaf()).isEqualTo(page.get(i).bytes());
      }
    }
    report(what + " a second", sampled.size() * 1e9 / (System.nanoTime() - began));
  }

  private <T> CompletableFuture<Optional<T>> ask(Function<Prover, Optional<T>> request) {
    return ColdRead.OWN.run(() -> archive.prove(request), threads);
  }

  private void moveToStore() throws IOException {
    objects.useStores(
        List.of(
            new SlowStore(
                LocalFolder.open(Files.move(path.resolve("objects"), path.resolve("store"))))));
  }

  private void timed(String what, Runnable step) {
    long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    step.run();
    nanos.merge(
        what, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began, Long::sum);
  }

  private static void report(String what, double value) {
    System.out.printf("%12.2f %s%n", value, what);
  }

  private record SlowStore(LocalFolder folder) implements ObjectStore {
    @Override
    public String name() {
      return "slow";
    }

    @Override
    public CompletableFuture<ObjectRead<byte[]>> get(ObjectId id, long offset, int length) {
      return CompletableFuture.supplyAsync(
          () -> folder.read(id, offset, length),
          CompletableFuture.delayedExecutor(PackedLane.REQUEST.toMillis(), TimeUnit.MILLISECONDS));
    }

    @Override
    public CompletableFuture<Optional<String>> put(ObjectId id, Path file) {
      return completedFuture(Optional.of("it is only read"));
    }
  }
}
