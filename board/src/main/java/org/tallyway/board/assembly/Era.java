package org.tallyway.board.assembly;

import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;

/**
 * How a node orders blocks, or did when it last ran. A peer asks if its disk is from before the
 * board left Raft, and so does a party on release 0.2.0 whose disk is empty.
 */
public enum Era implements Wire {
  NONE,
  RAFT,
  ASSEMBLY;

  /** A node that does not know the question is taken to run Raft. */
  public static final RpcMethod METHOD = RpcMethod.of("board.era", Role.BOARD);

  @Override
  public void encode(Encoder out) {
    out.choice(this);
  }
}
