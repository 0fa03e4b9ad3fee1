package org.tallyway.gateway.bank;

/**
 * How much one adapter may have at its bank.
 *
 * @param requests how many lists of transfers may be unanswered at once
 * @param transfersInRequest the length of the longest list
 */
public record Capacity(int requests, int transfersInRequest) {
  public static final int LONGEST_LIST = 1000;

  /** For an adapter that does not say. */
  public static final Capacity MODEST = new Capacity(4, LONGEST_LIST);

  public Capacity {
    if (requests < 1 || transfersInRequest < 1 || transfersInRequest > LONGEST_LIST) {
      throw new IllegalArgumentException("a bank must take some transfers, and 1,000 at most");
    }
  }
}
