package org.tallyway.ledger;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Replies that wait for something to reach their entries, which come in order. */
final class HeldReplies {
  /** By now the caller has given up. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private record Held(long index, long since, Consumer<Boolean> reached) {}

  private final ArrayDeque<Held> held = new ArrayDeque<>();

  void add(long index, long now, Consumer<Boolean> reached) {
    held.add(new Held(index, now, reached));
  }

  void release(long index, long now) {
    while (!held.isEmpty()
        && (held.getFirst().index() <= index || now - held.getFirst().since() > PATIENCE_NANOS)) {
      Held first = held.remove();
      first.reached().accept(first.index() <= index);
    }
  }

  void abandon() {
    while (!held.isEmpty()) {
      held.remove().reached().accept(false);
    }
  }
}
