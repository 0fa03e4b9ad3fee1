package org.tallyway.runtime.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class TurnsTest {
  private final Queue<Runnable> thread = new ArrayDeque<>();
  private final Turns turns = new Turns(thread::add, 1);
  private final List<String> served = new ArrayList<>();
  private long now;

  @Test
  void aCrowdOfJobsThatEndAtOnceOnTheCallersThreadNeedsNoDeeperStack() {
    var inline = new Turns(Runnable::run, 1);
    List<Runnable> ends = new ArrayList<>();
    inline.queue("slow", 1, () -> 0, ends::add);
    for (int i = 0; i < 100_000; i++) {
      inline.queue("gone", 1, () -> 0, Runnable::run);
    }
    inline.queue("gone", 1, () -> 0, ends::add);

    ends.getFirst().run();

    assertThat(ends).hasSize(2);
  }

  @Test
  void aNewcomerWaitsOnlyForTheJobThatIsRunning() {
    for (int i = 0; i < 300; i++) {
      keepAsking("crowd-" + i, 1000);
    }
    run(1000);
    served.clear();

    turns.queue("worker", 1, () -> now, done -> work("worker", 1, done));
    run(2);

    assertThat(served).contains("worker");
  }

  @Test
  void callersGetEqualTimeThoughTheirJobsTakeFarLongerThanExpected() {
    keepAsking("heavy", 1000);
    keepAsking("light", 10);

    run(1010);

    assertThat(Collections.frequency(served, "heavy")).isBetween(9, 11);
  }

  @Test
  void oneCallersJobsKeepTheirOrderAndAWithdrawnOneNeverRuns() {
    List<Turns.Job> jobs = new ArrayList<>();
    for (String job : List.of("a", "b", "c", "d")) {
      jobs.add(turns.queue("one", 9 - jobs.size(), () -> now, done -> work(job, 1, done)));
    }
    jobs.get(2).withdraw();

    run(3);

    assertThat(served).containsExactly("a", "b", "d");
    assertThat(thread).isEmpty();
  }

  /** One request at a time, each sent once the last is answered. */
  private void keepAsking(String caller, long nanos) {
    turns.queue(
        caller,
        2,
        () -> now,
        done -> {
          keepAsking(caller, nanos);
          work(caller, nanos, done);
        });
  }

  private void work(String name, long nanos, Runnable done) {
    served.add(name);
    now += nanos;
    done.run();
  }

  private void run(int jobs) {
    for (int i = 0; i < jobs; i++) {
      thread.remove().run();
    }
  }
}
