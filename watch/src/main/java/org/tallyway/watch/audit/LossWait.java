package org.tallyway.watch.audit;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.tallyway.archive.Notes;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Times the wait for lost entries while a new bond's windows go unaudited. A restart begins it
 * anew, since someone may be restoring them. But a watch that restarts again and again would then
 * wait for ever, so all its waits at one saved point are added up too.
 */
final class LossWait {
  private static final int DEADLINES_IN_ONE_RUN = 2;
  private static final int DEADLINES_IN_ALL = 4;

  /** Between the notes of {@link WaitingSuspects} and those of {@link ClaimedGaps}. */
  private static final long NUMBER = 1L << 61;

  private record Waited(long savedWindows, long ms) implements Wire {
    static Waited decode(Decoder in) {
      return new Waited(in.number(), in.number());
    }

    @Override
    public void encode(Encoder out) {
      out.number(savedWindows).number(ms);
    }
  }

  private final Notes notes;
  private final long deadlineMs;
  private final Waited inEarlierRuns;
  private Waited inAll;
  private OptionalLong lastMs = OptionalLong.empty();
  private long unbrokenMs;

  LossWait(Notes notes, Timing timing) {
    this.notes = notes;
    deadlineMs = timing.demandMs();
    inEarlierRuns =
        notes.get(NUMBER).map(note -> Decoder.parse(note, Waited::decode)).orElse(new Waited(0, 0));
    inAll = inEarlierRuns;
  }

  /** Notes that the mirror, which has saved so many windows, waits. Says whether that is enough. */
  boolean isOver(long savedWindows, long nowNanos) {
    long nowMs = TimeUnit.NANOSECONDS.toMillis(nowNanos);
    long moreMs = nowMs - lastMs.orElse(nowMs);
    lastMs = OptionalLong.of(nowMs);
    unbrokenMs += moreMs;
    inAll = new Waited(savedWindows, msAt(savedWindows, inAll) + moreMs);
    notes.put(NUMBER, inAll.toBytes());
    return unbrokenMs > DEADLINES_IN_ONE_RUN * deadlineMs
        || msAt(savedWindows, inEarlierRuns) > DEADLINES_IN_ALL * deadlineMs;
  }

  /**
   * How long the log's silence is waited out once entries are given up. That is longer than its
   * restart takes, unless this watch's own restarts have cut too many waits short.
   */
  Duration silence(long savedWindows) {
    return msAt(savedWindows, inEarlierRuns) > DEADLINES_IN_ALL * deadlineMs
        ? Duration.ZERO
        : Duration.ofMillis(DEADLINES_IN_ONE_RUN * deadlineMs);
  }

  /** Notes that it does not wait now. */
  void end() {
    lastMs = OptionalLong.empty();
    unbrokenMs = 0;
  }

  private static long msAt(long savedWindows, Waited waited) {
    return waited.savedWindows() == savedWindows ? waited.ms() : 0;
  }
}
