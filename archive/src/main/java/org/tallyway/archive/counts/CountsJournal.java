package org.tallyway.archive.counts;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.store.Stored;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Directory;

/**
 * Keeps the counts on disk without ever writing them all at once. Each seal appends the rows that
 * it changed, and a slice of a sweep through all the buckets. Once a sweep has passed every bucket,
 * whatever came before its start is not needed. So the journal stays within about three times the
 * size of the map, and reading it in order rebuilds the map.
 */
public final class CountsJournal implements Stored {
  /**
   * The journal's state at one moment.
   *
   * @param replayFrom where the newest finished sweep began
   * @param sweepFrom where the running sweep began
   * @param sweepBucket the running sweep's next bucket, or 0 if none is running
   */
  public record Mark(long size, long replayFrom, long sweepFrom, int sweepBucket) implements Wire {
    public static final Mark EMPTY = new Mark(0, 0, 0, 0);

    public static Mark decode(Decoder in) {
      return new Mark(in.number(), in.number(), in.number(), in.number(CountsTree.BUCKETS));
    }

    @Override
    public void encode(Encoder out) {
      out.number(size).number(replayFrom).number(sweepFrom).number(sweepBucket);
    }
  }

  private static final int RECORD_LONGS = 4096 * Rows.LONGS;
  private static final long REPLAY_BATCH_BYTES = 64 << 20;
  private static final long LEAST_BYTES_FOR_THREADS = 2 << 20;

  /**
   * A batch copies each bucket that it adds to, so it takes one part in this many of the heap left.
   */
  private static final int HEAP_TO_BATCH = 4;

  private static final int SWEPT_ROWS_PER_CHANGE = 2;

  /** A journal this much longer than the map is left alone: a sweep would gain too little. */
  private static final double SPARE = 1.25;

  private final SegmentedFile file;
  private long replayFrom;
  private long sweepFrom;
  private int sweepBucket;

  public CountsJournal(Directory directory, long segmentBytes, Mark mark) {
    file = new SegmentedFile(directory, "counts", segmentBytes, mark.size());
    replayFrom = mark.replayFrom();
    sweepFrom = mark.sweepFrom();
    sweepBucket = mark.sweepBucket();
  }

  /** Call it on the thread that seals. */
  public Mark mark() {
    return new Mark(file.size(), replayFrom, sweepFrom, sweepBucket);
  }

  /** Frees what a mark does not need, once no earlier mark can be opened again. */
  public void dropBefore(Mark durable) {
    file.dropBefore(durable.replayFrom());
  }

  @Override
  public List<SegmentedFile> files() {
    return List.of(file);
  }

  void replay(Buckets buckets) {
    Runtime heap = Runtime.getRuntime();
    long spareBytes = heap.maxMemory() - heap.totalMemory() + heap.freeMemory();
    var batch = new ArrayList<Buckets.Run>();
    long batchStart = replayFrom;
    for (long position = replayFrom; position < file.size(); ) {
      byte[] record = file.read(position);
      position += SegmentedFile.span(record.length);
      long[] rows = new long[record.length / Long.BYTES];
      ByteBuffer.wrap(record).asLongBuffer().get(rows);
      batch.add(Buckets.Run.of(rows));
      boolean full =
          position - batchStart
              >= Math.max(
                  REPLAY_BATCH_BYTES,
                  (spareBytes - buckets.subjects() * Rows.BYTES) / HEAP_TO_BATCH);
      if (full || position == file.size()) {
        IntStream parts = IntStream.range(0, Buckets.PARTS);
        // The parts share nothing, so the result is the same on any number of threads.
        (position - batchStart >= LEAST_BYTES_FOR_THREADS ? parts.parallel() : parts)
            .forEach(part -> buckets.setPart(batch, part));
        batch.clear();
        batchStart = position;
      }
    }
  }

  /** Appends rows that are in tag order. */
  void append(long[] rows, int length) {
    for (int from = 0; from < length; from += RECORD_LONGS) {
      int longs = Math.min(RECORD_LONGS, length - from);
      var record = ByteBuffer.allocate(longs * Long.BYTES);
      record.asLongBuffer().put(rows, from, longs);
      file.append(List.of(record.array()));
    }
  }

  /** Moves the sweep on, in step with the number of rows that a seal changed. */
  void sweep(Buckets buckets, int changedRows) {
    if (sweepBucket == 0) {
      if (file.size() - replayFrom <= SPARE * buckets.subjects() * Rows.BYTES) {
        return;
      }
      sweepFrom = file.size();
    }
    int wanted = changedRows * SWEPT_ROWS_PER_CHANGE * Rows.LONGS;
    long[] slice = new long[wanted];
    int length = 0;
    while (length < wanted) {
      int bucket = buckets.next(sweepBucket);
      sweepBucket = bucket + 1;
      if (bucket < 0) {
        replayFrom = sweepFrom;
        break;
      }
      long[] rows = buckets.get(bucket);
      if (length + rows.length > slice.length) {
        slice = Arrays.copyOf(slice, length + rows.length);
      }
      System.arraycopy(rows, 0, slice, length, rows.length);
      length += rows.length;
    }
    append(slice, length);
  }
}
