package org.tallyway.log.ref;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.log.book.StoredReservations;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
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
 * @param dropped ids that give up their places
 * @param corrected what these logged ids take as things stand, whether or not it fits
 * @param wanted taken in order, each if it fits under the limit
 */
public record ReservationOrder(
    long slot,
    Link link,
    Hash secret,
    long limit,
    Optional<List<ReservedPart>> earlier,
    List<String> dropped,
    List<ReservedPart> corrected,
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
        in.list(in.remaining(), from -> from.text(Decision.MAX_ID_BYTES)),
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
        .list(dropped, Encoder::text)
        .list(corrected)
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
    earlier.orElse(List.of()).forEach(each -> byId.putIfAbsent(each.id(), each));
    dropped.forEach(byId::remove);
    for (ReservedPart now : corrected) {
      // One that is paid after it had failed comes after those that took its part.
      byId.computeIfPresent(now.id(), (_, had) -> had.minor() < now.minor() ? null : had);
      byId.merge(
          now.id(),
          new ReservedPart(now.id(), now.minor(), utcMs, 0),
          (had, _) -> new ReservedPart(now.id(), now.minor(), had.utcMs(), had.heldMinor()));
    }
    long taken = ReservedPart.sum(byId.values());
    for (ReservedPart want : wanted) {
      ReservedPart had = byId.get(want.id());
      long more = want.minor() - (had == null ? 0 : had.minor());
      boolean hasPlace = had == null ? byId.size() < MAX_RESERVATIONS : more > 0;
      long held = Math.max(want.heldMinor(), had == null ? 0 : had.heldMinor());
      if (hasPlace && (more == 0 || taken + more <= limit)) {
        byId.put(want.id(), new ReservedPart(want.id(), want.minor(), utcMs, held));
        taken += more;
      } else if (had != null && held > had.heldMinor()) {
        // Those behind it were judged by its smaller amount.
        byId.remove(want.id());
        byId.put(want.id(), new ReservedPart(want.id(), had.minor(), utcMs, held));
      }
    }
    return List.copyOf(byId.values());
  }

  /**
   * @param isWhole false if release 0.3.0 stored them, which left some followers out
   */
  public record Kept(List<ReservedPart> parts, boolean isWhole) {}

  public Bytes encrypt(List<ReservedPart> all) {
    return new RefCipher(secret)
        .encrypt(
            out -> {
              out.list(all, (to, part) -> part.encodeBare(to)).bool(true);
              all.forEach(part -> out.number(part.heldMinor()));
            });
  }

  public Kept decrypt(StoredReservations stored) {
    return stored.exists()
        ? new RefCipher(secret).decrypt(stored.content(), ReservationOrder::decodeKept)
        : new Kept(List.of(), false);
  }

  private static Kept decodeKept(Decoder in) {
    List<ReservedPart> parts = new ArrayList<>(in.list(in.remaining(), ReservedPart::decodeBare));
    boolean isWhole = in.remaining() > 0 && in.bool();
    if (in.remaining() > 0) {
      parts.replaceAll(part -> part.holding(in.number()));
    }
    return new Kept(parts, isWhole);
  }
}
