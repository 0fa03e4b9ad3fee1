package org.tallyway.log.book;

import java.util.List;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * One lane's part of a named batch.
 *
 * @param count how many payouts it holds
 * @param sums encrypted, or no bytes if it holds none
 * @param senders the callers who sent any of it
 */
public record BatchRecord(
    String name, BatchStanding standing, long count, Bytes sums, List<String> senders)
    implements Wire {
  public static BatchRecord none(String name) {
    return new BatchRecord(name, BatchStanding.NONE, 0, Bytes.wrap(new byte[0]), List.of());
  }

  public BatchRecord at(BatchStanding next) {
    return new BatchRecord(name, next, count, sums, senders);
  }

  /** This record, with whatever is later in another of the same batch and lane. */
  public BatchRecord orLater(BatchRecord other) {
    return (other.count > count ? other : this)
        .at(other.standing.isAfter(standing) ? other.standing : standing);
  }

  public static BatchRecord decode(Decoder in) {
    return new BatchRecord(
        in.text(Origin.MAX_BATCH_BYTES),
        BatchStanding.decode(in),
        in.number(),
        in.bytes(in.remaining()),
        in.list(in.remaining(), from -> from.text(from.remaining())));
  }

  @Override
  public void encode(Encoder out) {
    out.text(name).put(standing).number(count).bytes(sums).list(senders, Encoder::text);
  }
}
