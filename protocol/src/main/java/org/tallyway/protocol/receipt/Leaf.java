package org.tallyway.protocol.receipt;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Optional;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/**
 * What the tree holds for one decision. It shows no name and no amount.
 *
 * @param tag names the account
 * @param ordinal numbers that account's leaves in this lane, from 1
 * @param commitment to the encrypted body
 */
public record Leaf(long slot, Hash tag, long ordinal, Hash commitment) implements Wire {
  /** The length of {@link #toBytes}, which is what the tree hashes. */
  public static final int BYTES = 1 + 2 * Long.BYTES + 2 * Hash.BYTES;

  /** The leaf that {@code bytes} hold, if it is one that may stand in {@code slot}. */
  public static Optional<Leaf> wellFormed(Bytes bytes, long slot) {
    return parse(bytes)
        .filter(its -> its.slot == slot && its.ordinal >= 1 && its.ordinal <= Decoder.MAX_NUMBER);
  }

  /**
   * What {@code bytes} in {@code slot} are to the account whose tag they bear. A leaf with a false
   * slot or ordinal is given its true slot and the ordinal 0, and so no longer has its own hash.
   */
  public static Optional<Leaf> tagged(Bytes bytes, long slot) {
    return wellFormed(bytes, slot)
        .or(() -> parse(bytes).map(leaf -> new Leaf(slot, leaf.tag, 0, leaf.commitment)));
  }

  private static Optional<Leaf> parse(Bytes bytes) {
    return bytes.length() == BYTES && bytes.array()[0] == VERSION
        ? Optional.of(Decoder.parse(bytes.array(), Leaf::decode))
        : Optional.empty();
  }

  /** Whether {@link #tagged} made this of a malformed leaf. */
  public boolean standsForMalformed() {
    return ordinal == 0;
  }

  /** As {@link #wellFormed}, but refuses. */
  public static Leaf at(Bytes bytes, long slot) {
    return wellFormed(bytes, slot).orElseThrow(() -> new InvalidException("the leaf is malformed"));
  }

  public static Leaf decode(Decoder in) {
    return new Leaf(in.i64(), Hash.decode(in), in.i64(), Hash.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.i64(slot).put(tag).i64(ordinal).put(commitment);
  }

  @Override
  public byte[] toBytes() {
    return new Encoder(BYTES).u8(VERSION).put(this).toArray();
  }

  public Bytes bytes() {
    return Bytes.wrap(toBytes());
  }

  public Hash hash() {
    return Merkle.leaf(toBytes());
  }

  /** Refuses a body that this leaf does not commit to. */
  public void checkBody(Body body) {
    require(
        body.commitment().equals(commitment), "the body is not the one that its leaf commits to");
  }
}
