package org.tallyway.log.intake;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.tallyway.runtime.flow.Urgency;

/**
 * Shares the workers between the two priorities. A file may have dozens of rounds queued for them,
 * and a cash-out waits only for those that have begun (journal/the-calm.md). Any thread may use it.
 */
final class CashOutsFirst {
  /** A file moves on however many cash-outs come. */
  private static final int MOST_IN_A_ROW = 8;

  private final Executor workers;
  private final Queue<Runnable> instant = new ArrayDeque<>();
  private final Queue<Runnable> bulk = new ArrayDeque<>();
  private int inARow;

  CashOutsFirst(Executor workers) {
    this.workers = workers;
  }

  Executor at(Urgency urgency) {
    Queue<Runnable> line = urgency.instant() ? instant : bulk;
    return task -> {
      join(line, task);
      workers.execute(() -> next().run());
    };
  }

  private synchronized void join(Queue<Runnable> line, Runnable task) {
    line.add(task);
  }

  private synchronized Runnable next() {
    boolean cashOut = bulk.isEmpty() || (!instant.isEmpty() && inARow < MOST_IN_A_ROW);
    inARow = cashOut && !bulk.isEmpty() ? inARow + 1 : 0;
    return (cashOut ? instant : bulk).remove();
  }
}
