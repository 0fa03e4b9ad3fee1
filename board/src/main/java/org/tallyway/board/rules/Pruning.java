package org.tallyway.board.rules;

import org.tallyway.board.block.Block;
import org.tallyway.board.state.BoardState;
import org.tallyway.board.state.Dockets;
import org.tallyway.board.state.Head;
import org.tallyway.protocol.genesis.Timing;

/** Drops old blocks and answered demands, a little with each block and alike on every node. */
final class Pruning {
  /** A million blocks by default: two days at the usual six a second. */
  private static final long KEPT_BLOCKS_PER_DEMAND_BLOCK = 500;

  private static final long KEPT_BLOCK_BYTES = 512L << 20;

  /** An hour by default, so that an asker who was away still finds the answer. */
  private static final int KEPT_DEMAND_DEADLINES = 6;

  /** More than a block can add, so that pruning catches up. */
  private static final int MAX_DROPS = Block.MAX_ITEMS + 32;

  private Pruning() {}

  /** {@code addedBytes} is the size of the block that is being run. */
  static Head.Kept prune(BoardState state, Head.Kept kept, int addedBytes, Timing timing) {
    long firstBlock = kept.firstBlock();
    long bytes = kept.blockBytes() + addedBytes;
    long lastTooOld = state.height() - timing.demandBlocks() * KEPT_BLOCKS_PER_DEMAND_BLOCK;
    while ((firstBlock <= lastTooOld || bytes > KEPT_BLOCK_BYTES)
        && firstBlock < kept.firstBlock() + MAX_DROPS) {
      bytes -= state.dropBlock(firstBlock++);
    }
    return new Head.Kept(firstBlock, bytes, pruneNotices(state, kept.firstNotice(), timing));
  }

  private static long pruneNotices(BoardState state, long first, Timing timing) {
    Dockets dockets = state.dockets();
    long beforeMs = state.timeMs() - KEPT_DEMAND_DEADLINES * timing.demandMs();
    long end = Math.min(dockets.notices().size(), first + MAX_DROPS);
    long next = first;
    while (next < end && dockets.notices().get(next).timeMs() < beforeMs && dockets.drop(next)) {
      next++;
    }
    return next;
  }
}
