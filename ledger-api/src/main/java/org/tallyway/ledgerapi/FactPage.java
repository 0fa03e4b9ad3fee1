package org.tallyway.ledgerapi;

import java.util.List;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.spend.Fact;

/**
 * The next facts of one lane, from all shards, as a gateway gives them to the log. Those of one
 * slot come in order.
 *
 * @param next the cursor to go on from, which is good at any gateway for ever. Empty text is the
 *     start, and a cursor of the list of returns is good too.
 * @param more whether others may be waiting
 */
public record FactPage(List<Fact> facts, String next, boolean more) implements Wire {
  public static final String PATH = "/v1/facts";
  public static final String TYPE = "application/octet-stream";

  @Override
  public void encode(Encoder out) {
    out.list(facts).text(next).bool(more);
  }

  public static FactPage decode(Decoder in) {
    return new FactPage(
        in.list(LedgerWire.MAX_ITEMS, Fact::decode), in.text(in.remaining()), in.bool());
  }
}
