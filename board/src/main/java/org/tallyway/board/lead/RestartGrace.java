package org.tallyway.board.lead;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.assembly.vote.BoardTimeLimit;
import org.tallyway.board.block.Block;
import org.tallyway.board.state.BoardState;
import org.tallyway.board.state.BoardStore;
import org.tallyway.board.state.Head;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.Loop;

/**
 * Keeps board time still after a full stop, until each lane with a deadline running says that it is
 * back, so that the order of starting costs no bond. It lasts one demand deadline at most, and ends
 * on a node that finds the others at work. It reads no wall clock. On the loop.
 */
public final class RestartGrace {
  /** A lane repeats its word every 400 ms while the board is silent, unless it has stopped. */
  private static final long WORD_LIFE_NANOS = Duration.ofMillis(1500).toNanos();

  private final Loop loop;
  private final Duration limit;
  private final Supplier<@Nullable BoardStore> store;
  private final Runnable mayHaveEnded;
  private final Map<Integer, Long> heardAtNanos = new HashMap<>();

  /** No block from before this node's start is later than this, in board time. */
  private long oldThroughMs = Long.MAX_VALUE;

  private boolean timing;
  private boolean over;

  public RestartGrace(
      Genesis genesis, Loop loop, Supplier<@Nullable BoardStore> store, Runnable mayHaveEnded) {
    this.loop = loop;
    this.limit = Duration.ofMillis(genesis.timing().demandMs());
    this.store = store;
    this.mayHaveEnded = mayHaveEnded;
  }

  /** The limit runs only from here, since a node may wait long for the rest of the board. */
  public void serving() {
    if (!timing) {
      timing = true;
      loop.schedule(limit, this::end);
    }
  }

  public void laneIsBack(int lane) {
    if (timing && !over) {
      heardAtNanos.put(lane, loop.nanoTime());
      mayHaveEnded.run();
    }
  }

  /** Blocks that were under way at a stop are decided after it, but lie near a certificate. */
  public void certified(Head head) {
    oldThroughMs =
        Math.min(oldThroughMs, head.status().timeMs() + BoardTimeLimit.MAX_UNCERTIFIED_MS);
  }

  /** Whether this node may back a block that four have not. If so, that block ends the grace. */
  public boolean admits(Block block) {
    if (holds()) {
      return false;
    }
    oldThroughMs = Math.min(oldThroughMs, block.timeMs() - 1);
    return true;
  }

  /** A block that was made since this node started shows that board time runs. */
  public void applied(Block block) {
    over = over || block.timeMs() > oldThroughMs;
  }

  /** Whether this node must neither make nor back a block. */
  public boolean holds() {
    return !awaited().isEmpty();
  }

  /** A lane that has given no pledge may run an older release, which never says that it is back. */
  public List<Integer> awaited() {
    BoardStore current = over ? null : store.get();
    if (current == null) {
      return List.of();
    }
    BoardState state = current.at(current.head());
    return IntStream.range(0, state.laneCount())
        .filter(lane -> !isBack(lane))
        .filter(lane -> state.lane(lane).openWindows() > 0 || state.dockets().open() > 0)
        .filter(lane -> state.searches().pledgedFrom(lane).isPresent())
        .boxed()
        .toList();
  }

  private boolean isBack(int lane) {
    Long heard = heardAtNanos.get(lane);
    return heard != null && loop.nanoTime() - heard < WORD_LIFE_NANOS;
  }

  private void end() {
    over = true;
    mayHaveEnded.run();
  }
}
