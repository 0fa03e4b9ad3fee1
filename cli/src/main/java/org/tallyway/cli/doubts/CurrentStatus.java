package org.tallyway.cli.doubts;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.tallyway.protocol.genesis.Genesis;

/**
 * Finds a status of the board that lacks no window reserved before the search began. One node can
 * show true statuses that are old, rising ones too, whether it lies or is catching up. So it takes
 * the highest that a quorum and any further nodes show, and then waits for a higher one.
 */
final class CurrentStatus<S> {
  private final List<Supplier<CompletableFuture<S>>> nodes;
  private final ToLongFunction<S> height;
  private Optional<S> first = Optional.empty();

  /**
   * @param nodes each asks one board node alone for its certified status
   */
  CurrentStatus(List<Supplier<CompletableFuture<S>>> nodes, ToLongFunction<S> height) {
    this.nodes = nodes;
    this.height = height;
  }

  /** Asks every node once, and blocks. Repeat it until it gives a status. */
  Optional<S> poll() {
    List<CompletableFuture<Optional<S>>> asked =
        nodes.stream()
            .map(node -> node.get().thenApply(Optional::of).exceptionally(_ -> Optional.empty()))
            .toList();
    List<S> shown = asked.stream().flatMap(reply -> reply.join().stream()).toList();
    Optional<S> highest = shown.stream().max(Comparator.comparingLong(height));
    if (first.isEmpty()) {
      first = highest.filter(_ -> shown.size() >= Genesis.QUORUM);
      return Optional.empty();
    }
    return highest.filter(now -> height.applyAsLong(now) > height.applyAsLong(first.orElseThrow()));
  }
}
