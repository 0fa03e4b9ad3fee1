package org.tallyway.objects;

import java.time.Duration;

/** The pause between two passes of a scrub. */
public final class ScrubRest {
  public static final Duration LEAST = Duration.ofSeconds(30);
  private static final Duration MOST = Duration.ofHours(6);

  /** The seconds of a pass that earn no more than the least rest. */
  private static final int SHORT_PASS = 60;

  private static final int TIMES_THE_PASS = 20;

  private ScrubRest() {}

  /** Keeps a young node idle most of the time, and hardly slows a pass that takes weeks. */
  public static Duration after(Duration pass) {
    long seconds = (pass.toSeconds() - SHORT_PASS) * TIMES_THE_PASS;
    return Duration.ofSeconds(Math.clamp(seconds, LEAST.toSeconds(), MOST.toSeconds()));
  }
}
