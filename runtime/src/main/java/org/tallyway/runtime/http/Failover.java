package org.tallyway.runtime.http;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallyway.runtime.flow.Race;

/** Asks servers in turn for something that any of them may have. Only for repeatable reads. */
public final class Failover {
  private Failover() {}

  /**
   * The first 200 that {@code read} accepts. Each server is asked at most once.
   *
   * @param lastAnswered the server to start with, which is set to the one that answers
   * @param patience after this much silence the next server is asked too, so a frozen one costs
   *     little
   */
  public static <T> CompletableFuture<Optional<T>> first(
      HttpClient http,
      List<URI> servers,
      AtomicInteger lastAnswered,
      Duration patience,
      Function<URI, Request> request,
      Function<Response, Optional<T>> read) {
    var question =
        new Race.Question<HttpResult, T>() {
          @Override
          public void ask(int server, Consumer<HttpResult> done) {
            http.send(request.apply(servers.get(server)), done);
          }

          @Override
          public Optional<T> read(HttpResult result) {
            return result instanceof HttpResult.Answered(Response response)
                    && response.status() == 200
                ? read.apply(response)
                : Optional.empty();
          }
        };
    return Race.run(http.loop(), servers.size(), lastAnswered.get(), patience, question)
        .thenApply(
            end -> {
              end.ifPresent(won -> lastAnswered.set(won.server()));
              return end.map(Race.Won::reply);
            });
  }
}
