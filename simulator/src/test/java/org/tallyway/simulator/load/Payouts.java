package org.tallyway.simulator.load;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.tallyway.archive.Archive;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.sandbox.bank.AttemptId;
import org.tallyway.sandbox.bank.Instruction;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.Promise;
import org.tallyway.simulator.cluster.Deployment;
import org.tallyway.simulator.cluster.Onlooker;
import org.tallyway.testkit.SimulatedClock;

/** The times of every payout of a run. It also checks that each is paid once, and truly told. */
final class Payouts implements Onlooker {
  private static final long NOT_YET = Long.MAX_VALUE;

  /** In nanoseconds since the run began. */
  static final class Times {
    final boolean cashOut;
    final long offered;
    final long bankNanos;
    long executed = NOT_YET;
    long answered = NOT_YET;

    private Times(boolean cashOut, long offered, long bankNanos) {
      this.bankNanos = bankNanos;
      this.cashOut = cashOut;
      this.offered = offered;
    }

    /** When the bank had paid it and the engine had its answer, which may have been "pending". */
    long ended() {
      return Math.max(executed, answered);
    }
  }

  private final SimulatedClock clock;
  private final Journal journal;
  private final BankKind bank;
  private final Map<String, Times> byId = new LinkedHashMap<>();
  private int open;
  private int offers;
  private int withdrawn;

  Payouts(SimulatedClock clock, Journal journal, BankKind bank) {
    this.bank = bank;
    this.clock = clock;
    this.journal = journal;
  }

  Decision offer(boolean cashOut, int worker) {
    String id = (cashOut ? "cash-" : "file-") + offers++;
    byId.put(id, new Times(cashOut, clock.nanoTime(), bank.delays().of(id).toNanos()));
    open++;
    return new Decision(
        id,
        "worker-" + worker,
        Kind.PAY,
        1000,
        "EUR",
        Deployment.USUAL_BANK,
        "ACCOUNT" + worker,
        null,
        null,
        null);
  }

  /** Drops one that a full queue has refused on the spot. */
  boolean withdrawIfJustOffered(String id) {
    boolean refused = Objects.requireNonNull(byId.get(id)).offered == clock.nanoTime();
    if (refused) {
      byId.remove(id);
      withdrawn++;
      open--;
    }
    return refused;
  }

  /** Whether an engine asks again about a payout that is pending. */
  boolean areFollowed() {
    return bank == BankKind.REAL_DAY;
  }

  void answered(String id, boolean executed) {
    Times times = Objects.requireNonNull(byId.get(id));
    journal.check(
        !executed || times.executed != NOT_YET,
        Promise.PAID_ONCE,
        () -> id + " was reported paid, and the bank has not paid it");
    if (times.answered == NOT_YET) {
      times.answered = clock.nanoTime();
      open -= times.ended() == NOT_YET ? 0 : 1;
    }
  }

  @Override
  public void executed(AttemptId attempt, Instruction instruction) {
    Times times = Objects.requireNonNull(byId.get(instruction.id()));
    if (times.executed == NOT_YET) {
      times.executed = clock.nanoTime();
      open -= times.ended() == NOT_YET ? 0 : 1;
    } else {
      journal.breach(Promise.PAID_ONCE, instruction.id() + " was executed twice");
    }
  }

  int withdrawn() {
    return withdrawn;
  }

  /** Those that are offered and have not ended. */
  int open() {
    return open;
  }

  long oldestMillis() {
    return byId.values().stream()
        .filter(times -> times.ended() == NOT_YET)
        .findFirst()
        .map(times -> (clock.nanoTime() - times.offered) / 1_000_000)
        .orElse(0L);
  }

  /** In the order in which they were offered. */
  Collection<Times> all() {
    return byId.values();
  }

  @Override
  public void certified(Certificate certificate) {}

  @Override
  public void vouched(Vouch vouch, Archive mirror) {}

  @Override
  public void carried(Receipt receipt) {}
}
