package org.tallyway.archive.pack;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Bounds the requests to stores that one kind of reader has under way. Any thread may use it. */
final class FetchQueue {
  /** Two pages of a statement, and half of a store's connections. */
  private static final int AT_ONCE = 128;

  private final int maxWaiting;
  private final ArrayDeque<CompletableFuture<Boolean>> waiting = new ArrayDeque<>();
  private int underWay;

  FetchQueue(int maxWaiting) {
    this.maxWaiting = maxWaiting;
  }

  /** Completes with true when it is the caller's turn, which must then {@link #leave}. */
  synchronized CompletableFuture<Boolean> enter() {
    if (underWay < AT_ONCE) {
      underWay++;
      return completedFuture(true);
    }
    if (waiting.size() >= maxWaiting) {
      return completedFuture(false);
    }
    waiting.add(new CompletableFuture<>());
    return waiting.getLast();
  }

  void leave() {
    passOn().ifPresent(next -> next.complete(true));
  }

  private synchronized Optional<CompletableFuture<Boolean>> passOn() {
    underWay -= waiting.isEmpty() ? 1 : 0;
    return Optional.ofNullable(waiting.poll());
  }
}
