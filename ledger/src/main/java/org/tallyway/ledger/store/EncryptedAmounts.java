package org.tallyway.ledger.store;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.decision.RecordCipher;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;

/**
 * A shard's store, with every kind of record encrypted that can hold the amounts of a part return.
 * What an older release left unencrypted is read as it is.
 */
public record EncryptedAmounts(KeyValue files, RecordCipher cipher) implements KeyValue {
  private static final List<Keys> KINDS =
      List.of(
          Keys.RETURNS,
          Keys.LISTED_WORDS,
          Keys.RETURN_CHANGE,
          Keys.FACTS,
          Keys.OPEN_FACTS,
          Keys.ACTS);

  /** In place of the version with which every unencrypted record begins. */
  private static final int ENCRYPTED = 'E';

  private static boolean mayHoldAmounts(byte[] key) {
    for (Keys kind : KINDS) {
      if (kind.has(key)) {
        return true;
      }
    }
    return false;
  }

  private byte[] encrypt(byte[] value) {
    return new Encoder().u8(ENCRYPTED).raw(cipher.encrypt(0, RecordCipher.padded(value))).toArray();
  }

  private byte[] read(byte[] key, byte[] stored) {
    if (stored.length == 0 || stored[0] != ENCRYPTED || !mayHoldAmounts(key)) {
      return stored;
    }
    try {
      return RecordCipher.unpadded(cipher.decrypt(0, Arrays.copyOfRange(stored, 1, stored.length)));
    } catch (InvalidException unreadable) {
      throw new DamagedException("an encrypted record of the ledger cannot be read", unreadable);
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] stored = files.get(key);
    return stored == null ? null : read(key, stored);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    files.scan(from, to, (key, stored) -> visitor.visit(key, read(key, stored)));
  }

  @Override
  public void scanBackward(byte[] from, byte[] to, Visitor visitor) {
    files.scanBackward(from, to, (key, stored) -> visitor.visit(key, read(key, stored)));
  }

  @Override
  public void write(Batch batch) {
    var stored = new Batch();
    for (Batch.Change change : batch.changes()) {
      switch (change) {
        case Batch.Put(byte[] key, byte[] value) when mayHoldAmounts(key) ->
            stored.put(key, encrypt(value));
        case Batch.PutLater(byte[] key, var value) when mayHoldAmounts(key) ->
            stored.putLater(key, () -> encrypt(value.get()));
        case Batch.Change other -> stored.changes().add(other);
      }
    }
    files.write(stored);
  }

  @Override
  public void flush() {
    files.flush();
  }

  @Override
  public void checkpoint(Path directory) {
    files.checkpoint(directory);
  }

  @Override
  public void verify() {
    files.verify();
  }

  @Override
  public void close() {
    files.close();
  }
}
