package org.tallyway.log.ref;

import java.util.Collection;
import java.util.List;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The part of one decision that is set aside for another, whose id may not be logged yet.
 *
 * @param minor 0 for a hold, and for a decision that has failed but could be paid after all
 * @param utcMs when it was made, by its lane's calendar
 * @param heldMinor a hold's amount, which counts only among the holds
 */
public record ReservedPart(String id, long minor, long utcMs, long heldMinor) implements Wire {
  /** One that is only asked for. */
  public ReservedPart(String id, long minor) {
    this(id, minor, 0, 0);
  }

  public boolean isHold() {
    return heldMinor > 0;
  }

  ReservedPart holding(long amountMinor) {
    return new ReservedPart(id, minor, utcMs, amountMinor);
  }

  public static List<ReservedPart> decodeAll(Decoder in) {
    return in.list(in.remaining(), from -> decodeBare(from).holding(from.number()));
  }

  /** As release 0.3.0 stored it. */
  static ReservedPart decodeBare(Decoder in) {
    return new ReservedPart(in.text(Decision.MAX_ID_BYTES), in.number(), in.number(), 0);
  }

  /** It stops above every limit, and so never overflows. */
  public static long sum(Collection<ReservedPart> all) {
    return all.stream()
        .mapToLong(ReservedPart::minor)
        .reduce(0, (sum, more) -> Math.min(sum + more, 2 * Decoder.MAX_NUMBER));
  }

  @Override
  public void encode(Encoder out) {
    encodeBare(out);
    out.number(heldMinor);
  }

  void encodeBare(Encoder out) {
    out.text(id).number(minor).number(utcMs);
  }
}
