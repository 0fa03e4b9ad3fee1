package org.tallyway.simulator;

/** What a run is checked against: the promises in order, then two things that they assume. */
public enum Promise {
  WINDOW_FIRST,
  SEALED_IN_TIME,
  DEMANDS_MET,
  PAID_ONCE,
  BOARD_DURABLE,
  WHOLE_HISTORY,
  AUDITED_BEFORE_TAKING,
  NO_HONEST_SLASH,
  /** If a watch excludes a window of the standing bond, that bond goes. */
  CHEAT_PAYS,
  /** The log finishes each payout that it acknowledged, or lists it, and pays nothing unasked. */
  PAYOUTS_FINISH,
  /** An engine that pays anew only when the manual invites it pays no worker twice. */
  WAGE_PAID_ONCE,
  /** Nothing passes a limit without a person, and a batch leaves only as it was approved. */
  BRAKES_HOLD,
  /** Under a freeze, a bank is paid only what its answer named as already granted. */
  FREEZE_HOLDS,
  /** No node takes a token once it is revoked, or calls a valid one unknown. */
  TOKENS_HOLD,
  /** Despite a liar, honest board nodes sign one history, and never go back in it. */
  ONE_HISTORY,
  /** Despite a liar, signed board time never gains more than 2 s on real time. */
  HONEST_TIME,
  /** A liar that leads badly is replaced, and a liar cannot unseat an honest leader. */
  REPLACED_IN_TIME,
  /** Despite a liar, what is sent to the board gets there. */
  UNCENSORED,
  /** Two nodes never both count for one seat, and a new one counts only for later blocks. */
  ONE_NODE_A_SEAT,
  /** Once the faults stop, all that was asked for is done. */
  PROGRESS,
  /** No node halts, throws or logs an error. */
  NO_HALT
}
