package org.tallyway.gateway.pay;

import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.ledgerapi.Rival;
import org.tallyway.runtime.Loop;
import org.tallyway.spend.OpenClaim;

/**
 * How a payment waits while another attempt holds its claim and is still being worked on. It only
 * saves fences and enquiries: ending any of these waits early would be safe. Used on one loop.
 */
final class RivalWaits {
  /** How often to wait for a rival on a rail that is not expected to answer soon. */
  private static final int BRIEF_WAITS = 4;

  private static final Duration RIVAL_PAUSE = Duration.ofMillis(10);
  private static final Duration BANK_PAUSE = Duration.ofMillis(150);
  private static final int LONGEST_BANK_PAUSES = 5;
  private static final int LONGEST_RIVAL_PAUSES = 15;

  /** A look-up by key takes a request of its own. */
  private static final int LEAST_PAUSES_WITH_KEYS = 3;

  /** An engine may repeat all that is at the banks. A loop asks about 4,000 a second. */
  private static final int RIVALS_ASKED_IN_PAUSE = 40;

  private static final int CROWDED_RIVAL_PAUSES = 300;

  /** Takes the bank's last word on an attempt that was waited for. */
  interface Conclusion {
    void conclude(Payment payment, long attempt, BankAnswer answer);
  }

  private final Loop loop;
  private final RivalWatch watch;
  private final BiConsumer<Payment, Rival> afterWaiting;
  private final Conclusion conclusion;
  private int awaitingRivals;

  RivalWaits(
      Loop loop, RivalWatch watch, BiConsumer<Payment, Rival> afterWaiting, Conclusion conclusion) {
    this.loop = loop;
    this.watch = watch;
    this.afterWaiting = afterWaiting;
    this.conclusion = conclusion;
  }

  /**
   * Waits without asking the bank if the rival is slow and its gateway alive, and says if it does.
   */
  boolean beforeAsking(Payment payment, OpenClaim rival, BankDesk bank) {
    if (payment.forLog
        && rival.attention() == OpenClaim.Attention.ATTENDED
        && hasPatience(payment)) {
      // The log presents whole frames again, and nearly all of their rivals end by themselves.
      watch.add(payment, Rival.ATTENDED, news -> afterWaiting.accept(payment, news));
      return true;
    }
    boolean waits =
        payment.waits >= BRIEF_WAITS
            && !forResending(payment, rival, bank).isUnattended()
            && mayWait(payment, bank);
    if (waits) {
      awaitRival(payment, rival, bank);
    }
    return waits;
  }

  /** Waits if the bank's answer leaves the rival under way, and says if it does. */
  boolean afterAsking(Payment payment, OpenClaim rival, BankDesk bank, BankAnswer answer) {
    if (!isUnderWay(payment, rival, answer, bank) || !mayWait(payment, bank)) {
      return false;
    }
    if (answer == BankAnswer.PENDING
        && (bank.canFence() ? seemsJustLost(rival) : isAwaitedPayout(payment, bank))) {
      awaitBank(payment, rival, bank);
    } else {
      awaitRival(payment, rival, bank);
    }
    return true;
  }

  /**
   * Waits if the bank is busy with another copy of what was sent again, and says if it does. The
   * log would otherwise take it to each gateway in turn, and each would send one more.
   */
  boolean afterResending(Payment payment, OpenClaim held, BankDesk bank, BankAnswer answer) {
    boolean waits = answer == BankAnswer.NOT_SEEN && payment.forLog && hasPatience(payment);
    if (waits) {
      askLater(payment, held, bank, word -> heardOfKeyInUse(payment, held, bank, word));
    }
    return waits;
  }

  private void heardOfKeyInUse(Payment payment, OpenClaim held, BankDesk bank, BankAnswer answer) {
    if (answer == BankAnswer.NOT_SEEN
        && bank.isDue(new Attempt(payment.reference, held.attempt()), true)) {
      afterWaiting.accept(payment, Rival.OTHER);
    } else if (!afterResending(payment, held, bank, answer)
        && !afterLostAnswer(payment, held, bank, answer)) {
      conclusion.conclude(payment, held.attempt(), answer);
    }
  }

  /** Waits if a bank with keys is at work on a cash-out whose answer will not come here. */
  boolean afterLostAnswer(Payment payment, OpenClaim held, BankDesk bank, BankAnswer answer) {
    boolean waits =
        answer == BankAnswer.PENDING
            && bank.hasKeys()
            && isAwaitedPayout(payment, bank)
            && hasPatience(payment);
    if (waits) {
      awaitBank(payment, held, bank);
    }
    return waits;
  }

  private static boolean hasPatience(Payment payment) {
    return payment.waited.compareTo(Bank.PATIENCE) < 0;
  }

  static boolean isTimeToFence(OpenClaim rival, BankDesk bank) {
    return bank.answersLater() ? rival.isOverdue() : rival.isUnattended();
  }

  private static boolean isUnderWay(
      Payment payment, OpenClaim rival, BankAnswer answer, BankDesk bank) {
    return switch (answer) {
      case NOT_SEEN -> !rival.isOverdue();
      case PENDING ->
          answersSoon(payment, bank)
              && (!rival.isOverdue() || rival.ageMillis() < Bank.PATIENCE.toMillis());
      default -> false;
    };
  }

  /** An overdue claim is left to the sweep, which asks more sparingly. */
  private static boolean seemsJustLost(OpenClaim rival) {
    return rival.attention() != OpenClaim.Attention.ATTENDED && !rival.isOverdue();
  }

  private static boolean mayWait(Payment payment, BankDesk bank) {
    return answersSoon(payment, bank) ? hasPatience(payment) : payment.waits < BRIEF_WAITS;
  }

  /**
   * A provider with keys may settle hours later. But the ledger is told of each transfer that it
   * answers so, and no payment waits for one of those.
   */
  private static boolean answersSoon(Payment payment, BankDesk bank) {
    return !bank.answersLater() || isAwaitedPayout(payment, bank);
  }

  private static boolean isAwaitedPayout(Payment payment, BankDesk bank) {
    return payment.forLog && payment.priority == Priority.INSTANT && !bank.holdsClaimsLong();
  }

  /**
   * The rival as the rule for sending it again should see it. The key makes that safe at any time,
   * so a cash-out waits only until the rival has missed two heartbeats.
   */
  static OpenClaim forResending(Payment payment, OpenClaim rival, BankDesk bank) {
    return isAwaitedPayout(payment, bank)
            && bank.hasKeys()
            && rival.attention() != OpenClaim.Attention.ATTENDED
        ? rival.overdue()
        : rival;
  }

  private void awaitRival(Payment payment, OpenClaim rival, BankDesk bank) {
    Rival seen = Rival.of(rival);
    if (seen != Rival.OTHER
        && answersSoon(payment, bank)
        && (payment.forLog || payment.waits >= BRIEF_WAITS)) {
      payment.waits++;
      watch.add(payment, seen, news -> afterWaiting.accept(payment, news));
      return;
    }
    int steps = Math.min(++payment.waits, LONGEST_RIVAL_PAUSES);
    int forCrowd = Math.min(++awaitingRivals / RIVALS_ASKED_IN_PAUSE, CROWDED_RIVAL_PAUSES);
    Duration pause = RIVAL_PAUSE.multipliedBy(Math.max(steps, forCrowd));
    payment.waited = payment.waited.plus(pause);
    loop.schedule(
        pause,
        () -> {
          awaitingRivals--;
          afterWaiting.accept(payment, Rival.OTHER);
        });
  }

  /** A lost gateway's transfer is with the bank, so the ledger will learn nothing of it first. */
  private void awaitBank(Payment payment, OpenClaim rival, BankDesk bank) {
    askLater(
        payment,
        rival,
        bank,
        answer -> {
          if (answer == BankAnswer.PENDING && mayWait(payment, bank)) {
            awaitBank(payment, rival, bank);
          } else {
            conclusion.conclude(payment, rival.attempt(), answer);
          }
        });
  }

  private void askLater(
      Payment payment, OpenClaim rival, BankDesk bank, Consumer<BankAnswer> heard) {
    long beats =
        bank.hasKeys()
            ? Math.max(LEAST_PAUSES_WITH_KEYS, payment.waited.toSeconds() / 2)
            : Math.min(1 + payment.waited.toSeconds() / 2, LONGEST_BANK_PAUSES);
    payment.waited = payment.waited.plus(BANK_PAUSE.multipliedBy(beats));
    // On a common beat, so that one request asks about all that wait.
    long beat = BANK_PAUSE.toNanos();
    Duration pause = Duration.ofNanos(beats * beat - Math.floorMod(loop.nanoTime(), beat));
    loop.schedule(pause, () -> bank.enquireAbout(rival, payment.reference, false, heard));
  }
}
