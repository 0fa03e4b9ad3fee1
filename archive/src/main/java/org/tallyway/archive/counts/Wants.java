package org.tallyway.archive.counts;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** The missing pages that reads have met. Any thread may use it. */
final class Wants {
  private final NavigableSet<Page> noticed = new TreeSet<>();
  private final NavigableMap<Page, CompletableFuture<Void>> awaited = new TreeMap<>();

  private boolean abandoned;

  synchronized MissingPages note(MissingPages missing) {
    noticed.addAll(missing.pages());
    return missing;
  }

  /** A page that is no longer noticed has been borrowed since the read that met it. */
  synchronized CompletableFuture<Void> await(MissingPages missing) {
    if (abandoned) {
      return CompletableFuture.failedFuture(missing);
    }
    return CompletableFuture.allOf(
        missing.pages().stream()
            .filter(noticed::contains)
            .map(page -> awaited.computeIfAbsent(page, _ -> new CompletableFuture<>()))
            .toArray(CompletableFuture[]::new));
  }

  synchronized boolean isEmpty() {
    return noticed.isEmpty();
  }

  synchronized List<Page> awaited(int limit) {
    return awaited.keySet().stream().limit(limit).toList();
  }

  synchronized List<Page> noticed(int limit) {
    return noticed.stream().limit(limit).toList();
  }

  /** Fails whatever waits, now or later. */
  void abandon() {
    Map<Page, CompletableFuture<Void>> waiting;
    synchronized (this) {
      abandoned = true;
      waiting = new TreeMap<>(awaited);
      awaited.clear();
    }
    waiting.forEach(
        (page, future) -> future.completeExceptionally(new MissingPages(List.of(page), null)));
  }

  void met(Page page) {
    CompletableFuture<Void> waiting;
    synchronized (this) {
      noticed.remove(page);
      waiting = awaited.remove(page);
    }
    if (waiting != null) {
      waiting.complete(null);
    }
  }
}
