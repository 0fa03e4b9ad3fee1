package org.tallyway.simulator;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** The random choices of one part of a run. */
public record Dice(SplittableRandom random) {
  /** Dice of their own, so that one part's throws do not shift another's. */
  public Dice split() {
    return new Dice(random.split());
  }

  public boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  /** From {@code least} to {@code most}, both included. */
  public int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  public Duration millis(long least, long most) {
    return Duration.ofNanos(random.nextLong(least * 1_000_000, most * 1_000_000 + 1));
  }

  public <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Each with an even chance. */
  public <T> List<T> someOf(List<T> choices) {
    return choices.stream().filter(_ -> random.nextBoolean()).toList();
  }
}
