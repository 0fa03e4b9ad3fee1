package org.tallyway.archive.counts;

import java.util.Arrays;
import java.util.List;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.Halt;

/** The counts as the writer sees them, and its open window's changes. For one thread. */
public final class Tally {
  private final OpenAccounts accounts;
  private final GainedRows gained = new GainedRows();
  private long[] changed = Rows.NONE;
  private long[] replacedLinks = {};
  private int changedEnd;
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
    return accounts.written(window, tag);
  }

  public void set(Hash tag, long count, long link) {
    if (changedEnd == changed.length) {
      changed = Arrays.copyOf(changed, 2 * changedEnd + Rows.LONGS);
      replacedLinks = Arrays.copyOf(replacedLinks, changed.length / Rows.LONGS);
    }
    Latest replaced = accounts.write(window, tag, count, link);
    if (replaced.count() == 0) {
      gained.add(tag);
    }
    replacedLinks[changedEnd / Rows.LONGS] = replaced.link();
    Rows.put(changed, changedEnd, tag, new Latest(count, link));
    changedEnd += Rows.LONGS;
  }

  /** How many rows a tag's bucket will have if the open window is sealed now. */
  public int rowsBeside(Hash tag) {
    return accounts.rowsAtOpenBeside(tag) + gained.beside(tag);
  }

  /** Opens the next window, and returns the changes of the one that ended. */
  public CountsMap.Changes close() {
    long[] rows = Arrays.copyOf(changed, changedEnd);
    changed = changed.length > 4 * changedEnd ? Rows.NONE : changed;
    changedEnd = 0;
    accounts.age();
    return new CountsMap.Changes(
        window++, rows, Arrays.copyOf(replacedLinks, rows.length / Rows.LONGS));
  }

  /** Counts the windows up to a later one as one. The open window must have no change yet. */
  public void skipTo(long laterWindow) {
    Halt.check(changedEnd == 0 && laterWindow >= window, "a tally skips only forward, unused");
    window = laterWindow;
  }
}
