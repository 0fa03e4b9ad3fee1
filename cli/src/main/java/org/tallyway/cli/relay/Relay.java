package org.tallyway.cli.relay;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.tallyway.client.payout.EventPage;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Json;

/**
 * Takes the feed to a receiver, in order and at least once. One post is under way at a time, and a
 * cursor is kept only once every event before it was accepted.
 */
record Relay(Ends ends, Predicate<PayoutEvent> wanted) {
  /** About 250 KB, which common servers take. */
  static final int IN_POST = 500;

  private static final Duration FIRST_PAUSE = Duration.ofMillis(250);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);

  /** The feed, the receiver, the disk and the clock. */
  interface Ends {
    EventPage read(Optional<String> after);

    /** Says what went wrong, if the body was not accepted. */
    Optional<String> post(byte[] body);

    void keep(String cursor);

    void pause(String why, Duration length) throws InterruptedException;
  }

  /** Relays one page, however long that takes, and gives the cursor after it. */
  String relayPage(Optional<String> after) throws InterruptedException {
    EventPage page = read(after);
    List<PayoutEvent> events = page.events().stream().filter(wanted).toList();
    for (int from = 0; from < events.size(); from += IN_POST) {
      post(
          Json.list(
              "events",
              events.subList(from, Math.min(events.size(), from + IN_POST)),
              PayoutEvent::write));
    }
    if (!after.equals(Optional.of(page.next()))) {
      ends.keep(page.next());
    }
    return page.next();
  }

  private EventPage read(Optional<String> after) throws InterruptedException {
    for (Duration pause = FIRST_PAUSE; ; pause = longer(pause)) {
      try {
        return ends.read(after);
      } catch (Problem problem) {
        if (problem.status() < 500 && problem.status() != 429) {
          throw problem;
        }
        ends.pause(problem.detail(), pause);
      }
    }
  }

  private void post(byte[] body) throws InterruptedException {
    Optional<String> trouble = ends.post(body);
    for (Duration pause = FIRST_PAUSE; trouble.isPresent(); pause = longer(pause)) {
      ends.pause(trouble.get(), pause);
      trouble = ends.post(body);
    }
  }

  private static Duration longer(Duration pause) {
    return Collections.min(List.of(pause.multipliedBy(2), LONGEST_PAUSE));
  }
}
