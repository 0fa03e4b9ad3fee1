package org.tallyway.gateway.scenarios;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.client.board.Funds;
import org.tallyway.client.board.OpenDemands;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.Report;
import org.tallyway.client.board.WindowWrite;
import org.tallyway.client.watch.ForkReported;
import org.tallyway.client.watch.WatchApi;
import org.tallyway.protocol.archive.CertifiedLeaves;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Fork;
import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Charge;
import org.tallyway.protocol.evidence.CitedFacts;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.statement.ProvenEntry;
import org.tallyway.protocol.statement.ProvenLeaves;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.testkit.SimulatedLoop;

/**
 * The operator, the board and one watch, as far as a gateway can tell: real signatures and proofs,
 * with windows, seals, vouches and cheats under the test's control.
 */
final class Stage implements BoardApi, ArchiveApi, WatchApi {
  final Genesis genesis;
  final BankKey bankKey;
  final SigningKey operator;
  final SigningKey watch;
  final List<Evidence> reported = new ArrayList<>();
  Standing standing = Standing.ACTIVE;
  boolean boardUp = true;
  boolean proofsUp = true;
  boolean convicts;
  boolean forked;
  boolean watchIsDown;
  Duration watchDelay = Duration.ZERO;

  /** For a status or for vouches. */
  int questions;

  boolean proofsHang;
  int lanes = 1;
  private final List<SigningKey> partyKeys = new ArrayList<>();

  private final SimulatedLoop loop;
  private final RandomGenerator random;
  private final List<ReservedWindow> reserved = new ArrayList<>();
  private final List<List<Bytes>> leaves = new ArrayList<>();
  private final List<WindowRecord> sealed = new ArrayList<>();
  private final List<Vouch.Span> excluded = new ArrayList<>();
  private List<Signed<Vouch>> vouches = List.of();
  private final Map<Long, Receipt> issued = new HashMap<>();

  /** A lying server shows each body in another slot. */
  long statementsShiftedBy;

  private long height;
  private int decisions;

  Stage(SimulatedLoop loop, RandomGenerator random, int shards) {
    this.loop = loop;
    this.random = random;
    bankKey = new BankKey(Hash.random(random));
    operator = SigningKey.generate(random);
    watch = SigningKey.generate(random);
    IntStream.range(0, Genesis.PARTIES).forEach(_ -> partyKeys.add(SigningKey.generate(random)));
    genesis =
        new Genesis(
            IntStream.range(0, Genesis.PARTIES)
                .mapToObj(i -> new Genesis.Party("party-" + i, partyKeys.get(i).publicKey()))
                .toList(),
            List.of(new Genesis.Account("operator", operator.publicKey(), 100)),
            new Genesis.Operator("operator", operator.publicKey(), 100),
            1,
            shards,
            Timing.DEFAULT,
            Hash.random(random));
    reserve();
  }

  Decision decision(Kind kind, String bank, String account) {
    return new Decision(
        "d-" + decisions++, "worker", kind, 100, "EUR", bank, account, null, null, null);
  }

  /** Logs decisions in the open window, under one signature. */
  List<Receipt> issue(List<Decision> batch) {
    List<Receipt> receipts = sign(batch, nextSlot(), reserved.getLast().blockHash());
    receipts.forEach(receipt -> leaves.getLast().add(receipt.publicPart().leafBytes()));
    receipts.forEach(receipt -> issued.put(receipt.publicPart().slot(), receipt));
    return receipts;
  }

  long nextSlot() {
    return Windows.firstSlot(sealed.size()) + leaves.getLast().size();
  }

  /** Signs a receipt for another one's slot, and logs nothing. */
  Receipt rivalOf(Receipt receipt) {
    PublicPart part = receipt.publicPart();
    return sign(
            List.of(decision(Kind.PAY, "bank-0", "RIVAL")), part.slot(), part.header().blockHash())
        .getFirst();
  }

  List<Receipt> sign(List<Decision> batch, long firstSlot, Hash blockHash) {
    return sign(batch, firstSlot, blockHash, bankKey);
  }

  List<Receipt> sign(List<Decision> batch, long firstSlot, Hash blockHash, BankKey key) {
    return sign(0, operator, batch, firstSlot, blockHash, key);
  }

  /** A receipt from a lane that this board's status does not show. */
  Receipt inSecondLane(SigningKey signer) {
    return sign(1, signer, List.of(decision(Kind.PAY, "bank-0", "A1")), 0, Hash.ZERO, bankKey)
        .getFirst();
  }

  private List<Receipt> sign(
      int lane,
      SigningKey signer,
      List<Decision> batch,
      long firstSlot,
      Hash blockHash,
      BankKey key) {
    var tree = new MemoryTree();
    var bodies = new ArrayList<KeyedBody>();
    var signedLeaves = new ArrayList<Leaf>();
    for (Decision decision : batch) {
      Passbook passbook = key.passbook(decision.account());
      bodies.add(passbook.encrypt(decision));
      signedLeaves.add(
          new Leaf(
              firstSlot + tree.size(),
              passbook.tag(),
              1,
              bodies.getLast().published().commitment()));
      tree.add(signedLeaves.getLast().hash());
    }
    var header =
        new BatchHeader(
            lane,
            Windows.windowOf(firstSlot),
            blockHash,
            firstSlot,
            batch.size(),
            tree.head().root());
    Signed<BatchHeader> signed = Signed.sign(header, genesis, signer);
    return IntStream.range(0, batch.size())
        .mapToObj(
            i ->
                new Receipt(
                    PublicPart.of(signed, i, signedLeaves.get(i).bytes(), tree), bodies.get(i)))
        .toList();
  }

  /** Drops a receipt of the open window, and all after it, so that they are sealed as voids. */
  void voidFrom(Receipt receipt) {
    leaves
        .getLast()
        .subList(Windows.indexOf(receipt.publicPart().slot()), leaves.getLast().size())
        .clear();
  }

  void seal() {
    MemoryTree tree = tree(sealed.size());
    Hash root = Windows.root(Frontier.of(tree.size(), tree));
    sealed.add(new WindowRecord(reserved.getLast(), tree.size(), root, Hash.ZERO, boardTime(), 0));
    reserve();
  }

  long sealedWindows() {
    return sealed.size();
  }

  void vouch() {
    WindowRecord last = sealed.getLast();
    vouches =
        List.of(
            Signed.sign(
                new Vouch(0, last.window(), last.root(), Hash.ZERO, List.copyOf(excluded)),
                genesis,
                watch));
  }

  void failAudit(long window) {
    excluded.add(new Vouch.Span(window, window));
  }

  Bytes sealedLeaf(long slot) {
    List<Bytes> window = leaves.get((int) Windows.windowOf(slot));
    return Windows.indexOf(slot) < window.size()
        ? window.get(Windows.indexOf(slot))
        : Windows.VOID_LEAF;
  }

  @Override
  public CompletableFuture<List<Signed<Vouch>>> vouches(long knownWindows) {
    questions++;
    if (watchDelay.isZero()) {
      return vouchesNow();
    }
    var sent = new CompletableFuture<Boolean>();
    loop.schedule(watchDelay, () -> sent.complete(true));
    return sent.thenCompose(_ -> vouchesNow());
  }

  private CompletableFuture<List<Signed<Vouch>>> vouchesNow() {
    if (watchIsDown) {
      return CompletableFuture.failedFuture(
          new CompletionException(new IllegalStateException("down")));
    }
    if (forked) {
      Certificate one = signed(status(1, Standing.ACTIVE));
      Certificate other = signed(status(1, Standing.SUSPENDED));
      return CompletableFuture.failedFuture(
          new CompletionException(new ForkReported(new Fork(one, other))));
    }
    return CompletableFuture.completedFuture(vouches);
  }

  private Certificate signed(Status status) {
    return new Certificate(
        status,
        IntStream.range(0, Genesis.QUORUM)
            .mapToObj(
                i -> new PartySignature(i, partyKeys.get(i).sign(status.signedBytes(genesis))))
            .toList());
  }

  @Override
  public CompletableFuture<Optional<CertifiedLeaves>> leaves(LeavesRequest request) {
    if (proofsHang) {
      return new CompletableFuture<>();
    }
    int window = (int) request.window();
    if (!proofsUp || window >= sealed.size()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    List<WindowProof.Placed> placed =
        request.indexes().stream()
            .map(
                index ->
                    new WindowProof.Placed(index, sealedLeaf(Windows.firstSlot(window) + index)))
            .toList();
    WindowProof proof = WindowProof.of(placed, sealed.get(window).used(), tree(window));
    return CompletableFuture.completedFuture(
        Optional.of(new CertifiedLeaves(certificate(), new ProvenLeaves(record(window), proof))));
  }

  @Override
  public CompletableFuture<Certified<List<String>>> status(
      long leastHeight, boolean withCheckpoints) {
    questions++;
    return certified(List::of);
  }

  @Override
  public CompletableFuture<Certified<List<Proven<WindowRecord>>>> windows(
      int lane, long from, int max) {
    return certified(() -> List.of(record((int) from)));
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> report(List<Report> reports) {
    return certified(
        () -> {
          reports.forEach(report -> reported.add(report.evidence()));
          return reports.stream().map(report -> verdictOn(report.evidence())).toList();
        });
  }

  private Progress verdictOn(Evidence evidence) {
    var facts = new CitedFacts(0, 0, 1, List.of(), Optional.empty());
    var conviction = new Conviction(evidence, facts, new Charge(0, 0, 1), 0, null, 0);
    return convicts
        ? new Progress.Convicted(new Proven<>(conviction, 0, List.of()))
        : new Progress.Refused("groundless");
  }

  private <T> CompletableFuture<Certified<T>> certified(Supplier<T> value) {
    var reply = new CompletableFuture<Certified<T>>();
    loop.schedule(
        Duration.ofMillis(5),
        () -> {
          if (boardUp) {
            reply.complete(new Certified<>(certificate(), value.get()));
          } else {
            reply.completeExceptionally(new IOException("the board is down"));
          }
        });
    return reply;
  }

  private Certificate certificate() {
    return new Certificate(status(++height, standing), List.of());
  }

  private Status status(long at, Standing operators) {
    var lane =
        new LaneStatus(
            List.of(reserved.getLast()),
            new TreeHead(sealed.size(), Hash.ZERO),
            Hash.ZERO,
            Hash.ZERO,
            0);
    return new Status(
        at,
        Hash.ZERO,
        boardTime(),
        0,
        operators,
        1,
        100,
        Hash.ZERO,
        KeySchedule.initial(genesis),
        Collections.nCopies(lanes, lane),
        TreeHead.EMPTY,
        TreeHead.EMPTY,
        0);
  }

  private Proven<WindowRecord> record(int window) {
    return new Proven<>(sealed.get(window), window, List.of());
  }

  private MemoryTree tree(int window) {
    var tree = new MemoryTree();
    leaves.get(window).forEach(leaf -> tree.add(Merkle.leaf(leaf.array())));
    return tree;
  }

  private void reserve() {
    reserved.add(
        new ReservedWindow(
            0,
            reserved.size(),
            Hash.random(random),
            operator.publicKey(),
            1,
            boardTime(),
            boardTime() + 30_000));
    leaves.add(new ArrayList<>());
  }

  private long boardTime() {
    return Duration.ofNanos(loop.clock().nanoTime()).toMillis();
  }

  private static <T> CompletableFuture<T> notForGateways() {
    throw new AssertionError("a gateway has no business with this call");
  }

  @Override
  public CompletableFuture<Optional<EntryPage>> entries(
      WindowRecord window, int firstIndex, int limit) {
    Receipt receipt = Objects.requireNonNull(issued.get(window.firstSlot() + firstIndex));
    var placed = new WindowProof.Placed(firstIndex, receipt.publicPart().leafBytes());
    WindowProof proof = WindowProof.of(List.of(placed), window.used(), tree((int) window.window()));
    return CompletableFuture.completedFuture(
        Optional.of(new EntryPage(proof, List.of(Optional.of(receipt.body().published())))));
  }

  @Override
  public CompletableFuture<Optional<StatementPage>> statement(
      Hash token, int lane, long firstOrdinal, int limit) {
    List<ProvenEntry> entries = new ArrayList<>();
    new TreeMap<>(issued)
        .forEach(
            (slot, receipt) ->
                leaves(LeavesRequest.of(lane, slot + statementsShiftedBy))
                    .join()
                    .filter(_ -> receipt.publicPart().leaf().ordinal() >= firstOrdinal)
                    .ifPresent(
                        proven ->
                            entries.add(
                                new ProvenEntry(proven.leaves(), receipt.body().published()))));
    return CompletableFuture.completedFuture(
        Optional.of(new StatementPage(certificate(), lane, Optional.empty(), entries)));
  }

  @Override
  public CompletableFuture<Certified<Funds>> funds() {
    return notForGateways();
  }

  @Override
  public CompletableFuture<Certified<List<Proven<Conviction>>>> convictions(long from, int max) {
    return notForGateways();
  }

  @Override
  public CompletableFuture<Certified<OpenDemands>> openDemands(long cursor, int max) {
    return notForGateways();
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> write(WindowWrite write) {
    return notForGateways();
  }

  @Override
  public CompletableFuture<Certified<Progress>> order(Signed<AccountOrder> order) {
    return notForGateways();
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> demand(List<Filing> filings) {
    return notForGateways();
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> answer(List<DemandAnswer> answers) {
    return notForGateways();
  }
}
