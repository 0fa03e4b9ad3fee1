package org.tallyway.log.book;

import org.tallyway.log.book.Figures.Form;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.RecordCipher;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * One of the {@link AmountKeys}. It encrypts amounts and sums, since a disk or backup alone must
 * show none. The result names its key, and is the same on every replica. Any thread may use it.
 */
public final class AmountCipher {
  private final RecordCipher records;
  private final long id;

  public AmountCipher(Hash key) {
    records = new RecordCipher(key);
    id = records.forKind("id").secret().w0();
  }

  static long idIn(Figures encrypted) {
    return new Decoder(encrypted.bytes().array()).i64();
  }

  long id() {
    return id;
  }

  Hash key() {
    return records.secret();
  }

  /** Equal contents give equal bytes, so the content must say whose amounts it holds. */
  public Figures encrypt(Wire content) {
    return encrypt(content.toBytes());
  }

  /** The same for bytes whose figures have no fixed width. */
  public Figures encryptPadded(byte[] content) {
    return encrypt(RecordCipher.padded(content));
  }

  private Figures encrypt(byte[] text) {
    byte[] named = new Encoder().i64(id).raw(records.encrypt(0, text)).toArray();
    return new Figures(Form.ENCRYPTED, Bytes.wrap(named));
  }

  byte[] decrypt(Figures encrypted) {
    var in = new Decoder(encrypted.bytes().array());
    in.skip(Long.BYTES);
    return records.decrypt(0, in.raw(in.remaining()));
  }
}
