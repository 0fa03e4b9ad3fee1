package org.tallyway.board.lead;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.block.Block;
import org.tallyway.board.state.BoardState;
import org.tallyway.board.state.BoardStore;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.Loop;

/**
 * Keeps board time still after a full stop, until each lane with a deadline running says that it is
 * back, so that the order of starting costs no bond. It lasts one demand deadline at most, and ends
 * at once on a node that finds the others at work. On the loop.
 */
public final class RestartGrace {
  private final Loop loop;
  private final Duration limit;
  private final SharedCalendar calendar;
  private final Supplier<@Nullable BoardStore> store;
  private final Runnable mayHaveEnded;
  private final long startedAtNanos;
  private final Set<Integer> back = new TreeSet<>();
  private boolean timing;
  private boolean over;

  public RestartGrace(
      Genesis genesis,
      Loop loop,
      SharedCalendar calendar,
      Supplier<@Nullable BoardStore> store,
      Runnable mayHaveEnded) {
    this.loop = loop;
    this.limit = Duration.ofMillis(genesis.timing().demandMs());
    this.calendar = calendar;
    this.store = store;
    this.mayHaveEnded = mayHaveEnded;
    startedAtNanos = loop.nanoTime();
  }

  /** The limit runs only from here, since a node may wait long for the rest of the board. */
  public void serving() {
    if (!timing) {
      timing = true;
      loop.schedule(limit, this::end);
    }
  }

  public void laneIsBack(int lane) {
    if (!over && back.add(lane)) {
      mayHaveEnded.run();
    }
  }

  /** A block that was made since this node started shows that board time runs. */
  public void applied(Block block) {
    long upMs = Duration.ofNanos(loop.nanoTime() - startedAtNanos).toMillis();
    over = over || block.utcMs() >= calendar.nowMs() - upMs;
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
        .filter(lane -> !back.contains(lane))
        .filter(lane -> state.lane(lane).openWindows() > 0 || state.dockets().open() > 0)
        .filter(lane -> state.searches().pledgedFrom(lane).isPresent())
        .boxed()
        .toList();
  }

  private void end() {
    over = true;
    mayHaveEnded.run();
  }
}
