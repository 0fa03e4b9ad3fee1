package org.tallyway.log.recovery;

import java.util.HashMap;
import java.util.Map;
import org.tallyway.log.journal.Event;
import org.tallyway.log.journal.Journal;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.protocol.wire.Bytes;

/**
 * The news that a lane's book has already taken in its open window. A catch-up begins at that
 * window's start, and news that was entered twice would give an event or an order twice.
 */
final class OwnNews {
  private final Map<Bytes, Integer> counts = new HashMap<>();

  /** Reads the pieces that have been cut. */
  static OwnNews in(Journal journal) {
    var own = new OwnNews();
    long first = journal.firstFrom(JournalPiece.Name.firstOf(journal.openWindow()));
    for (long number = first; number < journal.pieces(); number++) {
      for (Event event : journal.piece(number).decoded()) {
        if (event instanceof Event.Booked(_, Bytes command)) {
          own.counts.merge(command, 1, Integer::sum);
        }
      }
    }
    return own;
  }

  /** Whether the book has this command. Each that it has answers for one copy. */
  boolean tickOff(Bytes command) {
    boolean had = counts.containsKey(command);
    counts.computeIfPresent(command, (_, count) -> count == 1 ? null : count - 1);
    return had;
  }
}
