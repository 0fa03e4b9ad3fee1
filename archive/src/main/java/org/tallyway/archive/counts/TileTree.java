package org.tallyway.archive.counts;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.store.DamagedException;

/**
 * The tiles above the buckets. Each is read when it is first needed, checked against its parent,
 * and then kept: about 110 MB at most, whatever the number of accounts. One thread at a time
 * changes the tree; any may read.
 */
final class TileTree {
  /** A page's new state. */
  record Update(Page page, Hash hash, Place place, int newRows) {}

  /** A full tile's record, and roughly what a lone account adds to the four above it. */
  private static final int TILE_BYTES = 1600;

  private static final int PATH_BYTES = 256;

  /** The stream is kept within this many times the size of the tiles. */
  private static final int ROOM = 3;

  final SegmentedFile file;
  private final long slackBytes;

  /** Holds the root as its only child, so that every page has a parent. */
  private final Branch holder = new Branch(Page.ROOT.parent());

  /** Records that have their positions, and wait for {@link #write}. */
  private final Queue<byte[]> unwritten = new ConcurrentLinkedQueue<>();

  private long size;

  TileTree(SegmentedFile file, long slackBytes, Hash root, Place place) {
    this.file = file;
    this.slackBytes = slackBytes;
    size = file.size();
    holder.set(0, root, place);
  }

  Branch.Child root() {
    return holder.child(0);
  }

  /**
   * If a tile on the way is missing, it throws {@link MissingPages} for all from there down to this
   * page, so that one loan brings them.
   */
  Branch.Child child(Page page) {
    try {
      return branch(page.parent()).child(page.slot());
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
    if (tile.level() > Page.TOP) {
      return holder;
    }
    Branch parent = branch(tile.parent());
    Branch loaded = parent.loaded(tile.slot());
    if (loaded != null) {
      return loaded;
    }
    Branch.Child child = parent.child(tile.slot());
    return parent.keep(child.place().isEmpty() ? new Branch(tile) : read(tile, child));
  }

  /**
   * Changes pages of one level, given in order, and the tiles above them.
   *
   * @param replaced told of each page whose hash has changed, in order, with the hash that it had
   */
  void apply(List<Update> pages, BiConsumer<Page, Hash> replaced) {
    for (List<Update> updates = pages; !updates.isEmpty(); ) {
      var above = new ArrayList<Update>();
      for (int i = 0; i < updates.size(); ) {
        Branch parent = branch(updates.get(i).page().parent());
        for (; i < updates.size() && updates.get(i).page().parent().equals(parent.page); i++) {
          Update update = updates.get(i);
          Hash old =
              parent.set(update.page().slot(), update.hash(), update.place(), update.newRows());
          if (!old.equals(update.hash())) {
            replaced.accept(update.page(), old);
          }
        }
        if (parent.page.level() <= Page.TOP) {
          above.add(new Update(parent.page, parent.hash(), parent.summary(), 0));
        }
      }
      updates = above;
    }
  }

  /** Says where a page is now stored. */
  void move(Page page, Place place) {
    apply(List.of(new Update(page, child(page).hash(), place, 0)), (_, _) -> {});
  }

  /** Takes a checked tile in place of a missing one. The pages below it are missing in turn. */
  void install(Page tile, long[] content) {
    var branch = new Branch(tile);
    for (int slot = 0; slot < Tile.WIDTH; slot++) {
      Hash hash = Rows.tag(content, slot * Rows.HASH_LONGS);
      if (!hash.equals(tile.child(slot).emptyHash())) {
        branch.set(slot, hash, Place.MISSING);
      }
    }
    move(tile, branch(tile.parent()).keep(branch).summary());
  }

  /**
   * The first few buckets, in order, that pass a test along with all tiles above them. A tile that
   * cannot be read is listed in place of its buckets.
   */
  List<Page> find(Predicate<Place> test, int limit) {
    var found = new ArrayList<Page>();
    if (test.test(root().place())) {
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
   * Makes new records for the tiles that have changed, and for those that hold the stream's front
   * up. It returns the stream's size with them.
   */
  long save() {
    long tileBytes =
        Math.min(
            root().place().rows() * PATH_BYTES,
            (long) CountsTree.BUCKETS / Tile.WIDTH * TILE_BYTES);
    saveChild(holder, 0, size - ROOM * tileBytes - slackBytes);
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

  private void saveChild(Branch parent, int slot, long keepFrom) {
    Branch loaded = parent.loaded(slot);
    if ((loaded == null || !loaded.isUnsaved()) && parent.place(slot).oldestTile() >= keepFrom) {
      return;
    }
    Place place = Place.MISSING;
    Optional<Branch> readable = ifReadable(parent.page.child(slot));
    if (readable.isPresent()) {
      Branch tile = readable.get();
      for (int below = 0; tile.page.level() > 1 && below < Tile.WIDTH; below++) {
        saveChild(tile, below, keepFrom);
      }
      byte[] record = tile.toRecord();
      unwritten.add(record);
      tile.noteSaved(size);
      size += SegmentedFile.span(record.length);
      place = tile.summary();
    }
    parent.set(slot, parent.child(slot).hash(), place);
  }

  /** Reads a tile's record though it may be in memory, and has a bad one written again. */
  void check(Page tile) {
    Branch branch = branch(tile);
    if (!branch.isUnsaved() && child(tile).place().at() < file.size()) {
      try {
        var _ = read(tile, child(tile));
      } catch (MissingPages onDiskOnly) {
        move(tile.child(0), branch.place(0));
      }
    }
  }

  Optional<Branch> ifReadable(Page tile) {
    try {
      return Optional.of(branch(tile));
    } catch (MissingPages missing) {
      return Optional.empty();
    }
  }

  private Branch read(Page tile, Branch.Child expected) {
    long position = expected.place().at();
    try {
      Branch branch = Branch.parse(tile, file.read(position), position);
      InvalidException.require(branch.hash().equals(expected.hash()), "it is another tile");
      return branch;
    } catch (DamagedException | InvalidException unusable) {
      throw new MissingPages(List.of(tile), unusable);
    }
  }
}
