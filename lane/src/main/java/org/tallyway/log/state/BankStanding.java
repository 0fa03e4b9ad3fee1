package org.tallyway.log.state;

/** Where a bank stands, as far as one node's files and amendments show. */
public enum BankStanding {
  OPEN,
  /** This node has the bank's key or its amendment, and waits for the other. */
  AWAITED,
  RETIRED
}
