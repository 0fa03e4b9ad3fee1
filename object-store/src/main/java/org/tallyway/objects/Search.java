package org.tallyway.objects;

import java.util.Optional;
import org.tallyway.protocol.wire.Bytes;

/**
 * What came of asking each of the operator's own places for part of an object. Only an answer
 * counts as lacking it.
 */
public record Search(Optional<Bytes> found, boolean storeWasSilent, boolean peerWasSilent) {
  /** Two searches for the same bytes, as one. */
  public Search or(Search other) {
    return new Search(
        found.or(other::found),
        storeWasSilent || other.storeWasSilent,
        peerWasSilent || other.peerWasSilent);
  }
}
