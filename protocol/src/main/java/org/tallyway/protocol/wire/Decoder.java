package org.tallyway.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link Encoder} wrote, from anyone. Every fault is an {@link InvalidException}, and no
 * length is believed before its bytes are seen.
 */
public final class Decoder {
  /** 2^53 - 1, so that a verifier in JavaScript reads every number exactly. */
  public static final long MAX_NUMBER = (1L << 53) - 1;

  /** What malformed UTF-8 is read as. */
  private static final char REPLACEMENT = 0xFFFD;

  private final byte[] buffer;
  private final int end;
  private int position;

  public Decoder(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public Decoder(byte[] bytes, int offset, int length) {
    buffer = bytes;
    position = Objects.checkFromIndexSize(offset, length, bytes.length);
    end = offset + length;
  }

  /** Reads the whole of {@link Wire#toBytes}: the version, one value and nothing more. */
  public static <T> T parse(byte[] bytes, Function<Decoder, T> read) {
    return parseUpTo(Wire.VERSION, bytes, read);
  }

  /** As {@link #parse}, for a value whose versions up to {@code newest} all have one layout. */
  public static <T> T parseUpTo(int newest, byte[] bytes, Function<Decoder, T> read) {
    Decoder in = new Decoder(bytes);
    int version = in.u8();
    if (version < Wire.VERSION || version > newest) {
      throw new InvalidException(
          "format version " + version + " is unknown; this build reads version " + newest);
    }
    T value = read.apply(in);
    require(in.remaining() == 0, "there are bytes after the end");
    return value;
  }

  public int remaining() {
    return end - position;
  }

  /** Where the next byte is, for {@link #at}. */
  public int position() {
    return position;
  }

  /** Reads the same bytes again from a position, and leaves this decoder where it is. */
  public Decoder at(int from) {
    return new Decoder(buffer, from, end - from);
  }

  public void skip(int bytes) {
    var _ = take(bytes);
  }

  public int u8() {
    return buffer[take(1)] & 0xff;
  }

  public boolean bool() {
    int value = u8();
    require(value <= 1, "a flag is neither 0 nor 1");
    return value == 1;
  }

  public int i32() {
    return (int) Encoder.INTS.get(buffer, take(Integer.BYTES));
  }

  public long i64() {
    return (long) Encoder.LONGS.get(buffer, take(Long.BYTES));
  }

  public long number() {
    long value = 0;
    for (int shift = 0; shift < 56; shift += 7) {
      int next = u8();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        require(next != 0 || shift == 0, "a number is padded");
        require(value <= MAX_NUMBER, "a number is out of range");
        return value;
      }
    }
    throw new InvalidException("a number is out of range");
  }

  /** A number from 0 to {@code max}. */
  public int number(int max) {
    long value = number();
    require(value <= max, "a number is over its limit");
    return (int) value;
  }

  public byte[] raw(int length) {
    int at = take(length);
    return Arrays.copyOfRange(buffer, at, at + length);
  }

  public Bytes bytes(int maxLength) {
    return Bytes.wrap(raw(number(maxLength)));
  }

  public String text(int maxBytes) {
    int length = number(maxBytes);
    int at = take(length);
    String text = new String(buffer, at, length, UTF_8);
    if (text.indexOf(REPLACEMENT) >= 0) {
      byte[] again = text.getBytes(UTF_8);
      require(Arrays.equals(buffer, at, at + length, again, 0, again.length), "text is not UTF-8");
    }
    return text;
  }

  public @Nullable String optionalText(int maxBytes) {
    return bool() ? text(maxBytes) : null;
  }

  public <E extends Enum<E>> E choice(E[] constants) {
    int index = u8();
    require(index < constants.length, "a kind is unknown");
    return constants[index];
  }

  public <T> Optional<T> optional(Function<Decoder, T> read) {
    return bool() ? Optional.of(read.apply(this)) : Optional.empty();
  }

  public <T> List<T> list(int maxItems, Function<Decoder, T> read) {
    int count = number(maxItems);
    List<T> items = new ArrayList<>(Math.min(count, 64));
    for (int i = 0; i < count; i++) {
      items.add(read.apply(this));
    }
    return Collections.unmodifiableList(items);
  }

  /** Passes over the next bytes, and returns where they begin. */
  private int take(int bytes) {
    require(bytes >= 0 && remaining() >= bytes, "the bytes end too soon");
    position += bytes;
    return position - bytes;
  }
}
