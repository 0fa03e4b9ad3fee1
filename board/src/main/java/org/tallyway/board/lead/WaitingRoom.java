package org.tallyway.board.lead;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.tallyway.board.block.Block;
import org.tallyway.protocol.crypto.Hash;

/**
 * Valid items of one kind that wait for a block, in memory and bounded. Each line has its own space
 * and its own turns, so a crowd in one cannot shut out or outwait anyone in another.
 *
 * <p>Any thread may add; only the leader's loop takes.
 */
final class WaitingRoom {
  /** Room for a thousand demands in each board account's line. */
  private static final long ACCOUNT_LINE_BYTES = 1 << 20;

  /** Once a line is half full, this is all that one subject may keep waiting in it. */
  private static final int CROWDED_ITEMS_PER_SUBJECT = 4;

  /** What would become of an item if it were added now. */
  enum Space {
    FREE,
    ALREADY_WAITING,
    FULL
  }

  private static final class Line {
    /** In the order of their next turns. */
    final LinkedHashMap<Hash, Deque<Ticket>> subjects = new LinkedHashMap<>();

    final Set<Hash> ids = new HashSet<>();
    long heapBytes;
    long nextTurn;
  }

  private final long openLineBytes;
  private final Map<String, Line> lines = new TreeMap<>();
  private long turn;
  private long itemBytes;
  private int items;

  /** {@code openLineBytes} bounds each line that anyone may join. */
  WaitingRoom(long openLineBytes) {
    this.openLineBytes = openLineBytes;
  }

  synchronized Space spaceFor(Ticket ticket) {
    Line line = lines.get(ticket.line());
    if (line == null) {
      return Space.FREE;
    }
    if (line.ids.contains(ticket.id())) {
      return Space.ALREADY_WAITING;
    }
    long limit = ticket.isByAccount() ? ACCOUNT_LINE_BYTES : openLineBytes;
    Deque<Ticket> own = line.subjects.get(ticket.subject());
    boolean hogging =
        line.heapBytes > limit / 2 && own != null && own.size() >= CROWDED_ITEMS_PER_SUBJECT;
    return hogging || line.heapBytes + ticket.heapBytes() > limit ? Space.FULL : Space.FREE;
  }

  /** Returns the space that there was: the item is added only if it was free. */
  synchronized Space add(Ticket ticket) {
    Space space = spaceFor(ticket);
    if (space == Space.FREE) {
      Line line = lines.computeIfAbsent(ticket.line(), _ -> new Line());
      line.nextTurn = Math.max(line.nextTurn, turn);
      line.subjects.computeIfAbsent(ticket.subject(), _ -> new ArrayDeque<>(1)).add(ticket);
      line.ids.add(ticket.id());
      count(line, ticket, 1);
    }
    return space;
  }

  /** The item whose turn it is. */
  synchronized Optional<Ticket> peek() {
    return lines.values().stream()
        .filter(line -> !line.ids.isEmpty())
        .min(Comparator.comparingLong(line -> line.nextTurn))
        .map(line -> line.subjects.firstEntry().getValue().element());
  }

  /** Removes the item whose turn it is, if it passes the test. If not, it keeps its turn. */
  synchronized Optional<Ticket> takeIf(Predicate<Ticket> test) {
    Optional<Ticket> next = peek().filter(test);
    next.ifPresent(
        ticket -> {
          Line line = requireNonNull(lines.get(ticket.line()));
          Deque<Ticket> own = line.subjects.pollFirstEntry().getValue();
          own.remove();
          if (!own.isEmpty()) {
            line.subjects.put(ticket.subject(), own);
          }
          line.ids.remove(ticket.id());
          count(line, ticket, -1);
          turn = line.nextTurn;
          line.nextTurn += ticket.claimBytes();
        });
    return next;
  }

  synchronized int size() {
    return items;
  }

  synchronized boolean fillsABlock() {
    return items >= Block.MAX_ITEMS || itemBytes >= Block.MAX_BYTES;
  }

  synchronized void clear() {
    lines.clear();
    itemBytes = 0;
    items = 0;
  }

  private void count(Line line, Ticket ticket, int sign) {
    line.heapBytes += (long) sign * ticket.heapBytes();
    itemBytes += (long) sign * ticket.item().length();
    items += sign;
  }
}
