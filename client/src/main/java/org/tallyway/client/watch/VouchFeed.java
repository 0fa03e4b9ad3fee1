package org.tallyway.client.watch;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.runtime.Loop;

/** Follows the pinned watches, and keeps the newest verified vouch of each. Use it on its loop. */
public final class VouchFeed implements AutoCloseable {
  private static final Duration PAUSE_WITHOUT_NEWS = Duration.ofMillis(250);

  /** A watch whose word counts, and the key that it must sign with. */
  public record Source(PublicKey key, WatchApi api) {}

  private final Loop loop;
  private final Genesis genesis;
  private final List<Follower> followers;
  private final Runnable onNews;
  private boolean closed;

  /** Starts following. {@code onNews} runs on the loop after each newer vouch. */
  public VouchFeed(Loop loop, Genesis genesis, List<Source> pinned, Runnable onNews) {
    this.loop = loop;
    this.genesis = genesis;
    this.onNews = onNews;
    followers = pinned.stream().map(Follower::new).toList();
    followers.forEach(follower -> loop.execute(follower::poll));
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

  @Override
  public void close() {
    closed = true;
  }

  private final class Follower {
    private final Source source;
    private final Map<Integer, Signed<Vouch>> byLane = new HashMap<>();

    /** What the watch last said, which is less than it once said while it mirrors afresh. */
    private long reportedWindows;

    Follower(Source source) {
      this.source = source;
    }

    long windows(int lane) {
      Signed<Vouch> vouch = byLane.get(lane);
      return vouch == null ? 0 : vouch.message().window() + 1;
    }

    void poll() {
      if (!closed) {
        var _ = source.api().vouches(reportedWindows).whenCompleteAsync(this::take, loop);
      }
    }

    private void take(@Nullable List<Signed<Vouch>> vouches, @Nullable Throwable unreachable) {
      boolean news = false;
      if (vouches != null && !closed) {
        reportedWindows = WatchApi.windowsIn(vouches);
        for (Signed<Vouch> vouch : vouches) {
          news |= keepIfNewer(vouch);
        }
      }
      if (news) {
        loop.execute(onNews);
        poll();
      } else {
        loop.schedule(PAUSE_WITHOUT_NEWS, this::poll);
      }
    }

    private boolean keepIfNewer(Signed<Vouch> vouch) {
      int lane = vouch.message().lane();
      boolean newer =
          lane < genesis.lanes()
              && vouch.message().window() >= windows(lane)
              && vouch.isSignedBy(source.key(), genesis);
      if (newer) {
        byLane.put(lane, vouch);
      }
      return newer;
    }
  }
}
