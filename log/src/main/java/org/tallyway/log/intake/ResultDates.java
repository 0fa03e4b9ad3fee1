package org.tallyway.log.intake;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.client.payout.Particulars;
import org.tallyway.client.payout.Remarks;
import org.tallyway.log.book.PayoutRules;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.Tracked;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * The {@code outcome_at_ms} of the results of repeats. A first result is given before its event, so
 * it has 0. A repeat has 0 too until a second event follows, and so is the same answer
 * (journal/answers-and-the-feed.md).
 */
record ResultDates(Map<Long, Long> bySlot) {
  /**
   * Finding a slot's events reads all those of its neighbours. A fault repeats only payouts of the
   * last seconds, which have hardly ever had two, and 0 is never wrong. So it skips the young ones
   * that are unfinished or simply paid.
   */
  static ResultDates read(StoredBook book, List<Optional<Tracked>> rows, PayoutRules rules) {
    List<Long> slots =
        rows.stream()
            .flatMap(Optional::stream)
            .filter(
                had ->
                    rules.isOlder(had, rules.firstTry())
                        || !had.remarks().equals(Remarks.NONE)
                        || (had.isFinished() && had.outcome() != PaymentOutcome.PAID))
            .map(Tracked::slot)
            .toList();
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
