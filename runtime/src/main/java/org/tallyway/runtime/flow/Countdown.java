package org.tallyway.runtime.flow;

/** Joins callbacks on one loop. */
public final class Countdown implements Runnable {
  private final Runnable then;
  private int left;

  private Countdown(int count, Runnable then) {
    this.left = count;
    this.then = then;
  }

  /** A task that runs {@code then} the last of {@code count} times that it is run. */
  public static Runnable of(int count, Runnable then) {
    return new Countdown(count, then);
  }

  @Override
  public void run() {
    if (--left == 0) {
      then.run();
    }
  }
}
