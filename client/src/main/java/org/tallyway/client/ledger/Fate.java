package org.tallyway.client.ledger;

/** How a spent receipt ended. It never changes. */
public enum Fate {
  EXECUTED,
  REJECTED,
  CANCELLED
}
