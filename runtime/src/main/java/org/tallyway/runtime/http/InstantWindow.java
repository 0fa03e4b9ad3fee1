package org.tallyway.runtime.http;

import java.time.Duration;

/**
 * How much a server takes in of the instant requests that {@linkplain Exchange#pushBack push back}.
 * Any thread may use it.
 */
public interface InstantWindow {
  /**
   * What a window has learned.
   *
   * @param path the part of a request's stay that no limit can shorten, or zero if that is short
   */
  record Size(long bytes, Duration path) {}

  /** Says how far away this node's quorum is, since requests then rightly stay longer. */
  void noteDistance(Duration roundTrip);

  Size size();

  /** Goes on from where another node's window was, as this one takes over its callers. */
  void inherit(Size size, long now);
}
