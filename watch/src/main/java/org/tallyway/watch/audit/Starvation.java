package org.tallyway.watch.audit;

import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.Optional;
import org.tallyway.archive.counts.BareCounts;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.complaint.Complaint;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Decoder;

/**
 * Runs a {@link ForwardAudit} while a lane's mirror is <i>starved</i>: held up at a window that no
 * complaint can reach, where the operator may set its pace. For the lane's loop.
 */
final class Starvation {
  private static final Logger LOG = System.getLogger(Starvation.class.getName());

  private final AuditWorld world;
  private final LaneWatch lane;
  private final ForwardStore store;
  private Optional<BareCounts> counts = Optional.empty();
  private volatile Optional<ForwardAudit> audit = Optional.empty();
  private long startedAtMs = Long.MAX_VALUE;

  Starvation(AuditWorld world, LaneWatch lane, ForwardStore store) {
    this.world = world;
    this.lane = lane;
    this.store = store;
  }

  /** The first window that the forward audit lacks, if one runs. Any thread may ask. */
  Optional<Long> lackedWindow() {
    return audit.map(ForwardAudit::nextWindow);
  }

  boolean isSearching() {
    return audit.filter(ForwardAudit::hasFailed).isPresent();
  }

  /** Whether a forward audit is wanted, and has not begun. */
  boolean awaitsCounts(ReachReport reach, long mirrored) {
    return audit.isEmpty() && starves(mirrored, reach);
  }

  void recordsMirrored() {
    audit.ifPresent(running -> steps().run(running::pump));
  }

  /** {@code mirrored} is the first window that the mirror cannot yet judge. */
  void review(ReachReport reach, Status status, long mirrored) {
    startedAtMs = Math.min(startedAtMs, status.timeMs());
    steps()
        .run(
            () -> {
              if (audit.isEmpty() && store.exists()) {
                resume();
              } else if (audit.isEmpty()) {
                beginIfStarved(reach, status, mirrored);
              } else if (isNeeded(audit.get(), reach, mirrored)) {
                audit.get().save();
              } else {
                discard();
              }
            });
  }

  /** Ends the audit for good, and leaves its last save for the next start. */
  void stop() {
    audit.ifPresent(ForwardAudit::end);
    audit = Optional.empty();
  }

  void discard() {
    stop();
    counts = Optional.empty();
    if (store.exists()) {
      store.discard();
    }
  }

  private static boolean starves(long window, ReachReport reach) {
    return window < reach.firstComplainable() && !reach.isComplainedOf(window);
  }

  private boolean isNeeded(ForwardAudit running, ReachReport reach, long mirrored) {
    long next = running.nextWindow();
    if (world.prosecutor().isGone(running.bond())) {
      return false;
    }
    return running.hasFailed()
        ? next > reach.firstKept()
        : mirrored < next && !starves(next, reach);
  }

  /** The watch and the first window are each a deadline old, so a short lag asks for no counts. */
  private void beginIfStarved(ReachReport reach, Status status, long mirrored) {
    long dueMs = status.timeMs() - world.genesis().timing().demandMs();
    if (!reach.pledged() || !world.prosecutor().canDemand() || !starves(mirrored, reach)) {
      return;
    }
    Optional<Complaint> own = world.prosecutor().ownComplaintForCounts(reach);
    if (own.isPresent()) {
      own.filter(its -> !starves(its.to(), reach) && !world.prosecutor().isGone(its.bond()))
          .flatMap(its -> lane.archive().record(its.from()))
          .ifPresent(first -> start(first).begin());
    } else {
      lane.archive()
          .record(reach.firstComplainable())
          .filter(first -> Math.max(first.sealedAtMs(), startedAtMs) < dueMs)
          .ifPresent(first -> world.prosecutor().complain(first, true));
    }
  }

  private void resume() {
    Optional<ForwardFindings> saved =
        open().marker().map(raw -> Decoder.parse(raw, ForwardFindings::decode));
    if (saved.isEmpty()) {
      discard();
    } else if (open().sealedWindows() <= lane.archive().mirroredWindows()) {
      start(lane.archive().record(saved.get().first()).orElseThrow()).resume(saved.get());
    }
  }

  private ForwardAudit start(WindowRecord first) {
    LOG.log(
        Level.INFO,
        "Lane %s: until the mirror catches up, windows from %s on are checked without it."
            .formatted(first.lane(), first.window()));
    audit = Optional.of(new ForwardAudit(world, steps(), lane, open(), first));
    return audit.get();
  }

  private BareCounts open() {
    counts = Optional.of(counts.orElseGet(store::open));
    return counts.get();
  }

  private Steps steps() {
    return new Steps(
        world.loop(),
        damage -> {
          LOG.log(Level.ERROR, "A forward audit met damage, and ends: " + damage.getMessage());
          discard();
        });
  }
}
