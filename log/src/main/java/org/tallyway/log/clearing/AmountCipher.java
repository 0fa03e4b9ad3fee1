package org.tallyway.log.clearing;

import java.util.function.BiFunction;
import org.tallyway.log.book.Figures;
import org.tallyway.log.book.Figures.Form;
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
  public Figures encrypt(Wire content) {
    return new Figures(Form.ENCRYPTED, Bytes.wrap(secret.encrypt(0, content.toBytes())));
  }

  public <T> T read(Figures figures, BiFunction<Decoder, Form, T> reader) {
    byte[] stored = figures.bytes().array();
    return figures.form() == Form.PLAIN
        ? reader.apply(new Decoder(stored), Form.PLAIN)
        : Decoder.parse(secret.decrypt(0, stored), in -> reader.apply(in, Form.ENCRYPTED));
  }
}
