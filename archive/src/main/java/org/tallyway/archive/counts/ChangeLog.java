package org.tallyway.archive.counts;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.DamagedException;

/**
 * The changes that the {@link Sweep} has not stored in their pages yet. Opening reads them back.
 * Each record begins with how far the sweep had come, and is needless one round later, so the log
 * is no longer for a large map than for a small one. For one thread at a time.
 */
final class ChangeLog {
  /** Takes a page's hash and number of rows, and for a bucket the rows that changed. */
  interface Reader {
    void changed(Page page, Hash hash, long rowsBelow, long[] rows);
  }

  private record Start(long sweptTiles, long position) {}

  private static final int RECORD_BYTES = 128 << 10;

  /** A record takes as long to read back as this many more bytes would. */
  private static final int RECORD_COST = 1024;

  final SegmentedFile file;
  private final Deque<Start> starts = new ArrayDeque<>();
  private final List<byte[]> unwritten = new ArrayList<>();
  private @Nullable Encoder open;
  private long sweptTiles;
  private long cost;
  private long scrubbed;

  ChangeLog(SegmentedFile file, long sweptTiles) {
    this.file = file;
    this.sweptTiles = sweptTiles;
  }

  /** It throws {@link DamagedException} at a bad record. */
  void readBack(long from, Reader reader) {
    for (long position = from; position < file.size(); ) {
      byte[] record = file.read(position);
      var in = new Decoder(record);
      long sweptThen = in.number();
      noteStart(sweptThen, position);
      while (in.remaining() > 0) {
        long[] rows = new long[in.number(record.length) * Rows.LONGS];
        for (int at = 0; at < rows.length; at += Rows.LONGS) {
          Rows.put(rows, at, Hash.decode(in), new Latest(in.number(), in.number()));
        }
        Page page = rows.length == 0 ? Page.decode(in) : Page.bucket(Rows.bucket(rows, 0));
        Hash hash = Hash.decode(in);
        long rowsBelow = in.number();
        long ahead = Math.floorMod(page.index() / Tile.WIDTH - sweptThen, Page.LOWEST_TILES);
        if (!page.isBucket() || sweptThen + ahead >= sweptTiles) {
          reader.changed(page, hash, rowsBelow, rows);
        }
      }
      position += SegmentedFile.span(record.length);
    }
  }

  void add(Page page, Hash hash, long rowsBelow, long[] rows, int from, int to) {
    if (open == null) {
      open = new Encoder(unwritten.isEmpty() ? 256 : RECORD_BYTES + 1024).number(sweptTiles);
    }
    open.number((to - from) / Rows.LONGS);
    for (int at = from; at < to; at += Rows.LONGS) {
      open.i64(rows[at]).i64(rows[at + 1]).i64(rows[at + 2]).i64(rows[at + 3]);
      open.number(rows[at + Rows.COUNT]).number(rows[at + Rows.LINK]);
    }
    if (from == to) {
      page.encode(open);
    }
    hash.encode(open);
    if (open.number(rowsBelow).size() >= RECORD_BYTES) {
      endRecord();
    }
  }

  /** Writes what was added. */
  void write() {
    endRecord();
    try (var out = new Appender(file)) {
      for (byte[] record : unwritten) {
        noteStart(sweptTiles, out.add(record));
        cost += Math.max(record.length, RECORD_COST);
      }
    }
    unwritten.clear();
  }

  /** About how many bytes have been written since the last call. */
  long takeCost() {
    long taken = cost;
    cost = 0;
    return taken;
  }

  /** How many of the lowest tiles have been swept, in all rounds together. */
  long sweptTiles() {
    return sweptTiles;
  }

  /** Call it with nothing left to {@link #write}. */
  void noteSwept(long tiles) {
    sweptTiles += tiles;
    while (!starts.isEmpty() && starts.getFirst().sweptTiles() + Page.LOWEST_TILES <= sweptTiles) {
      starts.removeFirst();
    }
  }

  /** Where the records that are still needed begin. */
  long start() {
    return starts.isEmpty() ? file.size() : starts.getFirst().position();
  }

  boolean isEmpty() {
    return starts.isEmpty() && open == null && unwritten.isEmpty();
  }

  /**
   * Reads about this many more bytes, and returns whether that ended a pass.
   *
   * @throws DamagedException at a bad record, which ends the pass too
   */
  boolean scrub(long bytes) {
    long from = Math.max(scrubbed, start());
    long position = from;
    scrubbed = 0;
    while (position < file.size() && position - from < bytes) {
      position += SegmentedFile.span(file.read(position).length);
    }
    scrubbed = position < file.size() ? position : 0;
    return position >= file.size();
  }

  private void noteStart(long swept, long position) {
    if (starts.isEmpty() || starts.getLast().sweptTiles() < swept) {
      starts.add(new Start(swept, position));
    }
  }

  private void endRecord() {
    if (open != null) {
      unwritten.add(open.toArray());
      open = null;
    }
  }
}
