package org.tallyway.runtime.http;

import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Asks servers in turn for something that any of them may have. Only for repeatable reads. */
public final class Failover {
  private Failover() {}

  /**
   * The first 200 that {@code read} accepts. Each server is asked at most once.
   *
   * @param lastAnswered the server to start with, which is set to the one that answers
   */
  public static <T> CompletableFuture<Optional<T>> first(
      HttpClient http,
      List<URI> servers,
      AtomicInteger lastAnswered,
      Function<URI, Request> request,
      Function<Response, Optional<T>> read) {
    int start = lastAnswered.get();
    CompletableFuture<Optional<T>> answer = CompletableFuture.completedFuture(Optional.empty());
    for (int tried = 0; tried < servers.size(); tried++) {
      int server = (start + tried) % servers.size();
      Function<HttpResult, Optional<T>> accept =
          result -> {
            Optional<T> sound =
                result instanceof HttpResult.Answered(Response response) && response.status() == 200
                    ? read.apply(response)
                    : Optional.empty();
            sound.ifPresent(_ -> lastAnswered.set(server));
            return sound;
          };
      answer =
          answer.thenCompose(
              found ->
                  found.isPresent()
                      ? CompletableFuture.completedFuture(found)
                      : http.send(request.apply(servers.get(server))).thenApply(accept));
    }
    return answer;
  }
}
