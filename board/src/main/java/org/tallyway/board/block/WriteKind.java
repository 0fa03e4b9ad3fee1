package org.tallyway.board.block;

import java.util.Locale;

/** What a block's items are. A block holds items of one kind. */
public enum WriteKind {
  EMPTY,
  /** Seals and reservations. */
  WINDOWS,
  /** The operator's account orders: bonds and keys. */
  ORDERS,
  EVIDENCE,
  ANSWERS,
  DEMANDS,
  /** The foundings of ledger shards. */
  FOUNDINGS,
  /** Changes to the deployment itself. */
  AMENDMENTS,
  /** How far shards and lanes have come. From the fourth level. */
  MARKS,
  /** Pledges to deliver, complaints and their closings. From the fifth level. */
  COMPLAINTS;

  /** The name used in JSON and metrics. */
  public String code() {
    return name().toLowerCase(Locale.ROOT);
  }
}
