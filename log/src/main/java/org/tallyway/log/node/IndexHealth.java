package org.tallyway.log.node;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;

/** Tells {@code tallyway status} of an index that is down or behind. Used on its client's loop. */
final class IndexHealth {
  private static final Duration PAUSE = Duration.ofSeconds(3);
  private static final Duration PAUSE_IN_TROUBLE = Duration.ofMillis(250);
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(4);

  /** After a start of the whole log, it is behind until the lanes have heard the board. */
  private static final Duration LONGEST_LAG = Duration.ofMinutes(1);

  private final HttpClient http;
  private final Supplier<Optional<URI>> index;
  private OptionalLong troubleSinceNanos = OptionalLong.empty();
  private volatile List<String> concerns = List.of();

  IndexHealth(HttpClient http, Supplier<Optional<URI>> index) {
    this.http = http;
    this.index = index;
    http.loop().schedule(PAUSE, this::ask);
  }

  /** Any thread. */
  List<String> concerns() {
    return concerns;
  }

  private void ask() {
    index
        .get()
        .ifPresentOrElse(
            url -> http.send(Request.get(url, "/health", PAUSE), this::hear), this::allIsWell);
  }

  private void hear(HttpResult result) {
    if (!(result instanceof HttpResult.Answered(Response answer))) {
      trouble(
          LONGEST_SILENCE,
          "The index does not answer, so there is no search, totals or export. Start it with `tallyway up` or `tallyway node index`, and check its certificate.");
    } else if (answer.status() != 200) {
      trouble(LONGEST_LAG, "The index is behind, so searches are refused. Its /health says why.");
    } else {
      allIsWell();
    }
  }

  private void trouble(Duration allowed, String words) {
    long now = http.loop().nanoTime();
    troubleSinceNanos = OptionalLong.of(troubleSinceNanos.orElse(now));
    concerns =
        now - troubleSinceNanos.getAsLong() >= allowed.toNanos() ? List.of(words) : List.of();
    http.loop().schedule(PAUSE_IN_TROUBLE, this::ask);
  }

  private void allIsWell() {
    troubleSinceNanos = OptionalLong.empty();
    concerns = List.of();
    http.loop().schedule(PAUSE, this::ask);
  }
}
