package org.tallyway.archive.counts;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;

/**
 * What each seal replaced, so that a page can be given as it was at an earlier one. A page's
 * changes lie in its grandparent's record of the window, so a window of any size makes about a
 * thousand. They are keyed by tile and then window, so that a page's past is one scan.
 *
 * <p>Keys begin with an <i>epoch</i>, which is named by its first window and is dropped whole. Each
 * opening begins one. The store may have outlived a crash with records of windows that were then
 * sealed differently, and those lie past their epoch's end, where no scan goes.
 */
public final class UndoLog {
  /** The store rewrites the newest epoch again and again, and a scan seeks once in each. */
  public static final int EPOCH_WINDOWS = 64;

  private static final int GRANDCHILDREN = Tile.WIDTH * Tile.WIDTH;
  private static final int EPOCH = 'e';
  private static final int RECORD = 'u';

  /** Gathers one window's records. */
  final class Writer {
    private final Batch batch = new Batch();
    private final long window;
    private final Map<Page, Encoder> hashes = new TreeMap<>();

    private Writer(long window) {
      this.window = window;
      if (isRecorded() && (epoch < 0 || window % EPOCH_WINDOWS == 0)) {
        if (epoch < 0) {
          drop(batch, window, endWindow);
        }
        epoch = window;
        batch.put(epochKey(epoch), new byte[0]);
      }
    }

    /** Takes what {@link #addRow} made for all the buckets that share this one's grandparent. */
    void replacedRows(Page bucket, byte[] undo) {
      if (isRecorded()) {
        batch.put(key(epoch, bucket.above(2), window), undo);
      }
    }

    /** A bucket's hash is left out, since its rows give it for a third of the space. */
    void replacedHash(Page tile, Hash old) {
      if (tile.level() < Page.TOP && isRecorded()) {
        Encoder record = hashes.computeIfAbsent(tile.above(tile.level() + 2), _ -> new Encoder());
        old.encode(record.number(tile.index() % GRANDCHILDREN));
      }
    }

    /** It throws {@link DamagedException} if the store takes no more writes. */
    void write() {
      hashes.forEach((tile, record) -> batch.put(key(epoch, tile, window), record.toArray()));
      if (!batch.changes().isEmpty()) {
        index.write(batch);
      }
    }

    private boolean isRecorded() {
      return window >= firstWindow && window < endWindow;
    }
  }

  private final KeyValue index;
  private volatile long firstWindow;
  private final long endWindow;
  private long epoch = -1;

  /** Records the seals of the windows from {@code firstWindow} up to {@code endWindow}. */
  public UndoLog(KeyValue index, long firstWindow, long endWindow) {
    this.index = index;
    this.firstWindow = firstWindow;
    this.endWindow = endWindow;
  }

  /** Records every seal from now on, in place of any that a crash has undone. */
  public static UndoLog from(KeyValue index, long sealedWindows) {
    return new UndoLog(index, sealedWindows, Long.MAX_VALUE);
  }

  /** Records nothing. */
  public static UndoLog none(KeyValue index) {
    return new UndoLog(index, 0, 0);
  }

  /** Call it before the first seal. */
  public void beginAt(long window) {
    firstWindow = window;
  }

  Writer writer(long window) {
    return new Writer(window);
  }

  /** A changed row's place in its new bucket, and its old count and link. */
  static void addRow(Encoder out, Page bucket, int place, Latest before) {
    out.number(bucket.index() % GRANDCHILDREN).number(place);
    out.number(before.count()).number(Links.plain(before.link()));
  }

  /** The hashes that a tile's children had after a window, for those that have changed since. */
  Map<Integer, Hash> hashesAt(Page tile, long window, long sealedWindows) {
    var hashes = new HashMap<Integer, Hash>();
    scan(
        tile.parent(),
        window,
        sealedWindows,
        record -> {
          while (record.remaining() > 0) {
            int child = record.number(GRANDCHILDREN - 1);
            Hash old = Hash.decode(record);
            if (child / Tile.WIDTH == tile.slot()) {
              hashes.putIfAbsent(child % Tile.WIDTH, old);
            }
          }
          return hashes.size() < Tile.WIDTH;
        });
    return hashes;
  }

  /**
   * For some tiles of one parent, from this one on: what turns each bucket back that has changed
   * since a window.
   */
  List<Map<Integer, UnaryOperator<long[]>>> rowsAt(
      Page tile, int tiles, long window, long sealedWindows) {
    Map<Integer, List<Replaced>> oldestFirst = new HashMap<>();
    scan(
        tile.parent(),
        window,
        sealedWindows,
        record -> {
          while (record.remaining() > 0) {
            int child = record.number(GRANDCHILDREN - 1);
            if (child / Tile.WIDTH >= tile.slot() + tiles) {
              break;
            }
            var row =
                new Replaced(record.number(Windows.SIZE << 8), record.number(), record.number());
            if (child / Tile.WIDTH >= tile.slot()) {
              oldestFirst.computeIfAbsent(child, _ -> new ArrayList<>()).add(row);
            }
          }
          return true;
        });
    List<Map<Integer, UnaryOperator<long[]>>> undoers =
        Stream.<Map<Integer, UnaryOperator<long[]>>>generate(HashMap::new).limit(tiles).toList();
    oldestFirst.forEach(
        (child, replaced) ->
            undoers
                .get(child / Tile.WIDTH - tile.slot())
                .put(child % Tile.WIDTH, rows -> undo(rows, replaced)));
    return undoers;
  }

  private record Replaced(int row, long count, long link) {}

  /** With a window's records lacking, the result is wrong, and the caller's check finds that. */
  private static long[] undo(long[] newest, List<Replaced> oldestFirst) {
    long[] rows = newest.clone();
    int end = rows.length;
    for (Replaced old : oldestFirst.reversed()) {
      int at = old.row() * Rows.LONGS;
      if (at < end && old.count() == 0) {
        end -= Rows.LONGS;
        System.arraycopy(rows, at + Rows.LONGS, rows, at, end - at);
      } else if (at < end) {
        rows[at + Rows.COUNT] = old.count();
        rows[at + Rows.LINK] = old.link();
      }
    }
    return Arrays.copyOf(rows, end);
  }

  /** The first window whose later seals are all recorded, or will be. */
  public long firstReached(long sealedWindows) {
    return Math.max(0, epochs(0, sealedWindows).stream().findFirst().orElse(sealedWindows) - 1);
  }

  /** Whether the seals after this window seem to be recorded. */
  boolean reaches(long window) {
    return epochOf(window + 1) >= 0;
  }

  /**
   * Drops the epochs that hold only windows for which the test holds. It must hold for a prefix.
   */
  public void dropWhile(LongPredicate expired) {
    long keptFrom = 0;
    List<Long> epochs = epochs(0, Long.MAX_VALUE);
    for (int i = 1; i < epochs.size() && expired.test(epochs.get(i) - 1); i++) {
      keptFrom = epochs.get(i);
    }
    if (keptFrom > 0) {
      index.write(drop(new Batch(), 0, keptFrom));
    }
  }

  private static Batch drop(Batch batch, long fromEpoch, long toEpoch) {
    return batch
        .deleteRange(epochKey(fromEpoch), epochKey(toEpoch))
        .deleteRange(prefix(toEpoch - 1).toArray(), prefix(fromEpoch - 1).toArray());
  }

  private void scan(Page tile, long after, long sealedWindows, Predicate<Decoder> visitor) {
    if (after + 1 >= sealedWindows) {
      return;
    }
    List<Long> epochs = epochs(Math.max(0, epochOf(after + 1)), sealedWindows);
    boolean[] more = {true};
    for (int i = 0; more[0] && i < epochs.size(); i++) {
      long end = i + 1 < epochs.size() ? epochs.get(i + 1) : sealedWindows;
      index.scan(
          key(epochs.get(i), tile, after + 1),
          key(epochs.get(i), tile, end),
          (_, record) -> {
            more[0] = visitor.test(new Decoder(record));
            return more[0];
          });
    }
  }

  /** The epoch that holds a window, or -1. */
  private long epochOf(long window) {
    List<Long> near = epochs(window - window % EPOCH_WINDOWS, window + 1);
    return near.isEmpty() ? -1 : near.getLast();
  }

  private List<Long> epochs(long from, long to) {
    var epochs = new ArrayList<Long>();
    index.scan(
        epochKey(from), epochKey(to), (key, _) -> epochs.add(ByteBuffer.wrap(key).getLong(1)));
    return epochs;
  }

  private static byte[] epochKey(long epoch) {
    return new Encoder().u8(EPOCH).i64(epoch).toArray();
  }

  /**
   * Newest first, so that no new file of the store spans the old epochs, and has them rewritten.
   */
  private static Encoder prefix(long epoch) {
    return new Encoder(32).u8(RECORD).i64(Long.MAX_VALUE - epoch);
  }

  /** The window is counted from its epoch, and a scan may end a whole epoch on. */
  private static byte[] key(long epoch, Page tile, long window) {
    int within = Math.clamp(window - epoch, 0, EPOCH_WINDOWS);
    return prefix(epoch).i32(tile.level() << 28 | tile.index() << 9 | within).toArray();
  }
}
