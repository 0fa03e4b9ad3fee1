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
 * @param joins each member's last join, which tells an old copy of that node that it is one
 */
public record Anchor(
    Position position,
    long lastCommand,
    long membersIndex,
    Members members,
    Eras eras,
    List<Entry> joins)
    implements Wire {
  /** The most that {@link #encodeTail} takes. */
  public static final int MAX_TAIL_BYTES = Eras.MAX_BYTES + 2 * Members.MAX_BYTES;

  public Anchor {
    joins = List.copyOf(joins);
  }

  /** A prefix as release 0.2.0 knew it. */
  public Anchor(Position position, long lastCommand, long membersIndex, Members members) {
    this(position, lastCommand, membersIndex, members, Eras.NONE, List.of());
  }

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

  /**
   * Writes the eras and joins, which go at the very end of whatever holds the anchor. Without named
   * eras it writes nothing, so that a board's older nodes can still read it.
   */
  public void encodeTail(Encoder out) {
    if (!eras.equals(Eras.NONE)) {
      out.put(eras).list(joins);
    }
  }

  /** This anchor with what {@link #encodeTail} wrote. */
  public Anchor withTail(Decoder in) {
    if (in.remaining() == 0) {
      return this;
    }
    Eras named = Eras.decode(in);
    return new Anchor(
        position.in(named),
        lastCommand,
        membersIndex,
        members,
        named,
        in.list(Members.MAX_COUNT, Entry::decode));
  }

  public static Anchor decode(Decoder in) {
    return new Anchor(Position.decode(in), in.number(), in.number(), Members.decode(in));
  }
}
