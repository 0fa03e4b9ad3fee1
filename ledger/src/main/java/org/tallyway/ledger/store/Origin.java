package org.tallyway.ledger.store;

import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Which founding of its shard a group comes from.
 *
 * @param id drawn at random for the group's first entry
 */
public record Origin(Hash id, Rank rank) implements Wire {
  /**
   * For a state that was begun with no id. It is the same for all, so that any old backup of the
   * shard still matches what the board holds.
   */
  public static final Origin UNNAMED = new Origin(Hash.ZERO, Rank.FIRST);

  /** What the board has said of the id. Stored by position. */
  public enum Rank {
    UNKNOWN,
    FIRST,
    /** Another group began the shard earlier, and knows of payments that this one does not. */
    SECOND
  }

  public static Origin decode(Decoder in) {
    return new Origin(Hash.decode(in), in.choice(Rank.values()));
  }

  @Override
  public void encode(Encoder out) {
    out.put(id).choice(rank);
  }

  /** The first id and the first word on it stand for ever. */
  Origin after(Origin learned) {
    return rank == Rank.UNKNOWN && id.equals(learned.id) ? learned : this;
  }
}
