package org.tallyway.ledger.store;

import java.util.Arrays;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.Run;
import org.tallyway.runtime.store.KeyValue;

/**
 * A digest of which slots a shard has spent or holds, and how. It leaves out how that is stored,
 * which differs between replicas that different releases have written.
 */
public final class SpentDigest {
  private static final byte HELD = -1;

  private SpentDigest() {}

  /** Reads every page. */
  public static Hash of(KeyValue store) {
    Hash[] digest = {Hash.ZERO};
    store.scan(
        Keys.PAGE.first(),
        Keys.PAGE.end(),
        (key, bytes) -> {
          byte[] states = statesOf(Page.parse(Keys.runOf(key), bytes, 0));
          if (!Arrays.equals(states, new byte[states.length])) {
            digest[0] = Sha256.of((byte) 0, digest[0], Sha256.of(key, states));
          }
          return true;
        });
    return digest[0];
  }

  private static byte[] statesOf(Page page) {
    byte[] states = new byte[Run.SLOTS];
    for (int offset = 0; offset < Run.SLOTS; offset++) {
      WholeClaim claim = page.whole(offset);
      Fate fate = claim == null ? page.shrunk(offset) : claim.fate();
      if (claim != null && claim.isHeld()) {
        states[offset] = HELD;
      } else if (fate != null) {
        states[offset] = (byte) (fate.ordinal() + 1);
      }
    }
    return states;
  }
}
