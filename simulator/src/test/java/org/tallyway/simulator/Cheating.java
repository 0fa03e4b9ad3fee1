package org.tallyway.simulator;

import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.tallyway.simulator.cheats.CheatRun;
import org.tallyway.testkit.SimulatedClock;

/** Runs one seed of a {@link CheatRun}. */
final class Cheating {
  private Cheating() {}

  static Simulation.Result run(long seed, Consumer<String> trace) {
    return run(seed, false, trace);
  }

  static Simulation.Result run(long seed, boolean large, Consumer<String> trace) {
    var clock = new SimulatedClock();
    var journal = new Journal(clock, trace);
    // A watch rightly logs errors here, so they count for nothing.
    NodeLogs.sendTo(
        new Journal(clock, line -> trace.accept(line.replace("BREACH of NO_HALT", "error"))));
    try {
      new CheatRun(clock, new Dice(new SplittableRandom(seed)), journal, large).run();
    } catch (RuntimeException | AssertionError thrown) {
      journal.breach(Promise.NO_HALT, NodeLogs.stackOf(thrown));
    }
    return journal.result(seed);
  }
}
