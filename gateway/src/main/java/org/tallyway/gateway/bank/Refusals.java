package org.tallyway.gateway.bank;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.OwnWait;
import org.tallyway.gateway.bank.Undecided.Interest;
import org.tallyway.gateway.bank.Undecided.Sent;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;

/**
 * Decides what follows when a bank refuses a transfer: it is rejected for good, or it waits, with
 * as few others as the {@link Fault} allows. Only a transfer can show that a fault is mended, so
 * each wait ends by itself. All of a process's loops share one for a bank.
 */
public final class Refusals {
  private static final Duration FIRST_WAIT = Duration.ofSeconds(3);
  private static final Duration LONGEST_WAIT_OF_MANY = Duration.ofSeconds(12);
  private static final Duration LONGEST_WAIT_OF_ONE = Duration.ofSeconds(30);

  /** A refusal with no known code is seldom one that passes. */
  private static final Duration LONGEST_WAIT_UNEXPLAINED = Duration.ofMinutes(5);

  /** With this many payees refused in a row, the account at fault is probably the payer's. */
  public static final int PAYEES_TO_DOUBT = 3;

  /** Each time that so many more are left in doubt by unknown codes, the bank is paused. */
  private static final int PAYEES_TO_PAUSE = 10;

  /** One execution is evidence against no more payees than this. */
  private static final int MOST_REJECTED_IN_A_ROW = 10;

  /**
   * A payment stands out once it has outlasted this many executions, and {@link
   * #ROUNDS_FOR_EACH_OF_A_PAID_ONE} more for each that any paid one outlasted. A fault of the payer
   * that comes and goes would have held those up about as long.
   */
  private static final int ROUNDS_TO_STAND_OUT = 10;

  private static final int ROUNDS_FOR_EACH_OF_A_PAID_ONE = 4;

  private static final int MOST_ATTEMPTS_REMEMBERED = 20_000;

  /** Refusals that are further apart than this do not count as in a row. */
  private static final Duration LIFE_OF_STREAK = Duration.ofHours(1);

  private static final String ALL = "";

  /**
   * Each currency has an account of its own, and a hold or claw-back draws on other money again.
   */
  private record Purse(Kind kind, String currency) {
    /** Of a transfer that another gateway sent. */
    static final Purse UNKNOWN = new Purse(Kind.PAY, "");

    boolean mayBe(Purse other) {
      return equals(other) || equals(UNKNOWN) || other.equals(UNKNOWN);
    }

    static Purse of(Decision decision) {
      return new Purse(decision.kind(), decision.currency());
    }
  }

  /** The payees that were refused since the bank last executed a transfer from one purse. */
  private static final class Streak {
    int payees;
    String lastPayee = "";
    long refusedAt;

    /** Whether a transfer that may be from this purse has been executed since the last refusal. */
    boolean interrupted;

    int rejected;

    /**
     * The refusals that may mean that a fault of the payer, which seemed to have ended, is back.
     */
    final Set<Fault> signsOfRelapse = EnumSet.noneOf(Fault.class);

    /** The most {@link Drawn#rounds} of any payment that was executed in the end. */
    int mostRoundsOfThePaid;

    /** Since when the payer's own account has seemed to be blocked. */
    OptionalLong suspectedSince = OptionalLong.empty();
  }

  private final String bank;
  private final TroubleLog troubles;
  private final BackOffs<String> whole = new BackOffs<>(FIRST_WAIT, LONGEST_WAIT_OF_MANY);
  private final BackOffs<Purse> purses = new BackOffs<>(FIRST_WAIT, LONGEST_WAIT_OF_MANY);
  private final BackOffs<String> payments = new BackOffs<>(FIRST_WAIT, LONGEST_WAIT_OF_ONE);
  private final Map<Purse, Long> leastUnfunded = new HashMap<>();

  /** By reference, the payments that were refused for funds and whose currency is not known. */
  private final BackOffs<String> unfunded = new BackOffs<>(FIRST_WAIT, FIRST_WAIT);

  /** Whether a rejection with no known code has come lately. */
  private final BackOffs<String> undeclared =
      new BackOffs<>(LONGEST_WAIT_UNEXPLAINED, LONGEST_WAIT_UNEXPLAINED);

  private final Undecided undecided = new Undecided();

  /** Several enquiries may find one refusal, which must count once. */
  private final LinkedHashMap<Attempt, BankAnswer> judged = new LinkedHashMap<>();

  /** What each payment has been refused for. One that is missing may have drawn anything. */
  private final LinkedHashMap<String, Drawn> drawn = new LinkedHashMap<>();

  private final Set<String> deniedRights = new TreeSet<>();

  private final Map<Purse, Streak> streaks = new HashMap<>();

  /** When the latest transfer was sent that the bank has executed while some payment waited. */
  private final Map<Purse, Long> lastGoodSending = new HashMap<>();

  /** Keeps an ordinary payment off the lock. */
  private volatile boolean calm = true;

  private volatile String rail = "";
  private OptionalLong railChangedAt = OptionalLong.empty();

  /** Until then, the key may be of an account that knows none of the payees. */
  private volatile boolean hasPaidByRail;

  public Refusals(String bank) {
    this.bank = bank;
    troubles = new TroubleLog(bank);
  }

  /** For an adapter whose {@link Bank#rail} can change. Call it before sending. */
  public void sendsBy(String present, long now) {
    if (!present.equals(rail)) {
      changeRail(present, now);
    }
  }

  private synchronized void changeRail(String present, long now) {
    if (!rail.isEmpty() && !present.equals(rail)) {
      hasPaidByRail = false;
      railChangedAt = OptionalLong.of(now);
    }
    rail = present;
  }

  /**
   * Takes the refusal of a transfer that has just been sent.
   *
   * @param said the reference and the bank's code and words, for the log
   * @return what is known of the attempt, if the refusal is the bank's last word on it
   */
  public synchronized BankAnswer ofTransfer(Decision refused, Fault fault, String said, long now) {
    if (isOfThePayment(fault)) {
      payments.forget(refused.id());
      return ofThePayment(fault);
    }
    if (fault == Fault.UNDECLARED) {
      return doubt(refused.id(), refused.account(), Purse.of(refused), said, now);
    }
    if (isThePayees(refused.id(), Purse.of(refused), fault, now)
        && admitsRejection(refused.id(), Purse.of(refused), fault, now)) {
      payments.forget(refused.id());
      return BankAnswer.REJECTED;
    }
    calm = false;
    troubles.note("refused a transfer (" + said + "), which waits", now);
    if (fault == Fault.FUNDS) {
      waitForFunds(refused, now);
    } else {
      waitForRepair(refused.id(), refused.account(), Purse.of(refused), fault, now);
    }
    return BankAnswer.NOT_EXECUTED;
  }

  /**
   * Notes a transfer whose outcome an enquiry will have to find. It may yet be refused, so it does
   * not show that the payer is in order.
   *
   * @param pending whether the bank has it, which is enough to end a pause
   */
  public synchronized void sent(Transfer transfer, boolean pending, long now) {
    Decision decision = transfer.decision();
    var sent = new Sent(transfer.attempt(), decision, now, payments.failingSince(decision.id()));
    boolean again = undecided.add(sent) || sent.refusedSince().isPresent();
    if (pending) {
      endPause(now);
      if (again) {
        undecided.follow(sent, Interest.SENT_AGAIN);
      } else if (!payments.isEmpty(now)
          && (streaks.containsKey(Purse.of(decision)) || !hasPaidByRail)) {
        undecided.follow(sent, Interest.SENT_AFTER_A_REFUSAL);
      }
    }
  }

  /** See {@link Bank#toFollowUp}. */
  public synchronized List<Attempt> toFollowUp(long now) {
    return undecided.takeDue(now);
  }

  /** Takes a refusal that an enquiry has found. The same rule holds as if it had come at once. */
  public synchronized BankAnswer ofAttempt(Attempt attempt, Fault fault, String said, long now) {
    BankAnswer answer = judged.get(attempt);
    if (answer == null) {
      answer =
          undecided
              .remove(attempt)
              .map(sent -> ofOwn(sent, fault, said, now))
              .orElseGet(() -> ofReference(attempt.reference(), fault, said, now));
      judged.put(attempt, answer);
      if (judged.size() > MOST_ATTEMPTS_REMEMBERED) {
        judged.pollFirstEntry();
      }
    }
    return answer;
  }

  private BankAnswer ofOwn(Sent sent, Fault fault, String said, long now) {
    recallRefusalOf(sent, now);
    return ofTransfer(sent.decision(), fault, said, now);
  }

  private void recallRefusalOf(Sent sent, long now) {
    sent.refusedSince().ifPresent(since -> payments.recall(sent.decision().id(), since, now));
  }

  /**
   * Takes an execution that an enquiry has found. One from before a suspicion does not clear it.
   * Nor does another gateway's, which may be of any age and currency.
   */
  public synchronized void executed(Attempt attempt, long now) {
    Sent sent = undecided.remove(attempt).orElse(null);
    if (sent == null) {
      // It was looked up with the present key.
      hasPaidByRail = true;
      Streak ofOthers = streaks.get(Purse.UNKNOWN);
      if (ofOthers != null) {
        ofOthers.interrupted = true;
      }
      return;
    }
    Streak streak = streaks.get(Purse.of(sent.decision()));
    if (streak == null || sent.at() - streak.suspectedSince.orElse(sent.at()) >= 0) {
      recallRefusalOf(sent, now);
      mended(sent.decision(), sent.at(), now);
    }
  }

  /**
   * Another gateway sent it, so its reference must stand for its payee, and nothing for its amount.
   * Whose account is at fault is left for its sender to find.
   */
  private BankAnswer ofReference(String reference, Fault fault, String said, long now) {
    if (isOfThePayment(fault)) {
      payments.forget(reference);
      return ofThePayment(fault);
    }
    if (fault == Fault.UNDECLARED) {
      return doubt(reference, reference, Purse.UNKNOWN, said, now);
    }
    troubles.note("refused a transfer (" + said + "), which waits", now);
    if (fault == Fault.FUNDS) {
      unfunded.failed(reference, now);
    } else {
      calm = false;
      waitForRepair(reference, reference, Purse.UNKNOWN, fault, now);
    }
    return BankAnswer.NOT_EXECUTED;
  }

  /** The code may be the bank's own for a duplicate, so nothing is rejected or sent again. */
  private BankAnswer doubt(String payment, String payee, Purse purse, String said, long now) {
    calm = false;
    troubles.note(
        "rejected a transfer with no known code (" + said + "), which stays in doubt", now);
    undeclared.failed(ALL, now);
    if (countsAnotherPayee(payment, payee, purse, now) && reachesPause(purse)) {
      whole.failed(ALL, now);
    }
    return BankAnswer.DISPUTED;
  }

  private static boolean isOfThePayment(Fault fault) {
    return fault.isThePayees() || fault == Fault.COPY;
  }

  private static BankAnswer ofThePayment(Fault fault) {
    return fault == Fault.COPY ? BankAnswer.DISPUTED : BankAnswer.REJECTED;
  }

  /** The bank has executed a transfer, so the payer was in order at some time since it was sent. */
  public void accepted(Decision decision, long sentAt, long now) {
    if (!calm || !hasPaidByRail) {
      mended(decision, sentAt, now);
    }
  }

  /**
   * Notes whether the bank lets the payer's key do something other than pay. That pauses nothing.
   *
   * @param right completes "The key may not"
   */
  public synchronized void noteRight(String right, boolean denied) {
    if (denied) {
      deniedRights.add(right);
    } else {
      deniedRights.remove(right);
    }
  }

  public boolean pausesAll(long now) {
    return !calm && whole.isWaiting(ALL, now);
  }

  public boolean holdsBack(Decision decision, long now) {
    return pausesAll(now) || ownWaitOf(decision, now).isPresent();
  }

  /** See {@link Bank#ownWaitOf}. */
  public Optional<OwnWait> ownWaitOf(Decision decision, long now) {
    if (calm) {
      return Optional.empty();
    }
    if (isUnfunded(decision, now)) {
      return Optional.of(OwnWait.UNFUNDED);
    }
    return Optional.of(OwnWait.REFUSED).filter(_ -> payments.isWaiting(decision.id(), now));
  }

  /** After a pause one transfer goes at a time, so that few are claimed only to be given back. */
  public Capacity narrow(Capacity usual, long now) {
    return !calm && whole.remembers(ALL, now) ? new Capacity(1, 1) : usual;
  }

  /**
   * See {@link Bank#payerFaults}. The bank's own words may name a payee, so they stay in the log.
   */
  public synchronized List<String> describe(long now) {
    var faults = new ArrayList<String>();
    if (!whole.failing(now).isEmpty()) {
      faults.add(
          "refuses the payer's key or account, so its payments wait. The gateways' logs have its words.");
    } else if (!payments.failing(now).isEmpty()) {
      faults.add(
          "has refused transfers and named no fault of theirs, so they wait. The gateways' logs have each one's reference and the bank's words. Mend the cause, or cancel them.");
    }
    if (!undeclared.failing(now).isEmpty()) {
      faults.add(
          "has rejected transfers with no code that is known here, so they are in doubt. The gateways' logs have its codes. List those that are about the payee in the option payee_codes, and settle the other doubts.");
    }
    if (purses.failing(now).isEmpty() && !unfunded.failing(now).isEmpty()) {
      faults.add(
          "says that the funding account is short, so the payments that it cannot cover wait. Put money in.");
    }
    purses.failing(now).stream()
        .map(Purse::currency)
        .distinct()
        .forEach(
            currency ->
                faults.add(
                    "says that the funding account is short of %s, so the payments that it cannot cover wait. Put money in."
                        .formatted(currency)));
    deniedRights.forEach(
        right -> faults.add("does not let the payer's key " + right + ". Give it that right."));
    return faults.stream().map(fault -> bank + " " + fault).toList();
  }

  /** The wait since its first refusal has shown whether others are refused too. */
  private boolean isThePayees(String payment, Purse purse, Fault fault, long now) {
    boolean othersArePaid =
        fault == Fault.UNKNOWN_PAYEE ? hasPaidByRail : hasPaidSinceRefusing(payment, purse, fault);
    if (!fault.isEitherSides() || !othersArePaid) {
      return false;
    }
    Streak streak = streaks.get(purse);
    boolean suspected = streak != null && streak.suspectedSince.isPresent();
    return !suspected && payments.remembers(payment, now) && !payments.isWaiting(payment, now);
  }

  /** Counts one more rejection, or else suspects the payer's account anew. */
  private boolean admitsRejection(String payment, Purse purse, Fault fault, long now) {
    Streak streak = streaks.get(purse);
    if (streak == null
        || (!mayBeARelapse(streak, drawn.get(payment), fault)
            && ++streak.rejected <= MOST_REJECTED_IN_A_ROW)) {
      return true;
    }
    streak.signsOfRelapse.clear();
    streak.suspectedSince = OptionalLong.of(now);
    return false;
  }

  /** A block that held this payment up before may be back under any code. */
  private static boolean mayBeARelapse(Streak streak, @Nullable Drawn its, Fault fault) {
    if (its == null) {
      return !streak.signsOfRelapse.isEmpty();
    }
    int usualRounds =
        ROUNDS_TO_STAND_OUT + ROUNDS_FOR_EACH_OF_A_PAID_ONE * streak.mostRoundsOfThePaid;
    return its.rounds() < usualRounds
        && (streak.signsOfRelapse.contains(fault)
            || !Collections.disjoint(streak.signsOfRelapse, its.faults()));
  }

  private boolean hasPaidSinceRefusing(String payment, Purse purse, Fault fault) {
    OptionalLong sentAt = lastGoodSendingFrom(purse);
    Drawn its = drawn.get(payment);
    return its != null
        && its.hadDrawn(fault, sentAt)
        && payments.failingSince(payment).stream()
            .anyMatch(refusedAt -> sentAt.getAsLong() - refusedAt >= 0);
  }

  private OptionalLong lastGoodSendingFrom(Purse purse) {
    Long sentAt = lastGoodSending.get(purse);
    return sentAt == null ? OptionalLong.empty() : OptionalLong.of(sentAt);
  }

  private void waitForFunds(Decision refused, long now) {
    Purse purse = Purse.of(refused);
    if (!purses.isWaiting(purse, now)) {
      leastUnfunded.remove(purse);
    }
    leastUnfunded.merge(purse, refused.amountMinor(), Math::min);
    purses.failed(purse, now);
  }

  /**
   * However many are refused, the next may be sound. So only a code that names the payer pauses the
   * bank, unless that very payment drew it while others were taken.
   */
  private void waitForRepair(String payment, String payee, Purse purse, Fault fault, long now) {
    var _ = countsAnotherPayee(payment, payee, purse, now);
    drawn.computeIfAbsent(payment, _ -> new Drawn()).add(fault, lastGoodSendingFrom(purse), now);
    if (drawn.size() > MOST_ATTEMPTS_REMEMBERED) {
      drawn.pollFirstEntry();
    }
    payments.failed(
        payment, now, fault == Fault.UNKNOWN ? LONGEST_WAIT_UNEXPLAINED : LONGEST_WAIT_OF_ONE);
    if (fault == Fault.PAYER && payeesInARow(purse) > 0) {
      whole.failed(ALL, now);
    }
  }

  private boolean reachesPause(Purse purse) {
    return payeesInARow(purse) % PAYEES_TO_PAUSE == 0;
  }

  private int payeesInARow(Purse purse) {
    return requireNonNull(streaks.get(purse)).payees;
  }

  private boolean countsAnotherPayee(String payment, String payee, Purse purse, long now) {
    endStreaks(now);
    Streak streak = streaks.computeIfAbsent(purse, _ -> new Streak());
    streak.refusedAt = now;
    streak.interrupted = false;
    boolean another = !payments.remembers(payment, now) && !payee.equals(streak.lastPayee);
    if (another) {
      streak.lastPayee = payee;
      if (++streak.payees == PAYEES_TO_DOUBT) {
        streak.suspectedSince = OptionalLong.of(now);
      }
    }
    return another;
  }

  /**
   * That nothing waits ends no streak, since each payment may be rejected before the next comes.
   */
  private void endStreaks(long now) {
    if (payments.isEmpty(now)) {
      streaks
          .values()
          .removeIf(its -> its.interrupted || now - its.refusedAt > LIFE_OF_STREAK.toNanos());
    }
  }

  private synchronized boolean isUnfunded(Decision decision, long now) {
    return purses.isWaiting(Purse.of(decision), now) && reachesShortage(decision);
  }

  private boolean reachesShortage(Decision decision) {
    return decision.amountMinor() >= leastUnfunded.getOrDefault(Purse.of(decision), 0L);
  }

  private void endPause(long now) {
    if (whole.remembers(ALL, now)) {
      whole.forget(ALL);
      payments.endWaits(now);
    }
  }

  private synchronized void mended(Decision accepted, long sentAt, long now) {
    if (sentAt - railChangedAt.orElse(sentAt) >= 0) {
      hasPaidByRail = true;
    }
    lastGoodSending.merge(
        Purse.of(accepted), sentAt, (one, other) -> one - other > 0 ? one : other);
    endPause(now);
    boolean wasRefused = payments.remembers(accepted.id(), now);
    Drawn itsOwn = drawn.remove(accepted.id());
    payments.forget(accepted.id());
    if (reachesShortage(accepted)) {
      purses.forget(Purse.of(accepted));
    }
    Streak streak = streaks.get(Purse.of(accepted));
    if (streak != null) {
      if (streak.payees >= PAYEES_TO_PAUSE) {
        // So many probably had one cause, which is now gone.
        payments.endWaits(now);
        streak.signsOfRelapse.addAll(EnumSet.allOf(Fault.class));
      } else if (streak.payees >= PAYEES_TO_DOUBT) {
        // A block may have lifted only for this one. No block makes the payees unknown.
        streak.signsOfRelapse.addAll(EnumSet.of(Fault.EITHER_ACCOUNT, Fault.EITHER_SIDE));
      }
      // Its refusal was not its payee's, so like ones of the others that wait may not be either.
      if (wasRefused) {
        streak.signsOfRelapse.addAll(itsOwn == null ? EnumSet.allOf(Fault.class) : itsOwn.faults());
      }
      if (itsOwn != null) {
        streak.mostRoundsOfThePaid = Math.max(streak.mostRoundsOfThePaid, itsOwn.rounds());
      }
      streak.rejected = 0;
      streak.payees = 0;
      streak.lastPayee = "";
      // A transfer that is answered any sooner may have been taken before the block.
      if (now - streak.suspectedSince.orElse(now) > Bank.PATIENCE.toNanos()) {
        streak.suspectedSince = OptionalLong.empty();
        // A refusal says most about its payee while the payer is known to be sound.
        payments.endWaits(now);
      }
    }
    streaks.forEach((purse, its) -> its.interrupted |= purse.mayBe(Purse.of(accepted)));
    endStreaks(now);
    calm = payments.isEmpty(now) && purses.isEmpty(now) && streaks.isEmpty();
  }
}
