package org.tallyway.simulator.cheats;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.board.lead.Chain;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.protocol.archive.CertifiedLeaves;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.statement.ProvenLeaves;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;

/**
 * One lane of a log that seals whatever it is told to, and serves all that it does not withhold.
 */
final class Books implements ArchiveApi {
  /** What the next seal counts in place of an account's highest ordinal. */
  final Map<Hash, Long> falseCounts = new HashMap<>();

  final NavigableSet<Long> withheld = new TreeSet<>();
  final NavigableSet<Long> everWithheld = new TreeSet<>();

  /** The withheld slots whose leaves it gives. */
  final NavigableSet<Long> shown = new TreeSet<>();

  /** The slots that it serves to no watch, and gives only on the board. */
  final NavigableSet<Long> slow = new TreeSet<>();

  private final Chain chain;
  private final NavigableMap<Long, RawEntry> entries = new TreeMap<>();
  private final Map<Hash, List<Leaf>> byTag = new TreeMap<>();
  private final List<MemoryTree> trees = new ArrayList<>();
  private final List<ClaimedCounts> counts = new ArrayList<>();
  private final Map<Integer, Integer> rowsByBucket = new HashMap<>();
  private MemoryTree open = new MemoryTree();

  Books(Chain chain) {
    this.chain = chain;
  }

  long openWindow() {
    return trees.size();
  }

  Leaf put(Hash tag, long ordinal) {
    var body =
        new Body(
            Hash.random(chain.cast.random),
            Bytes.wrap(new byte[Body.SALT_BYTES]),
            Bytes.wrap(new byte[32]));
    var leaf = new Leaf(nextSlot(), tag, ordinal, body.commitment());
    put(RawEntry.of(new Entry(leaf, body)));
    if (!byTag.containsKey(tag)) {
      rowsByBucket.merge(CountsTree.bucketOf(tag), 1, Integer::sum);
    }
    byTag.computeIfAbsent(tag, _ -> new ArrayList<>()).add(leaf);
    return leaf;
  }

  void putMalformed() {
    put(new RawEntry(Bytes.wrap(new byte[] {1, 2, 3}), Optional.empty()));
  }

  private void put(RawEntry entry) {
    entries.put(nextSlot(), entry);
    open.add(Merkle.leaf(entry.leaf().array()));
  }

  private long nextSlot() {
    return Windows.firstSlot(openWindow()) + open.size();
  }

  void withhold(Leaf leaf) {
    withheld.add(leaf.slot());
    everWithheld.add(leaf.slot());
  }

  Stream<Leaf> leavesOf(Hash tag) {
    return byTag.getOrDefault(tag, List.of()).stream();
  }

  int rowsBeside(Hash tag) {
    return rowsByBucket.getOrDefault(CountsTree.bucketOf(tag), 0);
  }

  /** Whether an honest log would take a decision for it. */
  boolean hasRoomFor(Hash tag) {
    return byTag.containsKey(tag) || rowsBeside(tag) < CountsTree.MAX_BUCKET_ROWS;
  }

  boolean isCrowded(Hash tag) {
    return CountsTree.isCrowded(rowsBeside(tag));
  }

  /** The well-formed leaves of a window. */
  Stream<Leaf> leavesIn(long window) {
    return entries
        .subMap(Windows.firstSlot(window), Windows.firstSlot(window + 1))
        .entrySet()
        .stream()
        .flatMap(each -> Leaf.wellFormed(each.getValue().leaf(), each.getKey()).stream());
  }

  long highest(Hash tag) {
    return leavesOf(tag).mapToLong(Leaf::ordinal).max().orElse(0);
  }

  Seal seal() {
    var claimed = new HashMap<Hash, Long>();
    byTag.keySet().forEach(tag -> claimed.put(tag, highest(tag)));
    claimed.putAll(falseCounts);
    counts.add(
        !counts.isEmpty() && counts.getLast().are(claimed)
            ? counts.getLast()
            : new ClaimedCounts(claimed));
    var seal = new Seal(0, openWindow(), Frontier.of(open.size(), open), counts.getLast().root());
    trees.add(open);
    open = new MemoryTree();
    return seal;
  }

  ClaimedCounts counts(long window) {
    return counts.get((int) window);
  }

  RawEntry at(long slot) {
    return Optional.ofNullable(entries.get(slot)).orElseThrow();
  }

  WindowProof prove(long firstSlot, int count) {
    MemoryTree tree = trees.get((int) Windows.windowOf(firstSlot));
    return WindowProof.of(
        IntStream.range(0, count)
            .mapToObj(
                i ->
                    new WindowProof.Placed(
                        Windows.indexOf(firstSlot) + i, at(firstSlot + i).leaf()))
            .toList(),
        tree.size(),
        tree);
  }

  /** A receipt for any leaf in a reserved window. */
  PublicPart receipt(Leaf leaf) {
    long window = Windows.windowOf(leaf.slot());
    Hash block = chain.state().window(0, window).reservation().orElseThrow().blockHash();
    var header = new BatchHeader(0, window, block, leaf.slot(), 1, leaf.hash());
    return PublicPart.of(
        Signed.sign(header, chain.cast.genesis, chain.cast.signing),
        0,
        leaf.bytes(),
        new MemoryTree().add(leaf.hash()));
  }

  @Override
  public CompletableFuture<Optional<EntryPage>> entries(WindowRecord window, int first, int limit) {
    long slot = window.firstSlot() + first;
    long end = Optional.ofNullable(withheld.ceiling(slot)).orElse(Long.MAX_VALUE);
    int count = (int) Math.min(Math.min(limit, window.used() - first), end - slot);
    return completedFuture(
        count == 0 || slow.contains(slot)
            ? Optional.empty()
            : Optional.of(
                new EntryPage(
                    prove(slot, count),
                    IntStream.range(0, count).mapToObj(i -> at(slot + i).body()).toList())));
  }

  @Override
  public CompletableFuture<Optional<CertifiedLeaves>> leaves(LeavesRequest request) {
    long slot = Windows.firstSlot(request.window()) + request.indexes().getFirst();
    return completedFuture(
        request.indexes().size() > 1 || (withheld.contains(slot) && !shown.contains(slot))
            ? Optional.empty()
            : Optional.of(
                new CertifiedLeaves(
                    new Certificate(chain.status(), List.of()),
                    new ProvenLeaves(
                        chain.state().lane(0).records().prove(request.window()), prove(slot, 1)))));
  }

  @Override
  public CompletableFuture<Optional<StatementPage>> statement(
      Hash lookupToken, int lane, long firstOrdinal, int limit) {
    return completedFuture(Optional.empty());
  }
}
