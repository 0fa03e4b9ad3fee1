package org.tallyway.replication.model;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** The end of a log, ordered by Raft's "at least as new". */
public record Position(int term, long index) implements Comparable<Position>, Wire {
  public static final Position START = new Position(0, 0);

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

  public static Position decode(Decoder in) {
    return new Position(in.number(Integer.MAX_VALUE), in.number());
  }
}
