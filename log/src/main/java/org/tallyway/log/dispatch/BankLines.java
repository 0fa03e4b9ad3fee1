package org.tallyway.log.dispatch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tallyway.log.link.GatewayLink;

/**
 * The bulk payouts that are due, in a line for each bank. They leave oldest first, and only as far
 * as the gateways have room, so nothing is sent merely to be refused. For the dispatcher's loop.
 */
final class BankLines {
  /** A bank that has had no room to spare for this long is backed up, though it is never full. */
  private static final long BACKED_UP_NANOS = Duration.ofMillis(500).toNanos();

  private static final class Line {
    final NavigableSet<OpenPayout> rows = new TreeSet<>(OpenPayout.OLDEST_FIRST);
    OptionalLong fullSince = OptionalLong.empty();

    /** As of the last turn. Asking the link costs a look at every gateway. */
    boolean backedUp;
  }

  private final SequencedMap<String, Line> lines = new LinkedHashMap<>();
  private final Supplier<GatewayLink> link;
  private final List<OpenPayout> arrived = new ArrayList<>();
  private final Consumer<OpenPayout> leave;
  private int waiting;

  /** {@code leave} is given each that waits no longer, and so stays in the book. */
  BankLines(Supplier<GatewayLink> link, Consumer<OpenPayout> leave) {
    this.leave = leave;
    this.link = link;
  }

  boolean isEmpty() {
    return waiting == 0;
  }

  void add(OpenPayout row) {
    lineOf(row.bank).rows.add(row);
    arrived.add(row);
    waiting++;
  }

  /** Says whether it was waiting. */
  boolean remove(OpenPayout row) {
    boolean had = has(row);
    if (had) {
      lineOf(row.bank).rows.remove(row);
      waiting--;
    }
    return had;
  }

  /** Takes out up to {@code most} that there is room for, and tells the others' waiters once. */
  List<OpenPayout> takeDue(int most, long now) {
    List<OpenPayout> due = new ArrayList<>();
    for (String bank : waiting == 0 ? List.<String>of() : List.copyOf(lines.keySet())) {
      Line line = lineOf(bank);
      if (!line.rows.isEmpty()) {
        int before = due.size();
        int free = link.get().room(bank);
        for (; free > 0 && !line.rows.isEmpty() && due.size() < most; free--) {
          due.add(line.rows.removeFirst());
        }
        line.fullSince =
            free > 0 ? OptionalLong.empty() : OptionalLong.of(line.fullSince.orElse(now));
        line.backedUp =
            free <= 0
                && (now - line.fullSince.orElse(now) >= BACKED_UP_NANOS || link.get().isFull(bank));
        if (due.size() > before) {
          // The banks take turns at being first.
          lines.putLast(bank, line);
        }
      }
    }
    waiting -= due.size();
    for (int i = 0; i < arrived.size() && waiting > 0; i++) {
      OpenPayout row = arrived.get(i);
      if (has(row) && leavesItsBank(row)) {
        drop(row);
      } else if (has(row)) {
        row.sayDelayed();
        row.sayTried(true);
      }
    }
    arrived.clear();
    return due;
  }

  void dropOverdue(long now) {
    lines.values().stream()
        .flatMap(line -> line.rows.stream())
        .filter(row -> !row.mayGoOn(now) || leavesItsBank(row))
        .toList()
        .forEach(this::drop);
  }

  private boolean leavesItsBank(OpenPayout row) {
    return lineOf(row.bank).backedUp && NextStep.leavesFullBank(row.asCase());
  }

  private void drop(OpenPayout row) {
    remove(row);
    leave.accept(row);
  }

  private boolean has(OpenPayout row) {
    return lineOf(row.bank).rows.contains(row);
  }

  private Line lineOf(String bank) {
    return lines.computeIfAbsent(bank, _ -> new Line());
  }
}
