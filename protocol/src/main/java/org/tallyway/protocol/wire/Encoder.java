package org.tallyway.protocol.wire;

import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Builds the byte formats of docs/formats.md. Fixed-width numbers are big-endian. */
public final class Encoder {
  static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, BIG_ENDIAN);
  static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, BIG_ENDIAN);

  private byte[] buffer;
  private int size;

  public Encoder() {
    this(256);
  }

  public Encoder(int expectedBytes) {
    buffer = new byte[expectedBytes];
  }

  public Encoder u8(int value) {
    int at = take(1);
    buffer[at] = (byte) value;
    return this;
  }

  public Encoder bool(boolean value) {
    return u8(value ? 1 : 0);
  }

  public Encoder i32(int value) {
    int at = take(Integer.BYTES);
    INTS.set(buffer, at, value);
    return this;
  }

  public Encoder i64(long value) {
    int at = take(Long.BYTES);
    LONGS.set(buffer, at, value);
    return this;
  }

  /** A number from 0 to {@link Decoder#MAX_NUMBER}, seven bits a byte, lowest first. */
  public Encoder number(long value) {
    require(value >= 0 && value <= Decoder.MAX_NUMBER, "a number is out of range");
    long rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      u8((int) rest | 0x80);
    }
    return u8((int) rest);
  }

  /** How many bytes {@link #number} writes. */
  public static int bytesOfNumber(long value) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
  }

  /** Bytes whose length the reader already knows. */
  public Encoder raw(byte[] bytes) {
    return raw(bytes, 0, bytes.length);
  }

  public Encoder raw(byte[] bytes, int offset, int length) {
    int at = take(length);
    System.arraycopy(bytes, offset, buffer, at, length);
    return this;
  }

  public Encoder raw(Encoder written) {
    return raw(written.buffer, 0, written.size);
  }

  public Encoder bytes(byte[] bytes) {
    return number(bytes.length).raw(bytes);
  }

  public Encoder bytes(Bytes bytes) {
    return bytes(bytes.array());
  }

  public Encoder text(String text) {
    return bytes(text.getBytes(UTF_8));
  }

  public Encoder optionalText(@Nullable String text) {
    return text == null ? bool(false) : bool(true).text(text);
  }

  public Encoder choice(Enum<?> constant) {
    return u8(constant.ordinal());
  }

  public Encoder put(Wire value) {
    value.encode(this);
    return this;
  }

  public Encoder optional(Optional<? extends Wire> value) {
    return value.isPresent() ? bool(true).put(value.get()) : bool(false);
  }

  public Encoder list(List<? extends Wire> values) {
    return list(values, Encoder::put);
  }

  public <T> Encoder list(List<T> values, BiConsumer<Encoder, ? super T> write) {
    number(values.size());
    for (T value : values) {
      write.accept(this, value);
    }
    return this;
  }

  public int size() {
    return size;
  }

  /** What has been written, with no copy. It is good until the next write. */
  public ByteBuffer view() {
    return ByteBuffer.wrap(buffer, 0, size);
  }

  /** A full buffer is handed over as it is: any later write goes to a larger one. */
  public byte[] toArray() {
    return size == buffer.length ? buffer : Arrays.copyOf(buffer, size);
  }

  /** Returns where the next bytes go. It may replace the buffer. */
  private int take(int bytes) {
    int at = size;
    size += bytes;
    if (size > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, size));
    }
    return at;
  }
}
