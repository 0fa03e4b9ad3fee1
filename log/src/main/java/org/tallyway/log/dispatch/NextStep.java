package org.tallyway.log.dispatch;

import org.tallyway.client.payout.Priority;
import org.tallyway.log.link.Delivered;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * What is done next for an open payout, and after what pause. It follows from the arguments alone.
 * No step begins after the payout's deadline, and a payout that ends unfinished is in the book.
 */
record NextStep(Action action, long pauseMillis) {
  enum Action {
    SEND,
    /** Ask whether its {@code ref} still lets it go, and send it if so. */
    JUDGE,
    /** Ask whether a gateway or its bank is still at work on it. */
    ASK,
    END
  }

  /**
   * What the rules need to know of a payout.
   *
   * @param follows whether it names another, so that each presentation needs a new verdict
   * @param tries how often it has been sent since it was opened
   */
  record Case(Source source, Priority priority, boolean follows, int tries) {}

  static final NextStep SEND = new NextStep(Action.SEND, 0);
  static final NextStep ASK = new NextStep(Action.ASK, 0);
  static final NextStep END = new NextStep(Action.END, 0);

  /** A window is filled for a second, and is then sealed and audited (journal/plain-payouts.md). */
  private static final long AUDIT_MILLIS = 1500;

  private static final long BETWEEN_VERDICTS_MILLIS = 250;
  private static final long BETWEEN_QUESTIONS_MILLIS = 200;
  private static final long BETWEEN_BULK_QUESTIONS_MILLIS = 1000;
  private static final long IN_DOUBT_MILLIS = 50;
  private static final long MOST_BACK_OFF_MILLIS = 200;
  private static final long MOST_PAUSE_MILLIS = 2000;

  /**
   * For one that has just got its slot. A gateway would turn a hold or claw-back away before its
   * window is vouched for. One that names another has a verdict, which must not grow old.
   */
  static NextStep first(Decision decision) {
    return decision.kind().paysWorker() || decision.follows()
        ? SEND
        : new NextStep(Action.SEND, AUDIT_MILLIS);
  }

  /** For one that another node or an earlier try may have sent, given the ledger's word. */
  static NextStep first(Case payout, PaymentOutcome heard) {
    boolean cashOut = payout.priority == Priority.INSTANT;
    return switch (heard) {
      // That word may rest on a gateway that is lost, and only a question has its bank asked.
      case AT_BANK -> cashOut ? ASK : askAgain(payout);
      // Few questions about a file are out at once, so its look-ups delay no cash-out's.
      case IN_DOUBT -> cashOut ? SEND : ASK;
      default -> SEND;
    };
  }

  /** Given what the payment side says of one that was last at its bank. */
  static NextStep afterQuestion(Case payout, PaymentOutcome heard) {
    return switch (heard) {
      // A payment side that is too busy to answer would gain nothing from more presentations.
      case AT_BANK, UNKNOWN -> askAgain(payout);
      case NOT_SENT, IN_DOUBT -> payout.follows ? new NextStep(Action.JUDGE, 0) : SEND;
      case PAID, REJECTED, CANCELLED, RETURNED, RECORDED -> END;
    };
  }

  /**
   * Given what came of one presentation.
   *
   * @param askedMillis the pause that its gateway or the link has asked for
   */
  static NextStep afterTry(Case payout, Delivered heard, long askedMillis) {
    if (!isWorthAnotherTry(payout, heard, askedMillis)) {
      return END;
    } else if (payout.follows) {
      return new NextStep(Action.JUDGE, BETWEEN_VERDICTS_MILLIS);
    }
    long earlier = payout.tries - 1L;
    // Refusing costs a gateway too, so a crowd that kept coming back would leave it no time.
    long backOff =
        heard.foundNoRoom()
            ? MOST_BACK_OFF_MILLIS * earlier * earlier
            : Math.min(5 * earlier * earlier, MOST_BACK_OFF_MILLIS);
    long least = heard.outcome() == PaymentOutcome.IN_DOUBT ? IN_DOUBT_MILLIS : askedMillis;
    return new NextStep(Action.SEND, Math.min(Math.max(least, backOff), MOST_PAUSE_MILLIS));
  }

  /** Whether it joins the backlog rather than wait for room at a bank that is backed up. */
  static boolean leavesFullBank(Case payout) {
    return payout.source.isNew() && payout.priority == Priority.BULK;
  }

  private static boolean isWorthAnotherTry(Case payout, Delivered heard, long askedMillis) {
    if (payout.source == Source.DOUBT) {
      return false;
    } else if (heard.isTaken()) {
      return heard.outcome() == PaymentOutcome.IN_DOUBT;
    }
    // What waits for its window or for a gateway would keep the rest of a backlog waiting.
    boolean hasTime = payout.source.isNew();
    return heard
        .delay()
        .map(
            delay ->
                switch (delay) {
                  case BANK_DOWN -> false;
                  case OVERLOADED -> !leavesFullBank(payout);
                  case AWAITING_AUDIT -> hasTime;
                  case STALE_STATUS, SUSPENDED, LEDGER_UNREACHABLE -> true;
                })
        .orElse(hasTime || askedMillis <= MOST_BACK_OFF_MILLIS);
  }

  private static NextStep askAgain(Case payout) {
    return new NextStep(
        Action.ASK,
        payout.priority == Priority.INSTANT
            ? BETWEEN_QUESTIONS_MILLIS
            : BETWEEN_BULK_QUESTIONS_MILLIS);
  }
}
