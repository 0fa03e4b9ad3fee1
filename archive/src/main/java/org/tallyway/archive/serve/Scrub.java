package org.tallyway.archive.serve;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.tallyway.objects.ScrubRest;
import org.tallyway.runtime.Loop;

/** Has a node's archives check their files, slowly and for ever. */
final class Scrub {
  private static final Duration STEP_PAUSE = Duration.ofMillis(250);

  /** At most 4 MiB a second, which reads a year of the design load in two weeks. */
  private static final long STEP_BYTES = 1 << 20;

  private final Loop loop;
  private final Shelf shelf;
  private final Executor worker;
  private int lane;
  private long steps;

  Scrub(Loop loop, Shelf shelf, Executor worker) {
    this.worker = worker;
    this.loop = loop;
    this.shelf = shelf;
  }

  void start() {
    after(STEP_PAUSE);
  }

  private void after(Duration pause) {
    loop.schedule(pause, () -> worker.execute(this::step));
  }

  private void step() {
    boolean done = shelf.use(lane, archive -> Optional.of(archive.scrub(STEP_BYTES))).orElse(true);
    if (done) {
      lane = (lane + 1) % shelf.lanes();
    }
    Duration pass = STEP_PAUSE.multipliedBy(++steps);
    steps = done && lane == 0 ? 0 : steps;
    after(steps == 0 ? ScrubRest.after(pass) : STEP_PAUSE);
  }
}
