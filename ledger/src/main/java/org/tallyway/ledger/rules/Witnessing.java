package org.tallyway.ledger.rules;

/** What has been seen outside the shard. Asking hurries what has not. */
@FunctionalInterface
public interface Witnessing {
  /** Whether no rollback could take the entry with this index away unnoticed. */
  boolean covers(long index);

  /** The same, and that a watch could give back the orders up to it. */
  default boolean coversOrders(long index) {
    return covers(index);
  }

  /** The same, and that a rollback would know whether it had lost a return up to it. */
  default boolean coversReturns(long index) {
    return covers(index);
  }
}
