package org.tallyway.protocol.crypto;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** A 32-byte value: a SHA-256 result, a subject's tag or a secret key. Ordered as its bytes are. */
public record Hash(long w0, long w1, long w2, long w3) implements Wire, Comparable<Hash> {
  public static final int BYTES = 32;
  public static final Hash ZERO = new Hash(0, 0, 0, 0);

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  public static Hash of(byte[] bytes) {
    require(bytes.length == BYTES, "a hash has 32 bytes");
    return read(bytes, 0);
  }

  public static Hash read(byte[] from, int offset) {
    return new Hash(
        (long) LONGS.get(from, offset),
        (long) LONGS.get(from, offset + 8),
        (long) LONGS.get(from, offset + 16),
        (long) LONGS.get(from, offset + 24));
  }

  public static Hash read(long[] words, int at) {
    return new Hash(words[at], words[at + 1], words[at + 2], words[at + 3]);
  }

  public static Hash random(RandomGenerator random) {
    return new Hash(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
  }

  public static Hash fromBase64(String text) {
    return of(Bytes.fromBase64(text).array());
  }

  public static Hash decode(Decoder in) {
    return new Hash(in.i64(), in.i64(), in.i64(), in.i64());
  }

  @Override
  public void encode(Encoder out) {
    out.i64(w0).i64(w1).i64(w2).i64(w3);
  }

  public void write(byte[] to, int offset) {
    LONGS.set(to, offset, w0);
    LONGS.set(to, offset + 8, w1);
    LONGS.set(to, offset + 16, w2);
    LONGS.set(to, offset + 24, w3);
  }

  public void write(long[] words, int at) {
    words[at] = w0;
    words[at + 1] = w1;
    words[at + 2] = w2;
    words[at + 3] = w3;
  }

  /** The 32 bytes, with no version in front. */
  public byte[] raw() {
    byte[] bytes = new byte[BYTES];
    write(bytes, 0);
    return bytes;
  }

  public String base64() {
    return Bytes.wrap(raw()).base64();
  }

  public String hex() {
    return HexFormat.of().formatHex(raw());
  }

  @Override
  public int compareTo(Hash that) {
    if (w0 != that.w0) {
      return Long.compareUnsigned(w0, that.w0);
    }
    return Arrays.compareUnsigned(raw(), that.raw());
  }

  /** Written out, as the generated one costs a short-lived command more than all its calls. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Hash that
        && w0 == that.w0
        && w1 == that.w1
        && w2 == that.w2
        && w3 == that.w3;
  }

  @Override
  public int hashCode() {
    return 31 * (31 * (31 * Long.hashCode(w0) + Long.hashCode(w1)) + Long.hashCode(w2))
        + Long.hashCode(w3);
  }

  @Override
  public String toString() {
    return hex();
  }
}
