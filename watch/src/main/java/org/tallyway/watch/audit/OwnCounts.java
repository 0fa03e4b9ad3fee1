package org.tallyway.watch.audit;

import java.util.Optional;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Judge;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.window.WindowRecord;

/** The counts that an audit has worked out, as its {@link CountProbe} sees them. */
interface OwnCounts {
  int lane();

  /** The board's record of a window that has been checked. */
  WindowRecord record(long window);

  /** A count under the audit's own root for that window. */
  Optional<CountProof> proof(Hash tag, long window);

  /**
   * What to compare the operator's proof with. Of a crowded bucket it has only the first rows, and
   * {@link CountProof#isCrowded}.
   */
  Optional<CountProof> sample(Hash tag, long window);

  /** Whose entry a checked slot holds, if that is at hand. */
  Optional<Hash> tagAt(long slot);

  /**
   * What shows that a tag has this count, or failing that one above {@code floor}. It may throw
   * {@code NotFetched}.
   */
  Optional<? extends Witness> witness(Hash tag, long count, long floor);

  /** Whether the audit's own root for a checked window is the sealed one. */
  boolean agree(long window);

  /**
   * Takes a gap under a window's seal for paid, and judges its bond's wrong roots again. Says
   * whether it can, and only then runs {@code then}.
   */
  default boolean concede(Gap gap, long window, Runnable then) {
    return false;
  }

  /** Whether its counts may take in entries that it does not hold. */
  default boolean lacksEntries() {
    return false;
  }

  /** The first slot of a range that may hold a leaf of this tag which raised no count. */
  default Optional<Long> misnumberedSlot(Hash tag, long fromSlot, long endSlot) {
    return Optional.empty();
  }

  /** The leaf in such a slot. It may throw {@code NotFetched}. */
  default Optional<Witness.SealedLeaf> misnumberedLeaf(long slot) {
    return Optional.empty();
  }

  /** The window that the audit is reading. */
  long openWindow();

  /** Whether the audit checks later windows during a search. */
  boolean readsOn();

  /** A tag's count under a seal, if the audit has that very root. */
  default Optional<Witness.SealedCount> sealedCount(Hash tag, long window) {
    return window >= 0 && agree(window)
        ? proof(tag, window)
            .filter(own -> !own.isCrowded())
            .map(own -> new Witness.SealedCount(lane(), window, own))
        : Optional.empty();
  }

  /**
   * The evidence, if the seal before a window, under its bond, leaves out a leaf that has turned
   * up.
   */
  default Optional<Evidence> uncountedBefore(long window, Witness.SealedLeaf leaf) {
    return sealedCount(leaf.leaf().tag(), window - 1)
        .filter(count -> followsItsOwnBond(window) && Judge.exceeds(leaf, count))
        .map(count -> new Evidence.CountTooLow(count, leaf));
  }

  /** The evidence, if the seal before a checked leaf's, under its bond, has counted its ordinal. */
  default Optional<Evidence> reused(Witness.SealedLeaf leaf) {
    return sealedCount(leaf.leaf().tag(), leaf.window() - 1)
        .filter(count -> followsItsOwnBond(leaf.window()) && Judge.reuses(leaf, count))
        .map(count -> new Evidence.OrdinalMisuse(count, leaf));
  }

  default long bondOf(long window) {
    return record(window).reserved().bond();
  }

  /** Whether the window before this one is under the same bond. */
  default boolean followsItsOwnBond(long window) {
    return window > 0 && bondOf(window - 1) == bondOf(window);
  }

  /** Where the search had got to. */
  Optional<SearchStep> search();

  /** Notes the search's place. One that is given soon becomes durable. */
  void searchFrom(Optional<SearchStep> step);

  /** The account has one such demand open at a time, so two searches would slow each other. */
  boolean mayNameSeals();
}
