package org.tallyway.replication.model;

import java.util.List;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * All that Raft needs to know of a log's prefix once its entries are gone.
 *
 * @param lastCommand the index of the last command in the prefix, which a machine must hold before
 *     it can go on from here
 * @param membersIndex the index of the entry that set {@code members}, or 0 for the founders
 */
public record Anchor(Position position, long lastCommand, long membersIndex, Members members)
    implements Wire {
  /** The start of a brand-new group's log. */
  public static Anchor founding(List<String> voters) {
    return new Anchor(Position.START, 0, 0, Members.voting(voters));
  }

  public long index() {
    return position.index();
  }

  @Override
  public void encode(Encoder out) {
    out.put(position).number(lastCommand).number(membersIndex).put(members);
  }

  public static Anchor decode(Decoder in) {
    return new Anchor(Position.decode(in), in.number(), in.number(), Members.decode(in));
  }
}
