package org.tallyway.log.book;

import java.util.List;
import java.util.Map;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * One lane's part of a named batch.
 *
 * @param count how many payouts it holds
 * @param sums one for each currency
 * @param senders the callers who sent any of it
 */
public record BatchRecord(
    String name, BatchStanding standing, long count, Figures sums, List<String> senders)
    implements Wire {
  public static BatchRecord none(String name) {
    return new BatchRecord(name, BatchStanding.NONE, 0, Figures.NONE, List.of());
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
    String name = in.text(Origin.MAX_BATCH_BYTES);
    BatchStanding standing = BatchStanding.decode(in);
    Figures sums =
        Figures.decode(
            in,
            all ->
                all.list(
                    all.remaining(), one -> Map.entry(one.text(one.remaining()), one.number())));
    return new BatchRecord(
        name,
        standing,
        in.number(),
        sums,
        in.list(in.remaining(), from -> from.text(from.remaining())));
  }

  @Override
  public void encode(Encoder out) {
    out.text(name).put(standing).put(sums).number(count).list(senders, Encoder::text);
  }
}
