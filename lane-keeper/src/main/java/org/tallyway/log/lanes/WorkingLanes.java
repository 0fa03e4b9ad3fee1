package org.tallyway.log.lanes;

import java.util.concurrent.atomic.AtomicInteger;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.IdLanes;

/**
 * How many lanes this node knows to take ids. A count that is behind costs a hop and nothing else,
 * because each lane says where the ids that it has ceded have gone. Any thread may use it.
 */
public final class WorkingLanes {
  /** From a lane that has ceded an id to its heir, and back to its holder, with two to spare. */
  public static final int MAX_HOPS = 4;

  private final Genesis genesis;
  private final AtomicInteger working;
  private final AtomicInteger onBoard;

  public WorkingLanes(Genesis genesis) {
    this.genesis = genesis;
    working = new AtomicInteger(genesis.lanes());
    onBoard = new AtomicInteger(genesis.lanes());
  }

  public int count() {
    return working.get();
  }

  /** How many lanes there are, with those that have not begun to work. */
  public int added() {
    return Math.max(onBoard.get(), count());
  }

  public void observe(Status status) {
    onBoard.accumulateAndGet(status.lanes().size(), Math::max);
    atLeast(IdLanes.working(genesis, status));
  }

  /** Takes another lane's word. */
  public void atLeast(int lanes) {
    working.accumulateAndGet(lanes, Math::max);
  }

  public int laneOf(Decision decision) {
    return count() == 1 ? 0 : laneOf(Decision.hashOfId(decision.id()));
  }

  /** The lane to ask first about an id. */
  public int laneOf(Hash idHash) {
    return IdLanes.laneOf(genesis, idHash, count());
  }
}
