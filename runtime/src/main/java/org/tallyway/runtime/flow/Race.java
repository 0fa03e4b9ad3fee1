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
  private final boolean inRounds;
  private final int first;
  private final Duration patience;
  private final Question<R, T> question;
  private final CompletableFuture<Optional<Won<T>>> end = new CompletableFuture<>();
  private int asked;
  private int failed;

  private Race(
      Loop loop,
      int servers,
      boolean inRounds,
      int first,
      Duration patience,
      Question<R, T> question) {
    this.inRounds = inRounds;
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
    return new Race<>(loop, servers, false, first, patience, question).start();
  }

  /**
   * As {@link #run}, but while any first call is unanswered it goes round again, a server for each
   * spell of patience. A network that heals is then noticed at once, and not when the calls time
   * out.
   */
  public static <R, T> CompletableFuture<Optional<Won<T>>> runInRounds(
      Loop loop, int servers, int first, Duration patience, Question<R, T> question) {
    return new Race<>(loop, servers, true, first, patience, question).start();
  }

  private CompletableFuture<Optional<Won<T>>> start() {
    if (servers == 0) {
      end.complete(Optional.empty());
    } else {
      loop.dispatch(this::askNext);
    }
    return end;
  }

  private void askNext() {
    if (end.isDone() || (asked == servers && !inRounds)) {
      return;
    }
    int server = (first + asked) % servers;
    int attempt = ++asked;
    Loop.Timer impatience = loop.schedule(patience, this::askNext);
    question.ask(
        server,
        result -> {
          settle(server, result, attempt <= servers);
          // Only the timer drives later rounds, or servers that refuse would be asked without
          // pause.
          if (end.isDone() || (attempt == asked && attempt < servers)) {
            impatience.cancel();
            askNext();
          }
        });
  }

  private void settle(int server, R result, boolean firstRound) {
    if (!end.isDone()) {
      Optional<T> sound = question.read(result);
      if (sound.isPresent() || (firstRound && ++failed == servers)) {
        end.complete(sound.map(reply -> new Won<>(server, reply)));
      }
    }
  }
}
