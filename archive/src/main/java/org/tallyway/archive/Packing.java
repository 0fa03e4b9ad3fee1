package org.tallyway.archive;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.tallyway.archive.window.Packer;
import org.tallyway.archive.window.WindowStore;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.DamagedException;

/**
 * Keeps a {@link Packer} at work in the background. No seal or save waits for it. Every replica
 * comes to an object at the same moment, so it packs in short steps and rests between them: in one
 * go, the 200 MB would slow the disks of a whole quorum together.
 */
final class Packing {
  private static final System.Logger LOG = System.getLogger(Packing.class.getName());

  /** 4,096 decisions, which take 10 ms and 0.8 MB. */
  private static final int BLOCKS_IN_STEP = 32;

  /** That makes 100,000 decisions a second. A packer that falls behind takes no rest. */
  private static final Duration REST = Duration.ofMillis(30);

  private final Packer packer;
  private final WindowStore windows;
  private final Loop timers;
  private final Executor worker;
  private final AtomicBoolean busy = new AtomicBoolean();
  private volatile long settledWindows;
  private boolean warned;

  /** {@code worker} must keep the archive open while it runs a task. */
  Packing(Packer packer, WindowStore windows, Loop timers, Executor worker) {
    this.packer = packer;
    this.windows = windows;
    this.timers = timers;
    this.worker = worker;
  }

  /** Says that so many windows are both durable here and sealed on the board. */
  void reach(long settled) {
    settledWindows = settled;
    if (busy.compareAndSet(false, true)) {
      worker.execute(this::step);
    }
  }

  /** Packs all that it can of so many windows, on this thread. */
  void packNow(long durable) {
    Packer.Step last;
    do {
      last = packer.packSome(durable, Integer.MAX_VALUE);
    } while (last != Packer.Step.IDLE);
  }

  /** No step may be running, or begin afterwards. */
  void close() {
    packer.abandon();
  }

  private void step() {
    try {
      Packer.Step step =
          packer.hasObjectInHand() || (windows.packed.hasRoom() && (!warned || packer.mayGoOn()))
              ? packer.packSome(settledWindows, BLOCKS_IN_STEP)
              : Packer.Step.IDLE;
      warned &= step != Packer.Step.OBJECT;
      if (step == Packer.Step.IDLE) {
        busy.set(false);
      } else if (step == Packer.Step.PART && !packer.isFarBehind(settledWindows)) {
        timers.schedule(REST, () -> worker.execute(this::step));
      } else {
        worker.execute(this::step);
      }
    } catch (DamagedException damage) {
      if (!warned) {
        LOG.log(
            System.Logger.Level.WARNING,
            "No more history is packed until this is mended, or written off with `tallyway write-off`: "
                + damage.getMessage());
      }
      warned = true;
      busy.set(false);
    }
  }
}
