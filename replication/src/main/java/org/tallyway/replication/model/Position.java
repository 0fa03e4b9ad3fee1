package org.tallyway.replication.model;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The end of a log, ordered by Raft's "at least as new".
 *
 * @param era tells it from the same term and index of {@link Eras another history}. It has no part
 *     in the order, and is encoded at the end of whatever holds the position.
 */
public record Position(int term, long index, int era) implements Comparable<Position>, Wire {
  public static final Position START = new Position(0, 0);

  public Position(int term, long index) {
    this(term, index, Eras.UNNAMED);
  }

  /** This term and index, in the era that they have in a log with these eras. */
  public Position in(Eras eras) {
    return new Position(term, index, eras.at(index).orElse(Eras.UNNAMED));
  }

  /** The position of the entry that follows this one. */
  public Position then(Entry entry) {
    return new Position(
        entry.term(),
        entry.index(),
        entry.payload() instanceof Payload.NewTerm(int begun) ? begun : era);
  }

  @Override
  public int compareTo(Position other) {
    return term == other.term
        ? Long.compare(index, other.index)
        : Integer.compare(term, other.term);
  }

  public boolean reaches(Position other) {
    return compareTo(other) >= 0;
  }

  @Override
  public void encode(Encoder out) {
    out.number(term).number(index);
  }

  public void encodeWithEra(Encoder out) {
    out.put(this).i32(era);
  }

  public static Position decodeWithEra(Decoder in) {
    return new Position(in.number(Integer.MAX_VALUE), in.number(), in.i32());
  }

  public static Position decode(Decoder in) {
    return new Position(in.number(Integer.MAX_VALUE), in.number());
  }
}
