package org.tallyway.runtime.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;

/**
 * Keys of the {@link Settings} that have ended for good, in eight bytes each. It is itself a
 * setting, named after its content, so rolls that two nodes make at once both last.
 */
final class Roll {
  /** No other setting has this version. */
  static final long VERSION = Decoder.MAX_NUMBER;

  private static final int NAME_DIGITS = 16;

  private final long[] digests;

  Roll(Bytes value) {
    InvalidException.require(value.length() % Long.BYTES == 0, "a roll is cut short");
    digests = new long[value.length() / Long.BYTES];
    ByteBuffer.wrap(value.array()).asLongBuffer().get(digests);
  }

  /** The setting that strikes off these keys of one kind. */
  static Settings of(String prefix, List<String> keys) {
    var value = ByteBuffer.allocate(keys.size() * Long.BYTES);
    keys.stream().mapToLong(Roll::digestOf).sorted().forEach(value::putLong);
    String name = Sha256.of(value.array()).hex().substring(0, NAME_DIGITS);
    return Settings.of(prefix + "roll-" + name, VERSION, Bytes.wrap(value.array()));
  }

  static long digestOf(String key) {
    return Sha256.of(key.getBytes(UTF_8)).w0();
  }

  boolean has(long digest) {
    return Arrays.binarySearch(digests, digest) >= 0;
  }
}
