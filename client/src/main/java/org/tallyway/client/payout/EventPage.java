package org.tallyway.client.payout;

import java.util.List;
import org.tallyway.runtime.json.JsonValue;

/**
 * Part of the feed of outcomes.
 *
 * @param next the cursor to keep once these events are dealt with. It never expires.
 * @param lanes how many the log has now, or 0 if it did not say. One who reads the feed lane by
 *     lane must begin to read a new one.
 */
public record EventPage(List<PayoutEvent> events, String next, int lanes) {
  /** In place of a cursor: gives no events, and the cursor of the feed's present end. */
  public static final String NOW = "now";

  public EventPage(List<PayoutEvent> events, String next) {
    this(events, next, 0);
  }

  public static EventPage read(JsonValue json) {
    return new EventPage(
        json.list("events", PayoutEvent::read),
        json.text("next"),
        json.has("lanes") ? json.count("lanes") : 0);
  }
}
