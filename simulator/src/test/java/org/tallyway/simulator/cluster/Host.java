package org.tallyway.simulator.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledgerapi.Witness;
import org.tallyway.log.windows.RebootProof;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.replication.GroupMarker;
import org.tallyway.replication.Replica;
import org.tallyway.replication.rig.Worlds;
import org.tallyway.replication.world.NoteFile;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.SavedAmendments;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.testkit.SimulatedLoop;

/** One node's machine, whose disk outlives its processes. */
public final class Host {
  private static final Duration USUAL_SYNC = Duration.ofMillis(2);

  /** Holds the restart mark, which a power cut clears and the death of a process does not. */
  final Worlds.NoSync machine = new Worlds.NoSync();

  private final Cluster cluster;
  private final Node node;
  private final Path backup;
  private Path dataDir;
  private final Trust packed;
  private Trust heard;
  private boolean leaving;
  private @Nullable Life life;
  private @Nullable Life stalled;
  private boolean diskLow;
  private Duration syncTime = USUAL_SYNC;
  private Duration logSyncDelay = Duration.ZERO;
  private int pauses;
  private int upsets;
  private boolean lostState;
  private boolean lostADisk;
  private boolean restored;
  private boolean rolledBack;
  private boolean hasIdentity;
  private long boots;

  Host(Cluster cluster, Node node) {
    this.cluster = cluster;
    this.node = node;
    packed = cluster.deployment.trust();
    heard = packed;
    dataDir = cluster.root.resolve(node.name());
    backup = cluster.root.resolve(node.name() + ".backup");

    if (node.role().replicated()) {
      GroupMarker.write(dataDir);
    }
  }

  public Node node() {
    return node;
  }

  public String name() {
    return node.name();
  }

  /** The deployment as far as this node knows it. */
  public Trust heard() {
    return heard;
  }

  public void hear(Trust amended) {
    if (amended.charter().amendments().size() > heard.charter().amendments().size()) {
      heard = amended;
    }
  }

  /** From now on it counts as lacking state, as its successor will at first. */
  public void giveNotice() {
    leaving = true;
  }

  public boolean serves() {
    return life != null && awake() && life.replica().filter(Replica::serving).isPresent();
  }

  public boolean running() {
    return life != null;
  }

  public boolean awake() {
    return life != null && pauses == 0;
  }

  /** Whether it is awake, and no fault holds up a repair, during which it is part of no quorum. */
  public boolean able() {
    return awake() && !(Objects.equals(stalled, life) && lacksState());
  }

  /** How often it has had to rejoin its group. */
  public int upsets() {
    return upsets;
  }

  public boolean leads() {
    return life != null && life.replica().filter(Replica::leading).isPresent();
  }

  /** Whether it has lost state and not yet caught up, which only a minority of a group may. */
  public boolean lacksState() {
    lostState &= life == null || life.replica().filter(Replica::serving).isEmpty();
    return lostState || leaving;
  }

  public void start() {
    if (life == null) {
      heard = SavedAmendments.atStart(packed, heard.charter().amendments(), name());
      upsets++;
      life = new Life(cluster, this, dataDir);
      life.start();
    }
  }

  /**
   * Ends the process, and loses a random part of what it had not synced.
   *
   * @param silently as in a power cut, so that nobody sees a connection close
   */
  public void crash(boolean silently) {
    if (life != null) {
      life.crash();
      life = null;
      pauses = 0;

      if (silently) {
        machine.reboot(dataDir);
        boots++;
      } else {
        cluster.network.detach(name());
        cluster.http.close(name());
      }
    }
  }

  /** From its next start, a replica of the log can prove that its machine has rebooted. */
  public void declareIdentity() {
    hasIdentity = true;
  }

  RebootProof rebootProof() {
    if (!hasIdentity) {
      return RebootProof.none();
    }
    Path record = dataDir.resolve("tenure-held");
    var own =
        new RebootProof.Start(
            Sha256.of(name().getBytes(UTF_8)),
            Sha256.of(dataDir.toString().getBytes(UTF_8)),
            new Hash(boots, 0, 0, 0));
    return new RebootProof(
        Optional.of(own),
        NoteFile.read(record, RebootProof.Held::decode),
        held ->
            FileWork.orHalt(
                "record the tenure",
                () -> {
                  try (FileChannel file = NoteFile.open(record)) {
                    NoteFile.write(file, held);
                  }
                }));
  }

  /** Freezes the process until the result is run. */
  public Runnable pause() {
    Life frozen = Objects.requireNonNull(life);
    pauses++;
    frozen.loops().forEach(SimulatedLoop::pause);
    return () -> {
      if (frozen.equals(life) && --pauses == 0) {
        frozen.loops().forEach(SimulatedLoop::resume);
      }
    };
  }

  public void jumpClock(Duration skew) {
    Objects.requireNonNull(life).loops().forEach(loop -> loop.skewUtc(skew));
  }

  /** Makes each write take up to this long, until the result is run. */
  public Runnable slowDisk(Duration time) {
    syncTime = time;
    return () -> syncTime = USUAL_SYNC;
  }

  /** Keeps this process from finishing a copy of a peer's files, until the result is run. */
  public Runnable stallCopies() {
    SimulatedLoop mover = Objects.requireNonNull(life).mover;
    stalled = life;
    mover.pause();
    return () -> {
      stalled = null;
      mover.resume();
    };
  }

  /** Has the disk look nearly full, until the result is run. */
  public Runnable fillDisk() {
    diskLow = true;
    return () -> diskLow = false;
  }

  /**
   * Starts an awake node again on another disk, with its address. The first copy goes on until the
   * result is run.
   */
  public Runnable startSecondCopy(boolean fromBackup) {
    Life first = Objects.requireNonNull(life);

    life = null;
    dataDir = cluster.root.resolve(name() + "." + upsets);
    replaceDisk(fromBackup);
    start();
    return first::crash;
  }

  public void handOver() {
    Objects.requireNonNull(life).onReplica(Replica::handOver);
  }

  /** Has the replica find a bad checksum, and so copy a peer's files. */
  public void damage() {
    Objects.requireNonNull(life)
        .replica()
        .ifPresent(replica -> replica.reportDamage("a simulated fault"));
    upsets++;
    cluster.newLoop().execute(() -> lostState = true);
  }

  /** Copies the disk of a stopped node. */
  public void backUp() {
    if (Files.exists(dataDir) && !Files.exists(GroupMarker.in(dataDir))) {
      Worlds.copyTree(dataDir, backup);
    }
  }

  /**
   * Puts a stopped node's last backup in place of its disk, if asked and if it has one, or else
   * empties it.
   */
  public void replaceDisk(boolean restore) {
    lostState = node.role().replicated();
    lostADisk = true;
    FileWork.orHalt("empty a disk", () -> FileTrees.delete(dataDir));
    if (restore && Files.exists(backup)) {
      restored = true;
      Worlds.copyTree(backup, dataDir);
      if (cluster.hosts().stream().anyMatch(Host::wasRolledBack)) {
        FileWork.orHalt("leave out the marks", this::deleteMarks);
      }
    }
  }

  /** As {@code tallyway restore} does. A watch's snapshot, marks and all, could hide a rollback. */
  private void deleteMarks() throws IOException {
    for (Path file : FileTrees.walk(dataDir).reversed()) {
      if (dataDir.relativize(file).toString().startsWith(Witness.FILE_PREFIX)) {
        Files.delete(file);
      }
    }
  }

  /**
   * Copies the disk of a node that has been started before, at one moment. The result puts the copy
   * back, once the node is stopped again.
   */
  public Runnable keepForRollback() {
    Path copy = cluster.root.resolve(name() + ".kept");
    boolean copyLacksState = lostState;
    FileWork.orHalt("copy an emptied disk", () -> Files.createDirectories(dataDir));
    Worlds.copyTree(dataDir, copy);
    if (running()) {
      cluster.contents.freeze(copy);
    }
    return () -> {
      rolledBack = true;
      // No real connection outlives its process, and these would come from a future now undone.
      cluster.network.loseRequestsTo(name());
      lostState |= copyLacksState;
      FileWork.orHalt("empty a disk", () -> FileTrees.delete(dataDir));
      Worlds.copyTree(copy, dataDir);
      // So would a later backup, and a node that is given one rightly halts.
      Worlds.copyTree(copy, backup);
    };
  }

  /** Whether this process has both dropped a local copy, and read beyond its own folder. */
  public boolean hasReadDroppedHistory() {
    return life != null
        && life.metrics.counter("tallyway_objects_dropped_total", "").value() > 0
        && life.metrics.counter("tallyway_object_read_bytes_total", "").value() > 0;
  }

  public boolean wasRolledBack() {
    return rolledBack;
  }

  public boolean hasLostADisk() {
    return lostADisk;
  }

  public boolean wasRestored() {
    return restored;
  }

  boolean diskLow() {
    return diskLow;
  }

  /** Adds to each sync of the Raft log or the board's journal, whose every task is a real sync. */
  public Runnable slowLogSyncs(Duration delay) {
    logSyncDelay = delay;
    return () -> logSyncDelay = Duration.ZERO;
  }

  Duration logSyncDelay() {
    return logSyncDelay;
  }

  Duration syncTime() {
    return syncTime;
  }

  @Override
  public String toString() {
    return name();
  }
}
