package org.tallyway.log.intake;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.client.payout.Particulars;
import org.tallyway.log.book.StoredBook;

/**
 * The {@code outcome_at_ms} of the results of repeats. A first result is given before its event, so
 * it has 0. A repeat has 0 too until a second event follows, and so is the same answer
 * (journal/answers-and-the-feed.md).
 */
record ResultDates(Map<Long, Long> bySlot) {
  static ResultDates read(StoredBook book, List<Long> slots) {
    Map<Long, Long> dates = new HashMap<>();
    book.changesOf(slots)
        .forEach(
            (slot, events) -> {
              if (events.size() > 1) {
                dates.put(slot, events.getLast().utcMs());
              }
            });
    return new ResultDates(dates);
  }

  /** With nothing but the date. */
  Particulars of(long slot) {
    return new Particulars(Optional.empty(), "", "", 0, bySlot.getOrDefault(slot, 0L));
  }
}
