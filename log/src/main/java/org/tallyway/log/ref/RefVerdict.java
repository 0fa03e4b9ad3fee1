package org.tallyway.log.ref;

/** What is to become of a decision that has a {@code ref}. Each detail is for the engine. */
public sealed interface RefVerdict {
  /** It may go now. This is not kept, since money can still come back. */
  record Go() implements RefVerdict {}

  /**
   * Ask again later.
   *
   * @param underWay whether a gateway has the named decision, and may just have executed it
   */
  record Wait(String detail, boolean underWay) implements RefVerdict {}

  /**
   * It is refused, or cancelled if it is logged. This rests on replicated facts alone.
   *
   * @param mayChange whether that fact is an outcome, which an undo or a bank can overturn
   */
  record Never(String detail, boolean mayChange) implements RefVerdict {
    public Never(String detail) {
      this(detail, false);
    }
  }
}
