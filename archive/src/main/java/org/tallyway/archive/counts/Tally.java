package org.tallyway.archive.counts;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.Halt;

/** The counts as the writer sees them, and its open window's changes. For one thread. */
public final class Tally {
  private final OpenAccounts accounts;
  private List<OpenAccounts.Account> changed = new ArrayList<>();
  private long window;

  public Tally(OpenAccounts accounts, long openWindow) {
    this.accounts = accounts;
    window = openWindow;
  }

  /** The open window. */
  public long window() {
    return window;
  }

  /** Reads these accounts side by side, where {@link #get} would wait for each in turn. */
  public void expect(List<Hash> tags) {
    accounts.fetch(tags);
  }

  /** Spares {@link #get} its read, for a tag whose sealed count and link the caller knows. */
  public void assume(Hash tag, Latest latest) {
    accounts.assume(tag, latest);
  }

  public Latest get(Hash tag) {
    return accounts.use(window, tag).written;
  }

  public void set(Hash tag, long count, long link) {
    OpenAccounts.Account account = accounts.use(window, tag);
    account.written = new Latest(count, link);
    if (account.writtenIn != window) {
      account.writtenIn = window;
      changed.add(account);
    }
  }

  /** Opens the next window, and returns the changes of the one that ended. */
  public CountsMap.Changes close() {
    long[] rows = new long[changed.size() * Rows.LONGS];
    for (int i = 0; i < changed.size(); i++) {
      Rows.put(rows, i * Rows.LONGS, changed.get(i).tag, changed.get(i).written);
    }
    changed = new ArrayList<>();
    accounts.dropUnused();
    return new CountsMap.Changes(window++, rows);
  }

  /** Counts the windows up to a later one as one. The open window must have no change yet. */
  public void skipTo(long laterWindow) {
    Halt.check(changed.isEmpty() && laterWindow >= window, "a tally skips only forward, unused");
    window = laterWindow;
  }
}
