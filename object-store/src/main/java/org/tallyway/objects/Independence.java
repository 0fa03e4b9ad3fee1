package org.tallyway.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;

/**
 * Finds out whether two URLs lead to one bucket, and whether a watch has been given a bucket of the
 * log's. Each store gets a small object that only it should have, and the log's stores one more
 * that says whose they are. Asking for those again and again also shows whether each store answers.
 */
final class Independence {
  private static final Duration PERIOD = Duration.ofSeconds(5);
  private static final String LOGS_LABEL = "This store belongs to a log.";

  private final Places places;
  private final Map<StoreUrl, String> refusals = new ConcurrentHashMap<>();
  private final Consumer<Places.Store> onLoss;
  private final Set<String> seen = ConcurrentHashMap.newKeySet();
  private volatile boolean shown;
  private volatile boolean refuted;

  /** {@code onLoss} is told of a store that had a label, and has it no more. */
  Independence(Places places, Consumer<Places.Store> onLoss) {
    this.onLoss = onLoss;
    this.places = places;
  }

  /** Whether each store was last seen to have its own labels, and no other's. */
  boolean isShown() {
    return shown;
  }

  boolean isRefuted() {
    return refuted;
  }

  /** Why a store did not take its label. */
  Optional<String> refusalBy(Places.Store store) {
    return Optional.ofNullable(refusals.get(store.url()));
  }

  CompletableFuture<Duration> review() {
    return places
        .askEachStore(this::label)
        .thenCompose(
            labelled ->
                places
                    .askEachStore(this::foreignLabels)
                    .thenApply(foreign -> conclude(labelled, foreign)));
  }

  private Duration conclude(List<Boolean> labelled, List<ObjectRead<byte[]>> foreign) {
    refuted = foreign.stream().anyMatch(ObjectRead.Found.class::isInstance);
    shown =
        !labelled.contains(false)
            && foreign.stream().allMatch(ObjectRead.Missing.class::isInstance);
    return PERIOD;
  }

  private CompletableFuture<Boolean> label(Places.Store store) {
    return write(store, labelOf(store))
        .thenCompose(
            written ->
                written && places.world.role() == Role.LOG
                    ? write(store, LOGS_LABEL)
                    : completedFuture(written));
  }

  /** True once the store gives the label back. */
  private CompletableFuture<Boolean> write(Places.Store store, String label) {
    return store
        .probe(idOf(label))
        .thenComposeAsync(
            read ->
                read instanceof ObjectRead.Found || read instanceof ObjectRead.Unavailable
                    ? completedFuture(read)
                    : put(store, label).thenCompose(_ -> store.probe(idOf(label))),
            places.world.workers())
        .thenApply(
            read -> {
              if (read instanceof ObjectRead.Found) {
                refusals.remove(store.url());
                seen.add(store.url() + label);
              }
              return read instanceof ObjectRead.Found;
            });
  }

  private CompletableFuture<?> put(Places.Store store, String label) {
    if (seen.remove(store.url() + label)) {
      onLoss.accept(store);
    }
    ObjectWriter file = places.world.local().create().write(label.getBytes(UTF_8));
    return store
        .put(idOf(label), file.path())
        .thenAcceptAsync(
            failure -> {
              failure.ifPresent(reason -> refusals.put(store.url(), reason));
              file.close();
            },
            places.world.workers());
  }

  /** Missing only if the store lacks every label that it should lack. */
  private CompletableFuture<ObjectRead<byte[]>> foreignLabels(Places.Store store) {
    List<String> labels = new ArrayList<>();
    places.stores.stream()
        .filter(other -> !other.equals(store))
        .forEach(other -> labels.add(labelOf(other)));
    if (places.world.role() != Role.LOG) {
      labels.add(LOGS_LABEL);
    }
    CompletableFuture<ObjectRead<byte[]>> first = completedFuture(new ObjectRead.Missing<>());
    for (String label : labels) {
      first =
          first.thenCompose(
              read ->
                  read instanceof ObjectRead.Missing
                      ? store.probe(idOf(label))
                      : completedFuture(read));
    }
    return first;
  }

  private static String labelOf(Places.Store store) {
    return "This store is " + store.url().place();
  }

  private static ObjectId idOf(String label) {
    return ObjectId.of("labels/label", label.getBytes(UTF_8));
  }
}
