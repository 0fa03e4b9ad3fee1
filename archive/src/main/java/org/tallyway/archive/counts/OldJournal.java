package org.tallyway.archive.counts;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;

/**
 * Reads the counts of releases up to 0.2.1: rows in any order, of which a tag's last one counts.
 */
public final class OldJournal {
  private static final String STREAM = "counts";

  /** Runs of buckets that are sorted and written together. */
  private static final int PARTS = 256;

  private OldJournal() {}

  /**
   * Copies a journal into an empty map, and leaves it as it is.
   *
   * @param heapBytes how much of the journal to hold at once; it is read again for the rest
   */
  public static void copy(
      Directory directory, CountsMark.Journal mark, CountsMap into, long heapBytes) {
    long passes = Math.max(1, Math.ceilDiv(mark.size() - mark.replayFrom(), heapBytes));
    int partsInPass = (int) Math.max(1, PARTS / passes);
    try (var journal = open(directory, mark)) {
      for (int first = 0; first < PARTS; first += partsInPass) {
        List<LongStream.Builder> parts =
            Stream.generate(LongStream::builder).limit(partsInPass).toList();
        int firstPart = first;
        read(journal, mark, record -> deal(record, firstPart, parts));
        parts.forEach(part -> into.fill(part.build().toArray()));
      }
    }
  }

  /** It throws {@link DamagedException} at the first bad record that a copy would read. */
  public static void check(Directory directory, CountsMark.Journal mark) {
    try (var journal = open(directory, mark)) {
      read(journal, mark, _ -> {});
    }
  }

  private static void read(SegmentedFile journal, CountsMark.Journal mark, Consumer<byte[]> each) {
    for (long position = mark.replayFrom(); position < mark.size(); ) {
      byte[] record = journal.read(position);
      position += SegmentedFile.span(record.length);
      each.accept(record);
    }
  }

  private static SegmentedFile open(Directory directory, CountsMark.Journal mark) {
    return new SegmentedFile(directory, STREAM, CountsMap.SEGMENT_BYTES, mark.size());
  }

  /** Call it only once no stored manifest names the journal. */
  public static void delete(Directory directory) {
    open(directory, new CountsMark.Journal(0, 0)).close();
  }

  private static void deal(byte[] record, int firstPart, List<LongStream.Builder> parts) {
    long[] rows = new long[record.length / Long.BYTES];
    ByteBuffer.wrap(record).asLongBuffer().get(rows);
    for (int at = 0; at < rows.length; at += Rows.LONGS) {
      int part = Rows.bucket(rows, at) / (CountsTree.BUCKETS / PARTS) - firstPart;
      for (int word = 0; part >= 0 && part < parts.size() && word < Rows.LONGS; word++) {
        parts.get(part).accept(rows[at + word]);
      }
    }
  }
}
