package org.tallyway.log.query;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.book.DatedChange;
import org.tallyway.log.book.Tracked;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * When a lane's book dated what has come back of the payouts in a look-up. The look-up has it from
 * the ledger, which knows sooner. A leader of release 0.5.0 does not say.
 */
final class ReturnDates {
  private static final String FIELD = "return_dates";

  private ReturnDates() {}

  /** Those whose last events {@link #write} needs. */
  static List<Long> slotsAmong(List<Optional<Tracked>> tracked) {
    return tracked.stream()
        .flatMap(Optional::stream)
        .filter(each -> backOf(each.outcome(), each.remarks().returnedMinor()) > 0)
        .map(Tracked::slot)
        .toList();
  }

  /** The two lists are of the same payouts. */
  static void write(
      JsonGenerator out,
      List<LaneAnswers.Stored> stored,
      List<Payout> fresh,
      Map<Long, DatedChange> lastChanges)
      throws IOException {
    Map<String, Long> dates = new TreeMap<>();
    for (int i = 0; i < fresh.size(); i++) {
      Payout payout = fresh.get(i);
      long back = backOf(payout.outcome(), payout.remarks().returnedMinor());
      Tracked booked = stored.get(i).tracked().orElse(null);
      if (back > 0 && booked != null) {
        DatedChange last = lastChanges.get(payout.slot());
        boolean lags = backOf(booked.outcome(), booked.remarks().returnedMinor()) < back;
        dates.put(payout.id(), lags ? FoundIds.NOT_YET : last == null ? 0 : last.utcMs());
      }
    }
    if (!dates.isEmpty()) {
      Json.writeList(
          out,
          FIELD,
          dates.entrySet(),
          (item, each) -> {
            item.writeStartObject();
            item.writeStringField("id", each.getKey());
            item.writeNumberField("at_ms", each.getValue());
            item.writeEndObject();
          });
    }
  }

  /** By each payout's own id. */
  static Map<String, Long> read(List<JsonValue> pages) {
    Map<String, Long> dates = new HashMap<>();
    pages.stream()
        .filter(page -> page.has(FIELD))
        .flatMap(page -> page.get(FIELD).list().stream())
        .forEach(each -> dates.put(each.text("id"), each.number("at_ms")));
    return dates;
  }

  private static long backOf(PaymentOutcome outcome, long partMinor) {
    return outcome == PaymentOutcome.RETURNED ? Long.MAX_VALUE : partMinor;
  }
}
