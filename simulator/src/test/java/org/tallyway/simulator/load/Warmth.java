package org.tallyway.simulator.load;

import java.util.HashMap;
import java.util.Map;

/**
 * How much dearer one process finds code that it has seldom run. A path is a kind of work in one
 * place: a route, a peer method, or the class of a loop's task.
 */
final class Warmth {
  private static final double COLDEST = 5;
  private static final double USES_TO_WARM = 50_000;

  private record Path(Work work, Object place) {}

  private final Map<Path, double[]> uses = new HashMap<>();

  /** Counts uses of a path, and gives what its price is multiplied by. */
  double use(Work work, Object place, double realUses) {
    double[] before = uses.computeIfAbsent(new Path(work, place), _ -> new double[1]);
    double cold = Math.max(0, 1 - before[0] / USES_TO_WARM);
    before[0] += realUses;
    return 1 + (COLDEST - 1) * cold;
  }
}
