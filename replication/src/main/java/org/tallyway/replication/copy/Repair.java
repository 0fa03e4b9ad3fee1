package org.tallyway.replication.copy;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.tallyway.replication.log.Outline;
import org.tallyway.replication.machine.Applier;
import org.tallyway.replication.machine.StateDirectories;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.rpc.RpcPeer;

/**
 * Replaces a machine that is damaged, or older than the start of the log, with a peer's. The node
 * goes on storing the log meanwhile, so the copy converges however long it takes. Used on the
 * replica's loop.
 */
public final class Repair {
  private static final System.Logger LOG = System.getLogger(Repair.class.getName());
  private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(5);

  private final Seat seat;
  private final World world;
  private final StateDirectories directories;
  private final Applier<?> applier;
  private final Map<String, RpcPeer> donors = new TreeMap<>();
  private int failures;
  private boolean running;
  private boolean stopped;

  public Repair(Seat seat, World world, StateDirectories directories, Applier<?> applier) {
    this.seat = seat;
    this.world = world;
    this.directories = directories;
    this.applier = applier;
  }

  /** Starts a copy if none is running. It tries each member in turn, the leader last. */
  public void ensureRunning(Outline outline, Optional<String> leader) {
    if (running || stopped) {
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
    String name = candidates.get(failures % candidates.size());
    RpcPeer donor = donors.computeIfAbsent(name, _ -> world.rpc().connect(name, world.bulkLoop()));
    var need = new CopyProtocol.Need(world.random().nextLong(), outline.base());
    running = true;
    LOG.log(System.Logger.Level.INFO, "Copying the state of {0}", name);
    var download =
        new Download(
            world,
            CopyProtocol.of(seat.role()),
            donor,
            need,
            directories.incoming(),
            failure -> world.loop().execute(() -> downloaded(name, failure)));
    world.bulkLoop().execute(download::start);
  }

  public void stop() {
    stopped = true;
    donors.values().forEach(RpcPeer::close);
  }

  private void downloaded(String donor, Optional<String> failure) {
    if (stopped) {
      return;
    }
    if (failure.isPresent()) {
      failed(donor, failure.get());
      return;
    }
    applier.replaceFiles(
        () -> {
          if (applier.whole()) {
            LOG.log(System.Logger.Level.INFO, "Now running on a copy of the state of {0}", donor);
            world
                .metrics()
                .counter("tallyway_raft_copies_total", "Times the state was replaced by a peer's")
                .increment();
            running = false;
            // The next repair starts with another donor, in case this one's files are the trouble.
            failures = failures % seat.others().size() + 1;
          } else {
            failed(donor, "the copy is damaged, or the log has moved past it");
          }
        });
  }

  private void failed(String donor, String why) {
    LOG.log(System.Logger.Level.WARNING, "Could not copy the state of {0}: {1}", donor, why);
    failures++;
    Duration pause = Collections.min(List.of(FIRST_PAUSE.multipliedBy(failures), LONGEST_PAUSE));
    world.loop().schedule(pause, () -> running = false);
  }
}
