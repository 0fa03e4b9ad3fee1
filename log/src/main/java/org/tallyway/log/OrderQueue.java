package org.tallyway.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallyway.client.log.LogState;
import org.tallyway.runtime.Loop;

/**
 * Gives the orders that one node has taken in their order of arrival, however long each one's
 * record takes. Equal orders that wait in a row are given as one. Any thread may call.
 */
final class OrderQueue {
  private record Waiting(
      Control.Order order,
      CompletableFuture<?> recorded,
      CompletableFuture<Optional<LogState>> answer) {}

  private final Loop loop;
  private final Function<Control.Order, CompletableFuture<Optional<LogState>>> lanes;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private boolean giving;

  OrderQueue(Loop loop, Function<Control.Order, CompletableFuture<Optional<LogState>>> lanes) {
    this.loop = loop;
    this.lanes = lanes;
  }

  /** If {@code recorded} fails, so does the answer, and the order is not given. */
  CompletableFuture<Optional<LogState>> add(Control.Order order, CompletableFuture<?> recorded) {
    var answer = new CompletableFuture<Optional<LogState>>();
    loop.execute(() -> waiting.add(new Waiting(order, recorded, answer)));
    return recorded.whenCompleteAsync((_, _) -> giveNext(), loop).thenCompose(_ -> answer);
  }

  private void giveNext() {
    List<Waiting> next = giving ? List.of() : takeEqualOrders();
    if (!next.isEmpty()) {
      giving = true;
      var given = lanes.apply(next.getFirst().order());
      var _ =
          given.whenCompleteAsync(
              (_, _) -> {
                giving = false;
                next.forEach(each -> each.answer().completeAsync(given::join, loop));
                giveNext();
              },
              loop);
    }
  }

  private List<Waiting> takeEqualOrders() {
    List<Waiting> equal = new ArrayList<>();
    while (!waiting.isEmpty() && waiting.element().recorded().isDone()) {
      if (waiting.element().recorded().isCompletedExceptionally()) {
        waiting.remove();
      } else if (equal.isEmpty() || equal.getFirst().order() == waiting.element().order()) {
        equal.add(waiting.remove());
      } else {
        break;
      }
    }
    return equal;
  }
}
