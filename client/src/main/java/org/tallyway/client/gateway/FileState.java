package org.tallyway.client.gateway;

/** Whether a transfer that is still open has left in a bank's file, by the ledger's word. */
public enum FileState {
  FETCHED,
  /** Also of a payment that has ended, or whose bank takes no files. */
  NOT_FETCHED,
  UNKNOWN
}
