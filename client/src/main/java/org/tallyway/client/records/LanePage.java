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
 * @param lost the slots among those decisions whose entries are lost for good
 * @param unopened what release 0.1.0 left without rows
 * @param changes the next events, none of which is ahead of its decision
 * @param closedBeforeMs present if the page reaches the lane's end. Nothing that follows has an
 *     earlier time.
 * @param lanes how many lanes may hold decisions
 */
public record LanePage(
    Hash startCheck,
    List<LoggedDecision> decisions,
    List<Lost> lost,
    Unopened unopened,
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

  public record Lost(long slot, long loggedAtMs) implements Wire {
    @Override
    public void encode(Encoder out) {
      out.number(slot).number(loggedAtMs);
    }
  }

  /**
   * The log cannot open the decisions of release 0.1.0.
   *
   * @param loggedBeforeMs all were logged before this time. It is 0 if there are none, and on any
   *     page that does not begin at slot 0.
   * @param newsAtMs when one ended or came back, at least since the last event before this page
   */
  public record Unopened(long loggedBeforeMs, List<Long> newsAtMs) implements Wire {
    public static final Unopened NONE = new Unopened(0, List.of());

    @Override
    public void encode(Encoder out) {
      out.number(loggedBeforeMs).list(newsAtMs, Encoder::number);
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
        in.list(in.remaining(), from -> new Lost(from.number(), from.number())),
        new Unopened(in.number(), in.list(in.remaining(), Decoder::number)),
        in.list(in.remaining(), from -> new Change(from.number(), DatedOutcome.decode(from))),
        Place.decode(in),
        in.optional(Decoder::number),
        in.number(Genesis.MAX_LANES),
        in.bool());
  }

  @Override
  public void encode(Encoder out) {
    out.put(startCheck).list(decisions).list(lost).put(unopened).list(changes).put(end);
    out.optional(closedBeforeMs.<Wire>map(time -> to -> to.number(time)))
        .number(lanes)
        .bool(fromLeader);
  }

  public boolean isEmpty() {
    return decisions.isEmpty() && lost.isEmpty() && changes.isEmpty();
  }
}
