package org.tallyway.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.statement.LaneHistory;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryKeyValue;

/** An honest lane: it writes to an archive, and remembers everything in plain collections. */
public final class TestLane {
  public final TestBoard board = new TestBoard();
  public final List<Entry> entries = new ArrayList<>();
  public Archive archive;

  private final RandomGenerator random;
  private final TreeMap<Hash, Long> counts = new TreeMap<>();

  public TestLane(Archive archive, long seed) {
    this.archive = archive;
    random = new SplittableRandom(seed);
  }

  public static Archive inMemory() {
    return Archive.open(0, new MemoryDirectory(), new MemoryKeyValue(), Runnable::run);
  }

  /** Opens an archive as a log does. */
  static Archive salvage(Directory directory, Supplier<KeyValue> index, Runnable clearIndex) {
    var place =
        new Salvage.IndexPlace() {
          @Override
          public KeyValue open() {
            return index.get();
          }

          @Override
          public void clear() {
            clearIndex.run();
          }
        };
    return Salvage.open(0, directory, place, Runnable::run);
  }

  /** Gets the counts and the index back from the archive's own entries, as far as they allow. */
  static void repairAlone(Archive archive) {
    CountsRepair.Progress progress;
    do {
      progress = archive.repair().step(List.of(), Runnable::run).join();
    } while (progress != CountsRepair.Progress.NONE);
  }

  public static Hash token(int subject) {
    return new Hash(0, 0, 0, subject);
  }

  public static Hash tag(int subject) {
    return Passbook.tagOf(token(subject));
  }

  public static Entry entry(long slot, Hash tag, long ordinal) {
    var body =
        new Body(
            new Hash(slot, 0, 0, 0),
            Bytes.wrap(new byte[Body.SALT_BYTES]),
            Bytes.wrap(new byte[20 + (int) (slot % 50)]));
    return new Entry(new Leaf(slot, tag, ordinal, body.commitment()), body);
  }

  /** Appends entries for random ones of the first subjects. Subject 0 gets a third of them. */
  public void fill(int entries, int subjects) {
    append(
        IntStream.range(0, entries)
            .mapToObj(_ -> tag(random.nextInt(3) == 0 ? 0 : random.nextInt(subjects)))
            .toList());
  }

  public void append(List<Hash> tags) {
    var added = new ArrayList<Entry>();
    for (Hash tag : tags) {
      long ordinal = archive.ordinals().next(archive.openWindow(), tag);
      assertThat(ordinal).isEqualTo(counts.merge(tag, 1L, Long::sum));
      added.add(entry(archive.nextSlot() + added.size(), tag, ordinal));
    }
    assertThat(archive.append(added.stream().map(RawEntry::of).toList())).isEmpty();
    entries.addAll(added);
  }

  /** Closes the window, and has the board certify it. */
  public Seal seal() {
    Seal seal = archive.closeWindow().join();
    board.accept(seal);
    board.mirrorTo(archive);
    return seal;
  }

  public List<Entry> entriesOf(Hash tag) {
    return entries.stream().filter(entry -> entry.leaf().tag().equals(tag)).toList();
  }

  public List<Entry> entriesIn(long window) {
    return entries.stream()
        .filter(entry -> Windows.windowOf(entry.leaf().slot()) == window)
        .toList();
  }

  /** The counts root, straight from its definition. */
  public Hash countsRoot() {
    return countsRootOf(counts);
  }

  public static Hash countsRootOf(SortedMap<Hash, Long> counts) {
    return subtree(CountsTree.DEPTH, List.copyOf(counts.keySet()), counts);
  }

  /** Reads a statement in small pages, and returns its leaves once they are shown to be whole. */
  public List<Leaf> verifiedStatement(Hash tag) {
    Status status = board.status();
    var history = new LaneHistory(tag, 0, status, page(tag, 1).count());
    var leaves = new ArrayList<Leaf>();
    for (long first = 1; first <= history.count(); first += 25) {
      page(tag, first).entries().forEach(entry -> leaves.add(history.accept(entry, status)));
    }
    assertThat(history.gaps()).isEmpty();
    return leaves;
  }

  private StatementPage page(Hash tag, long first) {
    return archive.prove(prover -> prover.statement(tag, first, 25)).orElseThrow();
  }

  private static Hash subtree(int level, List<Hash> tags, Map<Hash, Long> counts) {
    if (tags.isEmpty()) {
      return CountsTree.emptySubtree(level);
    }
    if (level == 0) {
      var rows = new Encoder();
      tags.forEach(tag -> rows.put(tag).i64(counts.getOrDefault(tag, 0L)));
      return CountsTree.bucketHash(rows.toArray(), 0, rows.size());
    }
    int left =
        (int)
            tags.stream().filter(tag -> (CountsTree.bucketOf(tag) >> (level - 1)) % 2 == 0).count();
    return Merkle.node(
        subtree(level - 1, tags.subList(0, left), counts),
        subtree(level - 1, tags.subList(left, tags.size()), counts));
  }
}
