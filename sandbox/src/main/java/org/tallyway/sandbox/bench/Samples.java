package org.tallyway.sandbox.bench;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/** The payouts whose way is worth following: the slowest of each moment, and some at random. */
public final class Samples {
  private static final long MOMENT_MICROS = 250_000;
  private static final int ONE_IN = 997;

  /** Something that the engine did or heard. */
  public record Step(long utcMicros, String what) {}

  /** One payout. Its first step is when it fell due, and its last when it ended. */
  public record Sample(int lane, long slot, long bankMicros, List<Step> steps) {
    long addedMicros() {
      return steps.getLast().utcMicros() - steps.getFirst().utcMicros() - bankMicros;
    }
  }

  /** Both kinds, in no order. */
  public record Taken(List<Sample> slowest, List<Sample> random) {}

  private final Map<Long, Sample> slowest = new HashMap<>();
  private final List<Sample> random = new ArrayList<>();

  void note(long number, Sample sample) {
    keepIfSlowest(sample);
    if (number % ONE_IN == 0) {
      random.add(sample);
    }
  }

  void add(Samples other) {
    other.slowest.values().forEach(this::keepIfSlowest);
    random.addAll(other.random);
  }

  Taken taken() {
    return new Taken(List.copyOf(slowest.values()), List.copyOf(random));
  }

  private void keepIfSlowest(Sample sample) {
    slowest.merge(
        sample.steps().getFirst().utcMicros() / MOMENT_MICROS,
        sample,
        BinaryOperator.maxBy(Comparator.comparingLong(Sample::addedMicros)));
  }
}
