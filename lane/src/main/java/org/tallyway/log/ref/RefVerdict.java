package org.tallyway.log.ref;

import org.tallyway.client.log.DecisionResult.Refusal;

/** What is to become of a decision that names another. Each detail is for the engine. */
public sealed interface RefVerdict {
  /** It may go now. This is not kept, since money can still come back. */
  record Go() implements RefVerdict {}

  /** Ask again later. */
  record Wait(String detail, Cause cause) implements RefVerdict {
    /** Only a person can end this wait. */
    public static final RefVerdict BESIDE_LOSS =
        new Wait(
            "The log cannot judge it, since an entry that bears on it is lost. Send it as a payout, which a person can then resume.",
            Cause.LOST);

    /** The index could not tell such a payment from an earlier tip. */
    public static final RefVerdict RETURN_UNDATED =
        new Wait(
            "Money has just come back of the payout that ref names, and the log has yet to date that.",
            Cause.EARLY);

    /** A bank can keep this so for days. The amounts are known, so a part can be reserved. */
    public static final RefVerdict OUTCOME_UNHEARD =
        new Wait(
            "No gateway could say what became of the decision that ref names. See `tallyway status`.",
            Cause.UNHEARD);
  }

  /** Why a decision waits for the one that it names. */
  enum Cause {
    NOT_EXECUTED,
    /** A gateway has the named decision, and may just have executed it. */
    UNDER_WAY,
    /** Its lane or the ledger did not say what became of it. */
    UNHEARD,
    /** What it needs is reserved for an id that may never be logged. */
    CONTESTED,
    /** It answers something that has happened, and that the log has yet to record. */
    EARLY,
    /** Nothing that the log knows stands in its way, but an entry that was written off may. */
    LOST
  }

  /** Whether nothing that the log knows stands in its way. */
  default boolean isUnopposed() {
    return this instanceof Go || equals(Wait.BESIDE_LOSS);
  }

  /** This and a later finding together. A person's word may end a loss's wait, and no other. */
  default RefVerdict and(RefVerdict later) {
    return later instanceof Go || (later.equals(Wait.BESIDE_LOSS) && !isUnopposed()) ? this : later;
  }

  /** Whether asking again may show that it must not go, though nothing else happens meanwhile. */
  default boolean isUndecided() {
    return this instanceof Wait wait
        && (wait.cause() == Cause.UNHEARD || wait.cause() == Cause.CONTESTED);
  }

  /** Whether a silence may have left a payout with neither its part nor a turn. */
  default boolean mayLackItsPlace() {
    return this instanceof Wait wait
        && wait.cause() == Cause.UNHEARD
        && !equals(Wait.OUTCOME_UNHEARD);
  }

  /**
   * It is refused. If it is logged already, one that is tied to its ref is cancelled, and any other
   * goes to a person. This rests on replicated facts alone.
   *
   * @param mayChange whether that fact is an outcome, which an undo or a bank can overturn
   */
  record Never(Refusal reason, String detail, boolean mayChange) implements RefVerdict {
    public Never(String detail) {
      this(Refusal.INVALID, detail, false);
    }
  }
}
