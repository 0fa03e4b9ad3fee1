package org.tallyway.sandbox.scale.preload;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.wire.Bisection;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Where each preloaded decision lies in the archive's stream of entries, which is what a link to it
 * says. Entries differ in size only where a link gains a byte, so a few thousand runs cover all.
 */
final class Positions implements Wire {
  private record Run(long position, int span) {}

  /** By each run's first decision. */
  private final NavigableMap<Long, Run> runs = new TreeMap<>();

  private Positions() {}

  /** {@code sample} has the size of every entry. */
  static Positions of(History history, RawEntry sample) {
    var positions = new Positions();
    long position = 0;
    LongUnaryOperator spanOf =
        decision -> new StoredEntry(positions.linkFrom(decision, history), sample).span();
    for (long decision = 0; decision < history.leaves(); ) {
      long first = decision;
      int span = (int) spanOf.applyAsLong(first);
      positions.runs.put(first, new Run(position, span));
      long length =
          Bisection.first(
              history.endOfRun(first) - first, i -> spanOf.applyAsLong(first + i) != span);
      decision += length;
      position += length * span;
    }

    return positions;
  }

  static Positions decode(Decoder in) {
    var positions = new Positions();
    for (long left = in.number(); left > 0; left--) {
      positions.runs.put(in.number(), new Run(in.number(), in.i32()));
    }
    return positions;
  }

  @Override
  public void encode(Encoder out) {
    out.number(runs.size());
    runs.forEach((first, run) -> out.number(first).number(run.position()).i32(run.span()));
  }

  long of(long decision) {
    Map.Entry<Long, Run> run = requireNonNull(runs.floorEntry(decision));
    return run.getValue().position() + (decision - run.getKey()) * run.getValue().span();
  }

  long linkFrom(long decision, History history) {
    return history.ordinalOf(decision) == 1
        ? 0
        : StoredEntry.linkTo(of(history.previous(decision)));
  }
}
