package org.tallyway.archive.counts;

import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.store.Stored;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.store.DamagedException;

/**
 * The newest version of every page, in four streams that only grow at the back and are dropped from
 * the front. Nothing is overwritten, so a crash leaves the last saved tree whole, and a copy is a
 * set of hard links. A change goes to memory and to the {@link ChangeLog}, and the {@link Sweep}
 * later stores it in its bucket.
 *
 * <p>One thread at a time changes it; any may read. Whatever needs a page that is damaged or not
 * held throws {@link MissingPages}, and changes nothing.
 */
final class BucketStore implements Stored {
  /** Where a tag stands, and how many rows its bucket had when the store was opened. */
  record Found(Latest stored, int rowsAtOpen) {}

  /**
   * A bucket at one moment. {@code unchecked} is its hash, if its rows must still be shown to have
   * it.
   */
  private record View(
      TileRows.Records records,
      long[] unswept,
      int rowsAtOpen,
      @Nullable Hash unchecked,
      int tileChanges,
      boolean hasRoomForNext) {}

  /** All of a crowded bucket's rows, as of so many changes to its tile. */
  private record Crowd(Branch tile, int tileChanges, long[] rows) {}

  final TileTree tree;
  final ChangeLog log;
  final Sweep sweep;
  final long roundBytes;
  private final List<SegmentedFile> streams = new ArrayList<>();
  private final SegmentedFile bases;
  private final SegmentedFile patches;

  /** A crooked log could otherwise have a huge bucket read once for each of its accounts. */
  private final Map<Page, SoftReference<Crowd>> crowds = new HashMap<>();

  /** Held from finding a record's position until it is read, so that its file is not dropped. */
  private final ReadWriteLock reading = new StampedLock().asReadWriteLock();

  /** It throws {@link DamagedException} if a stream is shorter than the mark, or the log is bad. */
  BucketStore(CountsMap.Files files, CountsMark.Paged mark, Hash root) {
    roundBytes = files.segmentBytes();
    try {
      bases = open(files, "rows", mark.rowsSize());
      patches = open(files, "patches", mark.patchesSize());
      tree = new TileTree(open(files, "tiles", mark.tilesSize()), root, mark.root());
      log = new ChangeLog(open(files, "changes", mark.changesSize()), mark.sweptTiles());
      tree.readTilesAfter(log.open(mark.changesFrom(), tree::readBack));
    } catch (DamagedException damage) {
      streams.forEach(SegmentedFile::close);
      throw damage;
    }
    sweep = new Sweep(tree, log, bases, patches, roundBytes);
  }

  private SegmentedFile open(CountsMap.Files files, String name, long size) {
    streams.add(files.open(name, size));
    return streams.getLast();
  }

  /** {@code forDecision} says that the tag's count will probably rise by one. */
  Found find(Hash tag, boolean forDecision) {
    return whileHeld(
        () -> {
          Page page = Page.of(tag);
          Branch tile = tree.parentOf(page);
          View view = viewUnlessCrowded(tile, page);
          if (view == null) {
            return findInCrowd(tile, page, tag);
          }
          Found found = inMemory(view, tag);
          if (found != null) {
            return found;
          }
          Bucket bucket = read(tile, page, view);
          Latest stored = bucket.latest(Rows.key(tag), 0);
          if (forDecision && view.hasRoomForNext()) {
            NextHashes.Next next = next(bucket, tag, stored);
            synchronized (tile) {
              if (tile.rows().changes() == view.tileChanges()) {
                tile.rows().next.put(page.slot(), tag, next);
              }
            }
          }
          return new Found(stored, view.rowsAtOpen());
        });
  }

  private Found findInCrowd(Branch tile, Page page, Hash tag) {
    int changes;
    synchronized (tile) {
      changes = tile.rows().changes();
    }
    long[] rows;
    synchronized (crowds) {
      Crowd crowd = Optional.ofNullable(crowds.get(page)).map(SoftReference::get).orElse(null);
      if (crowd == null || !crowd.tile().equals(tile) || crowd.tileChanges() != changes) {
        View view = view(tile, page);
        crowd = new Crowd(tile, view.tileChanges(), read(tile, page, view).rows());
        crowds.put(page, new SoftReference<>(crowd));
      }
      rows = crowd.rows();
    }
    return new Found(
        Latest.at(rows, Rows.search(rows, rows.length, Rows.key(tag), 0)), rowsAtOpenIn(page));
  }

  private static NextHashes.Next next(Bucket bucket, Hash tag, Latest before) {
    long[] row = new long[Rows.LONGS];
    Rows.put(row, 0, tag, new Latest(before.count() + 1, 0));
    RowBytes hashed = bucket.hashedWith(row, 0, Rows.LONGS);
    return new NextHashes.Next(before, hashed.hash(), hashed.size(), hashed.search(row, 0));
  }

  /** Has the disk begin on what {@link #find} will read, as far as memory tells. */
  void willFind(Hash tag) {
    Page page = Page.of(tag);
    try {
      Branch tile = tree.ifInMemory(page.parent());
      View view = tile == null ? null : viewUnlessCrowded(tile, page);
      if (view != null) {
        TileRows.Records at = view.records();
        bases.willRead(at.baseAt(), at.baseRows() * Rows.BYTES);
        patches.willRead(at.patchAt(), at.patchRows() * Rows.BYTES);
      }
    } catch (MissingPages leftToFind) {
      // The read meets it again.
    }
  }

  /** The same, or null if that would take a read. It never waits. */
  @Nullable Found findInMemory(Hash tag) {
    Page page = Page.of(tag);
    try {
      Branch tile = tree.ifInMemory(page.parent());
      View view = tile == null ? null : viewUnlessCrowded(tile, page);
      return view == null ? null : inMemory(view, tag);
    } catch (MissingPages leftToFind) {
      return null;
    }
  }

  private static @Nullable Found inMemory(View view, Hash tag) {
    int at =
        view.unswept().length == 0
            ? -1
            : Rows.search(view.unswept(), view.unswept().length, Rows.key(tag), 0);
    return at >= 0 || view.records().baseRows() + view.records().patchRows() == 0
        ? new Found(Latest.at(view.unswept(), at), view.rowsAtOpen())
        : null;
  }

  long[] content(Page page) {
    return whileHeld(() -> page.isBucket() ? bucket(page).rows() : tree.branch(page).content());
  }

  /** How many rows a bucket has. It reads none of them. */
  int rowsIn(Page bucket) {
    Branch tile = tree.parentOf(bucket);
    synchronized (tile) {
      return tile.rows().rows(bucket.slot());
    }
  }

  /** How many it had when the store was opened. */
  int rowsAtOpenIn(Page bucket) {
    Branch tile = tree.parentOf(bucket);
    synchronized (tile) {
      return tile.rows().rows(bucket.slot()) - tile.rows().grown(bucket.slot());
    }
  }

  /** See {@link NextHashes#after}. */
  NextHashes.@Nullable Next foreseen(Page page, long[] rows, int rowAt) {
    Branch tile = tree.parentOf(page);
    synchronized (tile) {
      return tile.rows().next.after(page.slot(), rows, rowAt);
    }
  }

  /** For the thread that seals, and those that it waits for. */
  Bucket bucket(Page page) {
    Branch tile = tree.parentOf(page);
    return read(tile, page, view(tile, page));
  }

  private static @Nullable View viewUnlessCrowded(Branch tile, Page page) {
    synchronized (tile) {
      return CountsTree.isCrowded(tile.rows().rows(page.slot())) ? null : view(tile, page);
    }
  }

  private static View view(Branch tile, Page page) {
    int slot = page.slot();
    synchronized (tile) {
      TileRows rows = tile.rows();
      if (rows.isMissing(slot)) {
        throw new MissingPages(List.of(page), null);
      }
      return new View(
          rows.records(slot),
          rows.unswept(slot),
          rows.rows(slot) - rows.grown(slot),
          rows.isUnchecked(slot) ? tile.childHash(slot) : null,
          rows.changes(),
          rows.next.hasRoomFor(slot));
    }
  }

  /** A sound record may be of another copy or time, so each bucket is hashed when first read. */
  private Bucket read(Branch tile, Page page, View view) {
    try {
      Bucket bucket = Bucket.read(bases, patches, view.records(), view.unswept());
      if (view.unchecked() != null) {
        if (!bucket.hash().equals(view.unchecked())) {
          throw new DamagedException("A record of the counts is not the one that its tile names.");
        }
        synchronized (tile) {
          tile.rows().setChecked(page.slot());
        }
      }
      return bucket;
    } catch (DamagedException damage) {
      throw new MissingPages(List.of(page), damage);
    }
  }

  /** Stores a page whose content has the hash that the tree holds for it. */
  void install(Page page, long[] content) {
    if (tree.place(page).isEmpty()) {
      return;
    }
    if (page.isBucket()) {
      long at = bases.append(List.of(RowBytes.stored().set(content).toArray()));
      int rows = content.length / Rows.LONGS;
      Branch tile = tree.parentOf(page);
      synchronized (tile) {
        tile.rows().setRecords(page.slot(), new TileRows.Records(at, rows, Place.NONE, 0));
        tile.rows().setRows(page.slot(), rows, 0);
      }
      tree.moved(List.of(tile));
    } else if (tree.ifReadable(page).isEmpty()) {
      tree.install(page, content);
    }
  }

  CountsMark.Paged save(boolean orderly, Bytes linkSums) {
    boolean logged = !log.isEmpty();
    long tilesSize =
        tree.save(
            (page, hash, rowsBelow, rows) -> {
              if (logged) {
                log.add(page, hash, rowsBelow, rows, 0, 0);
              }
            });
    log.write();
    return new CountsMark.Paged(
        bases.size(),
        patches.size(),
        tilesSize,
        log.start(),
        log.file.size(),
        log.sweptTiles(),
        tree.rootPlace(),
        orderly,
        linkSums);
  }

  /** Frees what a mark does not need, once no earlier mark can be opened again. Any thread. */
  void dropBefore(CountsMark.Paged durable) {
    awaitReaders();
    bases.dropBefore(Math.min(durable.root().oldestBase(), durable.rowsSize()));
    patches.dropBefore(Math.min(durable.root().oldestPatch(), durable.patchesSize()));
    tree.file.dropBefore(Math.min(durable.root().oldestTile(), durable.tilesSize()));
    log.file.dropBefore(durable.changesFrom());
  }

  /** Those who read from then on find positions that are no older than the last mark's. */
  private void awaitReaders() {
    Lock alone = reading.writeLock();
    alone.lock();
    try {
      // Having had the lock is enough.
    } finally {
      alone.unlock();
    }
  }

  @Override
  public List<SegmentedFile> files() {
    return streams;
  }

  @Override
  public void close() {
    var _ = tree.awaitLog();
    Stored.super.close();
  }

  private <T> T whileHeld(Supplier<T> read) {
    reading.readLock().lock();
    try {
      return read.get();
    } finally {
      reading.readLock().unlock();
    }
  }
}
