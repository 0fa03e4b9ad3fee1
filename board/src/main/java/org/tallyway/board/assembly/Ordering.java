package org.tallyway.board.assembly;

import java.util.Optional;
import org.tallyway.board.assembly.chain.AssemblyWorld;
import org.tallyway.board.state.BoardStore;
import org.tallyway.board.state.Head;
import org.tallyway.replication.Administration;
import org.tallyway.replication.Replica;

/** How a board's blocks are put in order. Used on the loop. */
public interface Ordering extends Replica<Boolean> {
  /** Makes a node's ordering, which is an {@link Assembly} unless its disk is still at level 1. */
  interface Factory {
    /** Called on the loop. Until it returns, the member may be told only of an opened store. */
    Ordering open(AssemblyWorld world, Member member);
  }

  /** The state that this node's next block must build on, if it may propose one now. */
  Optional<BoardStore> tip();

  void certified(Head head);

  /** Whether the next block should raise the rules to the next level. */
  boolean raiseIsDue(Head head);

  /** Whether the parties vote on each block, so that they can hold a leader to account. */
  boolean isAssembled();

  /** What the node's party may ask of it. */
  Optional<Administration> administration();
}
