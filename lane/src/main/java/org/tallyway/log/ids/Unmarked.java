package org.tallyway.log.ids;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What a lane holds from releases that left no marks. Those ids can only be guessed at.
 *
 * @param below the decisions from this slot on have their marks, as far as any can be made
 * @param hashesOnly whether it has old ids that nobody can read: bars, or entries lost for good
 * @param keyless whether it has decisions of release 0.1.0, which open only to their account
 */
public record Unmarked(long below, boolean hashesOnly, boolean keyless) implements Wire {
  /** A lane that has yet to begin marking. As news, it says nothing. */
  public static final Unmarked ALL = new Unmarked(Decoder.MAX_NUMBER, false, false);

  public static Unmarked decode(Decoder in) {
    return new Unmarked(in.number(), in.bool(), in.bool());
  }

  @Override
  public void encode(Encoder out) {
    out.number(below).bool(hashesOnly).bool(keyless);
  }

  public boolean hasBegun() {
    return below != ALL.below;
  }

  /** The first news ends what is old, since no earlier release can follow it in the lane's log. */
  public Unmarked after(Unmarked news, long nextSlot, boolean hasBars) {
    return new Unmarked(
        Math.min(nextSlot, Math.min(below, news.below)),
        hashesOnly || news.hashesOnly || (hasBars && !hasBegun()),
        keyless || news.keyless);
  }

  /** Whether an account's entries may show a spelling that no mark does. */
  public boolean hasEntries() {
    return below > 0 || keyless;
  }

  public boolean hasAny() {
    return hasEntries() || hashesOnly;
  }
}
