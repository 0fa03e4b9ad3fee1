package org.tallyway.archive;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.tallyway.archive.window.Packer;
import org.tallyway.archive.window.WindowStore;
import org.tallyway.runtime.store.DamagedException;

/** Keeps a {@link Packer} at work in the background. No seal or save waits for it. */
final class Packing {
  private static final System.Logger LOG = System.getLogger(Packing.class.getName());

  private final Packer packer;
  private final WindowStore windows;
  private final Executor worker;
  private final AtomicBoolean busy = new AtomicBoolean();
  private volatile long settledWindows;
  private volatile boolean stopped;
  private boolean warned;

  /** {@code worker} must keep the archive open while it runs a task. */
  Packing(Packer packer, WindowStore windows, Executor worker) {
    this.packer = packer;
    this.windows = windows;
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

    boolean added;
    do {
      added = packer.packNext(durable, () -> true);
    } while (added);
  }

  void stop() {
    stopped = true;
  }

  private void step() {
    if (packNext()) {
      warned = false;
      worker.execute(this::step);
    } else {
      busy.set(false);
    }
  }

  private boolean packNext() {
    try {
      return windows.packed.hasRoom()
          && (!warned || packer.mayGoOn())
          && packer.packNext(settledWindows, () -> !stopped);
    } catch (DamagedException damage) {
      if (!warned) {
        LOG.log(
            System.Logger.Level.WARNING,
            "No more history is packed until this is mended, or written off with `tallyway write-off`: "
                + damage.getMessage());
      }
      warned = true;
      return false;
    }
  }
}
