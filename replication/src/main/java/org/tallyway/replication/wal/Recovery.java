package org.tallyway.replication.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.store.FileWork;

/** Reads the log's files at start. A lane's seals wait for this, so it reads each once. */
final class Recovery {
  /** A good frame, and the offsets at which it begins and ends. */
  private record Placed(Frame frame, int at, int end) {}

  private final World world;
  private final SegmentFiles files;
  private final Shelf shelf;
  private final Consumer<Frame> dropped;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long sequence;
  private boolean endDamaged;

  Recovery(World world, SegmentFiles files, Shelf shelf, Consumer<Frame> dropped) {
    this.dropped = dropped;
    this.world = world;
    this.files = files;
    this.shelf = shelf;
  }

  /**
   * Replays the newest unbroken run of segments. A bad frame ends one, unless a summary covers it.
   */
  void replay(Consumer<Frame> frames) throws IOException {
    List<Segment> found = new ArrayList<>();
    List<Path> headless = new ArrayList<>();
    for (Path file : files.list()) {
      Frame.next(load(file, Frame.claimedBytes(load(file, Frame.SECTOR_BYTES))))
          .flatMap(first -> first.start().map(at -> new Segment(file, first.stamp(), at.index())))
          .ifPresentOrElse(found::add, () -> headless.add(file));
    }
    Map<Path, Long> newestUse = new HashMap<>();
    for (Path file : List.copyOf(headless)) {
      Optional<Frame> newest = firstOfNewestUse(file);
      newest.ifPresent(frame -> newestUse.put(file, frame.stamp().sequence()));
      beheaded(file, newest)
          .filter(
              its ->
                  found.stream().noneMatch(other -> other.stamp.sequence() == its.stamp.sequence()))
          .ifPresent(
              segment -> {
                headless.remove(file);
                found.add(segment);
              });
    }
    found.sort(Comparator.comparingLong(segment -> segment.stamp.sequence()));
    int first = Math.max(0, found.size() - 1);
    while (first > 0
        && found.get(first - 1).stamp.sequence() + 1 == found.get(first).stamp.sequence()) {
      first--;
    }
    for (Segment segment : found.subList(first, found.size())) {
      replay(segment, frames);
    }
    found.subList(0, first).forEach(stale -> files.recycle(stale.file));
    for (Path file : headless) {
      if (newestUse.getOrDefault(file, 0L) > sequence) {
        dropNewerFrames(load(file));
      }
      files.recycle(file);
    }
  }

  /**
   * The segment in a file whose first frame is bad, if its other frames say where they belong. It
   * keeps its place, so that the older segments are not taken for stale.
   */
  private static Optional<Segment> beheaded(Path file, Optional<Frame> first) {

    return first.flatMap(
        frame -> frame.previous().map(end -> new Segment(file, frame.stamp(), end.index())));
  }

  private Optional<Frame> firstOfNewestUse(Path file) throws IOException {
    Optional<Frame> first = Optional.empty();
    for (ByteBuffer bytes = load(file); bytes.hasRemaining(); ) {
      long newest = first.map(its -> its.stamp().sequence()).orElse(0L);
      Optional<Frame> newer = Frame.next(bytes).filter(its -> its.stamp().sequence() > newest);
      first = newer.isPresent() ? newer : first;
    }
    return first;
  }

  /** The sequence number of the newest segment. */
  long sequence() {
    return sequence;
  }

  /** Whether frames that were once durable are missing from the newest segment, or after it. */
  boolean endDamaged() {
    return endDamaged;
  }

  private void replay(Segment segment, Consumer<Frame> frames) throws IOException {
    // A killed process can leave frames that are readable but not yet durable.
    try (FileChannel channel = SegmentFiles.openForWriting(segment.file)) {
      world.disk().sync(channel);
    }
    ByteBuffer bytes = load(segment.file);
    for (Placed placed : nextRun(bytes, segment.stamp)) {
      shelf.add(segment, placed.frame(), placed.end());
      frames.accept(placed.frame());
    }
    if (segment.end == 0) {
      shelf.addBeheaded(segment);
    }
    endDamaged = false;
    while (bytes.hasRemaining()) {
      List<Placed> run = nextRun(bytes, segment.stamp);
      if (!run.isEmpty()) {
        endDamaged = true;
        replayAfterDamage(segment, run, frames);
      }
    }
    sequence = segment.stamp.sequence();
  }

  /** The log then begins at the first summary that covers all that the bad frames can have held. */
  private void replayAfterDamage(Segment segment, List<Placed> run, Consumer<Frame> frames) {
    Optional<Long> beforeFirstEntry =
        run.stream()
            .flatMap(placed -> placed.frame().entries().stream())
            .findFirst()
            .map(entry -> entry.index() - 1);
    Optional<Anchor> covering =
        run.stream()
            .flatMap(placed -> placed.frame().summary().stream())
            .filter(its -> its.prefix().index() >= beforeFirstEntry.orElse(its.lastIndex()))
            .findFirst()
            .map(Frame.Summary::prefix);
    if (covering.isEmpty()) {
      run.forEach(placed -> dropped.accept(placed.frame()));
      return;
    }
    Anchor prefix = covering.get();
    int resumesAt = run.getFirst().at();
    shelf.resume(segment, resumesAt, beforeFirstEntry.orElse(prefix.index()));
    for (Placed placed : run) {
      shelf.add(segment, placed.frame(), placed.end());
      frames.accept(placed.frame().after(prefix, placed.at() == resumesAt));
    }
  }

  /** The frames with this stamp that follow one another from here. It moves past what ends them. */
  private static List<Placed> nextRun(ByteBuffer bytes, Frame.Stamp stamp) {
    List<Placed> run = new ArrayList<>();
    while (true) {
      int at = bytes.position();
      Optional<Frame> frame = Frame.next(bytes).filter(its -> its.stamp().equals(stamp));
      if (frame.isEmpty()) {
        return run;
      }
      run.add(new Placed(frame.get(), at, bytes.position()));
    }
  }

  private void dropNewerFrames(ByteBuffer bytes) {
    while (bytes.hasRemaining()) {
      Optional<Frame> newer = Frame.next(bytes).filter(its -> its.stamp().sequence() > sequence);
      endDamaged |= newer.isPresent();
      newer.ifPresent(dropped);
    }
  }

  private ByteBuffer load(Path file) throws IOException {
    return load(file, Integer.MAX_VALUE);
  }

  private ByteBuffer load(Path file, int mostBytes) throws IOException {
    int size = Math.clamp(mostBytes, 0, Math.toIntExact(Files.size(file)));
    if (size > buffer.capacity()) {
      buffer = ByteBuffer.allocate(size);
    }
    return FileWork.read(file, 0, buffer.clear().limit(size));
  }
}
