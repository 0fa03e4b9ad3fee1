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
 * The counts of a mirror, with the claimed gaps that a window needs.
 *
 * @param save makes the findings durable
 * @param anotherSearches whether the lane's forward audit is searching a seal
 */
record MirrorCounts(
    Archive archive,
    Findings findings,
    Concessions concessions,
    Runnable save,
    BooleanSupplier anotherSearches)
    implements OwnCounts {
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
    return concessions.areNeedless(window)
        ? own
        : own.flatMap(its -> concessions.raise(its, window));
  }

  @Override
  public Optional<CountProof> sample(Hash tag, long window) {
    return proof(tag, window).or(() -> archive.countSample(tag, window));
  }

  @Override
  public long openWindow() {
    return archive.openWindow();
  }

  @Override
  public boolean readsOn() {
    return true;
  }

  /** The findings have the verdict, unless the window is new or has failed for another reason. */
  @Override
  public boolean agree(long window) {
    if (concessions.areNeedless(window)) {
      return true;
    }
    boolean hasPassed = window < findings.checkedWindows() && !findings.hasFailedForGood(window);
    return !findings.hasWrongRoot(window) && (hasPassed || concessions.explain(window));
  }

  @Override
  public boolean concede(Gap gap, long window, Runnable then) {
    concessions.gapsOf(window).concede(gap);
    concessions.review(window, then);
    return true;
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
        .mapToObj(ordinal -> Witnesses.entry(archive, tag, ordinal))
        .flatMap(Optional::stream)
        .findFirst();
  }

  @Override
  public boolean lacksEntries() {
    return findings.lacksAny();
  }

  @Override
  public Optional<Long> misnumberedSlot(Hash tag, long fromSlot, long endSlot) {
    return archive.misnumberedSlot(tag, fromSlot, endSlot);
  }

  @Override
  public Optional<Witness.SealedLeaf> misnumberedLeaf(long slot) {
    return Witnesses.leaf(archive, slot);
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
    return !anotherSearches.getAsBoolean() && !findings.hasCaseOf(Suspect.Flaw.CROWDED_BUCKET);
  }
}
