package org.tallyway.board.serve;

import java.util.Locale;

/**
 * Whose work a request is. Each has its own threads and its own bounds, so none can crowd out
 * another.
 */
public enum Priority {
  /** The log's calls, which arrive over the peer port. */
  OPERATOR,
  /** The ledger's calls about its founding and its marks, which also arrive over the peer port. */
  LEDGER,
  /** Reads of the status and other single records. */
  STATUS,
  /** Reads of lists. */
  PAGES,
  /** A few items from the public, such as one worker's demand. */
  SMALL,
  /** Many items from the public. */
  BULK,
  /** The entries of complaints, coming and going. They take long to check and to sync. */
  PARCELS;

  private static final int SMALL_BYTES = 32 << 10;

  /** For a public request that carries items. */
  public static Priority bySize(int bodyBytes) {
    return bodyBytes <= SMALL_BYTES ? SMALL : BULK;
  }

  public String workerName() {
    return "serve-" + name().toLowerCase(Locale.ROOT);
  }
}
