package org.tallyway.gateway.bank;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.tallyway.client.gateway.OwnWait;
import org.tallyway.gateway.bank.Undecided.Interest;
import org.tallyway.gateway.bank.Undecided.Sent;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;

/**
 * Decides what follows when a bank refuses a transfer: it is rejected for good, or it waits, with
 * as few others as the {@link Fault} allows. Only the code can reject it. What the bank does with
 * other transfers decides no more than when it is tried again. Only a transfer can show that a
 * fault is mended, so each wait ends by itself. All of a process's loops share one for a bank.
 */
public final class Refusals {
  private static final Duration FIRST_WAIT = Duration.ofSeconds(3);
  private static final Duration LONGEST_WAIT_OF_MANY = Duration.ofSeconds(12);
  private static final Duration LONGEST_WAIT_OF_ONE = Duration.ofSeconds(30);

  /** A refusal seldom passes if it has no known code, or comes while others are paid. */
  private static final Duration LONGEST_WAIT_UNEXPLAINED = Duration.ofMinutes(5);

  /** With this many payees refused in a row, the account at fault is probably the payer's. */
  public static final int PAYEES_TO_DOUBT = 3;

  /** Each time that so many more are left in doubt by unknown codes, the bank is paused. */
  private static final int PAYEES_TO_PAUSE = 10;

  private static final int MOST_ATTEMPTS_REMEMBERED = 20_000;

  /** Refusals that are further apart than this do not count as in a row. */
  private static final Duration LIFE_OF_STREAK = Duration.ofHours(1);

  private static final int CODES_NAMED = 5;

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

    /** Repeats included. */
    int refusals;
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

  /** Whether a request has been turned away lately, and nothing can show that it did nothing. */
  private final BackOffs<String> unproven =
      new BackOffs<>(LONGEST_WAIT_UNEXPLAINED, LONGEST_WAIT_UNEXPLAINED);

  /** When each purse's waiting payments were woken. Those that never pass must not be for ever. */
  private final BackOffs<Purse> wakings = new BackOffs<>(Bank.PATIENCE, LONGEST_WAIT_UNEXPLAINED);

  private final FailedRequests failedRequests = new FailedRequests();

  private final Undecided undecided = new Undecided();

  /** Several enquiries may find one refusal, which must count once. */
  private final LinkedHashMap<Attempt, BankAnswer> judged = new LinkedHashMap<>();

  /** For each payment whose last refusal may be either side's fault, its code. */
  private final LinkedHashMap<String, String> unclearCodes = new LinkedHashMap<>();

  private final Set<String> deniedRights = new TreeSet<>();

  private final Map<Purse, Streak> streaks = new HashMap<>();

  /** When the latest transfer was sent that was executed at its first try while others waited. */
  private final Map<Purse, Long> lastGoodSending = new HashMap<>();

  /** Keeps an ordinary payment off the lock. */
  private volatile boolean calm = true;

  public Refusals(String bank) {
    this.bank = bank;
    troubles = new TroubleLog(bank);
  }

  /**
   * Takes the refusal of a transfer that has just been sent.
   *
   * @param said the reference and the bank's code and words, for the log
   * @return what is known of the attempt, if the refusal is the bank's last word on it
   */
  public BankAnswer ofTransfer(Decision refused, Fault fault, String said, long now) {
    return ofTransfer(refused, fault, "", said, now);
  }

  /** The same, with the bank's code for a person to see. */
  public synchronized BankAnswer ofTransfer(
      Decision refused, Fault fault, String code, String said, long now) {
    if (isOfThePayment(fault)) {
      payments.forget(refused.id());
      return ofThePayment(fault);
    }
    if (fault == Fault.UNDECLARED) {
      return doubt(refused.id(), refused.account(), Purse.of(refused), said, now);
    }
    calm = false;
    troubles.note("refused a transfer (" + said + "), which waits", now);
    if (fault == Fault.FUNDS) {
      waitForFunds(refused, now);
    } else {
      waitForRepair(refused.id(), refused.account(), Purse.of(refused), fault, code, now);
    }
    return BankAnswer.NOT_EXECUTED;
  }

  /**
   * Takes a request that failed as a whole, so that none of its payments goes round without a
   * pause.
   *
   * @param refused whether it was turned away for what it said
   * @param how completes a sentence that begins with the bank's name
   */
  void ofRequest(List<Decision> list, boolean refused, String how, long now) {
    if (failedRequests.blamesAlone(list, refused, now)) {
      var _ = ofTransfer(list.getFirst(), refused ? Fault.UNKNOWN : Fault.FORM, how, now);
    }
  }

  /** Takes a request that was turned away by a bank that cannot show that it did nothing. */
  synchronized void ofUnprovenRequest(Decision first, long now) {
    calm = false;
    unproven.failedForLong(ALL, now, LONGEST_WAIT_UNEXPLAINED);
    pauseAfterMany(first.id(), first.account(), Purse.of(first), now);
  }

  /** See {@link Bank#longestListWith}. */
  int longestListWith(Decision decision, long now) {
    return failedRequests.longestListWith(decision, now);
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
      } else if (!payments.isEmpty(now) && streaks.containsKey(Purse.of(decision))) {
        undecided.follow(sent, Interest.SENT_AFTER_A_REFUSAL);
      }
    }
  }

  /** See {@link Bank#toFollowUp}. */
  public synchronized List<Attempt> toFollowUp(long now) {
    return undecided.takeDue(now);
  }

  /** Takes a refusal that an enquiry has found. The same rule holds as if it had come at once. */
  public BankAnswer ofAttempt(Attempt attempt, Fault fault, String said, long now) {
    return ofAttempt(attempt, fault, "", said, now);
  }

  /** The same, with the bank's code for a person to see. */
  public synchronized BankAnswer ofAttempt(
      Attempt attempt, Fault fault, String code, String said, long now) {
    BankAnswer answer = judged.get(attempt);
    if (answer == null) {
      answer =
          undecided
              .remove(attempt)
              .map(sent -> ofOwn(sent, fault, code, said, now))
              .orElseGet(() -> ofReference(attempt.reference(), fault, code, said, now));
      judged.put(attempt, answer);
      if (judged.size() > MOST_ATTEMPTS_REMEMBERED) {
        judged.pollFirstEntry();
      }
    }
    return answer;
  }

  private BankAnswer ofOwn(Sent sent, Fault fault, String code, String said, long now) {
    recallRefusalOf(sent, now);
    return ofTransfer(sent.decision(), fault, code, said, now);
  }

  private void recallRefusalOf(Sent sent, long now) {
    sent.refusedSince().ifPresent(since -> payments.recall(sent.decision().id(), since, now));
  }

  /** Takes an execution that an enquiry has found. Another gateway's may be of any currency. */
  public synchronized void executed(Attempt attempt, long now) {
    Sent sent = undecided.remove(attempt).orElse(null);
    if (sent == null) {
      Streak ofOthers = streaks.get(Purse.UNKNOWN);
      if (ofOthers != null) {
        ofOthers.interrupted = true;
      }
      return;
    }
    recallRefusalOf(sent, now);
    mended(sent.decision(), sent.at(), now);
  }

  /**
   * Another gateway sent it, so its reference must stand for its payee, and nothing for its amount.
   * Whose account is at fault is left for its sender to find.
   */
  private BankAnswer ofReference(
      String reference, Fault fault, String code, String said, long now) {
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
      waitForRepair(reference, reference, Purse.UNKNOWN, fault, code, now);
    }
    return BankAnswer.NOT_EXECUTED;
  }

  /** The code may be the bank's own for a duplicate, so nothing is rejected or sent again. */
  private BankAnswer doubt(String payment, String payee, Purse purse, String said, long now) {
    calm = false;
    troubles.note(
        "rejected a transfer with no known code (" + said + "), which stays in doubt", now);
    undeclared.failed(ALL, now);
    pauseAfterMany(payment, payee, purse, now);
    return BankAnswer.DISPUTED;
  }

  private void pauseAfterMany(String payment, String payee, Purse purse, long now) {
    if (countsAnotherPayee(payment, payee, purse, now) && reachesPause(purse)) {
      whole.failed(ALL, now);
    }
  }

  private static boolean isOfThePayment(Fault fault) {
    return fault.isThePayees() || fault == Fault.COPY;
  }

  private static BankAnswer ofThePayment(Fault fault) {
    return fault == Fault.COPY ? BankAnswer.DISPUTED : BankAnswer.REJECTED;
  }

  /** The bank has executed a transfer, so the payer was in order at some time since it was sent. */
  public void accepted(Decision decision, long sentAt, long now) {
    if (!calm) {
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

  /** See {@link Bank#unclearCodeOf}. */
  public synchronized Optional<String> unclearCodeOf(Decision decision) {
    return Optional.ofNullable(unclearCodes.get(decision.id()))
        .filter(_ -> isPassedOver(decision.id(), Purse.of(decision)));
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
          "has refused transfers and named no fault of theirs, so they wait. The gateways' logs have each one's reference and the bank's words. Mend the cause, or cancel them."
              + unclearCodesOf(payments.failing(now)));
    }
    if (!unproven.failing(now).isEmpty()) {
      faults.add(
          "has turned requests away with an HTTP status that does not show that it paid none of them, so their transfers are in doubt. The gateways' logs have the status. Ask the bank, and settle the doubts. If it acts on nothing that it turns away, set never_resent and not_taken_on_4xx.");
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

  private String unclearCodesOf(List<String> waiting) {
    List<String> codes =
        waiting.stream()
            .flatMap(payment -> Stream.ofNullable(unclearCodes.get(payment)))
            .distinct()
            .sorted()
            .limit(CODES_NAMED)
            .toList();
    return codes.isEmpty()
        ? ""
        : " These codes may be about the payer or the payee: %s. List any that this bank uses only for payees in the option payee_codes."
            .formatted(String.join(", ", codes));
  }

  /** Whether the bank has executed, at its first try, a transfer that left after this refusal. */
  private boolean isPassedOver(String payment, Purse purse) {
    Long sentAt = lastGoodSending.get(purse);
    return sentAt != null
        && payments.failingSince(payment).stream().anyMatch(since -> sentAt - since >= 0);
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
  private void waitForRepair(
      String payment, String payee, Purse purse, Fault fault, String code, long now) {
    var _ = countsAnotherPayee(payment, payee, purse, now);
    unclearCodes.remove(payment);
    if (fault.isEitherSides() && !code.isBlank()) {
      unclearCodes.put(payment, code.strip());
      if (unclearCodes.size() > MOST_ATTEMPTS_REMEMBERED) {
        unclearCodes.pollFirstEntry();
      }
    }
    boolean lasts =
        fault == Fault.UNKNOWN || (fault.isEitherSides() && isPassedOver(payment, purse));
    payments.failed(payment, now, lasts ? LONGEST_WAIT_UNEXPLAINED : LONGEST_WAIT_OF_ONE);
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
    streak.refusals++;
    boolean another = !payments.remembers(payment, now) && !payee.equals(streak.lastPayee);
    if (another) {
      streak.lastPayee = payee;
      streak.payees++;
    }
    return another;
  }

  /** That nothing waits ends no streak, since a payment that is left in doubt does not wait. */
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
    Purse from = Purse.of(accepted);
    endPause(now);
    boolean wasRefused = payments.remembers(accepted.id(), now);
    if (!wasRefused) {
      lastGoodSending.merge(from, sentAt, (one, other) -> one - other > 0 ? one : other);
    }
    unclearCodes.remove(accepted.id());
    payments.forget(accepted.id());
    if (reachesShortage(accepted)) {
      purses.forget(from);
    }
    Streak streak = streaks.get(from);
    if (streak != null) {
      // The refusals may have had one cause, which is now gone.
      boolean mayBeOver = wasRefused || streak.refusals >= PAYEES_TO_DOUBT;
      if (streak.payees >= PAYEES_TO_PAUSE || (mayBeOver && !wakings.isWaiting(from, now))) {
        wakings.failed(from, now);
        payments.endWaits(now);
      }
      streak.refusals = 0;
      streak.payees = 0;
      streak.lastPayee = "";
    }
    streaks.forEach((purse, its) -> its.interrupted |= purse.mayBe(from));
    endStreaks(now);
    calm = payments.isEmpty(now) && purses.isEmpty(now) && streaks.isEmpty();
  }
}
