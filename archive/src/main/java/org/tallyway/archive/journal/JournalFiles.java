package org.tallyway.archive.journal;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.tallyway.archive.serve.HistoryRoutes;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.DiskDirectory;

/**
 * A watch's copy of one lane's journal of ids, which it cannot read. The pieces follow each other
 * with no gap, and each is durable before it can be read. Any thread that may wait for the disk can
 * use it.
 *
 * <p>This copy may be the last. So damage costs only the pieces that it hits: each is mended in its
 * place, and meanwhile the others are served and new ones are added.
 */
final class JournalFiles implements AutoCloseable {
  /** A piece to ask the log for, and its place in the copy. */
  record BadPiece(long number, JournalPiece.Name name) {}

  private static final System.Logger LOG = System.getLogger(JournalFiles.class.getName());

  /** What the scrub counts for a read, however short. */
  private static final long SECTOR_BYTES = 4096;

  private static final long ROW_SPAN = SegmentedFile.span(PieceRow.BYTES);

  /** Twice a full window's ids and outcomes, so that the operator cannot fill the disk with one. */
  private static final long MAX_WINDOW_BYTES = 160L << 20;

  private static final int ROWS_IN_WRITE = 1 << 14;

  private final Directory directory;
  private final AppendFile rows;
  private SegmentedFile pieces;
  private final PackedPieces objects;
  private Optional<PackedPieces.Listing> packed;

  /** The numbers of the pieces that were found bad, and are not mended yet. */
  private final BitSet bad = new BitSet();

  private int mending;
  private long scrubbed;

  JournalFiles(Directory directory, PackedPieces objects) {
    this.objects = objects;
    packed = objects.newest();
    this.directory = directory;
    rows = directory.open("pieces");
    long count = count();
    while (count > firstUnpacked() && storedRow(count - 1).isEmpty()) {
      count--;
    }
    rows.truncate(count * ROW_SPAN);
    // The rows of packed pieces are never read, and only hold their places.
    while (count() < firstUnpacked()) {
      rows.appendAll(
          Collections.nCopies(
              (int) Math.min(firstUnpacked() - count(), ROWS_IN_WRITE), new byte[PieceRow.BYTES]));
    }
    addLostRows();
    pieces = openPieces(startOf(count()));
  }

  /** Pieces are durable before their rows, so a sound piece beyond the last row belongs here. */
  private void addLostRows() {
    try (SegmentedFile all = openPieces(Long.MAX_VALUE)) {
      long end = startOf(count());
      for (var found = all.soundRecord(end); found.isPresent(); found = all.soundRecord(end)) {
        PieceRow row = rowOf(Decoder.parse(found.get(), JournalPiece::decode), end);
        rows.append(row.toRow());
        end = row.end();
      }
      // After a kill, such a piece may be in the page cache alone.
      all.syncAll();
    }
    rows.sync();
  }

  /** Where to ask from. The last piece of an unsealed window is asked for again, to compare it. */
  synchronized JournalPiece.Name wanted() {
    return nameOf(firstWanted());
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
    if (count() == 0) {
      return append(
          page, JournalPiece.Name.firstOf(page.getFirst().name().window()), sealedWindows);
    }
    long first = firstWanted();
    List<JournalPiece> known = heldPart(first, page);
    if (contradicts(first, known)) {
      long kept = firstOf(nameOf(first).window());
      long end = startOf(kept);
      rows.truncate(kept * ROW_SPAN);
      bad.clear(Math.toIntExact(kept), Integer.MAX_VALUE);
      pieces.close();
      pieces = openPieces(end);
      return true;
    }
    boolean mended = mend(first, known);
    return append(page.subList(known.size(), page.size()), nameOf(count()), sealedWindows)
        || mended;
  }

  /**
   * See {@link HistoryApi#pieces}. The page ends before a bad piece.
   *
   * @throws DamagedException if its first piece is bad, since an empty page would deny that piece
   */
  synchronized List<JournalPiece> from(JournalPiece.Name first, int limit) {
    List<JournalPiece> page = new ArrayList<>();
    long bytes = 0;
    for (long number = firstFrom(first);
        number < count() && page.size() < limit && bytes < HistoryRoutes.PAGE_BYTES;
        number++) {
      Optional<JournalPiece> piece = piece(number);
      if (piece.isEmpty() && page.isEmpty()) {
        throw new DamagedException("The copy of a journal lacks piece " + number + ".");
      } else if (piece.isEmpty()) {
        break;
      }
      page.add(piece.get());
      bytes += piece.get().ciphertext().length();
    }
    return page;
  }

  /** Whether the first piece with this name or a later one is in an object. */
  synchronized boolean hasPacked(JournalPiece.Name name) {
    return packed.filter(newest -> name.compareTo(newest.last().name()) <= 0).isPresent();
  }

  /** Moves the oldest windows into an object, if there are enough and all are sound. */
  synchronized boolean pack() {
    long first = firstUnpacked();
    long enough = startOf(first) + objects.objectBytes();
    // The newest window stays, since the log is asked for what follows it.
    long closed = pieces.size() < enough ? first : count() - 1 - row(count() - 1).name().part();
    if (startOf(closed) < enough || bad.previousSetBit(Math.toIntExact(closed - 1)) >= first) {
      return false;
    }
    List<JournalPiece> taken = new ArrayList<>();
    for (var next = piece(first); next.isPresent(); next = piece(first + taken.size())) {
      PieceRow row = row(first + taken.size());
      taken.add(next.get());
      if (row.last() && row.end() >= enough) {
        packed = Optional.of(objects.add(taken, row));
        pieces.beginAt(row.end());
        return true;
      }
    }
    return false;
  }

  /** Puts the copy as it is now into a directory, without the rows, which are made again. */
  synchronized void export(Path target) {
    objects.copyListTo(new DiskDirectory(target));
    pieces.export(target);
  }

  private long firstUnpacked() {
    return packed.map(PackedPieces.Listing::pieces).orElse(0L);
  }

  /** Checks about this many more bytes, and returns whether that ended a pass. */
  synchronized boolean scrub(long bytes) {
    scrubbed = Math.max(scrubbed, firstUnpacked());
    for (long left = bytes; left > 0 && scrubbed < count(); scrubbed++) {
      left -= SECTOR_BYTES + piece(scrubbed).map(piece -> piece.ciphertext().length()).orElse(0);
    }
    if (scrubbed < count()) {
      return false;
    }
    scrubbed = 0;
    return true;
  }

  /** The bad piece whose turn it is to be asked for. */
  synchronized Optional<BadPiece> nextBad() {
    if (bad.isEmpty()) {
      return Optional.empty();
    }
    mending = bad.nextSetBit(mending < bad.length() ? mending : 0);
    long number = mending;
    // A piece has no known place until the row before it is back.
    while (number > 0 && soundRow(number - 1).isEmpty()) {
      number--;
    }
    return Optional.of(new BadPiece(number, nameOf(number)));
  }

  /** Gives the next bad piece its turn, since nobody has this one now. */
  synchronized void skipBad() {
    mending++;
  }

  /** Takes what a log node gave for a bad piece, and returns whether any piece was mended. */
  synchronized boolean mend(BadPiece first, List<JournalPiece> page) {
    List<JournalPiece> known = heldPart(first.number(), page);
    return !known.isEmpty() && !contradicts(first.number(), known) && mend(first.number(), known);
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

  private long firstWanted() {
    long number = count();
    if (number == 0 || row(number - 1).last()) {
      return number;
    }
    long windowStart = number - 1 - row(number - 1).name().part();
    do {
      number--;
    } while (piece(number).isEmpty() && number > windowStart);
    return number;
  }

  private List<JournalPiece> heldPart(long first, List<JournalPiece> page) {
    return page.subList(0, Math.clamp(count() - first, 0, page.size()));
  }

  /** Whether a sound row or piece, from this number on, differs from what is offered. */
  private boolean contradicts(long first, List<JournalPiece> offered) {
    long start = startOf(first);
    for (int i = 0; i < offered.size(); i++) {
      JournalPiece piece = offered.get(i);
      PieceRow row = rowOf(piece, start);
      if (!storedRow(first + i).orElse(row).equals(row)
          || !pieceAt(start).orElse(piece).equals(piece)) {
        return true;
      }
      start = row.end();
    }
    return false;
  }

  /** Writes only up to an end that the copy confirms, so that no sound piece is written over. */
  private boolean mend(long first, List<JournalPiece> offered) {
    int badBefore = bad.cardinality();
    long start = startOf(first);
    long end = start;
    int done = 0;
    for (int i = 0; i < offered.size(); i++) {
      end = rowOf(offered.get(i), end).end();
      if (storedRow(first + i).isPresent() || pieceAt(end).isPresent()) {
        pieces.mend(start, offered.subList(done, i + 1).stream().map(Wire::toBytes).toList());
        bad.clear(Math.toIntExact(first + done), Math.toIntExact(first + i + 1));
        start = end;
        done = i + 1;
      }
    }
    return bad.cardinality() < badBefore;
  }

  private SegmentedFile openPieces(long size) {
    return SegmentedFile.withGaps(
        directory, "journal", objects.objectBytes(), startOf(firstUnpacked()), size);
  }

  private long count() {
    return rows.size() / ROW_SPAN;
  }

  private long firstOf(long window) {
    return firstFrom(JournalPiece.Name.firstOf(window));
  }

  private long firstFrom(JournalPiece.Name name) {
    long first = firstUnpacked();
    return first
        + PieceRow.firstFrom(name, count() - first, number -> rowAtOrAfter(first + number));
  }

  private PieceRow rowAtOrAfter(long number) {
    return soundRow(number)
        .or(
            () ->
                LongStream.range(number, count())
                    .mapToObj(this::storedRow)
                    .flatMap(Optional::stream)
                    .findFirst())
        .orElseGet(() -> row(number));
  }

  private JournalPiece.Name nameOf(long number) {
    if (number == 0) {
      return storedRow(0).map(PieceRow::name).orElse(JournalPiece.Name.firstOf(0));
    }
    PieceRow before = row(number - 1);
    return before.name().next(before.last());
  }

  private long startOf(long number) {
    return number == 0 ? 0 : row(number - 1).end();
  }

  private PieceRow row(long number) {
    return soundRow(number)
        .orElseThrow(() -> new DamagedException("The copy of a journal lacks row " + number + "."));
  }

  /** Makes bad rows again from their pieces. It is empty if one of those is bad too. */
  private Optional<PieceRow> soundRow(long number) {
    long at = number;
    Optional<PieceRow> row = storedRow(at);
    while (row.isEmpty() && at >= 0) {
      row = storedRow(--at);
    }
    for (at++; at <= number; at++) {
      long start = row.map(PieceRow::end).orElse(0L);
      row = pieceAt(start).map(piece -> rowOf(piece, start));
      if (row.isEmpty()) {
        noteBad(at);
        break;
      }
      rows.mend(at * ROW_SPAN, row.get().toRow());
    }
    return row;
  }

  private Optional<PieceRow> storedRow(long number) {
    if (number == firstUnpacked() - 1) {
      return packed.map(PackedPieces.Listing::last);
    }
    try {
      return Optional.of(PieceRow.parse(rows.read(number * ROW_SPAN)));
    } catch (DamagedException damage) {
      return Optional.empty();
    }
  }

  /** Empty if the piece is bad, which is then noted. */
  private Optional<JournalPiece> piece(long number) {
    Optional<Long> start = number == 0 ? Optional.of(0L) : soundRow(number - 1).map(PieceRow::end);
    Optional<JournalPiece> piece = start.flatMap(this::pieceAt);
    if (piece.isEmpty()) {
      noteBad(number);
    } else {
      bad.clear(Math.toIntExact(number));
    }
    return piece;
  }

  private Optional<JournalPiece> pieceAt(long position) {
    return pieces.soundRecord(position).map(bytes -> Decoder.parse(bytes, JournalPiece::decode));
  }

  private void noteBad(long number) {
    if (bad.isEmpty()) {
      LOG.log(
          Level.ERROR,
          "The copy of a journal is damaged at piece " + number + ". The log is asked for it.");
    }
    bad.set(Math.toIntExact(number));
  }

  private static PieceRow rowOf(JournalPiece piece, long start) {
    return new PieceRow(
        piece.name(), piece.last(), start + SegmentedFile.span(piece.toBytes().length));
  }
}
