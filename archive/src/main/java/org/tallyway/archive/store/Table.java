package org.tallyway.archive.store;

import java.util.List;
import org.tallyway.runtime.store.Directory;

/** Numbered rows of one length, in a {@link SegmentedFile}. */
public final class Table implements Stored {
  private final SegmentedFile file;
  private final long rowSpan;

  /** Opens a table and drops every row beyond the given number. */
  public Table(Directory directory, String name, long segmentBytes, int rowBytes, long rows) {
    this(
        new SegmentedFile(directory, name, segmentBytes, rows * SegmentedFile.span(rowBytes)),
        rowBytes);
  }

  /** The same, on the terms of {@link SegmentedFile#withGaps}. */
  public static Table withGaps(
      Directory directory, String name, long segmentBytes, int rowBytes, long rows) {
    long size = rows * SegmentedFile.span(rowBytes);
    return new Table(SegmentedFile.withGaps(directory, name, segmentBytes, size), rowBytes);
  }

  private Table(SegmentedFile file, int rowBytes) {
    this.file = file;
    rowSpan = SegmentedFile.span(rowBytes);
  }

  public long size() {
    return file.size() / rowSpan;
  }

  public void append(List<byte[]> rows) {
    file.append(rows);
  }

  /** The row must be sound. */
  public void replace(long index, byte[] row) {
    file.replace(index * rowSpan, row);
  }

  public byte[] get(long index) {
    return get(index, index + 1).getFirst();
  }

  /** The rows from {@code from} up to but not {@code to}, in one read. */
  public List<byte[]> get(long from, long to) {
    return file.readAll(from * rowSpan, to * rowSpan);
  }

  @Override
  public List<SegmentedFile> files() {
    return List.of(file);
  }
}
