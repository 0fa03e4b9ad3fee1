package org.tallyway.client.watch;

import org.tallyway.protocol.board.Fork;
import org.tallyway.protocol.genesis.Genesis;

/** A watch's word that the board has certified two histories. */
public final class ForkReported extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Fork fork;

  public ForkReported(Fork fork) {
    super("the watch reports that the board has forked", null, false, false);
    this.fork = fork;
  }

  /** Whether the certificates bear the watch out, so that its word alone can stop nothing. */
  public boolean isProved(Genesis genesis) {
    return fork.isProved(genesis);
  }
}
