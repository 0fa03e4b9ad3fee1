package org.tallyway.archive.journal;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.archive.serve.HistoryRoutes;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.Directory;

/**
 * A watch's copy of one lane's journal of ids, which it cannot read. The pieces follow each other
 * with no gap, and each is durable before it can be read. Any thread that may wait for the disk can
 * use it.
 */
final class JournalFiles implements AutoCloseable {
  private static final long ROW_SPAN = SegmentedFile.span(PieceRow.BYTES);

  /** Twice a full window's ids and outcomes, so that the operator cannot fill the disk with one. */
  private static final long MAX_WINDOW_BYTES = 160L << 20;

  private final Directory directory;
  private final AppendFile rows;
  private SegmentedFile pieces;

  JournalFiles(Directory directory) {
    this.directory = directory;
    rows = directory.open("pieces");
    long count = rows.size() / ROW_SPAN;
    // One write adds a page of rows, and a crash may tear it anywhere.
    long from = Math.max(0, count - JournalPiece.MAX_IN_PAGE) * ROW_SPAN;
    while (from > 0 && rows.soundSize(from - ROW_SPAN) == from - ROW_SPAN) {
      from -= ROW_SPAN;
    }
    rows.truncate(rows.soundSize(from));
    pieces = openPieces();
  }

  /** Where to ask from. The last piece of an unsealed window is asked for again, to compare it. */
  synchronized JournalPiece.Name wanted() {
    if (count() == 0) {
      return JournalPiece.Name.firstOf(0);
    }
    PieceRow newest = row(count() - 1);
    return newest.last() ? newest.name().next(true) : newest.name();
  }

  /**
   * Takes what a log node gave for {@link #wanted}, and returns whether that changed the copy. If
   * the lane has another account of the unsealed window by now, the copy of that window begins
   * again.
   */
  synchronized boolean take(List<JournalPiece> page, long sealedWindows) {
    if (page.isEmpty()) {
      return false;
    }
    JournalPiece.Name expected =
        count() == 0 ? JournalPiece.Name.firstOf(page.getFirst().name().window()) : wanted();
    if (count() == 0 || row(count() - 1).last()) {
      return append(page, expected, sealedWindows);
    }
    if (!page.getFirst().equals(piece(count() - 1))) {
      rows.truncate(firstOf(expected.window()) * ROW_SPAN);
      pieces.close();
      pieces = openPieces();
      return true;
    }
    return append(page.subList(1, page.size()), expected.next(false), sealedWindows);
  }

  /** See {@link HistoryApi#pieces}. */
  synchronized List<JournalPiece> from(JournalPiece.Name first, int limit) {
    List<JournalPiece> page = new ArrayList<>();
    long begin = PieceRow.firstFrom(first, count(), this::row);
    for (long number = begin;
        number < count()
            && page.size() < limit
            && startOf(number) - startOf(begin) < HistoryRoutes.PAGE_BYTES;
        number++) {
      page.add(piece(number));
    }
    return page;
  }

  @Override
  public synchronized void close() {
    rows.close();
    pieces.close();
  }

  private boolean append(List<JournalPiece> page, JournalPiece.Name first, long sealedWindows) {
    List<byte[]> newRows = new ArrayList<>();
    JournalPiece.Name expected = first;
    long windowStart = startOf(firstOf(first.window()));
    for (JournalPiece piece : page) {
      if (!piece.name().equals(expected)
          || piece.next().window() > sealedWindows
          || expected.part() >= JournalPiece.MAX_IN_WINDOW
          || pieces.size() - windowStart > MAX_WINDOW_BYTES) {
        break;
      }
      pieces.append(List.of(piece.toBytes()));
      newRows.add(new PieceRow(expected, piece.last(), pieces.size()).toRow());
      expected = piece.next();
      windowStart = piece.last() ? pieces.size() : windowStart;
    }
    if (newRows.isEmpty()) {
      return false;
    }
    pieces.sync();
    rows.appendAll(newRows);
    rows.sync();
    return true;
  }

  private SegmentedFile openPieces() {
    return SegmentedFile.withGaps(
        directory, "journal", SegmentedFile.LARGE_SEGMENT_BYTES, startOf(count()));
  }

  private long count() {
    return rows.size() / ROW_SPAN;
  }

  private long firstOf(long window) {
    return PieceRow.firstFrom(JournalPiece.Name.firstOf(window), count(), this::row);
  }

  private long startOf(long number) {
    return number == 0 ? 0 : row(number - 1).end();
  }

  private PieceRow row(long number) {
    return PieceRow.parse(rows.read(number * ROW_SPAN));
  }

  private JournalPiece piece(long number) {
    return Decoder.parse(pieces.read(startOf(number)), JournalPiece::decode);
  }

  /** Drops everything, so that it is copied afresh. */
  synchronized void discard() {
    rows.truncate(0);
    pieces.close();
    pieces = openPieces();
  }
}
