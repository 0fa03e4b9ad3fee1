package org.tallyway.log.dispatch;

/** Why a payout is open. One that is opened for two reasons has the later of these. */
enum Source {
  /** It is in doubt, and gets one more presentation. */
  DOUBT,
  /** Nobody waits for it, and its {@link BacklogReader} will offer it again. */
  BACKLOG,
  /** Its batch was approved. */
  BATCH,
  /** A caller has asked for it, from this leader or the last. */
  REQUEST;

  /** Whether it would join the backlog if it ended unsent, and is not there already. */
  boolean isNew() {
    return this == BATCH || this == REQUEST;
  }
}
