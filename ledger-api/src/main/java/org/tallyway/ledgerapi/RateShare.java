package org.tallyway.ledgerapi;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.tallyway.runtime.Loop;

/**
 * One gateway's part of a bank's rate limit. A few gateways have equal parts. Of more, only a few
 * have work, so each keeps a tenth of its part and borrows what it needs from the {@link
 * RateLender}. Any thread may call.
 */
public final class RateShare {
  /** A lane's work spreads over so many, and so uses all their parts. */
  private static final int MOST_WITH_EQUAL_PARTS = 7;

  private static final int KEEPS_ONE_IN = 10;
  private static final int RENEWALS_A_SECOND = 4;
  private static final Duration RENEWAL = Duration.ofSeconds(1).dividedBy(RENEWALS_A_SECOND);

  /** A gateway that uses all it has asks for this many times as much. */
  private static final double GROWTH = 1.5;

  /** It stops borrowing once it makes fewer requests a second than this. */
  private static final double LEAST_USE = 0.2;

  private record Loan(int rate, long until) {}

  private final Loop home;
  private final String bank;
  private final int limit;
  private final IntSupplier gateways;
  private final BiConsumer<RateLoan, Consumer<Optional<Long>>> lender;
  private volatile Loan loan;

  private boolean borrowing;

  /** Whether the lender has yet to answer since borrowing began, and those who wait for that. */
  private boolean beginning;

  private final List<Runnable> waiting = new ArrayList<>();

  /** Since the last renewal. */
  private long used;

  private long lacked;

  /** The requests that it made or lacked in about the last second. */
  private double demand;

  /**
   * @param limit for all gateways together, in requests a second
   * @param lender is called, and calls back, on {@code home}
   */
  public RateShare(
      Loop home,
      String bank,
      int limit,
      IntSupplier gateways,
      BiConsumer<RateLoan, Consumer<Optional<Long>>> lender) {
    this.home = home;
    this.bank = bank;
    this.limit = limit;
    this.gateways = gateways;
    this.lender = lender;
    loan = new Loan(0, home.nanoTime());
  }

  /** How many requests a second the gateway may make now. */
  public double perSecond() {
    int all = gateways.getAsInt();
    if (!isLent(all)) {
      return (double) limit / all;
    }
    Loan last = loan;
    double kept = (double) (limit - pool()) / all;
    return home.nanoTime() - last.until() < 0 ? Math.max(kept, last.rate()) : kept;
  }

  /** Notes requests that have had their turns. */
  public synchronized void used(int requests) {
    used += borrowing ? requests : 0;
  }

  /**
   * Asks for more, for so many further requests, or for none if an earlier one still waits. {@code
   * then} runs inside the call, unless this begins a loan: then it runs on the loop once the lender
   * has answered, or has not in time.
   */
  public void want(int requests, Loop loop, Runnable then) {
    if (!isLent(gateways.getAsInt()) || !queueIfBeginning(requests, () -> loop.execute(then))) {
      then.run();
    }
  }

  private synchronized boolean queueIfBeginning(int requests, Runnable then) {
    lacked = Math.max(1, lacked + requests);
    if (!borrowing) {
      borrowing = true;
      beginning = true;
      home.execute(this::renew);
    }
    if (beginning) {
      waiting.add(then);
    }
    return beginning;
  }

  private boolean isLent(int all) {
    return all > MOST_WITH_EQUAL_PARTS && pool() > 0;
  }

  private int pool() {
    return limit - Math.ceilDiv(limit, KEEPS_ONE_IN);
  }

  private void renew() {
    int wanted = takeWanted();
    if (wanted == 0) {
      return;
    }
    long until = home.nanoTime() + RateLoan.LENGTH.toNanos();
    lender.accept(
        new RateLoan(bank, pool(), wanted),
        lent -> {
          if (lent.isPresent() && until - loan.until() > 0) {
            loan = new Loan(Math.clamp(lent.get(), 0, wanted), until);
          }
          endWaits();
        });
    home.schedule(
        RENEWAL,
        () -> {
          endWaits();
          renew();
        });
  }

  private synchronized int takeWanted() {
    demand += used + lacked - demand / RENEWALS_A_SECOND;
    double lately = (double) Math.max(used, lacked) * RENEWALS_A_SECOND;
    used = 0;
    lacked = 0;
    borrowing = demand >= LEAST_USE;
    return borrowing ? (int) Math.min(pool(), Math.ceil(GROWTH * Math.max(demand, lately))) : 0;
  }

  private synchronized void endWaits() {
    beginning = false;
    waiting.forEach(Runnable::run);
    waiting.clear();
  }
}
