package org.tallyway.archive.counts;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;

/**
 * The accounts that unsealed windows use, and a bounded number of others that were fetched lately.
 * An account that is not here has no unsealed change, so the map has its count. Any thread may use
 * it, and only {@link #fetch} and a miss in {@link #use} read the disk.
 */
public final class OpenAccounts {
  /** One account. It stays until every window that has used it is sealed. */
  public static final class Account {
    private static final long DROPPED = Long.MAX_VALUE;

    final Hash tag;
    private final int bucketRowsAtOpen;
    private final AtomicLong usedIn = new AtomicLong(-1);
    private volatile int wantedIn;

    /** Set by the writer. */
    volatile Latest written;

    long writtenIn = -1;
    private long taken;

    private Account(Hash tag, Latest latest, int bucketRowsAtOpen, int generation) {
      this.tag = tag;
      this.bucketRowsAtOpen = bucketRowsAtOpen;
      written = latest;
      wantedIn = generation;
    }

    /** The last ordinal that it has taken, or 0. For the thread that numbers. */
    public long last() {
      return Math.max(taken, written.count());
    }

    /** For the thread that numbers. */
    public long takeNext() {
      taken = last() + 1;
      return taken;
    }

    /** How many rows its bucket had when the archive was opened. Known only for a new account. */
    public int bucketRowsAtOpen() {
      return bucketRowsAtOpen;
    }

    private boolean keepFor(long window) {
      long used = usedIn.get();
      return (used >= window ? used : usedIn.accumulateAndGet(window, Math::max)) != DROPPED;
    }

    private boolean drop(long sealedWindows) {
      long used = usedIn.get();
      return used < sealedWindows && usedIn.compareAndSet(used, DROPPED);
    }
  }

  /** Unused accounts are dropped after one or two such runs of others, which take 12 MB each. */
  private static final int GENERATION_ACCOUNTS = 1 << 16;

  private final CountsMap sealed;
  private final ConcurrentHashMap<Hash, Account> accounts = new ConcurrentHashMap<>();
  private final Lock dropping = new ReentrantLock();
  private volatile int generation;
  private volatile int dropAtSize = GENERATION_ACCOUNTS;

  public OpenAccounts(CountsMap sealed) {
    this.sealed = sealed;
  }

  /** The account, if it is in memory. It then stays for a while. */
  public Optional<Account> held(Hash tag) {
    Account account = accounts.get(tag);
    if (account != null && account.wantedIn != generation) {
      account.wantedIn = generation;
    }
    return Optional.ofNullable(account);
  }

  /** Those of the tags that are not in memory. */
  public List<Hash> absent(List<Hash> tags) {
    return tags.stream().filter(tag -> held(tag).isEmpty()).toList();
  }

  /** Opens accounts up to the first that needs a read, and returns those left. It never waits. */
  public List<Hash> fetchFromMemory(List<Hash> tags) {
    var others = new ArrayList<Hash>();
    boolean hasRoom = accounts.size() < dropAtSize;
    for (Hash tag : tags) {
      if (held(tag).isEmpty()) {
        int began = generation;
        BucketStore.Found found = hasRoom && others.isEmpty() ? sealed.findInMemory(tag) : null;
        if (found == null
            || add(new Account(tag, found.stored(), found.rowsAtOpen(), began), began) == null) {
          others.add(tag);
        }
      }
    }
    return others;
  }

  /** Reads all of the accounts that it can, and throws {@link MissingPages} for any others. */
  public void fetch(List<Hash> tags) {
    dropUnused();
    List<Hash> absent = absent(tags);
    var _ = Reads.each(absent.size(), 1, i -> read(absent.get(i)));
  }

  /** The account, which then stays until this window is sealed. */
  public Account use(long window, Hash tag) {
    while (true) {
      Account account = read(tag);
      if (account.keepFor(window)) {
        return account;
      }
      accounts.remove(tag, account);
    }
  }

  /** Takes the caller's word on where a tag stands, unless it is in memory. */
  void assume(Hash tag, Latest latest) {
    accounts.putIfAbsent(tag, new Account(tag, latest, 0, generation));
  }

  /** Between the read and the insertion, another thread may have used, sealed and dropped it. */
  private Account read(Hash tag) {
    Account account = accounts.get(tag);
    while (account == null) {
      int began = generation;
      BucketStore.Found found = sealed.find(tag);
      account =
          add(
              new Account(tag, sealed.checked(tag, found.stored()), found.rowsAtOpen(), began),
              began);
    }
    return account;
  }

  private @Nullable Account add(Account fresh, int began) {
    return accounts.computeIfAbsent(fresh.tag, _ -> began == generation ? fresh : null);
  }

  void dropUnused() {
    if (accounts.size() >= dropAtSize && dropping.tryLock()) {
      try {
        long sealedWindows = sealed.sealedWindows();
        int ended = generation;
        generation = ended + 1;
        for (Account account : accounts.values()) {
          if (account.wantedIn < ended && account.drop(sealedWindows)) {
            accounts.remove(account.tag, account);
          }
        }
        dropAtSize = accounts.size() + GENERATION_ACCOUNTS;
      } finally {
        dropping.unlock();
      }
    }
  }
}
