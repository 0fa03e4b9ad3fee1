package org.tallyway.log.ref;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.log.book.StoredReservations;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What one decision's lane is asked to do with its reservations. It is safe to repeat. With no
 * lists it only reads.
 *
 * @param opened empty if the decision's entry was written off
 * @param earlier what an older release let follow the decision, if that has been searched for
 * @param dropped ids that give up their places
 * @param corrected what these logged ids take as things stand, whether or not it fits
 * @param wanted taken in order, each if it fits under the limit
 */
public record ReservationOrder(
    long slot,
    Link link,
    Optional<Opened> opened,
    long limit,
    Optional<Reservations> earlier,
    List<String> dropped,
    List<ReservedPart> corrected,
    List<ReservedPart> wanted)
    implements Wire {
  /** Of one decision. Each change writes them all again. */
  public static final int MAX_RESERVATIONS = 1000;

  /** What only the decision's entry gives. */
  public record Opened(Hash bodysKey, Decision outline) implements Wire {
    public static Opened of(KeyedBody body) {
      return new Opened(body.key(), Reservations.outlineOf(body.decrypt()));
    }

    static Opened decode(Decoder in) {
      return new Opened(Hash.decode(in), Reservations.decodeOutline(in));
    }

    @Override
    public void encode(Encoder out) {
      out.put(bodysKey).bytes(outline.toBytes());
    }
  }

  public static ReservationOrder decode(Decoder in) {
    return new ReservationOrder(
        in.number(),
        in.choice(Link.values()),
        in.optional(Opened::decode),
        in.number(),
        in.optional(Reservations::decode),
        in.list(in.remaining(), from -> from.text(Decision.MAX_ID_BYTES)),
        ReservedPart.decodeAll(in),
        ReservedPart.decodeAll(in));
  }

  @Override
  public void encode(Encoder out) {
    out.number(slot)
        .choice(link)
        .optional(opened)
        .number(limit)
        .optional(earlier)
        .list(dropped, Encoder::text)
        .list(corrected)
        .list(wanted);
  }

  /** The number under which the book keeps them. */
  public long key() {
    return StoredReservations.keyOf(slot, link.ordinal());
  }

  /** The reservations once this order is carried out. */
  public Reservations applyTo(Reservations before, long utcMs) {
    return new Reservations(
        applyTo(before.parts(), utcMs),
        opened.map(Opened::outline).or(before::outline),
        before.mayLackParts() || earlier.filter(Reservations::mayLackParts).isPresent());
  }

  /** Two decisions may race for one id, so an id keeps the most that was wanted for it. */
  private List<ReservedPart> applyTo(List<ReservedPart> before, long utcMs) {
    Map<String, ReservedPart> byId = new LinkedHashMap<>();
    before.forEach(each -> byId.put(each.id(), each));
    earlier.orElse(Reservations.NONE).parts().forEach(each -> byId.putIfAbsent(each.id(), each));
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
}
