package org.tallyway.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;

/** Times each request for a cash-out, until the caller has the results of its cash-outs. */
final class CashOutTimer {
  private static final Pattern ID = Pattern.compile("\"id\":\"c[0-9]+\"");

  private final List<Duration> waits = new ArrayList<>();

  /** In the order of their answers. */
  List<Duration> waits() {
    return waits;
  }

  /** The same client, timed. Its answers are still streamed. */
  HttpClient timing(HttpClient client) {
    return new HttpClient() {
      @Override
      public void send(Request request, Consumer<HttpResult> done) {
        CashOutTimer.this.send(client, request, done);
      }

      @Override
      public void send(
          Request request,
          BooleanSupplier wanted,
          Consumer<Response> parts,
          Consumer<HttpResult> done) {
        var wait = new Wait(client.loop(), request);
        client.send(request, wanted, parts.andThen(wait::heard), done.andThen(_ -> wait.end()));
      }

      @Override
      public Loop loop() {
        return client.loop();
      }

      @Override
      public void close() {}
    };
  }

  void send(HttpClient client, Request request, Consumer<HttpResult> done) {
    var wait = new Wait(client.loop(), request);
    client.send(request, done.andThen(_ -> wait.end()));
  }

  private final class Wait {
    private final Loop loop;
    private final long sentAt;
    private final Set<String> unheard = new HashSet<>();

    Wait(Loop loop, Request request) {
      this.loop = loop;
      sentAt = loop.nanoTime();
      if (request.path().startsWith("/v1/payouts")) {
        ID.matcher(new String(request.body(), UTF_8))
            .results()
            .forEach(id -> unheard.add(id.group()));
      }
    }

    void heard(Response part) {
      String text = new String(part.body(), UTF_8);
      if (unheard.removeIf(text::contains) && unheard.isEmpty()) {
        waits.add(Duration.ofNanos(loop.nanoTime() - sentAt));
      }
    }

    void end() {
      if (!unheard.isEmpty()) {
        waits.add(Duration.ofNanos(loop.nanoTime() - sentAt));
      }
    }
  }
}
