package org.tallyway.log.ref;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Details;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What a lane keeps of the parts of one decision. They are stored under a key that follows from the
 * bank's key and the slot, so they outlive the decision's entry.
 *
 * @param outline the decision, without its worker, account or texts, if it could be read when they
 *     were stored
 * @param mayLackParts whether an entry that was written off may have taken a part that is not here
 */
public record Reservations(
    List<ReservedPart> parts, Optional<Decision> outline, boolean mayLackParts) implements Wire {
  public static final Reservations NONE = new Reservations(List.of(), Optional.empty(), false);
  public static final Reservations UNKNOWN = new Reservations(List.of(), Optional.empty(), true);

  /** Releases up to 0.4.0 began the stored bytes with a salt, which is never this. */
  private static final Hash UNDER_SLOTS_KEY = Hash.ZERO;

  private static final String NOBODY = "0";

  /**
   * @param isWhole false if release 0.3.0 stored them, which left some followers out
   */
  public record Stored(Reservations reservations, boolean isWhole) {}

  public static Decision outlineOf(Decision whole) {
    return new Decision(
        whole.id(),
        NOBODY,
        whole.kind(),
        whole.amountMinor(),
        whole.currency(),
        whole.bank(),
        NOBODY,
        null,
        null,
        whole.ref(),
        new Details(whole.details().replaces(), null, null, null));
  }

  public static Reservations decode(Decoder in) {
    return new Reservations(
        ReservedPart.decodeAll(in), in.optional(Reservations::decodeOutline), in.bool());
  }

  static Decision decodeOutline(Decoder in) {
    return Decision.parse(in.bytes(in.remaining()).array());
  }

  @Override
  public void encode(Encoder out) {
    out.list(parts)
        .optional(outline.<Wire>map(its -> to -> to.bytes(its.toBytes())))
        .bool(mayLackParts);
  }

  public Bytes encrypt(Hash slotsKey) {
    byte[] content = new RefCipher(slotsKey).encrypt(this).array();
    return Bytes.wrap(new Encoder().put(UNDER_SLOTS_KEY).raw(content).toArray());
  }

  /**
   * @param bodysKey opens what releases up to 0.4.0 stored. It is lost with the entry.
   */
  public static Stored decrypt(Bytes stored, Hash slotsKey, Optional<Hash> bodysKey) {
    var in = new Decoder(stored.array());
    if (Hash.decode(in).equals(UNDER_SLOTS_KEY)) {
      Bytes content = Bytes.wrap(in.raw(in.remaining()));
      return new Stored(new RefCipher(slotsKey).decrypt(content, Reservations::decode), true);
    }
    return bodysKey
        .map(key -> new RefCipher(key).decrypt(stored, Reservations::decodeOlder))
        .orElse(new Stored(UNKNOWN, true));
  }

  private static Stored decodeOlder(Decoder in) {
    List<ReservedPart> parts = new ArrayList<>(in.list(in.remaining(), ReservedPart::decodeBare));
    boolean isWhole = in.remaining() > 0 && in.bool();
    if (in.remaining() > 0) {
      parts.replaceAll(part -> part.holding(in.number()));
    }
    return new Stored(new Reservations(parts, Optional.empty(), false), isWhole);
  }
}
