package org.tallyway.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.statement.ProvenCount;
import org.tallyway.protocol.statement.ProvenEntry;
import org.tallyway.protocol.statement.ProvenLeaves;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.WindowState;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;

/** One lane of the {@link Model}. A test cheats by changing its open leaves or its counts. */
public final class ModelLane {
  private record Sealed(
      WindowRecord record, List<Bytes> leaves, MemoryTree tree, ModelCounts counts) {}

  public final TreeMap<Hash, Long> counts = new TreeMap<>();
  public final List<Bytes> openLeaves = new ArrayList<>();

  private final Model model;
  private final int lane;
  private final List<Sealed> sealed = new ArrayList<>();
  private final List<Receipt> issued = new ArrayList<>();
  private final MemoryTree records = new MemoryTree();
  private final MemoryTree roots = new MemoryTree();
  private ReservedWindow open;

  ModelLane(Model model, int lane) {
    this.model = model;
    this.lane = lane;
    open = reserve();
  }

  public ReservedWindow open() {
    return open;
  }

  public long nextSlot() {
    return Windows.firstSlot(open.window()) + openLeaves.size();
  }

  public List<Receipt> issue(List<Decision> decisions) {
    long firstSlot = nextSlot();
    List<KeyedBody> bodies = new ArrayList<>();
    for (Decision decision : decisions) {
      Passbook passbook = model.bank.passbook(decision.account());
      bodies.add(passbook.encrypt(decision));
      long ordinal = counts.merge(passbook.tag(), 1L, Long::sum);
      openLeaves.add(
          new Leaf(nextSlot(), passbook.tag(), ordinal, bodies.getLast().published().commitment())
              .bytes());
    }
    List<PublicPart> parts =
        sign(
            open.window(),
            open.blockHash(),
            firstSlot,
            openLeaves.subList(Windows.indexOf(firstSlot), openLeaves.size()));
    List<Receipt> receipts =
        IntStream.range(0, parts.size())
            .mapToObj(i -> new Receipt(parts.get(i), bodies.get(i)))
            .toList();
    issued.addAll(receipts);
    model.receipts.addAll(receipts);
    return receipts;
  }

  public PublicPart issue(String account) {
    return issue(List.of(model.decision(account))).getFirst().publicPart();
  }

  /** Signs whatever it is given. */
  public List<PublicPart> sign(long window, Hash blockHash, long firstSlot, List<Bytes> leaves) {
    MemoryTree tree = treeOf(leaves);
    var batch =
        Signed.sign(
            new BatchHeader(lane, window, blockHash, firstSlot, leaves.size(), tree.head().root()),
            model.genesis,
            model.operator);
    return IntStream.range(0, leaves.size())
        .mapToObj(i -> PublicPart.of(batch, i, leaves.get(i), tree))
        .toList();
  }

  public WindowRecord seal() {
    MemoryTree tree = treeOf(openLeaves);
    ModelCounts map = new ModelCounts(new TreeMap<>(counts));
    Seal seal =
        new Seal(
            lane, open.window(), Frontier.of(tree.size(), tree), map.hash(CountsTree.DEPTH, 0));
    WindowRecord record =
        new WindowRecord(
            open,
            seal.used(),
            seal.root(),
            seal.countsRoot(),
            model.timeMs,
            1_800_000_000_000L + model.timeMs);
    sealed.add(new Sealed(record, List.copyOf(openLeaves), tree, map));
    records.add(Merkle.leaf(record.toBytes()));
    roots.add(record.root());
    openLeaves.clear();
    open = reserve();
    return record;
  }

  public LaneStatus status() {
    return new LaneStatus(
        List.of(open),
        records.head(),
        roots.head().root(),
        sealed.isEmpty() ? CountsTree.EMPTY_ROOT : sealed.getLast().record().countsRoot(),
        sealed.stream().mapToLong(each -> each.record().used()).sum());
  }

  /** Proves slots of one sealed window. */
  public WindowProof prove(long... slots) {
    Sealed window = sealed.get((int) Windows.windowOf(slots[0]));
    List<WindowProof.Placed> leaves =
        Arrays.stream(slots)
            .mapToInt(Windows::indexOf)
            .mapToObj(
                index ->
                    new WindowProof.Placed(
                        index,
                        index < window.leaves().size()
                            ? window.leaves().get(index)
                            : Windows.VOID_LEAF))
            .toList();
    return WindowProof.of(leaves, window.record().used(), window.tree());
  }

  public Witness.SealedLeaf sealedLeaf(long slot) {
    return new Witness.SealedLeaf(lane, Windows.windowOf(slot), prove(slot));
  }

  public Witness.SealedCount sealedCount(long window, Hash tag) {
    return new Witness.SealedCount(lane, window, sealed.get((int) window).counts().prove(tag));
  }

  public ProvenLeaves provenLeaves(long slot) {
    return new ProvenLeaves(proven(Windows.windowOf(slot)), prove(slot));
  }

  public StatementPage statement(Hash tag) {
    long newest = sealed.size() - 1L;
    List<ProvenEntry> entries =
        issued.stream()
            .filter(
                receipt ->
                    receipt.publicPart().window() <= newest
                        && receipt.publicPart().leaf().tag().equals(tag))
            .map(
                receipt ->
                    new ProvenEntry(
                        provenLeaves(receipt.publicPart().slot()), receipt.body().published()))
            .toList();
    return new StatementPage(
        model.certificate(),
        lane,
        Optional.of(new ProvenCount(proven(newest), sealedCount(newest, tag).proof())),
        entries);
  }

  WindowState state(long window) {
    if (window < sealed.size()) {
      return sealed.get((int) window).record();
    }
    return window == open.window()
        ? open
        : new WindowState.Unreserved(lane, window, model.operator.publicKey());
  }

  private Proven<WindowRecord> proven(long window) {
    return new Proven<>(sealed.get((int) window).record(), window, records.path(window));
  }

  private ReservedWindow reserve() {
    return new ReservedWindow(
        lane,
        sealed.size(),
        Hash.random(model.random),
        model.operator.publicKey(),
        model.bondNumber,
        model.timeMs,
        model.timeMs + model.genesis.timing().sealMs());
  }

  private static MemoryTree treeOf(List<Bytes> leaves) {
    MemoryTree tree = new MemoryTree();
    leaves.forEach(leaf -> tree.add(Merkle.leaf(leaf.array())));
    return tree;
  }
}
