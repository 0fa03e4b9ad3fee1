package org.tallyway.spend;

/**
 * What a gateway does with each answer of the ledger and the bank. It keeps no state and allocates
 * nothing. How long a gateway waits between these steps is no part of it.
 *
 * <p>A transfer leaves only on {@link Step#SEND}, once for each grant, or on {@link Step#RESEND},
 * under a key that the bank acts on once. A claim is released only on proof that its attempt can
 * never be executed: the word of the rail that it went by, or the knowledge of the one gateway that
 * was granted it that it never sent it.
 */
public final class PayerRule {
  /** What to do next with an attempt. */
  public enum Step {
    /** Hand it to the bank, once, if {@link #isFresh} still holds when its turn comes. */
    SEND,
    /** Release it. It is this gateway's alone, and has not been sent and never will be. */
    GIVE_BACK,
    /** Ask the bank about it, with a fence if the bank has them. */
    FENCE,
    /** Have the ledger share it, and only then send it again, if the {@link KeyRule} allows. */
    RESEND,
    /** Record the {@linkplain BankWord#ending ending} that the bank's word proves. */
    SETTLE,
    /** Send nothing and free nothing. */
    LEAVE
  }

  private static final long GRANT_LIFE_NANOS = Deadlines.STANDARD.grantLife().toNanos();
  private static final long LEAVING_NANOS = Deadlines.STANDARD.leaving().toNanos();

  private PayerRule() {}

  public static Step afterClaim(SlotState reply) {
    return reply instanceof SlotState.Granted ? Step.SEND : Step.LEAVE;
  }

  /**
   * No answer is no grant.
   *
   * @param mayStand false if no replica took the claim
   */
  public static Step afterUnansweredClaim(boolean mayStand) {
    return mayStand ? Step.GIVE_BACK : Step.LEAVE;
  }

  /**
   * Whether a grant may still be handed to the bank's adapter. If this gateway was paused, its
   * attempt may be in a person's hands by now. A stale one counts as {@link BankWord#NEVER}.
   *
   * @param sinceClaimNanos since before its claim left for the ledger
   */
  public static boolean isFresh(long sinceClaimNanos) {
    return sinceClaimNanos <= GRANT_LIFE_NANOS;
  }

  /**
   * Whether an adapter that has had a transfer for this long may still write it to its connection.
   */
  public static boolean mayLeave(long sinceHandOverNanos) {
    return sinceHandOverNanos < LEAVING_NANOS;
  }

  /** A transfer whose answer is lost is asked about, and never simply sent again. */
  public static Step afterSending(BankWord word) {
    return word == BankWord.NOTHING ? Step.FENCE : afterLastWord(word);
  }

  /**
   * @param held an attempt that the ledger says is held, whoever made it
   * @param payable whether the receipt could be claimed now, were it free
   */
  public static Step afterEnquiry(BankWord word, OpenClaim held, boolean payable) {
    return word == BankWord.ABSENT && held.isOverdue() && payable && !held.predatesRails()
        ? Step.RESEND
        : afterLastWord(word);
  }

  /** After a fence or a resend, and after any enquiry by a gateway that has no receipt to pay. */
  public static Step afterLastWord(BankWord word) {
    return word.ending() == null ? Step.LEAVE : Step.SETTLE;
  }

  /**
   * Whether this rail's fence shows that a held attempt was never executed. If the attempt may be
   * another rail's, it only shows that this one does not have it, and a person must rule.
   */
  public static boolean believesFence(OpenClaim held) {
    return !held.predatesRails();
  }

  /**
   * Another rail's attempt may have been paid whatever this rail says, so only "executed" counts.
   */
  public static boolean believes(BankWord word, boolean ownRail) {
    return ownRail || word == BankWord.EXECUTED;
  }
}
