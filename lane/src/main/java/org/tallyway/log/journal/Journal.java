package org.tallyway.log.journal;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.tallyway.archive.journal.PieceRow;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.store.Stored;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.protocol.wire.Bisection;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;

/**
 * Every {@link Event} of a lane, in one stream. It is cut into pieces: at the end of each window,
 * after an urgent event, and when a piece is full. The cuts too follow from the commands, so the
 * pieces are alike on every replica. Each replica drops the old ones by itself, once an {@link
 * IndexExport} covers them.
 *
 * <p>One thread adds and syncs; any may read. The owner stores the {@link Mark}, and opens it
 * there. It opens though its files are cut short, since a lane with a sound index does not need it.
 */
public final class Journal implements Stored {
  /** About 1,300 decisions, so that a piece and its entries fit in one command. */
  private static final int PIECE_BYTES = 64 << 10;

  private static final long ROW_SPAN = SegmentedFile.span(PieceRow.BYTES);

  /**
   * The journal's state at one moment.
   *
   * @param part the number of the piece being filled, within its window
   * @param pieceAt where that piece starts
   * @param check follows from every event so far, and from their order
   */
  public record Mark(Origin origin, long size, long pieces, int part, long pieceAt, long check)
      implements Wire {
    public static final Mark EMPTY = at(new Origin(0, JournalPiece.Name.firstOf(0)));

    public static Mark at(Origin origin) {
      return new Mark(origin, 0, 0, origin.first().part(), 0, 0);
    }

    public static Mark decode(Decoder in) {
      var origin =
          new Origin(in.number(), new JournalPiece.Name(in.number(), in.number(Integer.MAX_VALUE)));
      return new Mark(
          origin, in.number(), in.number(), in.number(Integer.MAX_VALUE), in.number(), in.i64());
    }

    @Override
    public void encode(Encoder out) {
      out.number(origin.generation()).number(origin.first().window()).number(origin.first().part());
      out.number(size).number(pieces).number(part).number(pieceAt).i64(check);
    }
  }

  /**
   * Where a journal begins.
   *
   * @param generation how many journals the lane has given up before this one
   */
  public record Origin(long generation, JournalPiece.Name first) {
    /** Whether the piece belongs to a journal that was given up. */
    public boolean hasGivenUp(JournalPiece.Name name) {
      return generation > 0 && name.compareTo(first) < 0;
    }

    private String stream(String name) {
      return generation == 0 ? name : name + generation;
    }
  }

  /** A piece's number and name, and where it starts. */
  public record Place(long number, JournalPiece.Name name, long start) {}

  /** A piece in the clear. One with no events stands for pieces that were given up. */
  public record Piece(JournalPiece.Name name, boolean last, List<byte[]> events) {
    /** The inverse of {@link #text}. */
    public static Piece parse(JournalPiece.Name name, boolean last, byte[] text) {
      return new Piece(
          name, last, new Decoder(text).list(text.length, in -> in.bytes(text.length).array()));
    }

    public List<Event> decoded() {
      return events.stream().map(record -> Decoder.parse(record, Event::decode)).toList();
    }

    public byte[] text() {
      return new Encoder().list(events, Encoder::bytes).toArray();
    }
  }

  private static final String EVENTS = "journal";
  private static final String ROWS = "pieces";

  private final Directory directory;
  private final SegmentedFile events;
  private final SegmentedFile rows;
  private final long segmentBytes;
  private final KeptFrom keptNote;
  private volatile Optional<Place> keptFrom;
  private volatile long coveredPieces;
  private final List<byte[]> unwritten = new ArrayList<>();
  private long size;
  private long pieceAt;
  private long check;
  private volatile Origin origin;
  private volatile JournalPiece.Name filling;
  private volatile long urgentPieces;

  /** {@code window} is the one that was open at the mark. */
  public Journal(Directory directory, Mark mark, long window) {
    this(directory, mark, window, SegmentedFile.LARGE_SEGMENT_BYTES);
  }

  /** Old pieces are dropped in files of about {@code segmentBytes}. */
  public Journal(Directory directory, Mark mark, long window, long segmentBytes) {
    this.segmentBytes = segmentBytes;
    this.directory = directory;
    origin = mark.origin();
    check = mark.check();
    keptNote = new KeptFrom(directory, origin.stream(EVENTS) + "-from-");
    keptFrom = keptNote.read().filter(first -> first.number() < mark.pieces());
    if (keptFrom.isEmpty()) {
      wantAll();
    }
    events =
        SegmentedFile.withGaps(
            directory, origin.stream(EVENTS), segmentBytes, first().start(), mark.size());
    rows =
        SegmentedFile.withGaps(
            directory,
            origin.stream(ROWS),
            segmentBytes,
            first().number() * ROW_SPAN,
            mark.pieces() * ROW_SPAN);
    size = mark.size();
    pieceAt = mark.pieceAt();
    filling = new JournalPiece.Name(window, mark.part());
    urgentPieces = mark.pieces();
    if (size == 0) {
      origin = new Origin(origin.generation(), filling);
    }
  }

  /** Adds an event. It is written at the next cut or sync. */
  public void add(Event event) {
    byte[] record = event.toBytes();
    unwritten.add(record);
    check = checkAfter(check, record);
    size += SegmentedFile.span(record.length);
    boolean last = event instanceof Event.Closed;
    if (last || event.isUrgent() || size - pieceAt >= PIECE_BYTES) {
      write();
      rows.append(List.of(new PieceRow(filling, last, size).toRow()));
      pieceAt = size;
      filling = filling.next(last);
      urgentPieces = event.isUrgent() ? pieces() : urgentPieces;
    }
  }

  /** Passes a window that closed before the journal began. */
  public void skipWindow() {
    filling = filling.next(true);
    origin = new Origin(0, filling);
  }

  public Origin origin() {
    return origin;
  }

  /** Whether this is its one event. */
  public boolean holdsOnly(Event event) {
    return check == checkAfter(0, event.toBytes());
  }

  /** The empty journal that takes this one's place. The piece being filled is given up too. */
  public Journal successor() {
    var next = new Origin(origin.generation() + 1, filling.next(false));
    return new Journal(directory, Mark.at(next), filling.window(), segmentBytes);
  }

  /** Deletes the files of every other journal in its directory. */
  public void deleteOthers() {
    for (String file : directory.names()) {
      if (Stream.of(EVENTS, ROWS)
          .anyMatch(name -> file.startsWith(name) && !file.startsWith(origin.stream(name) + "-"))) {
        directory.delete(file);
      }
    }
  }

  /** The first piece that it keeps. */
  public Place first() {
    return keptFrom.orElseGet(() -> new Place(0, origin.first(), 0));
  }

  /** Whether it no longer has a piece, which it or an earlier journal had. */
  public boolean hasDropped(JournalPiece.Name name) {
    return origin.hasGivenUp(name)
        || keptFrom.filter(first -> name.compareTo(first.name()) < 0).isPresent();
  }

  /** Says that a rebuild needs nothing before this mark. */
  public void noteCovered(Mark mark) {
    coveredPieces = mark.pieces();
  }

  /** A later piece from which it could be kept. It begins a window, as a new copy must. */
  public Optional<Place> couldBeginAt() {
    long covered = coveredPieces;
    return covered <= first().number()
        ? Optional.empty()
        : Optional.of(firstFrom(JournalPiece.Name.firstOf(row(covered - 1).name().window())))
            .filter(number -> number > first().number())
            .map(this::placeOf);
  }

  /** Drops all before a piece that {@link #couldBeginAt} gave. */
  public synchronized void beginAt(Place first) {
    if (first.number() > first().number()) {
      keptNote.write(first);
      keptFrom = Optional.of(first);
      events.beginAt(first.start());
      rows.beginAt(first.number() * ROW_SPAN);
    }
  }

  /** Has the dropped pieces count as missing once it is opened again, so that they are refilled. */
  public synchronized void wantAll() {
    keptNote.names().forEach(directory::delete);
  }

  /** Runs a reader again if pieces were dropped under it, since that is no damage. */
  public <T> T steadily(Supplier<T> reader) {
    Place first = first();
    try {
      return reader.get();
    } catch (DamagedException damage) {
      if (first.equals(first())) {
        throw damage;
      }
      return steadily(reader);
    }
  }

  /** Makes all that was added durable. */
  public Mark save() {
    write();
    sync();
    return new Mark(origin, size, pieces(), filling.part(), pieceAt, check);
  }

  /** The window that has no last piece yet. */
  public long openWindow() {
    return filling.window();
  }

  /** How many pieces have been cut. */
  public long pieces() {
    return rows.size() / ROW_SPAN;
  }

  /** So many of the first pieces hold every urgent event. */
  public long urgentPieces() {
    return urgentPieces;
  }

  /** The number of the first piece with this name or a later one, or else {@link #pieces}. */
  public long firstFrom(JournalPiece.Name name) {
    return firstKept(row -> row.name().compareTo(name) >= 0);
  }

  public Piece piece(long number) {
    PieceRow row = row(number);
    long start = placeOf(number).start();
    return new Piece(row.name(), row.last(), events.readAll(start, row.end()));
  }

  /**
   * Gives the events between two marks in order, until the reader returns false.
   *
   * @return whether it took them all
   * @throws DamagedException at a bad record, or at the end if they were not this journal's own
   */
  public boolean replay(Mark from, Mark end, Predicate<Event> reader) {
    long read = from.check();
    for (long position = from.size(); position < end.size(); ) {
      byte[] record = events.read(position);
      if (!reader.test(Decoder.parse(record, Event::decode))) {
        return false;
      }
      read = checkAfter(read, record);
      position += SegmentedFile.span(record.length);
    }
    if (read != end.check()) {
      throw new DamagedException("The journal holds events that this lane did not write.");
    }
    return true;
  }

  /** The first piece in which a read has met a bad record, or whose row is bad. */
  public Optional<Place> firstFlawed() {
    Optional<Long> number =
        rows.flaws().stream()
            .findFirst()
            .map(at -> at / ROW_SPAN)
            .or(
                () ->
                    events.flaws().stream()
                        .findFirst()
                        .map(at -> firstKept(row -> row.end() > at)));
    return number.map(this::placeOf);
  }

  /**
   * Puts a copy of a piece in place of what is bad here, unless it differs from what is sound. It
   * can differ: a lane that has caught up tells the same windows in other pieces than its watches.
   *
   * @return the next piece's place, if it fitted
   */
  public Optional<Place> mend(Place place, Piece copy) {
    long end = place.start();
    boolean fits =
        copy.name().equals(place.name()) && !copy.events().isEmpty() && end < events.size();
    for (byte[] record : copy.events()) {
      long start = end;
      end += SegmentedFile.span(record.length);
      fits &= start >= events.size() || end <= events.size();
      fits &= agrees(events, start, record);
    }
    byte[] row = new PieceRow(copy.name(), copy.last(), end).toRow();
    if (!fits || !agrees(rows, place.number() * ROW_SPAN, row)) {
      return Optional.empty();
    }
    events.mend(place.start(), copy.events());
    rows.mend(place.number() * ROW_SPAN, List.of(row));
    return Optional.of(new Place(place.number() + 1, copy.name().next(copy.last()), end));
  }

  private static boolean agrees(SegmentedFile stream, long position, byte[] record) {
    return stream.soundRecord(position).map(own -> Arrays.equals(own, record)).orElse(true);
  }

  private Place placeOf(long number) {
    Place first = first();
    if (number == first.number()) {
      return first;
    }
    PieceRow before = row(number - 1);
    return new Place(number, before.name().next(before.last()), before.end());
  }

  private static long checkAfter(long check, byte[] record) {
    var sum = new CRC32C();
    sum.update(record);
    return 31 * check + sum.getValue();
  }

  private long firstKept(Predicate<PieceRow> passes) {
    long first = first().number();
    return first + Bisection.first(pieces() - first, number -> passes.test(row(first + number)));
  }

  @Override
  public synchronized void export(Path target) {
    Stored.super.export(target);
    keptNote.names().forEach(name -> directory.link(name, target));
  }

  @Override
  public List<SegmentedFile> files() {
    return List.of(events, rows);
  }

  private PieceRow row(long number) {
    return PieceRow.parse(rows.read(number * ROW_SPAN, PieceRow.BYTES));
  }

  private void write() {
    events.append(unwritten);
    unwritten.clear();
  }
}
