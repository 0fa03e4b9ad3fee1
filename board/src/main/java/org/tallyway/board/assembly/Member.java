package org.tallyway.board.assembly;

import java.util.Optional;
import org.tallyway.board.block.Block;
import org.tallyway.board.state.BoardStore;
import org.tallyway.board.state.Head;
import org.tallyway.replication.Replica;

/** The rest of a board node, as the ordering of blocks sees it. Called on the loop. */
public interface Member extends Replica.Listener {
  /** A store has been opened: at the start, or in place of another. */
  void opened(BoardStore store);

  /** A decided block has been applied to the store. */
  void applied(Head head, byte[] block);

  void termBegan();

  /** Whether this state would pass a deadline whose seal or answer this node has handed on. */
  boolean objectsTo(BoardStore proposed);

  /** Whether what the block says of the world outside, which no rule can check, looks true here. */
  boolean confirms(Block block);

  /** Why this node holds the leader to be censoring, if it does. */
  Optional<String> grievance();
}
