package org.tallyway.gateway.bank;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;

/** The requests that one gateway may have out at a bank. All its loops share them, in turn. */
public final class Places implements SharedPlaces {
  /** With the wait for a turn under the rate limit, this leaves a transfer the time to leave. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(1);

  private record Waiting(Loop loop, Consumer<Boolean> taken) {}

  private final IntSupplier count;
  private final SharedPlaces shared;
  private final ArrayDeque<Waiting> line = new ArrayDeque<>();
  private int inUse;

  public Places(IntSupplier count, SharedPlaces shared) {
    this.count = count;
    this.shared = shared;
  }

  @Override
  public void take(Loop loop, Consumer<Optional<Runnable>> taken) {
    takeOwn(
        loop,
        own -> {
          if (own) {
            shared.take(loop, place -> taken.accept(withOwn(place)));
          } else {
            taken.accept(Optional.empty());
          }
        });
  }

  private Optional<Runnable> withOwn(Optional<Runnable> freeShared) {
    if (freeShared.isEmpty()) {
      free();
      return freeShared;
    }
    return Optional.of(
        () -> {
          freeShared.get().run();
          free();
        });
  }

  private void takeOwn(Loop loop, Consumer<Boolean> taken) {
    var waiting = new Waiting(loop, taken);
    if (takeOrQueue(waiting)) {
      taken.accept(true);
      return;
    }
    loop.schedule(
        LONGEST_WAIT,
        () -> {
          if (leaveLine(waiting)) {
            taken.accept(false);
          }
        });
  }

  private void free() {
    Waiting next = passOn();
    if (next != null) {
      next.loop().execute(() -> next.taken().accept(true));
    }
  }

  private synchronized boolean takeOrQueue(Waiting waiting) {
    if (inUse < count.getAsInt()) {
      inUse++;
      return true;
    }
    line.add(waiting);
    return false;
  }

  private synchronized boolean leaveLine(Waiting waiting) {
    return line.remove(waiting);
  }

  private synchronized @Nullable Waiting passOn() {
    if (line.isEmpty() || inUse > count.getAsInt()) {
      inUse--;
      return null;
    }
    return line.remove();
  }
}
