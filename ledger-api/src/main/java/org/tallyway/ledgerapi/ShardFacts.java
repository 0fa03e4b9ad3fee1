package org.tallyway.ledgerapi;

import java.util.List;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.spend.Fact;

/**
 * The next facts that one shard has of one lane, oldest first.
 *
 * @param more whether others may be waiting
 */
public record ShardFacts(List<Fact> facts, FactPosition next, boolean more) implements Wire {
  public static final LedgerWire.Format<ShardFacts> FORMAT =
      new LedgerWire.Format<>(ShardFacts::encode, ShardFacts::decode);

  /** Asks for them. */
  public record Query(int lane, FactPosition after) {
    public static final LedgerWire.Format<Query> FORMAT =
        new LedgerWire.Format<>(
            (query, out) -> out.number(query.lane).put(query.after),
            in -> new Query(Genesis.decodeLane(in), FactPosition.decode(in)));
  }

  @Override
  public void encode(Encoder out) {
    out.list(facts).put(next).bool(more);
  }

  private static ShardFacts decode(Decoder in) {
    return new ShardFacts(
        in.list(LedgerWire.MAX_ITEMS, Fact::decode), FactPosition.decode(in), in.bool());
  }
}
