package org.tallyway.archive.counts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.store.Prefetch;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.store.DamagedException;

/**
 * The tiles above the buckets. Each is read when it is first needed, checked against its parent,
 * and then kept: about 110 MB at most, whatever the number of accounts. One thread at a time
 * changes the tree; any may read.
 */
final class TileTree {
  final SegmentedFile file;

  /** Holds the root as its only child, so that every page has a parent. */
  final Branch holder = new Branch(Page.ROOT.parent());

  /** Records that have their positions, and wait for {@link #write}. */
  private final Queue<byte[]> unwritten = new ConcurrentLinkedQueue<>();

  /** The lowest tiles that have been read. None is ever replaced after that. */
  private final AtomicReferenceArray<@Nullable Branch> lowest =
      new AtomicReferenceArray<>(Page.LOWEST_TILES);

  private long size;
  private volatile CompletableFuture<Boolean> hasLog = completedFuture(true);

  TileTree(SegmentedFile file, Hash root, Place place) {
    this.file = file;
    size = file.size();
    holder.set(0, root, place.rows());
    holder.setPlace(0, place);
    holder.skipReading();
  }

  void readTilesAfter(CompletableFuture<?> readingBack) {
    hasLog = readingBack.handle((_, failure) -> failure == null);
  }

  /** Says whether all of the log could be read back. If not, every tile is missing. */
  boolean awaitLog() {
    return hasLog.join();
  }

  /** Takes a change from the log, before any tile is read. */
  void readBack(Page page, Hash hash, long rowsBelow, long[] rows) {
    Branch parent = holder;
    for (int level = Page.TOP; level > page.level(); level--) {
      parent = parent.child(page.slotAt(level));
    }
    parent.set(page.slot(), hash, rowsBelow);
    for (int at = 0; at < rows.length; at += Rows.LONGS) {
      parent.rows().put(rows, at);
    }
  }

  Place rootPlace() {
    return place(Page.ROOT);
  }

  Place place(Page page) {
    Branch parent = parentOf(page);
    synchronized (parent) {
      return parent.place(page.slot());
    }
  }

  Hash hash(Page page) {
    Branch parent = parentOf(page);
    synchronized (parent) {
      return parent.childHash(page.slot());
    }
  }

  /**
   * If a tile on the way is missing, it throws {@link MissingPages} for all from there down to this
   * page, so that one loan brings them.
   */
  Branch parentOf(Page page) {
    try {
      return branch(page.parent());
    } catch (MissingPages above) {
      int top = above.pages().getFirst().level();
      throw new MissingPages(
          IntStream.iterate(top, level -> level >= page.level(), level -> level - 1)
              .mapToObj(page::above)
              .toList(),
          above.getCause());
    }
  }

  /** It throws {@link MissingPages} for this tile or one on the way. */
  Branch branch(Page tile) {
    return Objects.requireNonNull(descend(tile, true));
  }

  /** A tile, unless that would take a read. */
  @Nullable Branch ifInMemory(Page tile) {
    return descend(tile, false);
  }

  private @Nullable Branch descend(Page tile, boolean mayRead) {
    Branch known = tile.level() == 1 ? lowest.get(tile.index()) : null;
    if (known != null) {
      return known;
    }
    Branch parent = holder;
    for (int level = Page.TOP; level >= tile.level(); level--) {
      Branch child = parent.child(tile.slotAt(level));
      if (!child.isRead() && !read(child, parent, mayRead)) {
        return null;
      }
      parent = child;
    }
    if (tile.level() == 1) {
      lowest.lazySet(tile.index(), parent);
    }
    return parent;
  }

  /** Makes reading some buckets quicker, by fetching their tiles' memory all at once. */
  void expect(int[] buckets, int from, int to) {
    @Nullable TileRows[] rows = new TileRows[to - from];
    for (int i = from; i < to; i++) {
      Branch tile = lowest.get(buckets[i] / Tile.WIDTH);
      rows[i - from] = tile == null ? null : tile.rows();
    }
    long sum = 0;
    for (int i = from; i < to; i++) {
      TileRows its = rows[i - from];
      sum += its == null ? 0 : its.unsweptSlots();
    }
    for (int i = from; i < to; i++) {
      TileRows its = rows[i - from];
      sum += its == null ? 0 : its.touch(buckets[i] % Tile.WIDTH);
    }
    Prefetch.keep(sum);
  }

  /**
   * Gives the sweep a lowest tile, unless it is empty or missing, and returns how many it may pass.
   * A tile that cannot be read is from then on missing, since its changes will leave the log.
   */
  int visit(int index, Consumer<Branch> sweep) {
    var page = new Page(1, index);
    for (int level = Page.TOP; level >= 1; level--) {
      Page tile = page.above(level);
      Place place = place(tile);
      boolean passed = place.isEmpty() || place.equals(Place.MISSING);
      if (!passed && ifReadable(tile).isEmpty()) {
        parentOf(tile).setPlace(tile.slot(), Place.MISSING);
        moved(List.of(parentOf(tile)));
        passed = true;
      }
      if (passed) {
        return ((tile.index() + 1) << ((level - 1) * Tile.HEIGHT)) - index;
      }
    }
    sweep.accept(branch(page));
    return 1;
  }

  /** Gives each readable lowest tile, at or below this one, with a base before a position. */
  void visitWithBaseBefore(long position, Page tile, Consumer<Branch> visitor) {
    if (place(tile).oldestBase() >= position || ifReadable(tile).isEmpty()) {
      return;
    }
    if (tile.level() == 1) {
      visitor.accept(branch(tile));
      return;
    }
    for (int slot = 0; slot < Tile.WIDTH; slot++) {
      visitWithBaseBefore(position, tile.child(slot), visitor);
    }
  }

  /** Has tiles of one level saved again, with all above them, since their children have moved. */
  void moved(List<Branch> tiles) {
    var parents = new LinkedHashSet<Branch>();
    for (Branch tile : tiles) {
      if (tile.page.level() <= Page.TOP) {
        tile.noteUnsaved();
        Branch parent = parentOf(tile.page);
        parent.setPlace(tile.page.slot(), tile.summary());
        parents.add(parent);
      }
    }
    if (!parents.isEmpty()) {
      moved(List.copyOf(parents));
    }
  }

  /** Takes a checked tile in place of a missing one. The pages below it are missing in turn. */
  void install(Page tile, long[] content) {
    var branch = new Branch(tile);
    for (int slot = 0; slot < Tile.WIDTH; slot++) {
      Hash hash = Rows.tag(content, slot * Rows.HASH_LONGS);
      if (!hash.equals(tile.child(slot).emptyHash())) {
        branch.set(slot, hash, Place.MISSING.rows());
        if (tile.level() == 1) {
          branch.rows().setMissing(slot);
        } else {
          branch.setPlace(slot, Place.MISSING);
        }
      }
    }
    branch.skipReading();
    parentOf(tile).replace(branch);
    moved(List.of(branch));
  }

  /**
   * The first few buckets, in order, that pass a test along with all tiles above them. A tile that
   * cannot be read is listed in place of its buckets.
   */
  List<Page> find(Predicate<Place> test, int limit) {
    var found = new ArrayList<Page>();
    if (test.test(rootPlace())) {
      find(Page.ROOT, test, limit, found);
    }
    return found;
  }

  private void find(Page page, Predicate<Place> test, int limit, List<Page> found) {
    Optional<Branch> tile = page.isBucket() ? Optional.empty() : ifReadable(page);
    if (tile.isEmpty()) {
      found.add(page);
      return;
    }
    for (int slot = 0; slot < Tile.WIDTH && found.size() < limit; slot++) {
      if (test.test(tile.get().place(slot))) {
        find(page.child(slot), test, limit, found);
      }
    }
  }

  /**
   * Makes new records for the tiles whose children have moved, and gives the log every tile's hash
   * that has changed. It returns the stream's size with those records.
   */
  long save(ChangeLog.Reader log) {
    saveChild(holder, 0, log);
    return size;
  }

  /**
   * Writes those records, on any thread, so that no seal waits for a slow disk to take them. Their
   * tiles are in memory, so nothing reads them meanwhile.
   */
  synchronized void write() {
    try (var out = new Appender(file)) {
      for (byte[] record = unwritten.poll(); record != null; record = unwritten.poll()) {
        var _ = out.add(record);
      }
    }
  }

  private void saveChild(Branch parent, int slot, ChangeLog.Reader log) {
    Branch tile = parent.ifHeld(slot);
    if (tile == null || !tile.isRead()) {
      return;
    }
    if (tile.page.level() > 1) {
      for (int below = 0;
          below < Tile.WIDTH && (tile.page.level() > 2 || tile.isUnsaved());
          below++) {
        saveChild(tile, below, log);
      }
      for (int left = tile.takeChangedSlots(); left != 0; left &= left - 1) {
        int below = Integer.numberOfTrailingZeros(left);
        log.changed(
            tile.page.child(below), tile.childHash(below), tile.rowsBelow(below), Rows.NONE);
      }
    }
    if (tile.isUnsaved()) {
      byte[] record = tile.toRecord();
      unwritten.add(record);
      tile.noteSaved(size);
      size += SegmentedFile.span(record.length);
      parent.setPlace(slot, tile.summary());
    }
  }

  /** Reads a tile's record though it may be in memory, and has a bad one written again. */
  void check(Page tile) {
    Branch branch = branch(tile);
    long at = place(tile).at();
    if (!branch.isUnsaved() && at < file.size() && file.soundRecord(at).isEmpty()) {
      moved(List.of(branch));
    }
  }

  Optional<Branch> ifReadable(Page tile) {
    try {
      return Optional.of(branch(tile));
    } catch (MissingPages missing) {
      return Optional.empty();
    }
  }

  /** Returns false if it may not read, and the tile needs its record or the rest of the log. */
  private boolean read(Branch tile, Branch parent, boolean mayRead) {
    if (!mayRead && !hasLog.isDone()) {
      return false;
    }
    boolean whole = awaitLog();
    Place place;
    Hash expected;
    synchronized (parent) {
      place = parent.place(tile.page.slot());
      expected = parent.childHash(tile.page.slot());
    }
    if (!mayRead && place.at() != Place.NONE) {
      return false;
    }
    if (place.equals(Place.MISSING) || !whole) {
      throw new MissingPages(List.of(tile.page), null);
    }
    try {
      tile.read(
          place.at() == Place.NONE ? new byte[0] : file.read(place.at()), place.at(), expected);
      return true;
    } catch (DamagedException | InvalidException unusable) {
      // Another thread may have read it, and had it saved anew, since this one looked.
      if (tile.isRead()) {
        return true;
      }
      throw new MissingPages(List.of(tile.page), unusable);
    }
  }
}
