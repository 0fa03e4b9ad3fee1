package org.tallyway.watch.audit;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.tallyway.archive.counts.BareCounts;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;

/** The window at which a forward audit has stopped, which is the newest in its counts. */
final class FailedWindow implements OwnCounts {
  private final LaneWatch lane;
  private final BareCounts counts;
  private final WindowRecord sealed;
  private final MemoryTree tree = new MemoryTree();
  private ForwardFindings findings;

  FailedWindow(LaneWatch lane, BareCounts counts, ForwardFindings findings) {
    this.lane = lane;
    this.counts = counts;
    this.findings = findings;
    sealed = lane.archive().record(counts.sealedWindows() - 1).orElseThrow();
    findings.leaves().forEach(leaf -> tree.add(Merkle.leaf(leaf.array())));
  }

  Witness.SealedLeaf leaf(long slot) {
    int index = Windows.indexOf(slot);
    var placed = new WindowProof.Placed(index, findings.leaves().get(index));
    return new Witness.SealedLeaf(
        lane(), sealed.window(), WindowProof.of(List.of(placed), sealed.used(), tree));
  }

  @Override
  public int lane() {
    return sealed.lane();
  }

  @Override
  public WindowRecord record(long window) {
    return lane.archive().record(window).orElseThrow();
  }

  @Override
  public long openWindow() {
    return counts.sealedWindows();
  }

  @Override
  public boolean readsOn() {
    return false;
  }

  @Override
  public boolean agree(long window) {
    return window == sealed.window()
        ? counts.root().equals(sealed.countsRoot())
        : window >= findings.first();
  }

  @Override
  public Optional<CountProof> proof(Hash tag, long window) {
    return counts.prove(tag, window, ownRoot(window));
  }

  @Override
  public Optional<CountProof> sample(Hash tag, long window) {
    return counts.sample(tag, window, ownRoot(window));
  }

  private Hash ownRoot(long window) {
    return window == sealed.window() ? counts.root() : record(window).countsRoot();
  }

  @Override
  public Optional<Hash> tagAt(long slot) {
    return wellFormed(slot).map(Leaf::tag);
  }

  @Override
  public Optional<? extends Witness> witness(Hash tag, long count, long floor) {
    return LongStream.range(sealed.firstSlot(), sealed.firstSlot() + sealed.used())
        .filter(
            slot ->
                wellFormed(slot)
                    .filter(leaf -> leaf.tag().equals(tag) && leaf.ordinal() == count)
                    .isPresent())
        .<Witness>mapToObj(this::leaf)
        .findFirst()
        .or(() -> sealedCount(tag, sealed.window() - 1));
  }

  @Override
  public Optional<SearchStep> search() {
    return findings.search();
  }

  @Override
  public void searchFrom(Optional<SearchStep> step) {
    findings = findings.searchingFrom(step);
    counts.save(findings.toBytes());
  }

  @Override
  public boolean mayNameSeals() {
    return true;
  }

  private Optional<Leaf> wellFormed(long slot) {
    return Leaf.wellFormed(findings.leaves().get(Windows.indexOf(slot)), slot);
  }
}
