package org.tallyway.simulator;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tallyway.testkit.SimulatedClock;

/** What happened in one run, what is still owed, and which promises were broken. */
public final class Journal {
  /** One broken promise. */
  public record Breach(Promise promise, String detail) {}

  private static final Duration PATIENCE = Duration.ofSeconds(40);

  /** A run that has failed goes on only to show what else follows from that. */
  private static final Duration PATIENCE_AFTER_BREACH = Duration.ofSeconds(3);

  private final SimulatedClock clock;
  private final Consumer<String> trace;
  private final Map<Promise, Breach> breaches = new LinkedHashMap<>();
  private final Map<Long, Breach> owed = new TreeMap<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private long debts;
  private long digest;

  public Journal(SimulatedClock clock, Consumer<String> trace) {
    this.clock = clock;
    this.trace = trace;
  }

  /** Records and counts an event. {@code kind} comes from a small, closed set. */
  public void note(String kind, Object detail) {
    String line = Duration.ofNanos(clock.nanoTime()).toMillis() + " ms " + kind + ": " + detail;
    count(kind);
    digest = 31 * (31 * digest + line.hashCode()) + clock.tasks();
    trace.accept(line);
  }

  /** Counts an event that is too common to record. */
  public void count(String kind) {
    counts.merge(kind, 1L, Long::sum);
  }

  /** Records a breach without throwing, since a future would swallow that. */
  public void breach(Promise promise, String detail) {
    note("BREACH of " + promise, detail);
    breaches.putIfAbsent(promise, new Breach(promise, detail));
  }

  public void check(boolean kept, Promise promise, Supplier<String> otherwise) {
    if (!kept) {
      breach(promise, otherwise.get());
    }
  }

  /** Records something that must end once the faults stop. Run the result when it has. */
  public Runnable owe(Promise promise, String what) {
    long debt = debts++;
    owed.put(debt, new Breach(promise, "still waiting for " + what));
    return () -> owed.remove(debt);
  }

  /** Runs until nothing is owed. What is still owed after a while is a breach. */
  public void collect() {
    clock.runUntil(owed::isEmpty, breaches.isEmpty() ? PATIENCE : PATIENCE_AFTER_BREACH);
    owed.values().forEach(debt -> breach(debt.promise(), debt.detail()));
    owed.clear();
  }

  Simulation.Result result(long seed) {
    return new Simulation.Result(seed, digest, List.copyOf(breaches.values()), counts);
  }
}
