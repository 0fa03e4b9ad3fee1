package org.tallyway.log;

import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.Archive;
import org.tallyway.archive.CountsRepair;
import org.tallyway.archive.board.ReachFeed;
import org.tallyway.log.state.Lane;
import org.tallyway.runtime.Halt;

/**
 * Has the archive get its damaged counts or index back. It works even while the replica is not
 * serving, since catching up may wait for those counts. Used on the replica's loop.
 */
final class CountsMending {
  private static final Duration PERIOD = Duration.ofMillis(100);

  /** A whole copy is slow and moves the lead, so the lenders get this long first. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(30).toNanos();

  private static final String FLAW = "some of the counts cannot be read";

  private final LogCore.World world;
  private final Lane lane;
  private final ReachFeed reach;
  private @Nullable Archive archive;
  private boolean busy;
  private boolean lacked;
  private boolean reported;
  private boolean counted;
  private long helpedAtNanos;

  private CountsMending(LogCore.World world, Lane lane, ReachFeed reach) {
    this.reach = reach;
    this.world = world;
    this.lane = lane;
  }

  static void start(LogCore.World world, Lane lane, ReachFeed reach) {
    world.threads().replica().every(PERIOD, new CountsMending(world, lane, reach)::review);
  }

  private void review() {
    Archive newest = lane.newestArchive().orElse(null);
    if (!Objects.equals(newest, archive)) {
      archive = newest;
      busy = false;
      lacked = false;
      reported = false;
      counted = false;
      Optional.ofNullable(newest)
          .ifPresent(
              its -> its.keepCountsFor(world.operator().genesis().timing(), reach::firstKept));
    }
    if (newest == null || busy) {
      return;
    }
    newest.repair().setTime(world.threads().replica().nanoTime());
    if (lacked && !newest.repair().lacksCounts()) {
      noteMended(newest);
    }
    if (newest.repair().isNeeded()) {
      step(newest);
    }
  }

  private void step(Archive mended) {
    busy = true;
    if (!lacked && mended.repair().lacksCounts()) {
      lacked = true;
      helpedAtNanos = world.threads().replica().nanoTime();
    }
    var _ =
        mended
            .repair()
            .step(world.lenders().get(), world.threads().readers())
            .whenComplete(
                (progress, failure) ->
                    world.threads().replica().execute(() -> stepped(mended, progress, failure)));
  }

  private void stepped(
      Archive mended, CountsRepair.@Nullable Progress progress, @Nullable Throwable failure) {
    if (failure != null) {
      throw Halt.because("the repair of the counts failed", failure);
    }
    if (!mended.equals(archive)) {
      return;
    }
    busy = false;
    long now = world.threads().replica().nanoTime();
    if (progress == CountsRepair.Progress.BORROWED) {
      helpedAtNanos = now;
    } else if (lacked && now - helpedAtNanos > PATIENCE_NANOS) {
      report();
    }
    if (progress != CountsRepair.Progress.NONE) {
      review();
    }
  }

  /** Damage that is mended at once is still counted once, so that someone checks the disk. */
  private void noteMended(Archive mended) {
    if (!counted) {
      report();
    }
    boolean wasReported = reported;
    lacked = false;
    reported = false;
    if (wasReported && mended.flaws().isEmpty()) {
      lane.replica().reportMended();
    }
  }

  private void report() {
    if (!reported) {
      reported = true;
      counted = true;
      lane.reportFlaw(FLAW);
    }
  }
}
