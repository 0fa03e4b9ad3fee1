package org.tallyway.runtime;

/**
 * What {@code GET /health} reports.
 *
 * @param ready whether the node can do its job now
 * @param leader whether it leads its group
 * @param detail why it is not ready, for a person; or empty
 */
public record Health(boolean ready, boolean leader, String detail) {
  public Health(boolean ready, boolean leader) {
    this(ready, leader, "");
  }
}
