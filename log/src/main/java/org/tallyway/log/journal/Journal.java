package org.tallyway.log.journal;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.tallyway.archive.journal.PieceRow;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.store.Stored;
import org.tallyway.archive.store.Table;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Directory;

/**
 * Every {@link Event} of a lane, in one stream that only grows. It is cut into pieces: at the end
 * of each window, after an urgent event, and when a piece is full. The cuts too follow from the
 * commands, so the pieces can be kept as immutable objects.
 *
 * <p>One thread adds and syncs; any may read. The owner stores the {@link Mark}, and opens it
 * there. It opens though its files are cut short, since a lane with a sound index does not need it.
 */
public final class Journal implements Stored {
  /** About 1,300 decisions, so that a piece and its entries fit in one command. */
  private static final int PIECE_BYTES = 64 << 10;

  /**
   * The journal's state at one moment.
   *
   * @param part the number of the piece being filled, within its window
   * @param pieceAt where that piece starts
   */
  public record Mark(long size, long pieces, int part, long pieceAt) implements Wire {
    public static final Mark EMPTY = new Mark(0, 0, 0, 0);

    public static Mark decode(Decoder in) {
      return new Mark(in.number(), in.number(), in.number(Integer.MAX_VALUE), in.number());
    }

    @Override
    public void encode(Encoder out) {
      out.number(size).number(pieces).number(part).number(pieceAt);
    }
  }

  /** A piece in the clear. */
  public record Piece(JournalPiece.Name name, boolean last, List<byte[]> events) {
    /** The events in what {@link #text} gave. */
    public static List<Event> eventsIn(byte[] text) {
      return new Decoder(text)
          .list(text.length, in -> Decoder.parse(in.bytes(text.length).array(), Event::decode));
    }

    public byte[] text() {
      return new Encoder().list(events, Encoder::bytes).toArray();
    }
  }

  private final SegmentedFile events;
  private final Table rows;
  private final List<byte[]> unwritten = new ArrayList<>();
  private long size;
  private long pieceAt;
  private volatile JournalPiece.Name filling;
  private volatile long urgentPieces;

  /** {@code window} is the one that was open at the mark. */
  public Journal(Directory directory, Mark mark, long window) {
    events =
        SegmentedFile.withGaps(
            directory, "journal", SegmentedFile.LARGE_SEGMENT_BYTES, mark.size());
    rows =
        Table.withGaps(
            directory, "pieces", SegmentedFile.LARGE_SEGMENT_BYTES, PieceRow.BYTES, mark.pieces());
    size = mark.size();
    pieceAt = mark.pieceAt();
    filling = new JournalPiece.Name(window, mark.part());
    urgentPieces = mark.pieces();
  }

  /** Adds an event. It is written at the next cut or sync. */
  public void add(Event event) {
    byte[] record = event.toBytes();
    unwritten.add(record);
    size += SegmentedFile.span(record.length);
    boolean last = event instanceof Event.Closed;
    if (last || event.isUrgent() || size - pieceAt >= PIECE_BYTES) {
      write();
      rows.append(List.of(new PieceRow(filling, last, size).toRow()));
      pieceAt = size;
      filling = filling.next(last);
      urgentPieces = event.isUrgent() ? rows.size() : urgentPieces;
    }
  }

  /** Passes a window that closed before the journal began. */
  public void skipWindow() {
    filling = filling.next(true);
  }

  /** Makes all that was added durable. */
  public Mark save() {
    write();
    sync();
    return new Mark(size, rows.size(), filling.part(), pieceAt);
  }

  /** The window that has no last piece yet. */
  public long openWindow() {
    return filling.window();
  }

  /** How many pieces have been cut. */
  public long pieces() {
    return rows.size();
  }

  /** So many of the first pieces hold every urgent event. */
  public long urgentPieces() {
    return urgentPieces;
  }

  /** The number of the first piece with this name or a later one, or else {@link #pieces}. */
  public long firstFrom(JournalPiece.Name name) {
    return PieceRow.firstFrom(name, rows.size(), this::row);
  }

  public Piece piece(long number) {
    PieceRow row = row(number);
    long start = number == 0 ? 0 : row(number - 1).end();
    return new Piece(row.name(), row.last(), events.readAll(start, row.end()));
  }

  /**
   * Gives the events below a mark in order, until the reader returns false.
   *
   * @return whether it took them all
   */
  public boolean replay(Mark end, Predicate<Event> reader) {
    for (long position = 0; position < end.size(); ) {
      byte[] record = events.read(position);
      if (!reader.test(Decoder.parse(record, Event::decode))) {
        return false;
      }
      position += SegmentedFile.span(record.length);
    }
    return true;
  }

  @Override
  public List<SegmentedFile> files() {
    return List.of(events, rows.files().getFirst());
  }

  private PieceRow row(long number) {
    return PieceRow.parse(rows.get(number));
  }

  private void write() {
    events.append(unwritten);
    unwritten.clear();
  }
}
