package org.tallyway.watch.audit;

import org.tallyway.archive.window.Misnumbered;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A sealed leaf that breaks a rule. It is kept with the mirror until the board has judged it.
 *
 * @param otherSlot for a reused ordinal, the earlier leaf whose ordinal is as high
 */
record Suspect(Flaw flaw, long slot, long otherSlot) implements Wire {
  enum Flaw {
    MALFORMED,
    REUSED_ORDINAL,
    SKIPPED_ORDINAL,

    /**
     * The earlier leaf is in a store, so {@code otherSlot} holds the link to it, or 0 if it is
     * lost.
     */
    REUSED_OLD_ORDINAL
  }

  static Suspect malformed(long slot) {
    return new Suspect(Flaw.MALFORMED, slot, slot);
  }

  static Suspect of(Misnumbered found) {
    if (found.leaf().ordinal() > found.previousCount()) {
      return new Suspect(Flaw.SKIPPED_ORDINAL, found.slot(), found.slot());
    }
    return found.previousSlot().isPresent()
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

  long window() {
    return Windows.windowOf(slot);
  }
}
