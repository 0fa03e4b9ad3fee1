package org.tallyway.runtime.http;

import java.time.Duration;

/** Where a request stands. Each limit is for the whole phase, so trickling does not extend it. */
enum Phase {
  NEW(Duration.ofSeconds(20)),
  READING(Duration.ofSeconds(30)),
  HANDLING(Duration.ofMinutes(5)),
  WRITING(Duration.ofSeconds(60)),
  /** Its stream was reset, and its bytes are held until the reset has left. */
  BROKEN_OFF(Duration.ofSeconds(1)),
  IDLE(Duration.ofSeconds(75));

  private final long limitSeconds;

  Phase(Duration limit) {
    limitSeconds = limit.toSeconds();
  }

  /** Counts the seconds spent in one phase after another. */
  static class Clock {
    private Phase phase = NEW;
    private int seconds;

    public final void enter(Phase next) {
      phase = next;
      seconds = 0;
    }

    final Phase phase() {
      return phase;
    }

    final int seconds() {
      return seconds;
    }

    /** Counts a second, and says whether that was one too many. */
    final boolean runsOut() {
      return ++seconds > phase.limitSeconds;
    }
  }
}
