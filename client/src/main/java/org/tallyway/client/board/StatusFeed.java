package org.tallyway.client.board;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.runtime.Loop;

/**
 * Follows the board's certified status, and knows how old it is. A status is as old as the read
 * that last showed the height rise, on this reader's own clock, so a stale node freshens nothing.
 *
 * <p>Any thread may call {@link #latest}, {@link #age} and {@link #refresh}.
 */
public final class StatusFeed implements AutoCloseable {
  /** The age of a status whose height has not yet been seen to rise. */
  public static final Duration UNKNOWN_AGE = Duration.ofDays(365);

  /** Outlasts the election of a new board leader. */
  private static final Duration CURRENT_AGE = Duration.ofSeconds(5);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  private static final Duration PAUSE_IN_DOZE = Duration.ofSeconds(4);

  /** How closely to follow. */
  public enum Pace {
    /** Hears of each block as it is certified, with the checkpoints. For logs and watches. */
    EVERY_BLOCK,
    /** Two reads a second, and no checkpoints. Windows are reserved further ahead than that. */
    LIGHT;

    private Duration pause() {
      return this == LIGHT ? Duration.ofMillis(500) : Duration.ZERO;
    }
  }

  /**
   * A verified status.
   *
   * @param checkpoints each lane's signed note for that very status; empty at the light pace
   */
  public record Reading(Certificate certificate, List<String> checkpoints) {
    public Status status() {
      return certificate.status();
    }
  }

  private record Seen(Reading reading, OptionalLong roseAtNanos) {}

  private final BoardApi board;
  private final Loop loop;
  private final Pace pace;
  private final List<Consumer<Reading>> listeners = new ArrayList<>();
  private volatile @Nullable Seen seen;
  private @Nullable CompletableFuture<Boolean> wanted;
  private Loop.@Nullable Timer pause;
  private volatile boolean closed;
  private volatile BooleanSupplier dozes = () -> false;

  /** Starts following. {@code loop} must be the one that {@code board} runs on. */
  public StatusFeed(BoardApi board, Loop loop, Pace pace) {
    this.board = board;
    this.loop = loop;
    this.pace = pace;
    loop.execute(this::read);
  }

  /** While this holds, it reads only every 4 s, or when it is {@linkplain #refresh asked to}. */
  public void dozeWhile(BooleanSupplier idle) {
    dozes = idle;
  }

  /** The newest status, or empty before the first. Its height never falls. */
  public Optional<Reading> latest() {
    return Optional.ofNullable(seen).map(Seen::reading);
  }

  /** The newest status, unless the height has not been seen to rise for a few seconds. */
  public Optional<Status> current() {
    return latest().map(Reading::status).filter(_ -> age().compareTo(CURRENT_AGE) < 0);
  }

  /** The time since the height last rose, or {@link #UNKNOWN_AGE}. */
  public Duration age() {
    Seen now = seen;
    return now == null || now.roseAtNanos().isEmpty()
        ? UNKNOWN_AGE
        : Duration.ofNanos(loop.nanoTime() - now.roseAtNanos().getAsLong());
  }

  /** Tells {@code listener}, on the loop, of each newer status. Blocks may be skipped. */
  public void onRise(Consumer<Reading> listener) {
    loop.dispatch(() -> listeners.add(listener));
  }

  /**
   * Reads again without the pause. Completes on the loop once a read that began after this call has
   * ended, with whether it got a newer status. Calls made meanwhile share that read.
   */
  public CompletableFuture<Boolean> refresh() {
    var done = new CompletableFuture<Boolean>();
    loop.dispatch(
        () -> {
          if (wanted == null) {
            wanted = new CompletableFuture<>();
          }
          wanted.thenAccept(done::complete);
          if (pause != null) {
            pause.cancel();
            read();
          }
        });
    return done;
  }

  @Override
  public void close() {
    closed = true;
  }

  private void read() {
    pause = null;
    CompletableFuture<Boolean> asked = wanted == null ? new CompletableFuture<>() : wanted;
    wanted = null;
    if (closed) {
      asked.complete(false);
      return;
    }
    long sentAtNanos = loop.nanoTime();
    long leastHeight = latest().map(reading -> reading.status().height() + 1).orElse(0L);
    board
        .status(leastHeight, pace == Pace.EVERY_BLOCK)
        .whenComplete(
            (reply, failure) ->
                loop.execute(
                    () -> {
                      boolean rose = failure == null && !closed;
                      if (rose) {
                        take(new Reading(reply.certificate(), reply.value()), sentAtNanos);
                      }
                      asked.complete(rose);
                      readAgain(rose);
                    }));
  }

  /** Counts from the request, since a reply may have sat in a socket while this process slept. */
  private void take(Reading reading, long sentAtNanos) {
    seen = new Seen(reading, seen == null ? OptionalLong.empty() : OptionalLong.of(sentAtNanos));
    List.copyOf(listeners).forEach(listener -> listener.accept(reading));
  }

  private void readAgain(boolean rose) {
    if (!rose) {
      // No refresh cuts this short, or a board that is down would be called in a tight loop.
      loop.schedule(RETRY_PAUSE, this::read);
    } else if (wanted != null || pace.pause().isZero() || age().compareTo(pace.pause()) > 0) {
      read();
    } else {
      pause = loop.schedule(dozes.getAsBoolean() ? PAUSE_IN_DOZE : pace.pause(), this::read);
    }
  }
}
