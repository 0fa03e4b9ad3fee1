package org.tallyway.protocol.receipt;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.wire.Encoder;

/**
 * Remembers good signatures for all of a process's threads, so that a batch is verified once
 * however its receipts are spread. A batch takes the place of any older one at its root's index.
 */
final class VerifiedBatches {
  /** Most batches then outlast a hold's wait, at the highest rates. About 4 MB when full. */
  private static final int PLACES = 1 << 14;

  /** Each is one array, since a collector stops the process for every object that it moves. */
  private static final AtomicReferenceArray<byte @Nullable []> KNOWN =
      new AtomicReferenceArray<>(PLACES);

  private VerifiedBatches() {}

  static boolean isSignedBy(Signed<BatchHeader> batch, PublicKey key, Genesis genesis) {
    int place = Math.floorMod(batch.message().root().w0(), PLACES);
    byte[] claim = new Encoder().put(batch).put(key).put(genesis.fingerprint()).toArray();
    if (Arrays.equals(claim, KNOWN.get(place))) {
      return true;
    }
    boolean signed = batch.isSignedBy(key, genesis);
    if (signed) {
      KNOWN.set(place, claim);
    }
    return signed;
  }
}
