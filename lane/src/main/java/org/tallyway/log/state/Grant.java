package org.tallyway.log.state;

import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The group's leave to reserve windows. No replica signs a reservation outside the grant that it
 * has applied, so the group always knows what may still appear on the board.
 *
 * @param below windows under this number may be reserved
 * @param expiresAtMs the board time that those reservations carry
 */
public record Grant(long below, long expiresAtMs) implements Wire {
  public static final Grant NONE = new Grant(0, 0);

  static Grant decode(Decoder in) {
    return new Grant(in.number(), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.number(below).number(expiresAtMs);
  }

  /** Whether the board can confirm no further reservation under this grant or an earlier one. */
  public boolean spent(Status status, int lane) {
    return status.lane(lane).reservedWindows() >= below || status.timeMs() > expiresAtMs;
  }

  Grant including(Grant other) {
    return new Grant(Math.max(below, other.below), Math.max(expiresAtMs, other.expiresAtMs));
  }
}
