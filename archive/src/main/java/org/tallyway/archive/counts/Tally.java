package org.tallyway.archive.counts;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.Halt;

/**
 * The counts as one thread sees them: its own windows' changes, laid over the sealed map. A seal
 * only writes rows that one of those windows hides, so this takes no lock and never waits.
 */
public final class Tally {
  private final CountsMap sealed;
  private final Deque<Changes> closedNewestFirst = new ArrayDeque<>();
  private Changes open;

  /** Written only so that the compiler keeps the reads. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  /** Starts with the first window that the map has not sealed. */
  public Tally(CountsMap sealed) {
    this.sealed = sealed;
    open = new Changes(sealed.sealedWindows(), 0);
  }

  /** The open window. */
  public long window() {
    return open.window();
  }

  /**
   * Brings these tags' rows into the processor's cache. In these short loops it fetches many at
   * once, where {@link #get} would wait for each in turn.
   */
  public void expect(List<Hash> tags) {
    long sum = 0;
    for (Hash tag : tags) {
      sum += open.touch(tag);
    }
    for (Changes closed : closedNewestFirst) {
      for (Hash tag : tags) {
        sum += closed.touch(tag);
      }
    }
    for (Hash tag : tags) {
      sum += sealed.touch(tag);
    }
    touched = sum;
  }

  public Latest get(Hash tag) {
    int at = open.find(tag);
    if (at >= 0) {
      return Latest.at(open.rows(), at);
    }
    dropSealed();
    for (Changes closed : closedNewestFirst) {
      at = closed.find(tag);
      if (at >= 0) {
        return Latest.at(closed.rows(), at);
      }
    }
    return sealed.unlocked(tag);
  }

  public void set(Hash tag, long count, long link) {
    int at = open.find(tag);
    if (at < 0) {
      at = open.add(tag);
    }
    open.rows()[at + Rows.COUNT] = count;
    open.rows()[at + Rows.LINK] = link;
  }

  /** Opens the next window, and returns the changes of the one that ended. */
  public Changes close() {
    Changes closed = open;
    closedNewestFirst.addFirst(closed);
    dropSealed();
    open = new Changes(closed.window() + 1, closed.size());
    return closed;
  }

  private void dropSealed() {
    while (!closedNewestFirst.isEmpty()
        && closedNewestFirst.getLast().window() < sealed.sealedWindows()) {
      closedNewestFirst.removeLast();
    }
  }

  /** Moves on to a window, which may be any number ahead. */
  public void advanceTo(long window) {
    Halt.check(window >= window(), "a tally never goes back to an earlier window");
    if (window > window()) {
      int expectedRows = close().size();
      if (window > window()) {
        open = new Changes(window, expectedRows);
      }
    }
  }
}
