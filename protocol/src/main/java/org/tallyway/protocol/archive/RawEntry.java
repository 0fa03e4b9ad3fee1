package org.tallyway.protocol.archive;

import java.util.Optional;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Whatever stands in one used slot. A crooked operator can seal any bytes, and a mirror must keep
 * them to prove it.
 *
 * @param body absent only if the leaf is malformed
 */
public record RawEntry(Bytes leaf, Optional<Body> body) implements Wire {
  public static RawEntry of(Entry entry) {
    return new RawEntry(entry.leaf().bytes(), Optional.of(entry.body()));
  }

  public static RawEntry decode(Decoder in) {
    return new RawEntry(in.bytes(WindowProof.MAX_LEAF_BYTES), in.optional(Body::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.bytes(leaf).optional(body);
  }

  /** The entry, if this is a sound one for that slot. The body is not checked against the leaf. */
  public Optional<Entry> wellFormed(long slot) {
    return Leaf.wellFormed(leaf, slot).flatMap(sound -> body.map(its -> new Entry(sound, its)));
  }
}
