package org.tallyway.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Builds the byte formats of docs/formats.md. Fixed-width numbers are big-endian. */
public final class Encoder {
  private ByteBuffer buffer;

  public Encoder() {
    this(256);
  }

  public Encoder(int expectedBytes) {
    buffer = ByteBuffer.allocate(expectedBytes);
  }

  public Encoder u8(int value) {
    room(1).put((byte) value);
    return this;
  }

  public Encoder bool(boolean value) {
    return u8(value ? 1 : 0);
  }

  public Encoder i32(int value) {
    room(Integer.BYTES).putInt(value);
    return this;
  }

  public Encoder i64(long value) {
    room(Long.BYTES).putLong(value);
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

  /** Bytes whose length the reader already knows. */
  public Encoder raw(byte[] bytes) {
    return raw(bytes, 0, bytes.length);
  }

  public Encoder raw(byte[] bytes, int offset, int length) {
    room(length).put(bytes, offset, length);
    return this;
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
    return buffer.position();
  }

  /** A full buffer is handed over as it is: any later write goes to a larger one. */
  public byte[] toArray() {
    return !buffer.hasRemaining() ? buffer.array() : Arrays.copyOf(buffer.array(), size());
  }

  private ByteBuffer room(int bytes) {
    if (buffer.remaining() < bytes) {
      buffer =
          ByteBuffer.allocate(Math.max(2 * buffer.capacity(), size() + bytes)).put(buffer.flip());
    }
    return buffer;
  }
}
