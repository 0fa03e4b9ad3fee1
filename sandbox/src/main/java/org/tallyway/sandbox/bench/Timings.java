package org.tallyway.sandbox.bench;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.tallyway.protocol.decision.Kind;

/** The waits that one driver saw in the timed part of a run, in microseconds. */
final class Timings {
  private static final int SIGNIFICANT_DIGITS = 3;
  private static final long QUICK_BANK_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Map<Kind, Histogram> toBank = new EnumMap<>(Kind.class);
  private final Histogram toReceipt = new Histogram(SIGNIFICANT_DIGITS);
  private final Histogram added = new Histogram(SIGNIFICANT_DIGITS);
  private final BySecond worstPayBySecond = new BySecond(Math::max);
  private final BySecond worstQuickPayBySecond = new BySecond(Math::max);
  private final BySecond refusedBySecond = new BySecond(Long::sum);
  private final WaitCounts addedBySecond = new WaitCounts();
  private final Samples samples = new Samples();
  private long accepted;
  private long shed;
  private long lastPayNanos;

  Timings() {
    for (Kind kind : Kind.values()) {
      toBank.put(kind, new Histogram(SIGNIFICANT_DIGITS));
    }
  }

  void receipted(long waitNanos) {
    toReceipt.recordValue(micros(waitNanos));
  }

  /** A payment that never got through is recorded too, with the time it had waited by then. */
  void waited(Kind kind, long dueSinceStartNanos, long waitNanos, long bankNanos) {
    toBank(kind).recordValue(micros(waitNanos));
    if (kind == Kind.PAY) {
      long addedMicros = micros(Math.max(0, waitNanos - bankNanos));
      added.recordValue(addedMicros);
      addedBySecond.note(dueSinceStartNanos, addedMicros);
      worstPayBySecond.note(dueSinceStartNanos, addedMicros);
      if (bankNanos <= QUICK_BANK_NANOS) {
        worstQuickPayBySecond.note(dueSinceStartNanos, addedMicros);
      }
    }
  }

  void accepted(Kind kind, long sinceStartNanos) {
    accepted++;
    if (kind == Kind.PAY) {
      lastPayNanos = Math.max(lastPayNanos, sinceStartNanos);
    }
  }

  void refused(long dueSinceStartNanos) {
    refusedBySecond.note(dueSinceStartNanos, 1);
  }

  void shed(int payments) {
    shed += payments;
  }

  long shed() {
    return shed;
  }

  void add(Timings other) {
    toBank.forEach((kind, waits) -> waits.add(other.toBank(kind)));
    toReceipt.add(other.toReceipt);
    added.add(other.added);
    worstPayBySecond.add(other.worstPayBySecond);
    worstQuickPayBySecond.add(other.worstQuickPayBySecond);
    refusedBySecond.add(other.refusedBySecond);
    addedBySecond.add(other.addedBySecond);
    samples.add(other.samples);
    shed += other.shed;
    accepted += other.accepted;
    lastPayNanos = Math.max(lastPayNanos, other.lastPayNanos);
  }

  Histogram toBank(Kind kind) {
    return Objects.requireNonNull(toBank.get(kind));
  }

  /** Each {@code pay}'s wait, less its bank's own time. */
  Histogram added() {
    return added;
  }

  Histogram toReceipt() {
    return toReceipt;
  }

  /** The longest added wait of a {@code pay} that was due in each second of the timed part. */
  LongStream worstPayBySecond() {
    return worstPayBySecond.stream();
  }

  /** The same, of those that their banks had for 3 s at most. */
  LongStream worstQuickPayBySecond() {
    return worstQuickPayBySecond.stream();
  }

  Samples samples() {
    return samples;
  }

  WaitCounts addedBySecond() {
    return addedBySecond;
  }

  LongStream refusedBySecond() {
    return refusedBySecond.stream();
  }

  long accepted() {
    return accepted;
  }

  /** When the last {@code pay} was accepted, from the start of the timed part. */
  long lastPayNanos() {
    return lastPayNanos;
  }

  private static long micros(long nanos) {
    return Math.ceilDiv(nanos, 1000);
  }
}
