package org.tallyway.simulator.faults;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.tallyway.runtime.Loop;
import org.tallyway.simulator.Journal;

/** When faults begin and end. Once it is stopped, all have ended and none begins. */
final class Timeline {
  private final Loop loop;
  private final Journal journal;
  private final Set<Runnable> undoings = new LinkedHashSet<>();
  private boolean stopped;

  Timeline(Loop loop, Journal journal) {
    this.loop = loop;
    this.journal = journal;
  }

  void after(Duration delay, Runnable step) {
    loop.schedule(
        delay,
        () -> {
          if (!stopped) {
            step.run();
          }
        });
  }

  /** Begins a fault, and runs what that returns when its time is up. */
  void hold(String kind, Object target, Duration time, Supplier<Runnable> fault) {
    journal.note("fault " + kind, target + " for " + time.toMillis() + " ms");
    Runnable undo = fault.get();
    var once =
        new Runnable() {
          @Override
          public void run() {
            if (undoings.remove(this)) {
              journal.note("ended", kind + " " + target);
              undo.run();
            }
          }
        };
    undoings.add(once);
    loop.schedule(time, once);
  }

  void stop() {
    stopped = true;
    List.copyOf(undoings).forEach(Runnable::run);
  }
}
