package org.tallyway.board.lead;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.tallyway.board.Cast;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.ItemPacker;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.rules.Execution;
import org.tallyway.board.state.BoardState;
import org.tallyway.board.state.BoardStore;
import org.tallyway.client.board.Funds;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.Report;
import org.tallyway.client.board.WindowItem;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.window.CountsPledge;
import org.tallyway.protocol.window.Reservation;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Level;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.testkit.MemoryKeyValue;

/** One node's store with the leader's intake and bundler, stepped a block at a time. */
public final class Chain {
  public final Cast cast;
  public final MemoryKeyValue files = new MemoryKeyValue();
  public final BoardStore store;
  private final Intake intake;
  private final Bundler bundler;
  private long nowNanos;

  public Chain(long seed, Timing timing) {
    this(seed, timing, 64 << 20);
  }

  public Chain(long seed, Timing timing, long demandLineBytes) {
    cast = new Cast(seed, timing);
    store = new BoardStore(files, cast.genesis);
    intake = new Intake(cast.genesis, demandLineBytes, new Metrics());
    bundler = new Bundler(cast.genesis, intake);
  }

  public Status status() {
    return store.head().status();
  }

  public Funds funds() {
    return store.head().funds();
  }

  public BoardState state() {
    return store.at(store.head());
  }

  public List<Conviction> convictions() {
    return LongStream.range(0, status().convictions().size())
        .mapToObj(state().convictions()::prove)
        .map(proven -> Conviction.verify(proven, status(), cast.genesis))
        .toList();
  }

  public List<Progress> admit(WriteKind kind, List<? extends Wire> items) {
    return intake.admit(
        store, kind, items.stream().map(item -> Bytes.wrap(item.toBytes())).toList());
  }

  /** Admits an item, and makes a block. Returns why it was refused, or "". */
  public String send(WriteKind kind, Wire item) {
    Progress progress = admit(kind, List.of(item)).getFirst();
    step(Block.MIN_GAP_MS);
    return progress instanceof Progress.Refused(String why) ? why : "";
  }

  public String order(AccountOrder.Action action) {
    return send(WriteKind.ORDERS, cast.order(funds().orders(), action));
  }

  public String report(Evidence evidence) {
    return send(WriteKind.EVIDENCE, new Report(evidence, "union"));
  }

  public String reserve(Signed<Reservation> reservation) {
    return send(WriteKind.WINDOWS, new WindowItem.Reserve(reservation));
  }

  public ReservedWindow reserve() {
    assertThat(reserve(cast.reservation(0, status().lane(0).reservedWindows()))).isEmpty();
    return status().lane(0).open().getLast();
  }

  public String seal(Signed<Seal> seal) {
    return send(WriteKind.WINDOWS, new WindowItem.Close(seal));
  }

  public Cast.Filled sealedWindow(int used) {
    Cast.Filled window = cast.fill(reserve(), used);
    assertThat(seal(window.seal())).isEmpty();
    return window;
  }

  /** Seals an empty window whose counts map holds one row. */
  public Witness.SealedCount sealCount(Hash tag, long count) {
    return sealBucket(tag, new Encoder().put(tag).i64(count).toArray());
  }

  /** The same with any rows in the tag's bucket. */
  public Witness.SealedCount sealBucket(Hash tag, byte[] rows) {
    List<Hash> path =
        IntStream.range(0, CountsTree.DEPTH).mapToObj(CountsTree::emptySubtree).toList();
    Hash root =
        Merkle.rootFromPath(
            CountsTree.bucketHash(rows, 0, rows.length),
            CountsTree.bucketOf(tag),
            CountsTree.BUCKETS,
            path);
    ReservedWindow window = reserve();
    assertThat(seal(cast.fill(window, 0).seal(root))).isEmpty();
    return new Witness.SealedCount(0, window.window(), new CountProof(tag, Bytes.wrap(rows), path));
  }

  /** Files a demand again and again until its deadline has passed, and reports that. */
  public void miss(Filing filing) {
    for (int i = 0; i < 12; i++) {
      assertThat(send(WriteKind.DEMANDS, filing)).isEmpty();
      idle(1, 500);
    }
    assertThat(report(new Evidence.MissedDemand(filing.demand().id()))).isEmpty();
  }

  public String pledge(int lane, SigningKey key) {
    return send(
        WriteKind.WINDOWS,
        new WindowItem.Pledge(Signed.sign(new CountsPledge(lane), cast.genesis, key)));
  }

  public String pledgeToDeliver(SigningKey key) {
    return send(
        WriteKind.COMPLAINTS,
        new ComplaintItem.Pledge(
            Signed.sign(new ComplaintItem.DeliveryPledge(0), cast.genesis, key)));
  }

  /** Makes the block that the leader would, and requires every item in it to take effect. */
  public Block step(int gapMs) {
    return step(gapMs, Duration.ofMillis(gapMs));
  }

  /** The same, on a board whose time falls behind the leader's clock. */
  public Block step(int gapMs, Duration realGap) {
    nowNanos += realGap.toNanos();
    Bundler.Bundle bundle = bundler.next(store, gapMs, nowNanos).orElse(Bundler.Bundle.EMPTY);
    Block block = next(gapMs, bundle.kind(), bundle.count(), bundle.packed());
    assertThat(block.toBytes().length).isLessThanOrEqualTo(64 << 10);
    assertThat(run(block.toBytes())).isZero();
    return block;
  }

  /**
   * Brings in the newest rules, and the first lane's pledges. A chain starts with the first rules.
   */
  public Chain upgrade() {
    return raiseTo(Level.NEWEST_OF_BOARD).pledgeBoth(0);
  }

  /** What a lane needs for its first window, from the sixth level. */
  public Chain pledgeBoth(int lane) {
    var toDeliver = Signed.sign(new ComplaintItem.DeliveryPledge(lane), cast.genesis, cast.signing);
    assertThat(pledge(lane, cast.signing)).isEmpty();
    assertThat(send(WriteKind.COMPLAINTS, new ComplaintItem.Pledge(toDeliver))).isEmpty();
    return this;
  }

  public Chain raiseTo(int level) {
    run(
        next(Block.MIN_GAP_MS, WriteKind.EMPTY, 0, Bundler.Bundle.EMPTY.packed())
            .raisingTo(level)
            .toBytes());
    return this;
  }

  /** Brings a new chain to that level, where its first lane can have a window. */
  public Chain at(int level) {
    if (level > Level.FIRST) {
      raiseTo(level);
    }
    assertThat(state().level()).isEqualTo(level);
    return level < Level.SIXTH ? this : pledgeBoth(0);
  }

  public void idle(int blocks, int gapMs) {
    for (int i = 0; i < blocks; i++) {
      step(gapMs);
    }
  }

  /** A block of unchecked items, as a lying leader might make it. */
  public Block forge(int gapMs, WriteKind kind, List<byte[]> items) {
    try (ItemPacker packer = new ItemPacker()) {
      items.forEach(item -> packer.add(Bytes.wrap(item)));
      return next(gapMs, kind, packer.count(), packer.packed());
    }
  }

  /** Returns how many items were passed over. */
  public int run(byte[] raw) {
    return Execution.run(store, raw, status().height() + 1, cast.genesis);
  }

  private Block next(int gapMs, WriteKind kind, int count, Bytes packed) {
    Status last = status();
    return new Block(
        last.height() + 1,
        last.blockHash(),
        last.timeMs() + gapMs,
        0,
        Hash.random(cast.random),
        kind,
        count,
        packed);
  }
}
