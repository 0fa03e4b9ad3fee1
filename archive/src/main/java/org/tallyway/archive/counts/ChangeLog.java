package org.tallyway.archive.counts;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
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

  private static final int READ_BACK_BYTES = 16 << 20;
  private static final int SHORT_BYTES = 1 << 20;
  private static final int USUAL_CHANGE_BYTES = 72;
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

  /**
   * Checks the records now, and gives a long log to the reader in the background, while the node
   * starts. Several threads call it, each for its own children of the root, and each in order.
   *
   * @throws DamagedException at a bad record
   */
  CompletableFuture<?> open(long from, Reader reader) {
    for (long position = from; position < file.size(); ) {
      byte[] record = file.read(position);
      noteStart(new Decoder(record).number(), position);
      position += SegmentedFile.span(record.length);
    }
    long end = file.size();
    Executor thread =
        end - from < SHORT_BYTES
            ? Runnable::run
            : Thread.ofPlatform().daemon().name("counts-open")::start;
    return CompletableFuture.runAsync(() -> readBack(from, end, reader), thread);
  }

  private void readBack(long from, long end, Reader reader) {
    for (long position = from; position < end; ) {
      var records = new ArrayList<byte[]>();
      long first = position;
      while (position < Math.min(end, first + READ_BACK_BYTES)) {
        records.add(file.read(position));
        position += SegmentedFile.span(records.getLast().length);
      }
      int shares =
          Math.clamp((position - first) >> 21, 1, Runtime.getRuntime().availableProcessors());
      int pagesInShare = (int) (position - first) / USUAL_CHANGE_BYTES / shares;
      int[][] needed = new int[records.size()][];
      inShares(
          shares,
          pagesInShare,
          share -> {
            for (int i = share; i < needed.length; i += shares) {
              needed[i] = neededIn(records.get(i));
            }
          });
      inShares(
          shares,
          pagesInShare,
          share -> {
            for (int i = 0; i < needed.length; i++) {
              readBack(records.get(i), needed[i], share, shares, reader);
            }
          });
    }
  }

  private static void inShares(int shares, int pagesInShare, IntConsumer work) {
    var _ =
        Reads.URGENT.each(
            shares,
            pagesInShare,
            share -> {
              work.accept(share);
              return share;
            });
  }

  /**
   * For each change that the sweep has not stored: where it begins, and below which child of the
   * root it lies. So no thread decodes another's changes.
   */
  private int[] neededIn(byte[] record) {
    var in = new Decoder(record);
    long sweptThen = in.number();
    IntStream.Builder needed = IntStream.builder();
    while (in.remaining() > 0) {
      int start = in.position();
      int count = in.number(record.length);
      int rowsAt = in.position();
      for (int row = 0; row < count; row++) {
        in.skip(Hash.BYTES);
        var _ = in.number() + in.number();
      }
      Page page = count == 0 ? tileIn(in) : Page.of(Hash.read(record, rowsAt));
      in.skip(Hash.BYTES);
      var _ = in.number();
      long ahead = Math.floorMod(page.index() / Tile.WIDTH - sweptThen, Page.LOWEST_TILES);
      if (!page.isBucket() || sweptThen + ahead >= sweptTiles) {
        needed.add(start).add(page.slotAt(Page.TOP - 1));
      }
    }
    return needed.build().toArray();
  }

  private static void readBack(byte[] record, int[] needed, int share, int shares, Reader reader) {
    long[] oneRow = new long[Rows.LONGS];
    for (int i = 0; i < needed.length; i += 2) {
      if (needed[i + 1] % shares == share) {
        var in = new Decoder(record, needed[i], record.length - needed[i]);
        int count = in.number(record.length);
        long[] rows = count == 0 ? Rows.NONE : count == 1 ? oneRow : new long[count * Rows.LONGS];
        for (int at = 0; at < rows.length; at += Rows.LONGS) {
          Rows.put(rows, at, Hash.decode(in), new Latest(in.number(), in.number()));
        }
        Page page = count == 0 ? tileIn(in) : Page.bucket(Rows.bucket(rows, 0));
        reader.changed(page, Hash.decode(in), in.number(), rows);
      }
    }
  }

  private static Page tileIn(Decoder in) {
    return new Page(in.number(Page.TOP - 1), in.number(Page.LOWEST_TILES));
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
      open.number(page.level()).number(page.index());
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
