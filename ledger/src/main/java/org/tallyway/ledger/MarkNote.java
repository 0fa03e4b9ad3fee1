package org.tallyway.ledger;

import java.util.Optional;
import org.tallyway.ledger.store.OrderLink.Head;
import org.tallyway.ledgerapi.Mark;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What a shard leaves with the board, in a block or with each node.
 *
 * @param returns the number of the last change to its returns, as of the mark or later
 * @param orders the head of its chain of orders, as of the same time. Release 0.4.0 wrote none.
 * @param notesCount whether grants may rest on {@link BoardNotes}. A block decides that, and never
 *     takes it back. A node's note repeats the block's word.
 */
record MarkNote(Mark mark, long returns, Optional<Head> orders, boolean notesCount)
    implements Wire {
  static MarkNote decode(Decoder in) {
    return new MarkNote(
        Mark.decode(in),
        in.number(),
        in.remaining() > 0 ? Optional.of(Head.decode(in)) : Optional.empty(),
        in.remaining() > 0 && in.bool());
  }

  @Override
  public void encode(Encoder out) {
    out.put(mark).number(returns);
    orders.ifPresent(head -> out.put(head).bool(notesCount));
  }
}
