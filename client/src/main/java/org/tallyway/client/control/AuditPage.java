package org.tallyway.client.control;

import java.util.List;
import org.tallyway.runtime.json.JsonValue;

/**
 * Part of the feed of what callers have ordered.
 *
 * @param complete false if a lane or shard gave no answer, whose events then come in a later page.
 *     Also false if it {@link #followsRollback} or {@link #lacksDetails}.
 */
public record AuditPage(List<Event> events, String next, boolean complete) {
  public static final String PATH = "/v1/audit-events";
  public static final String KEY_MISSING = "key_missing";

  /** The field by which a shard's resumption says that the rollback lost none of its acts. */
  public static final String ALL_ORDERS_KEPT = "all_orders_kept";

  /** {@code fields} is the whole event, with what it acted on. */
  public record Event(String caller, String action, long atMs, String reason, JsonValue fields) {}

  /** Whether it has the resumption of a shard that may have lost its last events before that. */
  public boolean followsRollback() {
    return events.stream().map(Event::fields).anyMatch(AuditPage::followsALoss);
  }

  /** The same for one event. */
  public static boolean followsALoss(JsonValue event) {
    return event.text("action").equals("resume_shard")
        && !(event.has(ALL_ORDERS_KEPT) && event.bool(ALL_ORDERS_KEPT));
  }

  /** Whether the node had no key for an event's reason, and for what it acted on. */
  public boolean lacksDetails() {
    return events.stream().anyMatch(event -> event.fields().has(KEY_MISSING));
  }

  static AuditPage read(JsonValue json) {
    return new AuditPage(
        json.list(
            "events",
            event ->
                new Event(
                    event.text("caller"),
                    event.text("action"),
                    event.number("at_ms"),
                    event.text("reason"),
                    event)),
        json.text("next"),
        json.bool("complete"));
  }
}
