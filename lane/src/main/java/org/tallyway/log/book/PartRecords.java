package org.tallyway.log.book;

import java.util.Arrays;
import org.tallyway.log.book.Figures.Form;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.DamagedException;

/** Encrypts those of the book's records that tell what part of a payment came back. */
record PartRecords(AmountKeys keys) {
  /** In place of the version with which every other record begins. */
  private static final int ENCRYPTED = 'E';

  /** Until the lane has a key, its only parts are those that an older release left unencrypted. */
  byte[] toStore(byte[] record, boolean hasPart) {
    return keys.shared()
        .filter(_ -> hasPart)
        .map(key -> key.encryptPadded(record).bytes().array())
        .map(encrypted -> new Encoder().u8(ENCRYPTED).raw(encrypted).toArray())
        .orElse(record);
  }

  byte[] read(byte[] stored) {
    if (stored.length == 0 || stored[0] != ENCRYPTED) {
      return stored;
    }
    var record =
        new Figures(Form.ENCRYPTED, Bytes.wrap(Arrays.copyOfRange(stored, 1, stored.length)));
    if (keys.find(record).isEmpty()) {
      // After a crash the book may be ahead of the settings. A peer's copy has both.
      throw new DamagedException("a record of the book is under a key that its lane lacks");
    }
    return keys.readPadded(record);
  }
}
