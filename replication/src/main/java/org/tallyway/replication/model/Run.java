package org.tallyway.replication.model;

import java.util.List;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Entries that once followed a position in some leader's log, and so may follow it in any log.
 *
 * @param commit the log with these entries is committed through it, or to its end
 */
public record Run(Position previous, List<Entry> entries, long commit) implements Wire {
  public Run {
    entries = List.copyOf(entries);
  }

  @Override
  public void encode(Encoder out) {
    previous.encodeWithEra(out);
    out.list(entries).number(commit);
  }

  public static Run decode(Decoder in) {
    return new Run(
        Position.decodeWithEra(in), in.list(Integer.MAX_VALUE, Entry::decode), in.number());
  }
}
