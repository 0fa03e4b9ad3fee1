package org.tallyway.runtime;

import java.util.List;

/**
 * What {@code GET /health} reports.
 *
 * @param ready whether the node can do its job now
 * @param leader whether it leads its group
 * @param detail why it is not ready, or what it still waits for, for a person; or empty
 * @param concerns what needs a person's attention whether or not the node is ready. Each is a
 *     sentence that says what to do, and nodes that share a concern word it alike.
 */
public record Health(boolean ready, boolean leader, String detail, List<String> concerns) {
  public Health(boolean ready, boolean leader, String detail) {
    this(ready, leader, detail, List.of());
  }

  public Health(boolean ready, boolean leader) {
    this(ready, leader, "");
  }
}
