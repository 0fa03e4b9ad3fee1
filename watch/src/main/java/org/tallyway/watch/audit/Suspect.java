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
    SKIPPED_ORDINAL
  }

  static Suspect malformed(long slot) {
    return new Suspect(Flaw.MALFORMED, slot, slot);
  }

  static Suspect of(Misnumbered found) {
    return found.leaf().ordinal() <= found.previousCount()
        ? new Suspect(Flaw.REUSED_ORDINAL, found.slot(), found.previousSlot().orElseThrow())
        : new Suspect(Flaw.SKIPPED_ORDINAL, found.slot(), found.slot());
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
