package org.tallyway.watch.audit;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.tallyway.archive.Archive;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.WindowRecord;

/**
 * The counts of a mirror, with the {@link Concession}s that a window needs.
 *
 * @param save makes the findings durable
 * @param anotherSearches whether the lane's forward audit is searching a seal
 */
record MirrorCounts(
    Archive archive, Findings findings, Runnable save, BooleanSupplier anotherSearches)
    implements OwnCounts {
  /** How far below an account's count its highest entry is looked for. */
  private static final int MAX_LOST_IN_A_ROW = 4096;

  @Override
  public int lane() {
    return archive.lane();
  }

  @Override
  public WindowRecord record(long window) {
    return archive.record(window).orElseThrow();
  }

  @Override
  public Optional<CountProof> proof(Hash tag, long window) {
    Optional<CountProof> own = archive.countProof(tag, window);
    return areSealed(window) ? own : own.map(raised(window)::prove);
  }

  @Override
  public long openWindow() {
    return archive.openWindow();
  }

  @Override
  public boolean readsOn() {
    return true;
  }

  @Override
  public boolean agree(long window) {
    return areSealed(window) || raised(window).root().equals(record(window).countsRoot());
  }

  /** Whether they agree with no concession. */
  boolean areSealed(long window) {
    return archive.sealed(window).countsRoot().equals(record(window).countsRoot());
  }

  private RaisedCounts raised(long window) {
    var raised = new RaisedCounts(archive.sealed(window).countsRoot());
    for (Concession each : findings.concessions()) {
      if (each.fromWindow() <= window && each.bond() == bondOf(window)) {
        archive.countProof(each.tag(), window).ifPresent(own -> raised.raise(own, each.count()));
      }
    }
    return raised;
  }

  @Override
  public boolean concede(Witness.SealedCount count) {
    CountProof theirs = count.proof();
    return findings.concede(
        new Concession(theirs.tag(), theirs.count(), bondOf(count.window()), count.window()));
  }

  @Override
  public void acquit(long window) {
    findings.acquit(window);
  }

  @Override
  public Optional<Hash> tagAt(long slot) {
    try {
      return Leaf.wellFormed(archive.entries(slot, 1).getFirst().leaf(), slot).map(Leaf::tag);
    } catch (NotFetched notWorthAWait) {
      return Optional.empty();
    }
  }

  @Override
  public Optional<? extends Witness> witness(Hash tag, long count, long floor) {
    return LongStream.iterate(count, ordinal -> ordinal > floor, ordinal -> ordinal - 1)
        .limit(MAX_LOST_IN_A_ROW)
        .mapToObj(ordinal -> Witnesses.entry(archive, tag, ordinal))
        .flatMap(Optional::stream)
        .findFirst()
        .or(() -> reuseAbove(tag, floor));
  }

  /** A leaf that took a lost ordinal again is in no chain, and may be the only one that is held. */
  private Optional<Witness.SealedLeaf> reuseAbove(Hash tag, long floor) {
    return archive.misnumberedSlots(tag, MAX_LOST_IN_A_ROW).stream()
        .flatMap(slot -> Witnesses.leaf(archive, slot).stream())
        .filter(
            held ->
                Leaf.wellFormed(held.leafBytes(), held.slot())
                    .filter(leaf -> leaf.tag().equals(tag) && leaf.ordinal() > floor)
                    .isPresent())
        .findFirst();
  }

  @Override
  public Optional<SearchStep> search() {
    return findings.search();
  }

  @Override
  public void searchFrom(Optional<SearchStep> step) {
    findings.searchFrom(step);
    step.ifPresent(_ -> save.run());
  }

  @Override
  public boolean mayNameSeals() {
    return !anotherSearches.getAsBoolean();
  }
}
