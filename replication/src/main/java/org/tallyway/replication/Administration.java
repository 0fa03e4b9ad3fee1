package org.tallyway.replication;

import java.util.function.Consumer;
import org.tallyway.replication.model.Members;
import org.tallyway.replication.model.Progress;

/** What a node's own party may ask of its group. Used on the replica's loop. */
public interface Administration {
  /** The answer to any change of the board's members. */
  Progress BOARD_IS_FIXED =
      Progress.refused(
          "Only `tallyway amend` changes the board's voters. To move a node, give it a new address in the trust file.");

  /** The answer to {@link #recover} until each voter has answered, or been silent for seconds. */
  Progress STILL_CALLING = Progress.waiting("It is not yet clear which voters answer.");

  /** The members as this node knows them, or none if it has no log yet. */
  Members members();

  /** Takes the next step towards making a node a voter. Any member passes it to the leader. */
  void add(String node, Consumer<Progress> done);

  /** Takes the next step towards removing a node. Any member passes it to the leader. */
  void remove(String node, Consumer<Progress> done);

  /**
   * Says what this node would risk by no longer waiting for its absent peers, and with {@code
   * force} takes that risk.
   */
  Progress recover(boolean force);
}
