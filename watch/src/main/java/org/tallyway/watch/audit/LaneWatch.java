package org.tallyway.watch.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tallyway.archive.Archive;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.runtime.metrics.Counter;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.watch.board.Complainant;

/**
 * Keeps one lane under audit. If its mirror is ever found damaged, it is thrown away and copied
 * afresh. Any thread may call.
 */
public final class LaneWatch {
  private static final Logger LOG = System.getLogger(LaneWatch.class.getName());

  /** About half a minute's worth. */
  private static final long FAR_BEHIND_WINDOWS = 30;

  private record Running(Archive archive, Steps steps, Audit audit) {}

  private final AuditWorld world;
  private final ArchiveStore store;
  private final Starvation starvation;
  private final Complainant complainant;
  private final Counter discarded;
  private volatile Running running;
  private volatile LaneReport report = LaneReport.NONE;
  private volatile long sealedWindows;
  private volatile boolean caughtUp;

  /** Opens the mirror, which blocks. */
  public LaneWatch(AuditWorld world, ArchiveStore store, ForwardStore forward) {
    this.world = world;
    this.store = store;
    complainant = new Complainant(world.prosecutor(), world.genesis().timing());
    starvation = new Starvation(world, this, forward);
    discarded =
        world
            .metrics()
            .counter("tallyway_watch_mirrors_discarded_total", "Damaged mirrors copied afresh.");
    running = open(new Loss());
  }

  /** The marker of a preloaded mirror, as if a watch had found nothing wrong in its windows. */
  public static byte[] foundingMarker(long sealedWindows) {
    return Findings.clean(sealedWindows).toBytes();
  }

  /** The mirror as it is now. Ask again for each use. */
  public Archive archive() {
    return running.archive();
  }

  /** Reads the mirror on the caller's thread. Empty if it is new, or is damaged and so replaced. */
  public <T> Optional<T> read(Function<Archive, T> reader) {
    Archive archive = archive();
    try {
      return archive.prove(_ -> Optional.of(reader.apply(archive)));
    } catch (DamagedException damage) {
      damaged(archive, damage);
      return Optional.empty();
    }
  }

  /**
   * How many windows come before the first that lacks an entry, if any does. Ask it during a read.
   */
  public long wholeWindows() {
    return running.audit().wholeWindows();
  }

  /** The window of each case that holds a place. Ask it on the lane's loop. */
  public List<Long> windowsOfCases() {
    return running.audit().windowsOfCases();
  }

  public LaneReport report() {
    return report;
  }

  /**
   * Whether the mirror has been far behind ever since it was opened. No operator can cause that.
   */
  public boolean isCatchingUp() {
    return !caughtUp && isFarBehind();
  }

  /** Takes the board's verified records, on the lane's loop. */
  public void mirror(Certificate certificate, String checkpoint, List<WindowRecord> records) {
    sealedWindows = certificate.status().lane(archive().lane()).sealedWindows();
    caughtUp |= !isFarBehind();
    running.steps().run(() -> running.audit().mirror(certificate, checkpoint, records));
    starvation.recordsMirrored();
  }

  /** Takes the board's newest word on what may be named and complained of. */
  public void reachChanged(ReachReport reach, Status status) {
    Runnable review =
        () -> {
          running.audit().reachChanged(reach, status);
          long mirrored = running.audit().heldUpAt(reach.firstComplainable());
          starvation.review(reach, status, mirrored);
          // An account complains of a window once, so the complaint for the counts must be first.
          if (!starvation.awaitsCounts(reach, mirrored)) {
            Optional<WindowRecord> lacked = firstLackedFrom(reach.firstComplainable());
            complainant.review(
                lacked, lacked.filter(this::mayRestateCounts).isPresent(), reach, status);
          }
        };
    world.loop().execute(() -> running.steps().run(review));
  }

  /** Whether it is the first window of a bond that follows another. */
  private boolean mayRestateCounts(WindowRecord seal) {
    return seal.window() > 0
        && read(archive -> archive.record(seal.window() - 1))
            .flatMap(before -> before)
            .filter(before -> before.reserved().bond() < seal.reserved().bond())
            .isPresent();
  }

  /** The first sealed window from this one on at which the mirror or the forward audit waits. */
  private Optional<WindowRecord> firstLackedFrom(long window) {
    return read(archive ->
            Stream.concat(Stream.of(archive.sealedWindows()), starvation.lackedWindow().stream())
                .filter(lacked -> lacked >= window)
                .min(Long::compare)
                .flatMap(archive::record))
        .flatMap(record -> record);
  }

  /** Takes the receipt of an open demand, whose entry may be lost. */
  public void shown(PublicPart receipt) {
    world.loop().execute(() -> world.lostLeaves().shown(receipt));
  }

  /** Lets vouching go on after a wrong root or lost entries, and says whether it was held up. */
  public CompletableFuture<Boolean> clear() {
    return CompletableFuture.supplyAsync(() -> running.audit().clear(), world.loop())
        .thenCompose(saved -> saved);
  }

  /** For a reader that met damage in {@code archive}, which may have been replaced by now. */
  public void damaged(Archive archive, DamagedException damage) {
    world
        .loop()
        .execute(
            () ->
                running
                    .steps()
                    .run(
                        () -> {
                          if (archive.equals(archive())) {
                            throw damage;
                          }
                        }));
  }

  /** Links the mirror into a directory, and completes with whether that could be done now. */
  public CompletableFuture<Boolean> export(Path target) {
    var begun = new AtomicReference<>(completedFuture(false));
    return CompletableFuture.runAsync(
            () -> running.steps().run(() -> begun.set(running.audit().export(target))),
            world.loop())
        .thenCompose(_ -> begun.get());
  }

  /** Stops writing, and completes once the archive may be closed. */
  public CompletableFuture<Void> stop() {
    return CompletableFuture.supplyAsync(
            () -> {
              starvation.stop();
              return running.audit().stop();
            },
            world.loop())
        .thenCompose(saved -> saved);
  }

  private boolean isFarBehind() {
    return sealedWindows - report.mirroredWindows() > FAR_BEHIND_WINDOWS;
  }

  private Running open(Loss loss) {
    Archive archive;
    try {
      archive = store.open();
    } catch (DamagedException damage) {
      discard(damage);
      archive = store.open();
    }
    var steps = new Steps(world.loop(), this::startAfresh);
    return new Running(
        archive,
        steps,
        new Audit(
            world,
            steps,
            archive,
            loss,
            () -> reopen(loss),
            starvation::isSearching,
            this::publish));
  }

  private void reopen(Loss loss) {
    replace(
        () -> {
          archive().close();
          running = open(loss);
        });
  }

  private void startAfresh(DamagedException damage) {
    publish(LaneReport.NONE);
    replace(
        () -> {
          discard(damage);
          running = open(new Loss());
        });
  }

  private void replace(Runnable onceIdle) {
    var _ = running.audit().stop().whenComplete((_, _) -> world.loop().execute(onceIdle));
  }

  private void discard(DamagedException damage) {
    LOG.log(Level.ERROR, "A mirror is damaged, and will be copied afresh: " + damage.getMessage());
    discarded.increment();
    caughtUp = false;
    // It reads the board's records from the mirror.
    starvation.discard();
    store.discard();
  }

  private void publish(LaneReport newer) {
    if (!newer.equals(report)) {
      report = newer;
      world.onReport().run();
    }
  }
}
