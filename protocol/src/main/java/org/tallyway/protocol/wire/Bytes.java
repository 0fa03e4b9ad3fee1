package org.tallyway.protocol.wire;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** An immutable run of bytes, compared by content. */
public final class Bytes {
  private final byte[] array;

  private Bytes(byte[] array) {
    this.array = array;
  }

  /** Takes the array over: the caller must not change it afterwards. */
  public static Bytes wrap(byte[] array) {
    return new Bytes(array);
  }

  /** The bytes themselves, to read and never to change. */
  public byte[] array() {
    return array;
  }

  public int length() {
    return array.length;
  }

  public String base64() {
    return Base64.getEncoder().encodeToString(array);
  }

  public static Bytes fromBase64(String text) {
    return wrap(decode(Base64.getDecoder(), Base64.getEncoder(), text));
  }

  public String base64Url() {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(array);
  }

  public static Bytes fromBase64Url(String text) {
    return wrap(decode(Base64.getUrlDecoder(), Base64.getUrlEncoder().withoutPadding(), text));
  }

  private static byte[] decode(Base64.Decoder decoder, Base64.Encoder encoder, String text) {
    byte[] bytes;
    try {
      bytes = decoder.decode(text);
    } catch (IllegalArgumentException e) {
      throw new InvalidException("the text is not base64");
    }
    // The JDK ignores the last character's spare bits, so altered text could pass as the original.
    int whole = bytes.length / 3;
    String tail = encoder.encodeToString(Arrays.copyOfRange(bytes, whole * 3, bytes.length));
    require(
        text.length() == whole * 4 + tail.length() && text.endsWith(tail),
        "the base64 is not canonical");
    return bytes;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bytes that && Arrays.equals(array, that.array);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(array);
  }

  /** The length alone, since the content may be secret. */
  @Override
  public String toString() {
    return array.length + " bytes";
  }
}
