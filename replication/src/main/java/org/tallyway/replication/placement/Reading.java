package org.tallyway.replication.placement;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.replication.model.Members;

/**
 * What one replica has lately measured. Times are in nanoseconds.
 *
 * @param sync how long an entry usually waits for its disk or its processor
 * @param provenLoad the most bytes a second under which it has led without being slow
 * @param withheldPercent how much of its processors' time its host would keep if it led
 * @param gaveUp whether it gave up the lead for being slow, not long ago
 * @param resting whether it should not be handed the lead yet
 * @param fit whether it could do a leader's work at all
 * @param serving whether it has applied all that it had to when it started
 * @param prospects from a leader: how long callers would wait under each voter that could follow it
 * @param listed the nodes of the group that its trust file lists
 */
record Reading(
    List<Trip> trips,
    long sync,
    long provenLoad,
    int withheldPercent,
    boolean gaveUp,
    boolean resting,
    boolean fit,
    boolean serving,
    List<Prospect> prospects,
    List<String> listed)
    implements Wire {
  private static final int MAX_NAME_BYTES = 127;

  /** The round trip to another voter, at its shortest and as it usually is. */
  record Trip(String node, long least, long usual) implements Wire {
    @Override
    public void encode(Encoder out) {
      out.text(node).number(least).number(usual);
    }
  }

  record Prospect(String node, long nanos) implements Wire {
    @Override
    public void encode(Encoder out) {
      out.text(node).number(nanos);
    }
  }

  static Reading decode(Decoder in) {
    return new Reading(
        in.list(Members.MAX_COUNT, t -> new Trip(t.text(MAX_NAME_BYTES), t.number(), t.number())),
        in.number(),
        in.number(),
        in.u8(),
        in.bool(),
        in.bool(),
        in.bool(),
        in.bool(),
        in.list(Members.MAX_COUNT, each -> new Prospect(each.text(MAX_NAME_BYTES), each.number())),
        in.list(Integer.MAX_VALUE, from -> from.text(MAX_NAME_BYTES)));
  }

  Optional<Trip> to(String node) {
    return trips.stream().filter(trip -> trip.node().equals(node)).findFirst();
  }

  @Override
  public void encode(Encoder out) {
    out.list(trips).number(sync).number(provenLoad).u8(withheldPercent);
    out.bool(gaveUp)
        .bool(resting)
        .bool(fit)
        .bool(serving)
        .list(prospects)
        .list(listed, Encoder::text);
  }
}
