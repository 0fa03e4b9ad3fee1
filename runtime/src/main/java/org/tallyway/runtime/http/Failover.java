package org.tallyway.runtime.http;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.tallyway.runtime.Loop;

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
    var answer = new CompletableFuture<Optional<T>>();
    var unfinished = new AtomicInteger(servers.size());
    int start = lastAnswered.get();
    CompletableFuture<Boolean> turn = CompletableFuture.completedFuture(true);
    for (int tried = 0; tried < servers.size(); tried++) {
      int server = (start + tried) % servers.size();
      Function<HttpResult, Boolean> take =
          result -> {
            Optional<T> sound =
                !answer.isDone()
                        && result instanceof HttpResult.Answered(Response response)
                        && response.status() == 200
                    ? read.apply(response)
                    : Optional.empty();
            sound.ifPresent(_ -> lastAnswered.set(server));
            if (sound.isPresent() || unfinished.decrementAndGet() == 0) {
              answer.complete(sound);
            }
            return true;
          };
      turn =
          turn.thenCompose(
              _ ->
                  answer.isDone()
                      ? CompletableFuture.completedFuture(true)
                      : endedOrOverdue(
                          http.send(request.apply(servers.get(server)))
                              .thenApply(take)
                              .exceptionally(answer::completeExceptionally),
                          patience,
                          http.loop()));
    }
    turn.exceptionally(answer::completeExceptionally);
    return servers.isEmpty() ? CompletableFuture.completedFuture(Optional.empty()) : answer;
  }

  /** The timer ends a copy, so that a late reply is still read. */
  private static CompletableFuture<Boolean> endedOrOverdue(
      CompletableFuture<Boolean> call, Duration patience, Loop loop) {
    CompletableFuture<Boolean> turn = call.copy();
    Loop.Timer timer = loop.schedule(patience, () -> turn.complete(true));
    turn.thenRun(() -> loop.dispatch(timer::cancel));
    return turn;
  }
}
