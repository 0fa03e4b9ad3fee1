package org.tallyway.replication.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Ballot;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Eras;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.model.Run;
import org.tallyway.replication.wal.Frame;
import org.tallyway.replication.wal.LogCopy;
import org.tallyway.replication.wal.WriteAheadLog;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.Tuning;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.metrics.Counter;
import org.tallyway.runtime.store.DamagedException;

/**
 * This node's copy of the group's log. Entries that are uncommitted or not yet durable are always
 * on the heap; older ones are read back from disk. A log is <em>blank</em> until it is given a
 * base, which is how a lost disk differs from a new group.
 */
public final class GroupLog {
  private static final System.Logger LOG = System.getLogger(GroupLog.class.getName());

  public static final String END_FILE = "log-end";

  public static final String DIRECTORY = "raft";

  private final WriteAheadLog wal;
  private final Tuning tuning;
  private final Counter damage;
  private final boolean namesEras;
  private final RecentEntries recent = new RecentEntries();
  private final UnnamedEnd unnamedEnd = new UnnamedEnd();
  private final Strays strays = new Strays();

  /** While the files are read: the frames from a segment on that begins beyond the log's end. */
  private final List<Frame> beyondGap = new ArrayList<>();

  private volatile @Nullable Outline outline;
  private LongConsumer onCut = _ -> {};
  private long commit;
  private long summarized;
  private long lostCommit;
  private int lostTerm;
  private Position durableEnd = Position.START;

  private GroupLog(WriteAheadLog wal, Seat seat, World world) {
    this.wal = wal;
    namesEras = seat.role() != Role.BOARD;
    tuning = world.tuning();
    damage = world.metrics().counter("tallyway_raft_damage_total", "Damage found", "in", "log");
  }

  /** Reads the log's files on the calling thread. Call {@link #start} on the loop next. */
  public static GroupLog recover(Seat seat, World world) throws IOException {
    Path directory = Files.createDirectories(seat.dataDir().resolve(DIRECTORY));
    world.disk().syncDirectory(seat.dataDir());
    var log =
        new GroupLog(
            new WriteAheadLog(directory, seat.dataDir().resolve(END_FILE), world), seat, world);
    boolean intact = log.wal.recover(log::replay, log::noteDropped) && log.beyondGap.isEmpty();
    log.giveUpBeyondGap();
    if (log.outline != null && log.outline.base().index() > log.commit) {
      // Damage took the entries before an uncommitted one, so the rest cannot be trusted.
      log.outline = null;
      log.unnamedEnd.recovered(Position.START, 0);
      intact = false;
    }
    if (!intact || log.lacksItsEnd()) {
      if (seat.others().isEmpty()) {
        throw new DamagedException(
            "The replication log in %s is damaged, and the node has no peer. Restore a backup."
                .formatted(directory));
      }
      log.damage.increment();
      LOG.log(System.Logger.Level.WARNING, "The replication log is damaged; peers will refill it");
    }
    return log;
  }

  /** Whether a log that is still there ends before what an earlier life had made durable. */
  private boolean lacksItsEnd() {
    return !blank() && lostEnd().isPresent();
  }

  /**
   * The log goes on after a gap only if the machine has persisted all that the gap held. Otherwise
   * it ends there, so that peers can fill the gap even if none of them is whole.
   */
  private void replay(Frame frame) {
    frame.summary().ifPresent(its -> summarized = Math.max(summarized, its.prefix().index()));
    boolean afterGap =
        frame.start().isPresent()
            ? !blank() && frame.previous().filter(end -> end.index() > last().index()).isPresent()
            : !beyondGap.isEmpty();
    if (afterGap) {
      wal.save(frame.ballot());
      beyondGap.add(frame);
      if (frame.start().isPresent() || frame.summary().isPresent()) {
        crossGap();
      }
    } else {
      giveUpBeyondGap();
      take(frame);
    }
  }

  private void crossGap() {
    for (int i = beyondGap.size() - 1; i >= 0; i--) {
      if (beyondGap.get(i).start().filter(start -> start.lastCommand() <= summarized).isPresent()) {
        List<Frame> rest = List.copyOf(beyondGap.subList(i, beyondGap.size()));
        beyondGap.clear();
        take(rest.getFirst());
        rest.stream().skip(1).forEach(this::replay);
        return;
      }
    }
  }

  private void giveUpBeyondGap() {
    beyondGap.forEach(this::noteDropped);
    beyondGap.clear();
  }

  private void take(Frame frame) {
    frame.start().ifPresent(this::replayStart);
    for (Entry entry : frame.entries()) {
      remember(entry);
      unnamedEnd.recovered(entry, last().era());
    }
    wal.save(frame.ballot());
    commit = Math.min(Math.max(commit, frame.commit()), last().index());
    recent.shrink(commit, 0);
    unnamedEnd.recovered(last(), commit);
  }

  private void noteDropped(Frame frame) {
    strays.add(frame);
    lostTerm = Math.max(lostTerm, frame.ballot().term());
    lostCommit = Math.max(lostCommit, frame.commit());
  }

  private void replayStart(Anchor start) {
    if (outline != null && outline.holds(start.position())) {
      outline.cutAfter(start.index());
      recent.cutAfter(start.index());
    } else {
      outline = new Outline(start);
      recent.cutAfter(0);
      unnamedEnd.recovered(Position.START, 0);
    }
  }

  /** Begins writing, in a new segment that leaves any torn write behind. */
  public void start() {
    if (!blank()) {
      wal.noteCommit(commit);
      roll();
    }
  }

  /**
   * Sets what is told the disk's term and last entry after a sync, before anything relies on it.
   */
  public void onDurable(BiConsumer<Integer, Position> listener) {
    wal.onDurable(
        frame -> {
          frame.start().ifPresent(start -> durableEnd = start.position());
          frame.entries().forEach(entry -> durableEnd = durableEnd.then(entry));
          listener.accept(frame.ballot().term(), durableEnd);
        });
  }

  /** Sets what runs after every sync. */
  public void onSync(Runnable listener) {
    wal.onSync(listener);
  }

  /** Sets what is told the index after which entries are about to be given up or begun anew. */
  public void onCut(LongConsumer listener) {
    onCut = listener;
  }

  public boolean blank() {
    return outline == null;
  }

  /** The log's shape. The log must not be blank. */
  public Outline outline() {
    return Objects.requireNonNull(outline, "the log is blank");
  }

  /** The voters in force, or none if the log is blank. Any thread may ask. */
  public List<String> voters() {
    Outline now = outline;
    return now == null ? List.of() : now.members().voters();
  }

  public Position last() {
    return outline == null ? Position.START : outline.last();
  }

  /** Whether the log has an entry, or has gone on to a committed prefix that holds it. */
  public boolean covers(Position position) {
    return outline != null
        && (outline.holds(position)
            || (position.index() < outline.base().index() && !outline.contradicts(position)));
  }

  /**
   * Whether the committed part of the log has another entry at a position's index. If that position
   * is committed too, the group has had two histories.
   */
  public boolean isOtherHistory(Position position) {
    return outline != null && position.index() <= commit && outline.contradicts(position);
  }

  /** Whether the committed part of the log and another committed prefix cannot both be true. */
  public boolean isOtherHistory(Anchor prefix) {
    return isOtherHistory(prefix.position()) || !agreesWith(prefix.eras(), prefix.index());
  }

  /** Whether a log with these eras may hold all that is committed here, as far as it goes. */
  public boolean agreesWith(Eras eras, long lastIndex) {
    long shared = Math.min(commit, lastIndex);
    return outline == null || !outline.erasThrough(shared).differsFrom(eras, shared);
  }

  public UnnamedEnd unnamedEnd() {
    return unnamedEnd;
  }

  /** False for a board: its parties upgrade one at a time, and an older node cannot read a name. */
  public boolean namesEras() {
    return namesEras;
  }

  public Ballot ballot() {
    return wal.ballot();
  }

  public long commitIndex() {
    return blank() ? 0 : commit;
  }

  /** How far the log was committed by frames that damage cut off, until a later term begins. */
  public long lostCommit() {
    return lostCommit;
  }

  /** The end of the log that this disk once held, if the log falls short of it now. */
  public Optional<Position> lostEnd() {
    return Optional.of(wal.earlierEnd()).filter(end -> namesEras && !last().reaches(end));
  }

  /** Whether damage has taken entries that the log has not made up yet. */
  public boolean hasLostEntries() {
    return last().index() < lostCommit || lacksItsEnd();
  }

  /** Some entries after a position, from the good frames that damage has cut off. */
  public Optional<Run> straysAfter(Position position) {
    return strays.after(position);
  }

  /** Frees the heap of those, once the node has caught up. */
  public void forgetStrays() {
    strays.clear();
  }

  public long syncedIndex() {
    return wal.syncedIndex();
  }

  /** Whether anything is waiting to be durable. */
  public boolean syncing() {
    return wal.syncing();
  }

  /** See {@link WriteAheadLog#recentSyncNanos}. */
  public long recentSyncNanos() {
    return wal.recentSyncNanos();
  }

  /** See {@link WriteAheadLog#recentDiskNanos}. */
  public long recentDiskNanos() {
    return wal.recentDiskNanos();
  }

  /** See {@link WriteAheadLog#diskOwedNanos}. */
  public long diskOwedNanos() {
    return wal.diskOwedNanos();
  }

  public long unsyncedBytes() {
    return wal.unsyncedBytes();
  }

  public long bytesOnDisk() {
    return wal.bytesOnDisk();
  }

  public void save(Ballot ballot) {
    wal.save(ballot);
  }

  /** Runs a task once the log and ballot, as they are now, are durable. */
  public void afterSync(Runnable task) {
    wal.afterSync(task);
  }

  public void append(Entry entry) {
    if (!wal.fits(entry)) {
      roll();
    }
    remember(entry);
    wal.append(entry);
  }

  /** See {@link WriteAheadLog#allowSyncOnLoop}. */
  public void allowSyncOnLoop() {
    wal.allowSyncOnLoop();
  }

  public void cutAfter(long index) {
    Halt.check(index >= commit, "a committed entry was about to be overwritten");
    onCut.accept(index);
    outline().cutAfter(index);
    recent.cutAfter(index);
    roll();
  }

  /** Gives up every entry, and goes on from a committed prefix that this node does not hold. */
  public void jumpTo(Anchor anchor) {
    if (blank()) {
      onCut.accept(0);
    }
    outline = new Outline(anchor);
    recent.cutAfter(0);
    commit = anchor.index();
    wal.noteCommit(commit);
    wal.startSegment(anchor, 0);
  }

  public void commitThrough(long index) {
    if (index > commit) {
      commit = index;
      wal.noteCommit(index);
    }
  }

  /** An entry, if it is on the heap. */
  public @Nullable Entry cached(long index) {
    return recent.get(index);
  }

  /** The entries on the heap after an index, in order. The view must not outlive the task. */
  public Collection<Entry> cachedAfter(long index) {
    return recent.after(index);
  }

  /**
   * Reads some entries from an index after the base that is not on the heap. If they are damaged,
   * the callback gets none and the base moves past them.
   */
  public void read(long first, Consumer<List<Entry>> done) {
    wal.read(
        first,
        recent.firstIndex(last().index() + 1) - 1,
        entries -> {
          if (entries.isEmpty() && first > outline().base().index()) {
            damage.increment();
            LOG.log(System.Logger.Level.WARNING, "Dropping a damaged part of the replication log");
            outline().forgetThrough(commit);
            roll();
          }
          done.accept(entries);
        });
  }

  /** Frees the heap of entries that nobody needs, and of the oldest others if there are many. */
  public void trimHeap(long unneededThrough) {
    long onDisk = Math.min(commit, wal.syncedIndex());
    recent.shrink(Math.min(onDisk, unneededThrough), 0);
    recent.shrink(onDisk, tuning.cachedBytes());
  }

  /**
   * Frees the disk of entries that the machine has persisted and that every member holds. A member
   * that is too far behind is given up on, and will copy a peer's state.
   */
  public void trimDisk(long persistedThrough, long heldByAll) {
    long unwanted = Math.max(heldByAll, wal.indexLeaving(tuning.retainedBytes()));
    long through = Math.max(outline().base().index(), Math.min(persistedThrough, unwanted));
    outline().forgetThrough(wal.recycleThrough(through));
  }

  /**
   * Notes on disk how far the machine is durable, so that no damage before that costs the rest. A
   * log without names needs its old entries, by which its history is told.
   */
  public void notePersisted(long index) {
    if (namesEras && index > Math.max(summarized, outline().base().index()) && index <= commit) {
      wal.summarize(outline().anchorAt(index), summarized);
      summarized = index;
    }
  }

  public LogCopy beginCopy() {
    return wal.beginCopy();
  }

  /** Stops writing. The task runs, on another thread, once the files are let go. */
  public void close(Runnable done) {
    wal.close(done);
  }

  private void remember(Entry entry) {
    if (entry.term() > lostTerm) {
      // A later leader has settled what stands.
      lostCommit = 0;
      strays.clear();
    }
    outline().append(entry);
    recent.add(entry);
  }

  private void roll() {
    long last = last().index();
    wal.startSegment(outline().anchorAt(last), last);
  }
}
