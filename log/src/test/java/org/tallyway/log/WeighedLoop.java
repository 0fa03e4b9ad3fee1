package org.tallyway.log;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.tallyway.runtime.Loop;

/** Adds up the bytes that its tasks allocate, which measures their work without a clock. */
record WeighedLoop(Loop loop, LongAdder bytes) implements Loop {
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  @Override
  public long nanoTime() {
    return loop.nanoTime();
  }

  @Override
  public long utcMillis() {
    return loop.utcMillis();
  }

  @Override
  public long busyNanos() {
    return loop.busyNanos();
  }

  @Override
  public boolean inLoop() {
    return loop.inLoop();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> weigh(task));
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return loop.schedule(delay, () -> weigh(task));
  }

  private void weigh(Runnable task) {
    long before = THREADS.getCurrentThreadAllocatedBytes();
    task.run();
    bytes.add(THREADS.getCurrentThreadAllocatedBytes() - before);
  }
}
