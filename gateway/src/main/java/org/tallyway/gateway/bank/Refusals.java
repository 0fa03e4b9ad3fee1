package org.tallyway.gateway.bank;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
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

  /** With this many payees refused in a row, the account at fault is probably the payer's. */
  private static final int PAYEES_TO_DOUBT = 3;

  /** Each time that so many more are refused for no clear reason, the bank is paused. */
  private static final int PAYEES_TO_PAUSE = 10;

  private static final String ALL = "";

  /** A hold or claw-back draws on other money than a payment does. */
  private record Purse(Kind kind, String currency) {
    static Purse of(Decision decision) {
      return new Purse(decision.kind(), decision.currency());
    }
  }

  /** That the payer's own account is blocked, since so many payees were refused in a row. */
  private record Suspicion(Kind kind, long since) {
    /** A transfer that is answered any sooner may have been taken before the block. */
    boolean isClearedBy(Decision accepted, long now) {
      return accepted.kind() == kind && now - since > Bank.PATIENCE.toNanos();
    }
  }

  private final String bank;
  private final TroubleLog troubles;
  private final BackOffs<String> whole = new BackOffs<>(FIRST_WAIT, LONGEST_WAIT_OF_MANY);
  private final BackOffs<Purse> purses = new BackOffs<>(FIRST_WAIT, LONGEST_WAIT_OF_MANY);
  private final BackOffs<String> payments = new BackOffs<>(FIRST_WAIT, LONGEST_WAIT_OF_ONE);
  private final Map<Purse, Long> leastUnfunded = new HashMap<>();
  private final Set<String> deniedRights = new TreeSet<>();

  /** Since the bank last accepted a transfer. */
  private int payeesRefused;

  private String lastPayee = "";
  private Optional<Suspicion> suspicion = Optional.empty();

  /** Keeps an ordinary payment off the lock. */
  private volatile boolean calm = true;

  public Refusals(String bank) {
    this.bank = bank;
    troubles = new TroubleLog(bank);
  }

  /**
   * Takes the refusal of a transfer that has just been sent.
   *
   * @param said the bank's code and words, for the log
   * @return what is known of the attempt, if the refusal is the bank's last word on it
   */
  public synchronized BankAnswer ofTransfer(Decision refused, Fault fault, String said, long now) {
    if (fault == Fault.PAYEE || fault == Fault.PAYMENT || fault == Fault.COPY) {
      payments.forget(refused.id());
      return ofAttempt(fault, said, now);
    }
    if (fault == Fault.EITHER_ACCOUNT && isThePayees(refused, now)) {
      payments.forget(refused.id());
      return BankAnswer.REJECTED;
    }
    calm = false;
    troubles.note("refused a transfer (" + said + "), which waits");
    if (fault == Fault.FUNDS) {
      waitForFunds(refused, now);
    } else {
      waitForRepair(refused, fault, now);
    }
    return BankAnswer.NOT_EXECUTED;
  }

  /** Takes a refusal that an enquiry has found, which says nothing of its payee or amount. */
  public synchronized BankAnswer ofAttempt(Fault fault, String said, long now) {
    if (fault.isThePayers()) {
      calm = false;
      troubles.note("refused a transfer (" + said + "), so its payments wait");
      whole.failed(ALL, now);
    }
    if (fault == Fault.COPY) {
      return BankAnswer.DISPUTED;
    }
    return fault.mayReject() ? BankAnswer.REJECTED : BankAnswer.NOT_EXECUTED;
  }

  /** The bank has taken a transfer, so the payer is in order. */
  public void accepted(Decision decision, long now) {
    if (!calm) {
      mended(decision, now);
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
    return !calm
        && (pausesAll(now) || payments.isWaiting(decision.id(), now) || isUnfunded(decision, now));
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
          "has refused transfers and named no fault of theirs, so they wait. The gateways' logs have its words. Mend the cause, or cancel them.");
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
  private boolean isThePayees(Decision refused, long now) {
    return suspicion.isEmpty()
        && payments.remembers(refused.id(), now)
        && !payments.isWaiting(refused.id(), now);
  }

  private void waitForFunds(Decision refused, long now) {
    Purse purse = Purse.of(refused);
    if (!purses.isWaiting(purse, now)) {
      leastUnfunded.remove(purse);
    }
    leastUnfunded.merge(purse, refused.amountMinor(), Math::min);
    purses.failed(purse, now);
  }

  /** A payment that is refused again while others are taken never pauses those. */
  private void waitForRepair(Decision refused, Fault fault, long now) {
    boolean another =
        !payments.remembers(refused.id(), now) && !refused.account().equals(lastPayee);
    if (another) {
      lastPayee = refused.account();
      payeesRefused++;
      if (payeesRefused == PAYEES_TO_DOUBT) {
        suspicion = Optional.of(new Suspicion(refused.kind(), now));
      }
    }
    payments.failed(refused.id(), now);
    if (fault == Fault.PAYER
        ? payeesRefused > 0
        : another && payeesRefused % PAYEES_TO_PAUSE == 0) {
      whole.failed(ALL, now);
    }
  }

  private synchronized boolean isUnfunded(Decision decision, long now) {
    return purses.isWaiting(Purse.of(decision), now) && reachesShortage(decision);
  }

  private boolean reachesShortage(Decision decision) {
    return decision.amountMinor() >= leastUnfunded.getOrDefault(Purse.of(decision), 0L);
  }

  private synchronized void mended(Decision accepted, long now) {
    if (whole.remembers(ALL, now)) {
      whole.forget(ALL);
      payments.endWaits(now);
    }
    payments.forget(accepted.id());
    if (reachesShortage(accepted)) {
      purses.forget(Purse.of(accepted));
    }
    payeesRefused = 0;
    lastPayee = "";
    suspicion =
        suspicion.filter(held -> !held.isClearedBy(accepted, now) && !payments.isEmpty(now));
    calm = payments.isEmpty(now) && purses.isEmpty(now);
  }
}
