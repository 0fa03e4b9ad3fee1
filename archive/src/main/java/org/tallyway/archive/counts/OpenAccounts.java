package org.tallyway.archive.counts;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import org.tallyway.archive.store.Prefetch;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.store.ReadAhead;

/**
 * The accounts that unsealed windows use, and a bounded number of others that were fetched lately.
 * An account that is not here has no unsealed change, so the map has its count. Any thread may use
 * it. A call that names a window reads the disk for an account that was not fetched, and keeps the
 * account until that window is sealed.
 */
public final class OpenAccounts {
  /**
   * @param last the last ordinal that it has taken, or 0
   * @param bucketRowsAtOpen how many rows its bucket had when the archive was opened; known only
   *     for a new account
   */
  public record Account(long last, int bucketRowsAtOpen) {}

  private interface Use<T> {
    T of(AccountTable table, int at);
  }

  /** Unused accounts are dropped after one or two such runs of others, which take 7 MB each. */
  private static final int GENERATION_ACCOUNTS = 1 << 16;

  /** In a large map, one thread would take over 10 ms for so many, and fall behind a full lane. */
  private static final int SHARED_ACCOUNTS = 1024;

  /** With so many tables, nobody waits long for one that is being made larger. */
  private static final int TABLE_BITS = 8;

  /** A crooked log chooses its tags, and must not be able to crowd a watch's table. */
  private static final long SALT = new SecureRandom().nextLong();

  private final CountsMap sealed;
  private final AccountTable[] tables = new AccountTable[1 << TABLE_BITS];
  private final AtomicInteger added = new AtomicInteger();
  private final AtomicInteger generation = new AtomicInteger();

  public OpenAccounts(CountsMap sealed) {
    this.sealed = sealed;
    Arrays.setAll(tables, _ -> new AccountTable());
  }

  /** The account, if it is in memory. It then stays for a while. */
  public Optional<Account> held(Hash tag) {
    long hash = spread(tag);
    AccountTable table = tableOf(hash);
    synchronized (table) {
      int at = find(table, tag, hash);
      return at < 0
          ? Optional.empty()
          : Optional.of(new Account(table.last(at), table.bucketRowsAtOpen(at)));
    }
  }

  /** Those of the tags that are not in memory. */
  public List<Hash> absent(List<Hash> tags) {
    var absent = new ArrayList<Hash>();
    for (int i = 0; i < tags.size(); i++) {
      if (i % Prefetch.AT_ONCE == 0) {
        expect(runFrom(i, tags));
      }
      if (!isHeld(tags.get(i))) {
        absent.add(tags.get(i));
      }
    }
    return absent;
  }

  /**
   * Opens accounts up to the first that needs a read, and says whether none did. It never waits.
   */
  public boolean fetchFromMemory(List<Hash> tags) {
    age();
    for (Hash tag : tags) {
      int began = generation.get();
      if (!isHeld(tag)) {
        BucketStore.Found found = sealed.findInMemory(tag);
        if (found == null || !add(tag, found.stored(), found.rowsAtOpen(), began)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Reads all of the accounts that it can, and throws {@link MissingPages} for any others. */
  public void fetch(List<Hash> tags) {
    age();
    List<Hash> absent = absent(tags);
    if (absent.size() >= SHARED_ACCOUNTS) {
      int inShare = Math.ceilDiv(absent.size(), Reads.halfOfTheCores());
      Reads.URGENT.sideBySide(
          absent.stream().gather(Gatherers.windowFixed(inShare)).toList(), this::readAll);
    } else if (!absent.isEmpty()) {
      readAll(absent);
    }
  }

  private void readAll(List<Hash> tags) {
    var ahead = new ReadAhead(tags.size(), i -> sealed.willFind(tags.get(i)));
    var _ =
        Reads.URGENT.each(
            tags.size(),
            1,
            i -> {
              if (i % Prefetch.AT_ONCE == 0) {
                sealed.expect(runFrom(i, tags));
              }
              ahead.read(i, () -> read(tags.get(i)));
              return true;
            });
  }

  /** Fetches the memory that some accounts would lie in, all at once. */
  private void expect(List<Hash> tags) {
    long[] hashes = new long[tags.size()];
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] = spread(tags.get(i));
    }
    long sum = 0;
    for (long hash : hashes) {
      sum += tableOf(hash).touch((int) hash);
    }
    Prefetch.keep(sum);
  }

  private static List<Hash> runFrom(int first, List<Hash> tags) {
    return tags.subList(first, Math.min(tags.size(), first + Prefetch.AT_ONCE));
  }

  /** For the thread that numbers. */
  public long takeNext(long window, Hash tag) {
    return use(window, tag, AccountTable::takeNext);
  }

  /** Where the writer has brought an account. */
  Latest written(long window, Hash tag) {
    return use(window, tag, AccountTable::written);
  }

  /** Returns what it replaces. */
  Latest write(long window, Hash tag, long count, long link) {
    return use(
        window,
        tag,
        (table, at) -> {
          Latest replaced = table.written(at);
          table.write(at, count, link);
          return replaced;
        });
  }

  int rowsAtOpenBeside(Hash tag) {
    return sealed.rowsAtOpenBeside(tag);
  }

  /** Takes the caller's word on where a tag stands, unless it is in memory. */
  void assume(Hash tag, Latest latest) {
    var _ = add(tag, latest, 0, generation.get());
  }

  /** Begins a new generation if one is due. */
  void age() {
    int count = added.get();
    if (count >= GENERATION_ACCOUNTS && added.compareAndSet(count, 0)) {
      generation.incrementAndGet();
    }
  }

  /** Its first bits choose a table, and its last 32 a place there. */
  static long spread(Hash tag) {
    return mix(mix(mix(mix(SALT ^ tag.w3()) ^ tag.w2()) ^ tag.w1()) ^ tag.w0());
  }

  private static long mix(long word) {
    return (word * 0x9E3779B97F4A7C15L) ^ Math.multiplyHigh(word, 0x9E3779B97F4A7C15L);
  }

  private <T> T use(long window, Hash tag, Use<T> use) {
    long hash = spread(tag);
    AccountTable table = tableOf(hash);
    while (true) {
      synchronized (table) {
        int at = find(table, tag, hash);
        if (at >= 0) {
          table.keepFor(at, window);
          return use.of(table, at);
        }
      }
      read(tag);
    }
  }

  private boolean isHeld(Hash tag) {
    long hash = spread(tag);
    AccountTable table = tableOf(hash);
    synchronized (table) {
      return find(table, tag, hash) >= 0;
    }
  }

  private int find(AccountTable table, Hash tag, long hash) {
    int at = table.find(tag, (int) hash);
    int now = generation.get();
    if (at < 0 || !table.isKept(at, now, sealed.sealedWindows())) {
      return -1;
    }
    table.want(at, now);
    return at;
  }

  private void read(Hash tag) {
    for (int began = generation.get(); !isHeld(tag); began = generation.get()) {
      BucketStore.Found found = sealed.findForDecision(tag);
      if (add(tag, sealed.checked(tag, found.stored()), found.rowsAtOpen(), began)) {
        break;
      }
    }
  }

  /**
   * The tag was absent in generation {@code began}. If that has ended, another thread may have
   * used, sealed and dropped it since, so what was read is refused.
   */
  private boolean add(Hash tag, Latest latest, int bucketRowsAtOpen, int began) {
    long hash = spread(tag);
    AccountTable table = tableOf(hash);
    synchronized (table) {
      if (began != generation.get()) {
        return false;
      }
      if (find(table, tag, hash) < 0) {
        table.makeRoom(began, sealed.sealedWindows());
        table.put(table.find(tag, (int) hash), tag, latest, bucketRowsAtOpen, began);
        added.incrementAndGet();
      }
      return true;
    }
  }

  private AccountTable tableOf(long hash) {
    return tables[(int) (hash >>> (Long.SIZE - TABLE_BITS))];
  }
}
