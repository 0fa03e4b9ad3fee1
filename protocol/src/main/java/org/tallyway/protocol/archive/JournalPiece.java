package org.tallyway.protocol.archive;

import static org.tallyway.protocol.wire.InvalidException.require;

import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.BodyCipher;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * An encrypted piece of a lane's journal of ids. Every replica cuts and encrypts it alike, and it
 * never changes once its window is sealed. Ids can be guessed, so only the operator can read it.
 *
 * @param last whether it ends its window
 * @param salt a keyed hash of the plain text, so that no key encrypts two texts
 */
public record JournalPiece(Name name, boolean last, Hash salt, Bytes ciphertext) implements Wire {
  /** The most pieces in one answer. */
  public static final int MAX_IN_PAGE = 64;

  /** A watch keeps no more pieces of one window. A lane at rest cuts two for each bar. */
  public static final int MAX_IN_WINDOW = 1 << 20;

  /** Room for the longest command that a lane can log. */
  private static final int MAX_BYTES = 5 << 20;

  /** A piece's place: its window, and how many of that window's pieces come before it. */
  public record Name(long window, int part) implements Comparable<Name> {
    public static Name firstOf(long window) {
      return new Name(window, 0);
    }

    /** The name that follows this one, given whether its piece ends the window. */
    public Name next(boolean last) {
      return last ? firstOf(window + 1) : new Name(window, part + 1);
    }

    @Override
    public int compareTo(Name other) {
      return window == other.window
          ? Integer.compare(part, other.part)
          : Long.compare(window, other.window);
    }
  }

  /** {@code key} is the one that signs the window, and {@code logId} the lane's. */
  public static JournalPiece encrypt(
      Name name, boolean last, byte[] text, SigningKey key, Hash logId) {
    Hash secret = secret(key, logId, name, last);
    Hash salt = Domain.SALT.hmac(secret, text);
    byte[] ciphertext = BodyCipher.encrypt(Domain.KEY.hmac(secret, salt.raw()), text);
    return new JournalPiece(name, last, salt, Bytes.wrap(ciphertext));
  }

  /** Refuses a piece that was changed, or was made for another place or lane. */
  public byte[] decrypt(SigningKey key, Hash logId) {
    return BodyCipher.decrypt(
        Domain.KEY.hmac(secret(key, logId, name, last), salt.raw()), ciphertext.array());
  }

  public Name next() {
    return name.next(last);
  }

  public static JournalPiece decode(Decoder in) {
    var name = new Name(Windows.decodeWindow(in), in.number(Integer.MAX_VALUE - 1));
    var piece = new JournalPiece(name, in.bool(), Hash.decode(in), in.bytes(MAX_BYTES));
    require(piece.ciphertext.length() > 16, "a piece is shorter than its cipher's tag");
    return piece;
  }

  @Override
  public void encode(Encoder out) {
    out.number(name.window).number(name.part).bool(last).put(salt).bytes(ciphertext);
  }

  private static Hash secret(SigningKey key, Hash logId, Name name, boolean last) {
    return Domain.JOURNAL.hmac(
        key.seed(), new Encoder().put(logId).i64(name.window).i32(name.part).bool(last).toArray());
  }
}
