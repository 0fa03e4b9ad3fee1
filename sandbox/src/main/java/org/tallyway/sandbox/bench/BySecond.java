package org.tallyway.sandbox.bench;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongBinaryOperator;
import java.util.stream.LongStream;

/** One figure for each second of a run, up to the last that has any. */
final class BySecond {
  private final LongBinaryOperator joining;
  private long[] figures = new long[0];

  BySecond(LongBinaryOperator joining) {
    this.joining = joining;
  }

  void note(long sinceStartNanos, long value) {
    join((int) TimeUnit.NANOSECONDS.toSeconds(sinceStartNanos), value);
  }

  void add(BySecond other) {
    for (int second = other.figures.length - 1; second >= 0; second--) {
      join(second, other.figures[second]);
    }
  }

  LongStream stream() {
    return Arrays.stream(figures);
  }

  private void join(int second, long value) {
    if (second >= figures.length) {
      figures = Arrays.copyOf(figures, second + 1);
    }
    figures[second] = joining.applyAsLong(figures[second], value);
  }
}
