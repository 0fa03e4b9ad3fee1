package org.tallyway.watch.board;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.tallyway.protocol.demand.Demand;

/**
 * The demands that wait at the desk, whose callers take turns. When it is full, the caller that was
 * served last gives way to one that was served longer ago, or never. So a crowd cannot keep its
 * places, whether it goes quiet or keeps sending.
 */
final class Callers {
  private static final int MAX_WAITING_PER_CALLER = 16;
  private static final int MAX_WAITING_CALLERS = 4096;

  /** Over half an hour's turns. */
  private static final int MAX_REMEMBERED = 1 << 16;

  private static final long NEVER = 0;

  private record Waiting(long lastTurn, SequencedSet<Demand> demands) {}

  /** The caller whose turn is next comes first. */
  private final SequencedMap<String, Waiting> waiting = new LinkedHashMap<>();

  /** The waiting callers that have had a turn, by its number. */
  private final NavigableMap<Long, String> served = new TreeMap<>();

  private final SequencedMap<String, Long> lastTurns = new LinkedHashMap<>();
  private long turns;

  boolean holds(String caller, Demand demand) {
    Waiting own = waiting.get(caller);
    return own != null && own.demands().contains(demand);
  }

  /** False if there is no room for it. */
  boolean add(String caller, Demand demand) {
    Waiting own = waiting.get(caller);
    if (own == null) {
      own = new Waiting(lastTurns.getOrDefault(caller, NEVER), new LinkedHashSet<>());
      if (waiting.size() >= MAX_WAITING_CALLERS && !evictOneServedAfter(own.lastTurn())) {
        return false;
      }
      enter(caller, own);
    }
    return own.demands().size() < MAX_WAITING_PER_CALLER && own.demands().add(demand);
  }

  /** Takes the demand whose turn it is. */
  Optional<Demand> next() {
    var turn = waiting.pollFirstEntry();
    if (turn == null) {
      return Optional.empty();
    }
    served.remove(turn.getValue().lastTurn());
    lastTurns.putLast(turn.getKey(), ++turns);
    if (lastTurns.size() > MAX_REMEMBERED) {
      lastTurns.pollFirstEntry();
    }
    SequencedSet<Demand> demands = turn.getValue().demands();
    Demand demand = demands.removeFirst();
    if (!demands.isEmpty()) {
      enter(turn.getKey(), new Waiting(turns, demands));
    }
    return Optional.of(demand);
  }

  private void enter(String caller, Waiting own) {
    waiting.put(caller, own);
    if (own.lastTurn() != NEVER) {
      served.put(own.lastTurn(), caller);
    }
  }

  private boolean evictOneServedAfter(long turn) {
    if (served.higherKey(turn) == null) {
      return false;
    }
    waiting.remove(requireNonNull(served.pollLastEntry()).getValue());
    return true;
  }
}
