package org.tallyway.gateway.pay;

import java.util.LinkedHashMap;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.PublicPart;

/** Checks each batch's signature once, however many of its receipts come. */
final class Signatures {
  /** Over 2 s of batches at the highest rates, in which time a hold comes back. About 3 MB. */
  private static final int REMEMBERED_BATCHES = 8192;

  private final Genesis genesis;
  private final LinkedHashMap<Signed<BatchHeader>, PublicKey> verified = new LinkedHashMap<>();

  Signatures(Genesis genesis) {
    this.genesis = genesis;
  }

  /** Whether the key that the status names for the receipt's window signed it. */
  boolean isSigned(PublicPart part, Status status) {
    PublicKey key = status.keys().keyFor(part.lane(), part.window());
    if (key.equals(verified.get(part.batch()))) {
      return true;
    }
    if (!part.batch().isSignedBy(key, genesis)) {
      return false;
    }
    verified.put(part.batch(), key);
    if (verified.size() > REMEMBERED_BATCHES) {
      verified.pollFirstEntry();
    }
    return true;
  }
}
