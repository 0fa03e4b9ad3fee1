package org.tallyway.reconcile;

import java.time.Instant;
import java.util.Optional;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What tells a line from another that moves the same money.
 *
 * @param statement the id of the {@link Statement} that shows it
 * @param name the bank's own reference for the booking; may be empty
 * @param time of the booking, where the statement gives more than its day
 * @param wording of a table's row: a hash of its header, and below it one of its text. Otherwise 0.
 */
public record Origin(long statement, String name, Optional<Instant> time, long wording)
    implements Wire {
  static final Origin UNKNOWN = new Origin(0, "", Optional.empty(), 0);

  boolean hasNameOf(Origin other) {
    return !name.isEmpty() && name.equals(other.name);
  }

  /** Whether the names that both have differ, or else the times that both have. */
  boolean differsFrom(Origin other) {
    if (name.isEmpty() || other.name.isEmpty()) {
      return time.isPresent() && other.time.isPresent() && !time.equals(other.time);
    }
    return !hasNameOf(other);
  }

  /** Whether two tables with one header say different things of their rows. */
  boolean isWordedOtherwiseThan(Origin other) {
    return wording != other.wording && wording >> Integer.SIZE == other.wording >> Integer.SIZE;
  }

  @Override
  public void encode(Encoder out) {
    out.i64(statement)
        .text(Booking.shortened(name))
        .optional(time.<Wire>map(its -> to -> to.i64(its.toEpochMilli())))
        .i64(wording);
  }

  static Origin decode(Decoder in) {
    return new Origin(
        in.i64(),
        in.text(Booking.MAX_TEXT_BYTES),
        in.optional(its -> Instant.ofEpochMilli(its.i64())),
        in.i64());
  }
}
