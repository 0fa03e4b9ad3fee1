package org.tallyway.gateway.doubt;

import java.util.function.Consumer;
import org.tallyway.gateway.board.BoardView;

/**
 * Makes sure that a gateway has missed no amendment. A status that is only seconds old can lack a
 * lane or shard that has since paid something, so it takes one that was read after the question.
 */
public final class CurrentStatus {
  /** They outlast the election of a new board leader. */
  private static final int TRIES = 4;

  private CurrentStatus() {}

  /** Says whether the board gave a newer status that can be believed. Use it on the view's loop. */
  public static void await(BoardView board, Consumer<Boolean> done) {
    if (board.isWaking()) {
      // A board node that lags could pass for current against the status from before a doze.
      board.refresh(_ -> await(board, TRIES, done));
    } else {
      await(board, TRIES, done);
    }
  }

  private static void await(BoardView board, int tries, Consumer<Boolean> done) {
    board.refresh(
        rose -> {
          if (rose || tries == 1) {
            done.accept(rose && !board.hasForked());
          } else {
            await(board, tries - 1, done);
          }
        });
  }
}
