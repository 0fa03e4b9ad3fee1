package org.tallyway.client.board.marks;

import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;

/**
 * What a mark is about. The board keeps one mark for each subject.
 *
 * @param group the number of the shard or the lane
 */
public record MarkSubject(Topic topic, int group) implements Wire {
  /** Stored by position. */
  public enum Topic {
    SHARD_PROGRESS(Role.LEDGER),
    SHARD_ROSTER(Role.LEDGER),
    LANE_ROSTER(Role.LOG);

    private final Role role;

    Topic(Role role) {
      this.role = role;
    }

    /** Of the nodes that write it. */
    public Role role() {
      return role;
    }
  }

  public static MarkSubject decode(Decoder in) {
    return new MarkSubject(
        in.choice(Topic.values()), in.number(Math.max(Genesis.MAX_LANES, Genesis.MAX_SHARDS) - 1));
  }

  @Override
  public void encode(Encoder out) {
    out.choice(topic).number(group);
  }
}
