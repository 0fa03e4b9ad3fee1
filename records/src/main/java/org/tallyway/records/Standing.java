package org.tallyway.records;

import org.tallyway.client.records.DatedOutcome;

/** What a decision's outcome means for a sum that is owed or held. */
enum Standing {
  /** It is not logged yet, or it is a plain payment that has not failed yet. */
  UNSEEN,
  UNDER_WAY,
  EXECUTED,
  /** Rejected, or wholly returned. */
  FAILED,
  CANCELLED;

  static Standing of(DatedOutcome state) {
    return switch (state.outcome()) {
      case UNKNOWN -> state.atMs() == 0 ? UNSEEN : UNDER_WAY;
      case NOT_SENT, AT_BANK, IN_DOUBT -> UNDER_WAY;
      case PAID, RECORDED -> EXECUTED;
      case REJECTED, RETURNED -> FAILED;
      case CANCELLED -> CANCELLED;
    };
  }

  /** Whether some of the amount failed to reach the worker, or came back. */
  static boolean hasLostAny(DatedOutcome state) {
    return of(state).isUnpaidForGood() || state.remarks().returnedMinor() > 0;
  }

  boolean isUnpaidForGood() {
    return this == FAILED || this == CANCELLED;
  }
}
