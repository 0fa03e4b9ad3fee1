package org.tallyway.gateway.board;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.watch.ForkReported;
import org.tallyway.client.watch.WatchApi;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.runtime.Loop;

/**
 * Follows the pinned watches, and keeps the newest verified vouch of each. Any thread may ask it.
 */
public final class VouchFeed implements AutoCloseable {
  private static final Duration PAUSE_WITHOUT_NEWS = Duration.ofMillis(250);

  private static final Duration PAUSE_IN_DOZE = Duration.ofSeconds(8);

  /** Short, since a starting gateway pays nothing until a watch counts. */
  private static final Duration PAUSE_WHILE_IGNORED = Duration.ofMillis(50);

  /**
   * A pinned watch, and the key that it must sign with.
   *
   * @param counts whether its word counts now. Once it does not, what it has said is forgotten.
   */
  public record Source(PublicKey key, WatchApi api, BooleanSupplier counts) {
    public Source(PublicKey key, WatchApi api) {
      this(key, api, () -> true);
    }
  }

  private final Loop loop;
  private final Genesis genesis;
  private final List<Follower> followers;
  private final Runnable onNews;
  private volatile BooleanSupplier dozes = () -> false;
  private boolean closed;

  /** Starts following. {@code onNews} runs on the loop after each newer vouch. */
  public VouchFeed(Loop loop, Genesis genesis, List<Source> pinned, Runnable onNews) {
    this.loop = loop;
    this.genesis = genesis;
    this.onNews = onNews;
    followers = pinned.stream().map(Follower::new).toList();
    followers.forEach(follower -> loop.execute(follower::poll));
  }

  /** While this holds, each watch is asked only now and then. */
  void dozeWhile(BooleanSupplier idle) {
    dozes = idle;
  }

  /** Ends such a pause, and completes once each call to a watch has ended. On the loop. */
  CompletableFuture<Void> wake() {
    return CompletableFuture.allOf(
        followers.stream().map(Follower::wake).toArray(CompletableFuture<?>[]::new));
  }

  /** A pinned watch's vouch that covers the window. */
  public Optional<Signed<Vouch>> covering(int lane, long window) {
    for (Follower follower : followers) {
      Signed<Vouch> vouch = follower.byLane.get(lane);
      if (vouch != null && vouch.message().covers(window)) {
        return Optional.of(vouch);
      }
    }
    return Optional.empty();
  }

  /** The number of the lane's first window that no pinned watch is known to have got past. */
  public long auditedWindows(int lane) {
    return followers.stream().mapToLong(follower -> follower.windows(lane)).max().orElse(0);
  }

  /** Whether a pinned watch has shown that the board has forked, and has not been cleared since. */
  public boolean boardHasForked() {
    return followers.stream().anyMatch(follower -> follower.showsFork);
  }

  /**
   * Whether an alarm that was raised before this began would be known: some watch has answered, and
   * each that counts has been tried.
   */
  public boolean hasAskedAboutForks() {
    return followers.stream().anyMatch(follower -> follower.answered)
        && followers.stream().allMatch(follower -> follower.tried);
  }

  @Override
  public void close() {
    closed = true;
  }

  private final class Follower {
    private final Source source;
    private final Map<Integer, Signed<Vouch>> byLane = new ConcurrentHashMap<>();

    /** What the watch last said, which is less than it once said while it mirrors afresh. */
    private long reportedWindows;

    private volatile boolean showsFork;
    private volatile boolean answered;
    private volatile boolean tried;
    private boolean ignored;
    private Loop.@Nullable Timer doze;
    private CompletableFuture<List<Signed<Vouch>>> asked =
        CompletableFuture.completedFuture(List.of());

    Follower(Source source) {
      this.source = source;
    }

    long windows(int lane) {
      Signed<Vouch> vouch = byLane.get(lane);
      return vouch == null ? 0 : vouch.message().window() + 1;
    }

    CompletableFuture<?> wake() {
      if (doze != null) {
        doze.cancel();
        doze = null;
        poll();
      }
      return asked.exceptionally(_ -> List.of());
    }

    void poll() {
      if (closed) {
        return;
      }
      if (source.counts().getAsBoolean()) {
        if (ignored) {
          tried = false;
        }
        ignored = false;
        asked = source.api().vouches(reportedWindows).whenCompleteAsync(this::take, loop);
      } else {
        byLane.clear();
        showsFork = false;
        reportedWindows = 0;
        ignored = true;
        tried = true;
        loop.schedule(PAUSE_WHILE_IGNORED, this::poll);
      }
    }

    private void take(@Nullable List<Signed<Vouch>> vouches, @Nullable Throwable failure) {
      boolean news = false;

      if (failure == null) {
        showsFork = false;
      } else if (failure.getCause() instanceof ForkReported fork) {
        showsFork = showsFork || fork.isProved(genesis);
      }
      tried = true;
      if (failure == null) {
        answered = true;
      }
      if (vouches != null && !closed && source.counts().getAsBoolean()) {
        reportedWindows = WatchApi.windowsIn(vouches);
        for (Signed<Vouch> vouch : vouches) {
          news |= keepIfNewer(vouch);
        }
      }
      if (news) {
        loop.execute(onNews);
      }
      if (dozes.getAsBoolean()) {
        doze =
            loop.schedule(
                PAUSE_IN_DOZE,
                () -> {
                  var _ = wake();
                });
      } else if (news) {
        poll();
      } else {
        loop.schedule(PAUSE_WITHOUT_NEWS, this::poll);
      }
    }

    private boolean keepIfNewer(Signed<Vouch> vouch) {
      int lane = vouch.message().lane();
      boolean newer =
          vouch.message().window() >= windows(lane) && vouch.isSignedBy(source.key(), genesis);
      if (newer) {
        byLane.put(lane, vouch);
      }
      return newer;
    }
  }
}
