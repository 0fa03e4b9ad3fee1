package org.tallyway.client.records;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The next part of one lane's decisions and of its feed, as the index reads them from a replica.
 *
 * @param startCheck sums up the last decision and the last event before this page. It differs from
 *     the earlier page's {@code end} only if the lane's history has changed.
 * @param changes the next events, none of which is ahead of its decision
 * @param closedBeforeMs present if the page reaches the lane's end. Nothing that follows has an
 *     earlier time.
 * @param lanes how many lanes may hold decisions
 */
public record LanePage(
    Hash startCheck,
    List<LoggedDecision> decisions,
    List<Change> changes,
    Place end,
    Optional<Long> closedBeforeMs,
    int lanes,
    boolean fromLeader)
    implements Wire {
  public static final String PATH = "/v1/index/page";
  public static final String DECISIONS_PATH = "/v1/index/decisions";
  public static final String TRUST_PATH = "/v1/index/trust";

  /** How far a reader has got: the slot after its last decision, and its count of events. */
  public record Place(long slot, long events, Hash check) implements Wire {
    public static Place decode(Decoder in) {
      return new Place(in.number(), in.number(), Hash.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      out.number(slot).number(events).put(check);
    }
  }

  public record Change(long slot, DatedOutcome after) implements Wire {
    @Override
    public void encode(Encoder out) {
      out.number(slot).put(after);
    }
  }

  public static LanePage decode(Decoder in) {
    return new LanePage(
        Hash.decode(in),
        in.list(in.remaining(), LoggedDecision::decode),
        in.list(in.remaining(), from -> new Change(from.number(), DatedOutcome.decode(from))),
        Place.decode(in),
        in.optional(Decoder::number),
        in.number(Genesis.MAX_LANES),
        in.bool());
  }

  @Override
  public void encode(Encoder out) {
    out.put(startCheck).list(decisions).list(changes).put(end);
    out.optional(closedBeforeMs.<Wire>map(time -> to -> to.number(time)))
        .number(lanes)
        .bool(fromLeader);
  }

  public boolean isEmpty() {
    return decisions.isEmpty() && changes.isEmpty();
  }
}
