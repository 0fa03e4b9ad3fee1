package org.tallyway.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.simulator.cluster.Deployment;

/**
 * Times each request for a cash-out, until its answer. The simulated network streams no answers, so
 * one that shares its request with a payout that waits for a seal is timed until it is executed.
 */
final class CashOutTimer {
  private static final Pattern ID = Pattern.compile("\"id\":\"(c[0-9]+)\"");
  private static final Pattern WAITS_FOR_SEAL =
      Pattern.compile("\"kind\":\"(hold|clawback)\"|\"bank\":\"" + Deployment.PATIENT_BANK + "\"");
  private static final Pattern EXECUTED = Pattern.compile("([0-9]+) ms executed: (c[0-9]+) .*");

  private final List<Duration> waits = new ArrayList<>();
  private final Map<String, Duration> executedAt = new HashMap<>();

  /** In the order of their answers. */
  List<Duration> waits() {
    return waits;
  }

  /** Takes a line of the run's trace. Without those, every wait lasts until its answer. */
  void hear(String line) {
    Matcher executed = EXECUTED.matcher(line);
    if (executed.matches()) {
      executedAt.put(executed.group(2), Duration.ofMillis(Long.parseLong(executed.group(1)) + 1));
    }
  }

  void send(HttpClient client, Request request, Consumer<HttpResult> done) {
    String body = request.path().startsWith("/v1/payouts") ? new String(request.body(), UTF_8) : "";
    List<String> ids = ID.matcher(body).results().map(id -> id.group(1)).toList();
    Duration sentAt = Duration.ofNanos(client.loop().nanoTime());
    client.send(
        request,
        result -> {
          Duration now = Duration.ofNanos(client.loop().nanoTime());
          boolean heldUp = WAITS_FOR_SEAL.matcher(body).find();
          ids.stream()
              .map(id -> heldUp ? executedAt.getOrDefault(id, now) : now)
              .max(Comparator.naturalOrder())
              .ifPresent(end -> waits.add(end.minus(sentAt)));
          done.accept(result);
        });
  }
}
