package org.tallyway.log.clearing;

import java.util.function.Function;
import org.tallyway.log.ids.IdSecret;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Encrypts the amounts and sums that limits and batches need, since a disk or backup alone must
 * show none. Its key follows from the operator's first signing key. The genesis names that key and
 * no log node starts without it, so all replicas make and read the same bytes
 * (journal/bugs/amounts-unencrypted-on-the-logs-disks.md). Any thread may use it.
 */
public final class AmountCipher {
  private final IdSecret secret;

  public AmountCipher(SigningKey firstKey) {
    secret = new IdSecret(firstKey.seed()).forKind("amounts");
  }

  /** Equal contents give equal bytes, so the content must say whose amounts it holds. */
  public Bytes encrypt(Wire content) {
    return Bytes.wrap(secret.encrypt(0, content.toBytes()));
  }

  public <T> T decrypt(Bytes encrypted, Function<Decoder, T> reader) {
    return Decoder.parse(secret.decrypt(0, encrypted.array()), reader);
  }
}
