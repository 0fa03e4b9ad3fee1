package org.tallyway.simulator.cluster;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.tallyway.replication.rig.Worlds;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.testkit.SimulatedLoop;

/** What one process runs on. By default its work takes no time, and its HTTP has no queue. */
public interface Platform {
  Platform FREE = new Platform() {};

  /** The loop that the process is given for one of its threads. */
  default Loop loop(SimulatedLoop thread) {
    return thread;
  }

  /** A thread that computes. {@code someNanos} stands in for a task's time, if none is charged. */
  default Executor worker(Loop loop, LongSupplier someNanos) {
    return Worlds.worker(loop, someNanos);
  }

  /** The process has read a file, or looked a key up, or scanned some. */
  default void read() {}

  /** The routes of the process's port, given those of the simulated one. */
  default Routes listen(Routes simulated, Loop main, Supplier<Loop> newLoop, Metrics metrics) {
    return simulated;
  }

  /** A log node's client for the gateways, on the same loop as the simulated one. */
  default HttpClient forPayments(HttpClient simulated, boolean multiplexed) {
    return simulated;
  }

  default void crashed() {}
}
