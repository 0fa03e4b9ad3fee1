package org.tallyway.log.ref;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.log.book.StoredReservations;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BodyCipher;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What one decision's lane is asked to do with its reservations. It is safe to repeat. With no
 * lists it only reads.
 *
 * @param secret the key of the decision's body, under which the lane stores them
 * @param earlier what an older release let follow the decision, if that has been searched for
 * @param lowered amounts that these ids can never exceed
 * @param wanted taken in order, each if it fits under the limit
 */
public record ReservationOrder(
    long slot,
    Link link,
    Hash secret,
    long limit,
    Optional<List<ReservedPart>> earlier,
    List<ReservedPart> lowered,
    List<ReservedPart> wanted)
    implements Wire {
  /** Of one decision. Each change writes them all again. */
  public static final int MAX_RESERVATIONS = 1000;

  public static ReservationOrder decode(Decoder in) {
    return new ReservationOrder(
        in.number(),
        in.choice(Link.values()),
        Hash.decode(in),
        in.number(),
        in.optional(ReservedPart::decodeAll),
        ReservedPart.decodeAll(in),
        ReservedPart.decodeAll(in));
  }

  @Override
  public void encode(Encoder out) {
    out.number(slot)
        .choice(link)
        .put(secret)
        .number(limit)
        .optional(earlier.<Wire>map(all -> to -> to.list(all)))
        .list(lowered)
        .list(wanted);
  }

  /** The number under which the book keeps them. */
  public long key() {
    return StoredReservations.keyOf(slot, link.ordinal());
  }

  /**
   * The reservations once this order is carried out. Two decisions may race for one id, so an id
   * keeps the most that was wanted for it.
   */
  public List<ReservedPart> applyTo(List<ReservedPart> before, long utcMs) {
    Map<String, ReservedPart> byId = new LinkedHashMap<>();
    before.forEach(each -> byId.put(each.id(), each));
    for (ReservedPart most : lowered) {
      byId.computeIfPresent(
          most.id(),
          (id, had) -> new ReservedPart(id, Math.min(had.minor(), most.minor()), had.utcMs()));
    }
    byId.values().removeIf(each -> each.minor() == 0);
    long taken = ReservedPart.sum(byId.values());
    for (ReservedPart want : wanted) {
      ReservedPart had = byId.get(want.id());
      long more = want.minor() - (had == null ? 0 : had.minor());
      if (more > 0 && taken + more <= limit && (had != null || byId.size() < MAX_RESERVATIONS)) {
        byId.put(want.id(), new ReservedPart(want.id(), want.minor(), utcMs));
        taken += more;
      }
    }
    return List.copyOf(byId.values());
  }

  /**
   * A lane's disk shows no id and no amount. The salt follows from the content, so no key is used
   * for two.
   */
  public Bytes encrypt(List<ReservedPart> all) {
    byte[] plain = ((Wire) out -> out.list(all)).toBytes();
    Hash salt = Domain.SALT.hmac(secret, plain);
    return Bytes.wrap(
        new Encoder()
            .put(salt)
            .raw(BodyCipher.encrypt(Domain.KEY.hmac(secret, salt.raw()), plain))
            .toArray());
  }

  public List<ReservedPart> decrypt(Bytes stored) {
    var in = new Decoder(stored.array());
    Hash key = Domain.KEY.hmac(secret, Hash.decode(in).raw());
    return Decoder.parse(BodyCipher.decrypt(key, in.raw(in.remaining())), ReservedPart::decodeAll);
  }
}
