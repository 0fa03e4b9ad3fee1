package org.tallyway.runtime.flow;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * A fixed amount of something, such as memory, that callers share. One caller may have all of it
 * while nobody else wants any. Once it is full, whoever holds most makes room for whoever holds
 * less, so no crowd can keep a modest caller out. Any thread may use it.
 */
public final class Shares {
  /** A caller's own holding makes way for one that is this many times smaller. */
  private static final int MUCH_LARGER = 8;

  /** Only the heaviest callers are looked at, so that a refusal is cheap. */
  private static final int CALLERS_CONSIDERED = 4;

  private final long capacity;
  private final long patienceNanos;
  private final Map<String, Account> accounts = new HashMap<>();

  /** The callers that have something to evict. */
  private final NavigableSet<Account> heaviestFirst =
      new TreeSet<>(
          Comparator.<Account>comparingLong(account -> -account.total)
              .thenComparingLong(account -> account.loose.getFirst().number));

  private long used;
  private long opened;

  private static final class Account {
    final NavigableSet<Holding> loose =
        new TreeSet<>(
            Comparator.<Holding>comparingLong(holding -> -holding.amount)
                .thenComparingLong(holding -> holding.number));
    long total;
  }

  /**
   * @param patience after this long, a holding of one of the heaviest callers makes way for anyone
   */
  public Shares(long capacity, Duration patience) {
    this.capacity = capacity;
    patienceNanos = patience.toNanos();
  }

  /** Shares in which nothing makes way for its age alone. */
  public Shares(long capacity) {
    this(capacity, Duration.ofNanos(Long.MAX_VALUE));
  }

  /**
   * An empty holding.
   *
   * @param evicted must let go of what was held. It runs once at most, on any thread.
   */
  public synchronized Holding open(String caller, LongSupplier nanoTime, Runnable evicted) {
    return new Holding(caller, opened++, nanoTime, evicted);
  }

  public synchronized long used() {
    return used;
  }

  /** What one request, or one connection, holds. */
  public final class Holding {
    private final String caller;
    private final long number;
    private final LongSupplier nanoTime;
    private final Runnable evicted;
    private long amount;
    private long looseSince;
    private boolean pinned;
    private boolean ended;

    private Holding(String caller, long number, LongSupplier nanoTime, Runnable evicted) {
      this.caller = caller;
      this.number = number;
      this.nanoTime = nanoTime;
      this.evicted = evicted;
      looseSince = nanoTime.getAsLong();
    }

    /** Holds this much in all, or changes nothing and returns false. */
    public boolean resize(long wanted) {
      List<Holding> victims = new ArrayList<>(0);
      boolean fits;
      synchronized (Shares.this) {
        fits = !ended && makeRoom(wanted, victims);
        if (fits) {
          set(wanted, pinned);
        }
      }
      victims.forEach(victim -> victim.evicted.run());
      return fits;
    }

    /** Keeps it from eviction, while what it stands for cannot be let go. */
    public void pin() {
      synchronized (Shares.this) {
        set(amount, true);
      }
    }

    public void unpin() {
      synchronized (Shares.this) {
        looseSince = nanoTime.getAsLong();
        set(amount, false);
      }
    }

    /** Gives everything back, for good. */
    public void release() {
      synchronized (Shares.this) {
        ended = true;
        set(0, pinned);
      }
    }

    private boolean makeRoom(long wanted, List<Holding> victims) {
      while (used - amount + wanted > capacity) {
        Optional<Holding> victim = victimFor(wanted);
        if (victim.isEmpty()) {
          return false;
        }
        victim.get().release();
        victims.add(victim.get());
      }
      return true;
    }

    private Optional<Holding> victimFor(long wanted) {
      Account own = accounts.get(caller);
      long ownTotal = (own == null ? 0 : own.total) - amount + wanted;
      long now = nanoTime.getAsLong();
      int considered = 0;
      for (Account account : heaviestFirst) {
        Holding largest = account.loose.getFirst();
        largest = equals(largest) ? account.loose.higher(this) : largest;
        if (largest != null
            && (account.total > ownTotal
                || now - largest.looseSince >= patienceNanos
                || (account.equals(own) && largest.amount >= MUCH_LARGER * wanted))) {
          return Optional.of(largest);
        }
        if (++considered == CALLERS_CONSIDERED) {
          break;
        }
      }
      return Optional.empty();
    }

    /** The only place where anything that the sets are ordered by changes. */
    private void set(long newAmount, boolean newPinned) {
      Account account = accounts.computeIfAbsent(caller, _ -> new Account());
      if (!account.loose.isEmpty()) {
        heaviestFirst.remove(account);
      }
      account.loose.remove(this);
      account.total += newAmount - amount;
      used += newAmount - amount;
      amount = newAmount;
      pinned = newPinned;
      if (amount > 0 && !pinned) {
        account.loose.add(this);
      }
      if (!account.loose.isEmpty()) {
        heaviestFirst.add(account);
      } else if (account.total == 0) {
        accounts.remove(caller);
      }
    }
  }
}
