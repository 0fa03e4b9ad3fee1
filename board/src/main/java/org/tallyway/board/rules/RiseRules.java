package org.tallyway.board.rules;

import java.util.Optional;
import org.tallyway.board.block.Block;
import org.tallyway.board.state.BoardState;
import org.tallyway.board.state.Rise;
import org.tallyway.board.state.StretchReview;
import org.tallyway.protocol.wire.Level;

/**
 * Notes each rise from the fourth level on, and then reads the older convictions again. Those from
 * below the third level left no note of what they paid for, and those below the fifth none of a
 * stretch, and so could cost a second bond.
 */
final class RiseRules {
  /** An operator can heap up free convictions, and no block may take long. */
  static final int REVIEWED_PER_BLOCK = Block.MAX_ITEMS;

  private RiseRules() {}

  /** Call it in each block, before its items. */
  static void keepUp(BoardState state) {
    if (state.level() < Level.FOURTH) {
      return;
    }
    if (state.level() >= Level.FIFTH && state.searches().fifthRiseMs().isEmpty()) {
      state.searches().keepFifthRise(state.timeMs());
      state
          .rise()
          .ifPresent(
              fourth -> state.keepRise(new Rise(fourth.timeMs(), state.convictions().size(), 0)));
    }
    Optional<Rise> kept = state.rise();
    Rise rise = kept.orElseGet(() -> new Rise(state.timeMs(), state.convictions().size(), 0));
    long end = Math.min(rise.convictions(), rise.reviewed() + REVIEWED_PER_BLOCK);
    for (long index = rise.reviewed(); index < end; index++) {
      state.notePaidFor(state.convictions().get(index), index);
    }
    if (kept.isEmpty() || end > rise.reviewed()) {
      state.keepRise(new Rise(rise.timeMs(), rise.convictions(), end));
    }
    if (state.level() >= Level.SIXTH) {
      StretchReview.advance(state, REVIEWED_PER_BLOCK);
    }
  }
}
