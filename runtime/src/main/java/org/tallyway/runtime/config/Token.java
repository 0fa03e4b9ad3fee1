package org.tallyway.runtime.config;

import java.util.Locale;

/** What a bearer token opens. */
public enum Token {
  /** The engine's API on the log. */
  LOG,
  /** The payments API on the gateways. */
  GATEWAY,
  /** The sandbox bank and the crooked log's faults. */
  SANDBOX,
  /** The calls between the operator's index and its log nodes. */
  INDEX,
  /** Fetching a file bank's files from the gateways, and nothing else. */
  FETCH,
  /** Repairs and other commands that a party gives to its own nodes: see {@link AdminTokens}. */
  ADMIN;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
