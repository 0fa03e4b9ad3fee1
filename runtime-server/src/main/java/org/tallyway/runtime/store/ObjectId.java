package org.tallyway.runtime.store;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.regex.Pattern;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Names an immutable object, and fixes its bytes.
 *
 * @param name lower-case letters, digits and dashes, with slashes between folders
 * @param hash the SHA-256 of all its bytes
 */
public record ObjectId(String name, long size, Hash hash) implements Wire {
  /** S3 takes no more in one request. */
  public static final long MAX_BYTES = 5_000_000_000L;

  private static final int MAX_NAME = 120;
  private static final Pattern NAME = Pattern.compile("[a-z0-9-]+(/[a-z0-9-]+)*");

  public ObjectId {
    require(name.length() <= MAX_NAME && NAME.matcher(name).matches(), "a bad name for an object");
    require(size > 0 && size <= MAX_BYTES, "an object holds from 1 byte to 5 GB");
  }

  public static ObjectId of(String name, byte[] bytes) {
    return new ObjectId(name, bytes.length, Sha256.of(bytes));
  }

  public static ObjectId decode(Decoder in) {
    return new ObjectId(in.text(MAX_NAME), in.number(), Hash.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.text(name).number(size).put(hash);
  }

  /**
   * Where the object lies in a folder or a bucket. The hash is part of it, so a node with other
   * bytes under the same name, as after a rollback, overwrites nothing.
   */
  public String key() {
    return name + "." + hash.hex();
  }

  @Override
  public String toString() {
    return key();
  }
}
