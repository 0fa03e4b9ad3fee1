package org.tallyway.replication.wal;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Ballot;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Eras;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.metrics.Histogram;
import org.tallyway.runtime.store.FileWork;

/**
 * Makes entries and ballots durable without blocking the loop for long. Whatever gathers during one
 * sync goes into the next. Nothing is ever rewritten: to cut the log back, or jump ahead, start a
 * new segment, which overrules what came before it.
 */
public final class WriteAheadLog {
  private static final int MAX_FRAME_ENTRY_BYTES = 2 << 20;

  /** A longer frame is worth a thread, since the loop can apply earlier ones meanwhile. */
  private static final int MAX_ON_LOOP_BYTES = 64 << 10;

  /** A frame that is still gathering entries, or being written. */
  private static final class Draft {
    final Segment segment;
    final Optional<Position> previous;
    final Optional<Anchor> start;
    final List<Entry> entries = new ArrayList<>();
    final List<Runnable> waiting = new ArrayList<>();
    Optional<Frame.Summary> summary = Optional.empty();
    int bytes;
    boolean nothingElseToDo;
    long beganNanos;

    /** Set by the writer, before the loop hears of it. */
    volatile boolean onDisk;

    /** How far the log is durable once this frame is. */
    long covers;

    /** Where the log ends after this frame. */
    Position end;

    Draft(Segment segment, Position from, boolean jumps, Optional<Anchor> start) {
      previous = Optional.of(from).filter(_ -> !jumps && from.era() != Eras.UNNAMED);
      end = from;
      this.segment = segment;
      this.start = start;
      covers = from.index();
    }
  }

  private final World world;
  private final SegmentFiles files;
  private final Shelf shelf;
  private final FrameWriter writer;
  private final EndNote endNote;
  private final Histogram syncTime;
  private final ArrayDeque<Draft> drafts = new ArrayDeque<>();
  private Runnable onSync = () -> {};
  private Consumer<Frame> onDurable = _ -> {};
  private @Nullable Segment current;
  private @Nullable Draft writing;
  private Ballot ballot = Ballot.unspent(0);
  private long sequence;
  private long segmentFill;
  private Position last = Position.START;
  private long commit;
  private long syncedIndex;
  private long syncedCommit;
  private long unsyncedBytes;
  private long lastSyncNanos;
  private long lastDiskNanos;
  private long lastSyncEnded;
  private boolean writeScheduled;
  private boolean closed;

  public WriteAheadLog(Path directory, Path endFile, World world) {
    endNote = new EndNote(endFile, world);
    this.world = world;
    files = new SegmentFiles(directory, world);
    shelf = new Shelf(world, files);
    writer = new FrameWriter(directory, world.disk());
    syncTime =
        world.metrics().histogram("tallyway_raft_sync_seconds", "Time to write and sync one frame");
  }

  /**
   * Replays the files, on the calling thread. Returns false if the newest segment is damaged; a
   * torn last write is no damage. Follow it with {@link #startSegment} before any other write.
   *
   * @param dropped told, in their turn, of good frames that damage has cut off from the log
   */
  public boolean recover(Consumer<Frame> frames, Consumer<Frame> dropped) throws IOException {
    var recovery = new Recovery(world, files, shelf, dropped);
    recovery.replay(frames);
    sequence = recovery.sequence();
    files.prepare();
    return !recovery.endDamaged();
  }

  /** Where an earlier life's durable log ended, by a record that is kept apart from it. */
  public Position earlierEnd() {
    return endNote.found();
  }

  /** Sets what is told of each frame once it is durable, before anything that waited for it. */
  public void onDurable(Consumer<Frame> listener) {
    onDurable = listener;
  }

  /** Sets what runs after every sync. */
  public void onSync(Runnable listener) {
    onSync = listener;
  }

  /**
   * Makes the next entry follow {@code anchor}.
   *
   * @param keepThrough the last of the entries appended so far that still stands
   */
  public void startSegment(Anchor anchor, long keepThrough) {
    syncedIndex = Math.min(syncedIndex, keepThrough);
    for (Draft draft : drafts) {
      draft.covers = Math.min(draft.covers, keepThrough);
    }
    if (writing != null) {
      writing.covers = Math.min(writing.covers, keepThrough);
    }
    var stamp = new Frame.Stamp(++sequence, world.random().nextLong());
    current = new Segment(files.take(), stamp, anchor.index());
    last = anchor.position();
    segmentFill = Frame.MAX_OVERHEAD_BYTES;
    enqueue(new Draft(current, last, keepThrough < last.index(), Optional.of(anchor)));
  }

  /** Whether the entry should go into the current segment, rather than begin another. */
  public boolean fits(Entry entry) {
    return segmentFill + entry.bytes() + Frame.MAX_OVERHEAD_BYTES <= world.tuning().segmentBytes();
  }

  public void append(Entry entry) {
    Draft draft = openDraft();
    draft.entries.add(entry);
    draft.bytes += entry.bytes();
    draft.covers = entry.index();
    last = last.then(entry);
    draft.end = last;
    segmentFill += entry.bytes();
    unsyncedBytes += entry.bytes();
  }

  /**
   * Lets the loop itself sync what was just appended, if the disk is quick. That spares a follower,
   * which only waits for the sync, two of its three wake-ups.
   */
  public void allowSyncOnLoop() {
    if (!drafts.isEmpty()) {
      drafts.getLast().nothingElseToDo = true;
    }
  }

  /** Saves the ballot: now, or with the first segment if there is none yet. */
  public void save(Ballot newBallot) {
    ballot = newBallot;
    if (current != null) {
      openDraft();
    }
  }

  public Ballot ballot() {
    return ballot;
  }

  /** Notes a commit index, to go out with the next frame. It causes no write. */
  public void noteCommit(long index) {
    commit = index;
  }

  /**
   * Writes down a committed prefix that the machine has persisted, if this segment holds some of it
   * or it has commands beyond the last that was written down.
   */
  public void summarize(Anchor prefix, long earlier) {
    if (prefix.lastCommand() > Math.min(earlier, Objects.requireNonNull(current).follows)) {
      Draft draft = openDraft();
      if (draft.start.isEmpty()) {
        draft.summary = Optional.of(new Frame.Summary(prefix, last.index()));
      }
    }
  }

  /** Runs a task once all that was appended or saved so far is durable, possibly at once. */
  public void afterSync(Runnable task) {
    Draft newest = drafts.isEmpty() ? writing : drafts.getLast();
    if (newest == null) {
      task.run();
    } else {
      newest.waiting.add(task);
    }
  }

  public long syncedIndex() {
    return syncedIndex;
  }

  public boolean syncing() {
    return writing != null || !drafts.isEmpty();
  }

  /** How long the last sync took, or 0 if the disk has been idle since for longer than that. */
  public long recentSyncNanos() {
    return syncing() || world.loop().nanoTime() - lastSyncEnded < lastSyncNanos ? lastSyncNanos : 0;
  }

  /** The same, without its wait for the loop to hear of it. */
  public long recentDiskNanos() {
    return Math.min(recentSyncNanos(), lastDiskNanos);
  }

  /** For how long the disk has had the present write, which a late loop does not lengthen. */
  public long diskOwedNanos() {
    return writing == null || writing.onDisk ? 0 : world.loop().nanoTime() - writing.beganNanos;
  }

  public long unsyncedBytes() {
    return unsyncedBytes;
  }

  /** Reads some durable entries from {@code first} on. The callback gets none for damage. */
  public void read(long first, long last, Consumer<List<Entry>> done) {
    shelf.read(first, last, done);
  }

  /**
   * Frees files that hold nothing after {@code index}, and returns the last index lost. It stays
   * behind the commit index on disk, so that a recovered log always begins at a committed entry.
   */
  public long recycleThrough(long index) {
    return shelf.recycleThrough(Math.min(index, syncedCommit));
  }

  /** The index to recycle through in order to keep about this many bytes. */
  public long indexLeaving(long bytes) {
    return shelf.indexLeaving(bytes);
  }

  public long bytesOnDisk() {
    return shelf.bytes();
  }

  /** Stops writing, and runs the task on the writer's thread once the file is closed. */
  public void close(Runnable done) {
    closed = true;
    endNote.stop();
    world
        .writer()
        .execute(
            () -> {
              FileWork.orHalt("close the replication log", writer::close);
              FileWork.orHalt("close the note of its end", endNote::close);
              done.run();
            });
  }

  public LogCopy beginCopy() {
    return new LogCopy(shelf, world);
  }

  private Draft openDraft() {
    if (drafts.isEmpty() || drafts.getLast().bytes >= MAX_FRAME_ENTRY_BYTES) {
      segmentFill += 2 * Frame.SECTOR_BYTES;
      enqueue(new Draft(Objects.requireNonNull(current), last, false, Optional.empty()));
    }
    return drafts.getLast();
  }

  private void enqueue(Draft draft) {
    drafts.add(draft);
    if (writing == null && !writeScheduled) {
      writeScheduled = true;
      world.loop().execute(this::writeNext);
    }
  }

  private void writeNext() {
    writeScheduled = false;
    if (closed || writing != null || drafts.isEmpty()) {
      return;
    }
    Draft draft = drafts.remove();
    writing = draft;
    draft.beganNanos = world.loop().nanoTime();
    long covered = Math.min(commit, draft.covers);
    var frame =
        new Frame(
            draft.segment.stamp,
            ballot,
            covered,
            draft.previous,
            draft.start,
            draft.entries,
            draft.summary);
    int offset = draft.segment.end;
    boolean onLoop =
        draft.nothingElseToDo
            && draft.bytes <= MAX_ON_LOOP_BYTES
            && offset > 0
            && world.disk().syncsQuickly();
    Executor thread = onLoop ? Runnable::run : world.writer();
    thread.execute(
        () -> FileWork.orHalt("sync the replication log", () -> write(draft, frame, offset)));
  }

  private void write(Draft draft, Frame frame, int offset) throws IOException {
    long began = world.loop().nanoTime();
    int end = writer.write(draft.segment.file, offset, frame);
    endNote.write(draft.end);
    long ended = world.loop().nanoTime();
    draft.onDisk = true;
    syncTime.recordNanos(ended - began);
    world.loop().execute(() -> written(draft, frame, end, ended));
  }

  private void written(Draft draft, Frame frame, int end, long endedNanos) {
    if (closed) {
      return;
    }
    lastSyncEnded = world.loop().nanoTime();
    lastSyncNanos = lastSyncEnded - draft.beganNanos;
    lastDiskNanos = endedNanos - draft.beganNanos;
    if (draft.end.era() != Eras.UNNAMED) {
      endNote.syncSoon();
    }
    onDurable.accept(frame);
    shelf.add(draft.segment, frame, end);
    // The estimate allows for the worst padding; without this, files would end half empty.
    if (draft.segment.equals(current)) {
      segmentFill = end + (unsyncedBytes - draft.bytes) + drafts.size() * 2L * Frame.SECTOR_BYTES;
    }
    syncedIndex = Math.max(syncedIndex, draft.covers);
    syncedCommit = Math.max(syncedCommit, frame.commit());
    unsyncedBytes -= draft.bytes;
    writing = null;
    writeNext();
    draft.waiting.forEach(Runnable::run);
    onSync.run();
  }
}
