package org.tallyway.board.state;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.WindowState;

/** One lane's windows, open and sealed. */
public final class Lane {
  private final Deque<ReservedWindow> open;
  private final StoredList<WindowRecord> records;
  private Frontier log;
  private Hash logRoot;
  private Hash countsRoot;
  private long decisions;

  Lane(LaneStatus status, Frontier log, StoredList<WindowRecord> records) {
    this.open = new ArrayDeque<>(status.open());
    this.records = records;
    this.log = log;
    this.logRoot = status.logRoot();
    this.countsRoot = status.countsRoot();
    this.decisions = status.decisions();
  }

  public StoredList<WindowRecord> records() {
    return records;
  }

  public LaneStatus status() {
    return new LaneStatus(List.copyOf(open), records.head(), logRoot, countsRoot, decisions);
  }

  public long sealedWindows() {
    return records.size();
  }

  public long reservedWindows() {
    return records.size() + open.size();
  }

  public int openWindows() {
    return open.size();
  }

  /** The window's record or reservation; empty if nobody has reserved it. */
  Optional<WindowState> window(long window) {
    return window < sealedWindows()
        ? Optional.of(records.get(window))
        : open.stream()
            .filter(each -> each.window() == window)
            .<WindowState>map(each -> each)
            .findFirst();
  }

  public void reserve(ReservedWindow window) {
    open.add(window);
  }

  /** Seals the oldest open window. */
  public void seal(Seal seal, long timeMs, long utcMs) {
    Hash root = seal.root();
    records.append(
        new WindowRecord(open.remove(), seal.used(), root, seal.countsRoot(), timeMs, utcMs));
    // Windows are whole, aligned subtrees, so the tree over their roots is the tree over all slots.
    log = log.with(root);
    logRoot = log.root();
    countsRoot = seal.countsRoot();
    decisions += seal.used();
  }

  Frontier log() {
    return log;
  }
}
