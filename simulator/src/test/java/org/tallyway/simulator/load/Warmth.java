package org.tallyway.simulator.load;

import java.util.HashMap;
import java.util.Map;

/**
 * How much dearer one process finds code that it has seldom run. A path is a kind of work in one
 * place: a route, a peer method, or the class of a loop's task.
 */
final class Warmth {
  private static final double COLDEST = 5;

  /** What is left of that in a log replica that has practised on a lane of its own. */
  private static final double COLDEST_AFTER_PRACTICE = 1.5;

  /** A successor's first second on real machines (journal/a-takeover-traced.md). */
  private static final double COLDEST_AS_MEASURED = 3;

  /** Compilers that share the core with a backlog bring no gain for the first third of these. */
  private static final double USES_TO_WARM = 75_000;

  private record Path(Work work, Object place) {}

  private final Map<Path, double[]> uses = new HashMap<>();

  private double coldest = COLDEST;

  void practise() {
    coldest = COLDEST_AFTER_PRACTICE;
  }

  /** Practice has gained less, and a follower's answers have warmed no work on new rows. */
  void beAsMeasured(boolean leads) {
    coldest = COLDEST_AS_MEASURED;
    if (!leads) {
      uses.remove(new Path(Work.MESSAGE, ChargedRpc.RAFT_SENDS));
    }
  }

  /** Counts uses of a path, and gives what its price is multiplied by. */
  double use(Work work, Object place, double realUses) {
    double[] before = uses.computeIfAbsent(new Path(work, place), _ -> new double[1]);
    double cold = Math.clamp(1.5 * (1 - before[0] / USES_TO_WARM), 0, 1);
    before[0] += realUses;
    return 1 + (coldest - 1) * cold;
  }
}
