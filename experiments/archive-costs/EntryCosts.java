import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.tallyway.archive.Archive;
import org.tallyway.archive.TestBoard;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;

/** Times each step of an entry through a replica's archive and a watch's. See README.md. */
public final class EntryCosts {
  private static final int LIST = 100;
  private static final long OBJECT_TILE_BYTES = 8 << 20;

  private final SplittableRandom random = new SplittableRandom(1);
  private final TestBoard board = new TestBoard();
  private final Map<String, double[]> costs = new LinkedHashMap<>();
  private final List<Runnable> background = new ArrayList<>();
  private final int accounts;
  private final Archive log;
  private final Archive watch;

  private EntryCosts(Path dir, int accounts) {
    this.accounts = accounts;
    log =
        Archive.openOnDisk(0, dir.resolve("log"), background::add)
            .keepHistoryIn(
                StoredObjects.localOnly(LocalFolder.open(dir.resolve("objects"))),
                _ -> {},
                OBJECT_TILE_BYTES);
    watch = Archive.openMirrorOnDisk(0, dir.resolve("watch"), background::add);
  }

  public static void main(String[] args) {
    var run = new EntryCosts(Path.of(args[0]), Integer.parseInt(args[1]));
    int size = Integer.parseInt(args[2]);
    int windows = Integer.parseInt(args[3]);
    for (int window = -windows; window < windows; window++) {
      if (window == 0) {
        run.costs.clear();
      }
      run.window(size);
    }
    run.costs.forEach(
        (name, cost) ->
            System.out.printf(
                "%-24s %5.2f us %6.0f bytes%n",
                name, cost[0] / 1e3 / size / windows, cost[1] / size / windows));
    System.out.println("last object " + run.log.packed().object(run.log.packed().saved().objects() - 1));
    System.exit(0);
  }

  private void window(int size) {
    for (int done = 0; done < size; done += LIST) {
      List<Hash> tags = new ArrayList<>();
      List<Body> bodies = new ArrayList<>();
      for (int i = 0; i < LIST; i++) {
        int account = random.nextInt(random.nextInt(10) == 0 ? 1000 : accounts);
        tags.add(Hash.random(new SplittableRandom(account)));
        bodies.add(new Body(Hash.random(random), bytes(Body.SALT_BYTES), bytes(110)));
      }
      List<Hash> commitments = bodies.stream().map(Body::commitment).toList();
      List<Leaf> leaves = new ArrayList<>();
      time("replica: number", () -> number(tags, commitments, leaves));
      time("replica: append", () -> append(leaves, bodies));
    }
    var sealed = log.closeWindow();
    time("replica: seal", this::drain);
    board.accept(sealed.join());
    board.mirrorTo(log);
    board.mirrorTo(watch);
    var _ = log.persist(new byte[0]);
    time("replica: save", this::drain);
    mirror(sealed.join());
    time("each: pack", log::pack);
  }

  private void number(List<Hash> tags, List<Hash> commitments, List<Leaf> leaves) {
    log.ordinals().fetch(tags, Runnable::run).join();
    for (int i = 0; i < tags.size(); i++) {
      long ordinal = log.ordinals().next(log.openWindow(), tags.get(i));
      leaves.add(new Leaf(log.nextSlot() + i, tags.get(i), ordinal, commitments.get(i)));
    }
  }

  private void append(List<Leaf> leaves, List<Body> bodies) {
    List<RawEntry> entries = new ArrayList<>();
    for (int i = 0; i < leaves.size(); i++) {
      entries.add(new RawEntry(leaves.get(i).bytes(), Optional.of(bodies.get(i))));
    }
    require(log.append(entries).isEmpty());
  }

  private void mirror(Seal seal) {
    for (int first = 0; first < seal.used(); first += EntryPage.MAX_ENTRIES) {
      int index = first;
      long slot = board.record(seal.window()).firstSlot() + first;
      byte[][] sent = new byte[1][];
      List<RawEntry> entries = new ArrayList<>();
      time("source: serve", () -> sent[0] = serve(slot));
      time(
          "watch: check",
          () -> {
            EntryPage page = Decoder.parse(sent[0], EntryPage::decode);
            page.check(board.record(seal.window()), index);
            entries.addAll(page.entries());
          });
      watch.expect(entries, slot);
      time("watch: read accounts", this::drain);
      time("watch: append", () -> require(watch.append(entries).isEmpty()));
    }
    var rebuilt = watch.closeWindow();
    time("watch: seal", this::drain);
    require(rebuilt.join().equals(seal));
    var _ = watch.persist(new byte[0]);
    time("watch: save", this::drain);
  }

  private byte[] serve(long slot) {
    return log.prove(prover -> prover.entries(slot, EntryPage.MAX_ENTRIES)).orElseThrow().toBytes();
  }

  private void drain() {
    while (!background.isEmpty()) {
      background.removeFirst().run();
    }
  }

  private Bytes bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return Bytes.wrap(bytes);
  }

  private static void require(boolean sound) {
    if (!sound) {
      throw new AssertionError();
    }
  }

  /** It counts the calling thread alone, and so not those that share a large seal. */
  private void time(String name, Runnable work) {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long bytes = threads.getCurrentThreadAllocatedBytes();
    long cpu = threads.getCurrentThreadCpuTime();
    work.run();
    double[] cost = costs.computeIfAbsent(name, _ -> new double[2]);
    cost[0] += threads.getCurrentThreadCpuTime() - cpu;
    cost[1] += threads.getCurrentThreadAllocatedBytes() - bytes;
  }
}
