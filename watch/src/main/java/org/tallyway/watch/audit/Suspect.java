package org.tallyway.watch.audit;

import org.tallyway.archive.window.Misnumbered;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A sealed leaf that breaks a rule. It is kept with the mirror until the board has judged it.
 *
 * @param otherSlot for a reused ordinal, the earlier leaf whose ordinal is as high. For a skip, its
 *     own slot plus the number of its unsettled ordinals beyond the first.
 */
record Suspect(Flaw flaw, long slot, long otherSlot) implements Wire {
  enum Flaw {
    MALFORMED,
    REUSED_ORDINAL,
    SKIPPED_ORDINAL,

    /**
     * The earlier leaf is in a store, or may be lost. So {@code otherSlot} holds the link to the
     * account's highest leaf that is held, or 0.
     */
    REUSED_OLD_ORDINAL,

    /**
     * The window put more rows in a bucket of the counts than a proof may have. {@code slot} is its
     * first, and {@code otherSlot} holds the bucket.
     */
    CROWDED_BUCKET
  }

  static Suspect crowded(long window, int bucket) {
    return new Suspect(Flaw.CROWDED_BUCKET, Windows.firstSlot(window), bucket);
  }

  static Suspect malformed(long slot) {
    return new Suspect(Flaw.MALFORMED, slot, slot);
  }

  /** In a mirror that may lack entries, the link may lead to a lower ordinal than the count. */
  static Suspect of(Misnumbered found, boolean mayLackEntries) {
    if (found.leaf().ordinal() > found.previousCount()) {
      long further = found.leaf().ordinal() - found.previousCount() - 2;
      return new Suspect(
          Flaw.SKIPPED_ORDINAL, found.slot(), Math.min(found.slot() + further, Decoder.MAX_NUMBER));
    }
    return found.previousSlot().isPresent() && !mayLackEntries
        ? new Suspect(Flaw.REUSED_ORDINAL, found.slot(), found.previousSlot().getAsLong())
        : new Suspect(Flaw.REUSED_OLD_ORDINAL, found.slot(), found.previousLink());
  }

  static Suspect decode(Decoder in) {
    return new Suspect(in.choice(Flaw.values()), in.number(), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.choice(flaw).number(slot).number(otherSlot);
  }

  /** The other flaws may rest on an entry that has cost a bond already. */
  boolean isSureToConvict() {
    return flaw == Flaw.MALFORMED || flaw == Flaw.REUSED_ORDINAL || flaw == Flaw.CROWDED_BUCKET;
  }

  /** For a skip, how many of the ordinals just below its own are left out and not settled. */
  long skipped() {
    return otherSlot - slot + 1;
  }

  /** The same skip, once the lowest of its ordinals is settled. */
  Suspect lessOneSkipped() {
    return new Suspect(flaw, slot, otherSlot - 1);
  }

  long window() {
    return Windows.windowOf(slot);
  }
}
