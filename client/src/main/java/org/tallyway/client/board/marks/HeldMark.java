package org.tallyway.client.board.marks;

import java.util.Optional;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What the board holds on one subject.
 *
 * @param keepsMarks false until the board has reached its fourth level
 */
public record HeldMark(boolean keepsMarks, Optional<GroupMark> mark) implements Wire {
  public static final HeldMark NOT_KEPT = new HeldMark(false, Optional.empty());

  public static HeldMark decode(Decoder in) {
    return new HeldMark(in.bool(), in.optional(GroupMark::decode));
  }

  /** Whether the board would take this mark now. */
  public boolean yieldsTo(GroupMark offered) {
    return keepsMarks && mark.map(offered::outranks).orElse(true);
  }

  @Override
  public void encode(Encoder out) {
    out.bool(keepsMarks).optional(mark);
  }
}
