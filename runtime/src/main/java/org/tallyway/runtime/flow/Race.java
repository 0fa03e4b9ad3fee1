package org.tallyway.runtime.flow;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.tallyway.runtime.Loop;

/**
 * One repeatable question, put to one server after another until a reply is sound. A server that
 * fails is left at once. A silent one keeps its chance, but the next is asked as well.
 *
 * @param <R> how a call to one server ends
 * @param <T> what a sound reply gives
 */
public final class Race<R, T> {
  /** The first sound reply, and the server that gave it. */
  public record Won<T>(int server, T reply) {}

  /** How to put the question, and how to read what comes back. Both run on the loop. */
  public interface Question<R, T> {
    /** Calls back once, on the loop. */
    void ask(int server, Consumer<R> done);

    /** Empty unless the reply is sound. It is not called once the race is won. */
    Optional<T> read(R result);
  }

  private final Loop loop;
  private final int servers;
  private final int first;
  private final Duration patience;
  private final Question<R, T> question;
  private final CompletableFuture<Optional<Won<T>>> end = new CompletableFuture<>();
  private int asked;
  private int failed;

  private Race(Loop loop, int servers, int first, Duration patience, Question<R, T> question) {
    this.loop = loop;
    this.servers = servers;
    this.first = first;
    this.patience = patience;
    this.question = question;
  }

  /**
   * Asks each server at most once, from {@code first} on. Any thread may call this.
   *
   * @param patience the silence after which the next server is asked too
   * @return empty once every server has failed
   */
  public static <R, T> CompletableFuture<Optional<Won<T>>> run(
      Loop loop, int servers, int first, Duration patience, Question<R, T> question) {
    if (servers == 0) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    var race = new Race<>(loop, servers, first, patience, question);
    loop.dispatch(race::askNext);
    return race.end;
  }

  private void askNext() {
    if (end.isDone() || asked == servers) {
      return;
    }
    int server = (first + asked) % servers;
    int attempt = ++asked;
    Loop.Timer impatience = loop.schedule(patience, this::askNext);
    question.ask(
        server,
        result -> {
          impatience.cancel();
          settle(server, result);
          if (attempt == asked) {
            askNext();
          }
        });
  }

  private void settle(int server, R result) {
    if (!end.isDone()) {
      Optional<T> sound = question.read(result);
      if (sound.isPresent() || ++failed == servers) {
        end.complete(sound.map(reply -> new Won<>(server, reply)));
      }
    }
  }
}
