package org.tallyway.runtime;

import java.time.Duration;
import java.util.concurrent.LinkedBlockingQueue;

/** The tasks of one thread, which asks its {@link Polling} before it sleeps. */
final class PollingQueue extends LinkedBlockingQueue<Runnable> {
  private static final long serialVersionUID = 1;

  private final transient Polling polling;

  PollingQueue(Duration limit) {
    polling = new Polling(limit);
  }

  @Override
  public Runnable take() throws InterruptedException {
    while (isEmpty() && polling.lookAgain()) {
      Thread.onSpinWait();
    }
    polling.foundWork();
    return super.take();
  }
}
