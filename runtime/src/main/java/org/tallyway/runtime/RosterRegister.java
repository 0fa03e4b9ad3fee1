package org.tallyway.runtime;

import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;

/**
 * The board's record of where a Raft group last changed its members, which replaced replicas cannot
 * learn from their own disks. Used on the replica's loop.
 */
public interface RosterRegister {
  /**
   * A term, and the index of a change. The register keeps the latest, by term and then by index.
   */
  record Position(int term, long index) {
    public static final Position NONE = new Position(0, 0);
  }

  /**
   * What it held at some moment after this call, or empty if it cannot be read in a few seconds.
   */
  CompletableFuture<Optional<Position>> read();

  /** Offers a position. Only {@link #read} shows whether it is kept. */
  void record(Position position);

  /** One that is kept in this process alone, for a group that has no board to turn to. */
  static RosterRegister inMemory() {
    return new RosterRegister() {
      private Position held = Position.NONE;

      @Override
      public CompletableFuture<Optional<Position>> read() {
        return CompletableFuture.completedFuture(Optional.of(held));
      }

      @Override
      public void record(Position position) {
        held =
            BinaryOperator.maxBy(
                    Comparator.comparingInt(Position::term).thenComparingLong(Position::index))
                .apply(held, position);
      }
    };
  }
}
