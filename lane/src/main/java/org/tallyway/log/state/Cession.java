package org.tallyway.log.state;

import java.util.OptionalInt;
import org.tallyway.log.ids.IdKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.IdLanes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The ids to which a lane gives no more slots: those that the added lanes from {@code from} up to
 * {@code below} take. It only grows, so which of those ids the lane holds is fixed for ever.
 *
 * @param slot none of those ids has this slot or a later one
 */
public record Cession(int from, int below, long slot) implements Wire {
  public static final Cession NONE = new Cession(0, 0, 0);

  static Cession decode(Decoder in) {
    return new Cession(in.number(Genesis.MAX_LANES), in.number(Genesis.MAX_LANES), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.number(from).number(below).number(slot);
  }

  Cession orWider(Cession other) {
    return other.below > below ? other : this;
  }

  public boolean covers(int lane) {
    return lane < below;
  }

  /** The lane to which this id has been ceded, if it has. */
  public OptionalInt heirOf(IdKey id) {
    return IdLanes.lastToTake(id.low(), from, below);
  }
}
