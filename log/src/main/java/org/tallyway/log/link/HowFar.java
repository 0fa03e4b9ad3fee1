package org.tallyway.log.link;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.tallyway.client.archive.SlotList;
import org.tallyway.client.engine.Outcome;
import org.tallyway.ledgerapi.Seen;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.JsonValue;

/** Asks what an order about each slot may say that it has {@link Seen}. Empty if none says. */
record HowFar() implements ListQuestion.Form<SlotId, Optional<String>> {
  private static final long PAUSE_MILLIS = 250;

  static Optional<String> seenIn(Outcome<Optional<String>> outcome) {
    return outcome instanceof Outcome.Answered<Optional<String>>(var seen)
        ? seen
        : Optional.empty();
  }

  /** Each once. A gateway that has yet to hear that the upgrade is finished gives empty text. */
  static List<String> distinct(List<Optional<String>> seen) {
    return seen.stream()
        .flatMap(Optional::stream)
        .filter(its -> !its.isEmpty())
        .distinct()
        .toList();
  }

  @Override
  public Request request(URI gateway, List<SlotId> slots, Duration timeout) {
    return Request.post(gateway, Seen.PATH, SlotList.json(slots), timeout);
  }

  @Override
  public Optional<String> read(JsonValue result) {
    return result.has(Seen.FIELD) ? Optional.of(result.text(Seen.FIELD)) : Optional.empty();
  }

  @Override
  public OptionalLong pauseMillisAfter(Optional<String> seen) {
    return seen.isEmpty() ? OptionalLong.of(PAUSE_MILLIS) : OptionalLong.empty();
  }
}
