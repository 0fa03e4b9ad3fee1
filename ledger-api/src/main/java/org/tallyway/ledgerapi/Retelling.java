package org.tallyway.ledgerapi;

import java.util.List;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What a bank that takes files has executed late, told again to a shard that may have forgotten it
 * in a rollback.
 *
 * @param answers the generation that the shard asked in, if no more words follow; otherwise {@link
 *     #NONE}
 */
public record Retelling(String bank, List<LateExecution> words, long answers) implements Wire {
  /** In place of a generation. The first follows no rollback, so nothing is asked in it. */
  public static final long NONE = 0;

  /** Only asks whether the shard waits for anything. */
  public static Retelling offer(String bank) {
    return new Retelling(bank, List.of(), NONE);
  }

  @Override
  public void encode(Encoder out) {
    out.text(bank).list(words).number(answers);
  }

  static Retelling decode(Decoder in) {
    return new Retelling(
        in.text(Genesis.MAX_NAME_BYTES),
        in.list(LedgerWire.MAX_ITEMS, LateExecution::decode),
        in.number());
  }
}
