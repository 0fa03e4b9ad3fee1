package org.tallyway.simulator.load;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpServer;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.simulator.cluster.Platform;
import org.tallyway.testkit.SimulatedLoop;

/** One process whose work takes time, with the real HTTP client and server on its sockets. */
final class Computer implements Platform, ChargedLoop.Cores {
  /** All simulated callers have one address. */
  private static final long NO_RATE_LIMIT = 1_000_000;

  private final Meter meter;
  private final Role role;
  private final Processors processors;
  private final Sockets.OfProcess sockets;
  private final Bill bill;
  private final Warmth warmth = new Warmth();

  /** {@code bill} is its host's, and so outlives it. */
  Computer(Meter meter, Role role, Processors processors, Sockets.OfProcess sockets, Bill bill) {
    this.meter = meter;
    this.role = role;
    this.processors = processors;
    this.sockets = sockets;
    this.bill = bill;
  }

  /**
   * Stands for the time in which a log node warms up as a follower, which no simulated one does.
   */
  void endWarmUp() {
    if (role == Role.LOG) {
      warmth.practise();
    }
  }

  void beAsColdAsMeasured(boolean leads) {
    if (role == Role.LOG) {
      warmth.beAsMeasured(leads);
    }
  }

  @Override
  public void run(Runnable task, Runnable paid) {
    processors.owe(meter.run(task, bill, warmth), paid);
  }

  @Override
  public long busyNanos() {
    return processors.busyNanos();
  }

  @Override
  public double withheldShare() {
    return processors.withheldShare();
  }

  @Override
  public Loop.MachineTime machineTime() {
    return processors.machineTime();
  }

  @Override
  public Loop loop(SimulatedLoop thread) {
    return new ChargedLoop(this, sockets, thread);
  }

  @Override
  public Executor worker(Loop loop, LongSupplier someNanos) {
    return loop;
  }

  @Override
  public void read() {
    meter.charge(Work.READ);
  }

  /** Watches and other nodes that carry no load still call the simulated port. */
  @Override
  public Routes listen(Routes simulated, Loop main, Supplier<Loop> newLoop, Metrics metrics) {
    var server =
        new HttpServer(
            metrics, NO_RATE_LIMIT, _ -> _ -> true, (_, _, _) -> Optional.empty(), main::nanoTime);
    // A simulated gateway has one core, which must be on its connections' loop.
    server.listen(
        new Address("localhost", 1), null, List.of(role == Role.LOG ? newLoop.get() : main));
    return new ChargedRoutes(meter, List.of(simulated, server.routes()));
  }

  @Override
  public HttpClient forPayments(HttpClient simulated, boolean multiplexed) {
    return new ChargedClient(meter, sockets.client(simulated.loop(), multiplexed));
  }

  @Override
  public void crashed() {
    sockets.end();
  }
}
