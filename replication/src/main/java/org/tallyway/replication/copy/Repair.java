package org.tallyway.replication.copy;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.tallyway.replication.CopyCheck;
import org.tallyway.replication.log.Outline;
import org.tallyway.replication.machine.Applier;
import org.tallyway.replication.machine.StateDirectories;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;

/**
 * Replaces a machine that is damaged, or older than the start of the log, with a peer's. The node
 * goes on storing the log meanwhile, so the copy converges however long it takes. Used on the
 * replica's loop.
 *
 * <p>Every copy is checked first. A machine that works despite a flaw gives way only to a sound
 * copy. One that does not work takes a flawed copy once every peer has been tried, since the group
 * needs its vote.
 */
public final class Repair {
  private static final System.Logger LOG = System.getLogger(Repair.class.getName());
  private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(5);

  private static final Duration REST_AFTER_REFUSAL = Duration.ofSeconds(2);

  /** A donor may not know of its flaw for weeks, and each try copies everything. */
  private static final Duration LONGEST_REST = Duration.ofHours(6);

  private final Seat seat;
  private final World world;
  private final StateDirectories directories;
  private final Applier<?> applier;
  private final CopyCheck check;
  private final Map<String, RpcPeer> donors = new TreeMap<>();

  /** Counts on from one repair to the next, so that each starts with another donor. */
  private int turn;

  private int failures;
  private Duration restAfterFlawedCopy = FIRST_PAUSE;
  private long pauseEndsAtNanos;

  /** The end of the pause for a machine that works, which can afford a longer one. */
  private long restEndsAtNanos;

  private boolean copying;
  private boolean stopped;

  public Repair(
      Seat seat, World world, StateDirectories directories, Applier<?> applier, CopyCheck check) {
    this.seat = seat;
    this.world = world;
    this.directories = directories;
    this.applier = applier;
    this.check = check;
    pauseEndsAtNanos = world.loop().nanoTime();
    restEndsAtNanos = pauseEndsAtNanos;
  }

  public boolean copying() {
    return copying;
  }

  /**
   * Starts a copy if one is needed and none is running. It tries each member in turn, the leader
   * last.
   */
  public void startIfDue(Outline outline, Optional<String> leader) {
    if (copying || stopped || !isDue()) {
      return;
    }
    Halt.check(
        !seat.others().isEmpty(),
        "the state is damaged or lost, and there is no peer to copy: restore a backup");
    List<String> candidates =
        seat.others().stream()
            .sorted(
                Comparator.comparing((String node) -> !outline.members().contains(node))
                    .thenComparing(node -> leader.equals(Optional.of(node))))
            .toList();
    String name = candidates.get(turn++ % candidates.size());
    RpcPeer donor = donors.computeIfAbsent(name, _ -> world.rpc().connect(name, world.bulkLoop()));
    int round = failures / candidates.size();
    CopyProtocol protocol = CopyProtocol.of(seat.role());
    copying = true;
    LOG.log(System.Logger.Level.INFO, "Copying the state of {0}", name);
    var download =
        new Download(
            world,
            round > 0 ? protocol.takingAny() : protocol,
            donor,
            new CopyProtocol.Need(world.random().nextLong(), outline.base()),
            directories.incoming(),
            failure -> world.loop().execute(() -> downloaded(name, round > 0, failure)));
    world.bulkLoop().execute(download::start);
  }

  public void stop() {
    stopped = true;
    donors.values().forEach(RpcPeer::close);
  }

  private boolean isDue() {
    long now = world.loop().nanoTime();
    return applier.whole()
        ? applier.flaw().isPresent() && now - restEndsAtNanos >= 0 && !seat.others().isEmpty()
        : now - pauseEndsAtNanos >= 0;
  }

  private void downloaded(String donor, boolean lastResort, Optional<String> failure) {
    if (stopped) {
      return;
    }
    if (failure.isPresent()) {
      failed(donor, failure.get(), REST_AFTER_REFUSAL);
      return;
    }
    checkThen(
        flaw -> {
          if (flaw.isEmpty() || (lastResort && !applier.whole())) {
            applier.replaceFiles(() -> replaced(donor, flaw));
          } else {
            world.mover().execute(this::discardCopy);
            failed(donor, "the copy is damaged: " + flaw.get(), restAfterFlawedCopy);
            restAfterFlawedCopy =
                Collections.min(List.of(restAfterFlawedCopy.multipliedBy(2), LONGEST_REST));
          }
        });
  }

  private void checkThen(Consumer<Optional<String>> done) {
    world
        .mover()
        .execute(
            () -> {
              Optional<String> flaw = flawInCopy();
              world
                  .loop()
                  .execute(
                      () -> {
                        if (!stopped) {
                          done.accept(flaw);
                        }
                      });
            });
  }

  private Optional<String> flawInCopy() {
    try {
      check.verify(directories.incoming());
      return Optional.empty();
    } catch (DamagedException damage) {
      return Optional.of(String.valueOf(damage.getMessage()));
    } catch (IOException | RuntimeException e) {
      throw Halt.because("could not check a peer's state", e);
    }
  }

  private void discardCopy() {
    FileWork.orHalt("delete a damaged copy", () -> FileTrees.delete(directories.incoming()));
  }

  private void replaced(String donor, Optional<String> flaw) {
    if (!applier.whole()) {
      failed(donor, "the copy is damaged, or the log has moved past it", REST_AFTER_REFUSAL);
      return;
    }
    LOG.log(System.Logger.Level.INFO, "Now running on a copy of the state of {0}", donor);
    world
        .metrics()
        .counter("tallyway_raft_copies_total", "Times the state was replaced by a peer's")
        .increment();
    copying = false;
    failures = 0;
    restAfterFlawedCopy = FIRST_PAUSE;
    flaw.ifPresent(detail -> applier.reportFlaw("as copied from " + donor + ", " + detail));
  }

  private void failed(String donor, String why, Duration rest) {
    LOG.log(System.Logger.Level.WARNING, "Could not copy the state of {0}: {1}", donor, why);
    copying = false;
    failures = applier.whole() ? 0 : failures + 1;
    Duration pause = Collections.min(List.of(FIRST_PAUSE.multipliedBy(failures), LONGEST_PAUSE));
    pauseEndsAtNanos = world.loop().nanoTime() + pause.toNanos();
    restEndsAtNanos = world.loop().nanoTime() + rest.toNanos();
  }
}
