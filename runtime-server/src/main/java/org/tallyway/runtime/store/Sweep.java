package org.tallyway.runtime.store;

import java.util.Set;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Lets every copy of the {@link Settings} forget old keys of one kind, so that no stale copy brings
 * them back. It is itself the setting under the kind's bare prefix, and its version is its
 * generation. A key that is opened in generation g has version 2g + 1, and one that is ended 2g +
 * 2.
 *
 * @param sparesOpen whether an open key stays though it is not named, as in release 0.4.0's sweeps
 *     of freezes
 * @param kept the keys of earlier generations that stay
 */
record Sweep(long generation, boolean sparesOpen, Set<String> kept) implements Wire {
  static final Sweep NONE = new Sweep(0, true, Set.of());

  static Sweep decode(long generation, Decoder in) {
    return new Sweep(
        generation,
        in.bool(),
        Set.copyOf(in.list(in.remaining(), from -> from.text(from.remaining()))));
  }

  @Override
  public void encode(Encoder out) {
    out.bool(sparesOpen).list(kept.stream().sorted().toList(), Encoder::text);
  }

  long opened() {
    return 2 * generation + 1;
  }

  /** The version that ends a key which has that one now. */
  long ending(long version) {
    long latest = Math.max(opened(), version);
    return latest + latest % 2;
  }

  boolean forgets(String key, long version) {
    return generation > 0
        && version < opened()
        && !(sparesOpen && version % 2 == 1)
        && !kept.contains(key);
  }
}
