package org.tallyway.log.link;

import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.tallyway.protocol.decision.Decision;

/** Finds the rows that may have been paid already, and so must wait for a person. */
@FunctionalInterface
public interface RowsToHold {
  /**
   * Rows by their places.
   *
   * @param unknown nothing can be said of these now, so they must come again
   */
  record Found(BitSet held, BitSet unknown) {
    public Found() {
      this(new BitSet(0), new BitSet(0));
    }

    public static Found allUnknown(int count) {
      var found = new Found();
      found.unknown.set(0, count);
      return found;
    }

    /** The same, at their places in another list. */
    public Found movedTo(IntUnaryOperator place) {
      var moved = new Found();
      held.stream().map(place).forEach(moved.held::set);
      unknown.stream().map(place).forEach(moved.unknown::set);
      return moved;
    }

    /** Adds the others to these. */
    public Found with(Found more) {
      held.or(more.held);
      unknown.or(more.unknown);
      return this;
    }
  }

  /** It never fails. */
  CompletableFuture<Found> among(int count, IntFunction<Optional<Decision>> rows);

  default RowsToHold or(RowsToHold other) {
    return (count, rows) -> among(count, rows).thenCombine(other.among(count, rows), Found::with);
  }
}
