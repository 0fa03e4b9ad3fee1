package org.tallyway.objects;

import java.time.Duration;
import org.tallyway.runtime.Loop;

/** Stands in where there is nothing beyond the local folder, and so nothing to wait for. */
final class NoLoop implements Loop {
  @Override
  public long nanoTime() {
    return 0;
  }

  @Override
  public long utcMillis() {
    return 0;
  }

  @Override
  public void execute(Runnable task) {
    throw new IllegalStateException("only the local folder can be used");
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    throw new IllegalStateException("only the local folder can be used");
  }

  @Override
  public boolean inLoop() {
    return false;
  }
}
