package org.tallyway.watch.audit;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.tallyway.archive.Archive;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.WindowRecord;

/**
 * The counts of a mirror.
 *
 * @param save makes the findings durable
 * @param anotherSearches whether the lane's forward audit is searching a seal
 */
record MirrorCounts(
    Archive archive, Findings findings, Runnable save, BooleanSupplier anotherSearches)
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
    return archive.countProof(tag, window);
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
    return archive.sealed(window).countsRoot().equals(record(window).countsRoot());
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
  public Optional<? extends Witness> witness(Hash tag, long count) {
    return Witnesses.entry(archive, tag, count);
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
