package org.tallyway.sandbox.bench;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.HdrHistogram.Histogram;
import org.tallyway.protocol.decision.Kind;

/** The waits that one driver saw in the timed part of a run, in microseconds. */
final class Timings {
  private static final int SIGNIFICANT_DIGITS = 3;

  private final Map<Kind, Histogram> toBank = new EnumMap<>(Kind.class);
  private final Histogram toReceipt = new Histogram(SIGNIFICANT_DIGITS);
  private long accepted;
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
  void waited(Kind kind, long waitNanos) {
    toBank(kind).recordValue(micros(waitNanos));
  }

  void accepted(Kind kind, long sinceStartNanos) {
    accepted++;
    if (kind == Kind.PAY) {
      lastPayNanos = Math.max(lastPayNanos, sinceStartNanos);
    }
  }

  void add(Timings other) {
    toBank.forEach((kind, waits) -> waits.add(other.toBank(kind)));
    toReceipt.add(other.toReceipt);
    accepted += other.accepted;
    lastPayNanos = Math.max(lastPayNanos, other.lastPayNanos);
  }

  Histogram toBank(Kind kind) {
    return Objects.requireNonNull(toBank.get(kind));
  }

  Histogram toReceipt() {
    return toReceipt;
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
