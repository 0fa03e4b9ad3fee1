package org.tallyway.replication.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.store.FileWork;

/** The segments on disk, with a sparse index from which old entries are read back. */
final class Shelf {
  /** A span is the unit of reading. It ends at the first frame past either limit. */
  private static final int SPAN_BYTES = 512 << 10;

  private static final int SPAN_ENTRIES = 1024;

  private record Place(Segment segment, int offset) {}

  private final World world;
  private final SegmentFiles files;
  private final List<Segment> segments = new ArrayList<>();
  private final NavigableMap<Long, Place> spans = new TreeMap<>();

  Shelf(World world, SegmentFiles files) {
    this.world = world;
    this.files = files;
  }

  /** Notes a durable frame that lies from the segment's end up to {@code end}. */
  void add(Segment segment, Frame frame, int end) {
    if (segment.end == 0) {
      segments.add(segment);
      spans.tailMap(segment.follows, false).clear();
      spans.put(segment.follows + 1, new Place(segment, 0));
    } else if (!frame.entries().isEmpty()) {
      long first = frame.entries().getFirst().index();
      Map.Entry<Long, Place> open = spans.lastEntry();
      if (segment.end - open.getValue().offset() >= SPAN_BYTES
          || first - open.getKey() >= SPAN_ENTRIES) {
        spans.put(first, new Place(segment, segment.end));
      }
    }
    segment.end = end;
  }

  /** Notes a segment whose first frame is bad, so that it is recycled in its turn. */
  void addBeheaded(Segment segment) {
    segments.add(segment);
  }

  /** Goes on at an offset beyond damage, where the entry after {@code follows} is the next. */
  void resume(Segment segment, int offset, long follows) {
    segment.end = offset;
    spans.put(follows + 1, new Place(segment, offset));
  }

  /**
   * Reads durable entries from {@code first}, to the end of its span or to {@code last}. The
   * callback runs on the loop, and gets no entries if the file is damaged.
   */
  void read(long first, long last, Consumer<List<Entry>> done) {
    Place place = spans.floorEntry(first).getValue();
    Map.Entry<Long, Place> next = spans.higherEntry(first);
    Segment segment = place.segment();
    // The end of a segment may have been overruled by the next one.
    long until = next == null ? last : Math.min(last, next.getKey() - 1);
    boolean nextIsHere = next != null && next.getValue().segment().equals(segment);
    int length = (nextIsHere ? next.getValue().offset() : segment.end) - place.offset();
    segment.readers++;
    world
        .keeper()
        .execute(
            () -> {
              List<Entry> entries = readSpan(place, length, first, until);
              world
                  .loop()
                  .execute(
                      () -> {
                        segment.readers--;
                        done.accept(entries);
                      });
            });
  }

  private static List<Entry> readSpan(Place place, int length, long first, long last) {
    ByteBuffer bytes;
    try {
      bytes = FileWork.read(place.segment().file, place.offset(), ByteBuffer.allocate(length));
    } catch (IOException unreadable) {
      return List.of();
    }
    List<Entry> entries = new ArrayList<>();
    while (bytes.hasRemaining()) {
      Optional<Frame> frame = Frame.next(bytes);
      if (frame.isEmpty() || !frame.get().stamp().equals(place.segment().stamp)) {
        return List.of();
      }
      entries.addAll(frame.get().entries());
    }
    entries.removeIf(entry -> entry.index() < first || entry.index() > last);
    return entries;
  }

  /** Recycles the segments that hold nothing after {@code index}. Returns the last index lost. */
  long recycleThrough(long index) {
    long lost = 0;
    while (segments.size() > 1
        && segments.get(1).follows <= index
        && segments.getFirst().readers == 0) {
      Segment oldest = segments.removeFirst();
      lost = Math.max(lost, segments.getFirst().follows);
      spans.values().removeIf(place -> place.segment().equals(oldest));
      files.recycle(oldest.file);
    }
    return lost;
  }

  /** The index before the newest segments that together fit in about this many bytes. */
  long indexLeaving(long bytes) {
    int oldest = segments.size() - 1 - (int) (bytes / world.tuning().segmentBytes());
    return oldest > 0 ? segments.get(oldest).follows : 0;
  }

  long bytes() {
    return segments.stream().mapToLong(segment -> segment.end).sum();
  }

  /** Keeps every segment from being recycled, until the result is run. */
  Runnable hold() {
    List<Segment> held = List.copyOf(segments);
    held.forEach(segment -> segment.readers++);
    return () -> held.forEach(segment -> segment.readers--);
  }

  /** How many bytes of each file are durable frames. */
  Map<Path, Integer> durableBytes() {
    return segments.stream().collect(Collectors.toMap(each -> each.file, each -> each.end));
  }
}
