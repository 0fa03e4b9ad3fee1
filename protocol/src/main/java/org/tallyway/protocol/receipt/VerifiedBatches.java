package org.tallyway.protocol.receipt;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;

/**
 * Remembers good signatures for all of a process's threads, so that a batch is verified once
 * however its receipts are spread. A batch takes the place of any older one at its root's index.
 */
final class VerifiedBatches {
  /** Most batches then outlast a hold's wait, at the highest rates. About 6 MB when full. */
  private static final int PLACES = 1 << 14;

  private static final AtomicReferenceArray<@Nullable Verified> KNOWN =
      new AtomicReferenceArray<>(PLACES);

  private record Verified(Signed<BatchHeader> batch, PublicKey key, Hash deployment) {}

  private VerifiedBatches() {}

  static boolean isSignedBy(Signed<BatchHeader> batch, PublicKey key, Genesis genesis) {
    int place = Math.floorMod(batch.message().root().w0(), PLACES);
    var claim = new Verified(batch, key, genesis.fingerprint());
    if (claim.equals(KNOWN.get(place))) {
      return true;
    }
    boolean signed = batch.isSignedBy(key, genesis);
    if (signed) {
      KNOWN.set(place, claim);
    }
    return signed;
  }
}
