package org.tallyway.client.records;

/** A list of sums that the platform has yet to settle. The order is part of the index's format. */
public enum OpenList {
  /** Wages that were rejected or came back. */
  OWED("/v1/owed"),
  /** Payouts that were cancelled and never paid again, which the platform may or may not owe. */
  CANCELLED("/v1/owed?cancelled=1"),
  HOLDS("/v1/holds");

  private final String path;

  OpenList(String path) {
    this.path = path;
  }

  public String path() {
    return path;
  }
}
