package org.tallyway.archive.counts;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.store.Stored;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.store.DamagedException;

/**
 * The newest version of every page, in two streams that only grow at the back and are dropped from
 * the front. Nothing is overwritten, so a crash leaves the last saved tree whole, and a copy is a
 * set of hard links.
 *
 * <p>One thread at a time changes it; any may read. Whatever needs a page that is damaged or not
 * held throws {@link MissingPages}, and changes nothing.
 */
final class BucketStore implements Stored {
  /** A bucket's change, which is written and not yet in the tree. */
  record Written(TileTree.Update update, byte[] undo) {}

  /** A bucket's rows, and how many it had when the store was opened. */
  record Found(long[] rows, int rowsAtOpen) {}

  private record Drafted(Page page, Bucket.Draft draft, int newRows, byte[] undo) {}

  /** Bounds the records in memory to about 40 MB. */
  private static final int BUCKETS_AT_ONCE = 4096;

  private static final int BASE_OVERHEAD = SegmentedFile.span(Long.BYTES);

  /** The stream of rows is kept near this many times the size of the map. */
  private static final double ROOM = 1.5;

  /** While it is longer, its front moves this many times as fast as changes are written. */
  private static final int CLEANING_PACE = 4;

  final TileTree tree;
  private final SegmentedFile rows;
  private final long slackBytes;

  /** Held from finding a record's position until it is read, so that its file is not dropped. */
  private final ReadWriteLock reading = new ReentrantReadWriteLock();

  private long cleanedAtSize;

  BucketStore(CountsMap.Files files, CountsMark.Paged mark, Hash root) {
    slackBytes = files.segmentBytes() / 4;
    rows = files.open("rows", mark.rowsSize());
    try {
      tree = new TileTree(files.open("tiles", mark.tilesSize()), slackBytes, root, mark.root());
    } catch (DamagedException damage) {
      rows.close();
      throw damage;
    }
    cleanedAtSize = rows.size();
  }

  Found bucket(Page page) {
    return whileHeld(
        () -> {
          Branch.Child child = tree.child(page);
          long[] found = Bucket.read(rows, page, child).rows();
          return new Found(found, found.length / Rows.LONGS - child.grown());
        });
  }

  long[] content(Page page) {
    return page.isBucket() ? bucket(page).rows() : whileHeld(() -> tree.branch(page).content());
  }

  /** Writes the records that lay sorted rows over their buckets. */
  List<Written> write(long[] sorted) {
    List<long[]> buckets = Rows.byBucket(sorted);
    var written = new ArrayList<Written>(buckets.size());
    try (var out = new Appender(rows)) {
      for (int from = 0; from < buckets.size(); from += BUCKETS_AT_ONCE) {
        List<long[]> some = buckets.subList(from, Math.min(buckets.size(), from + BUCKETS_AT_ONCE));
        for (Drafted next : Reads.each(some.size(), i -> draft(some.get(i)))) {
          Place place = next.draft().placedAt(out.add(next.draft().record()));
          var update = new TileTree.Update(next.page(), next.draft().hash(), place, next.newRows());
          written.add(new Written(update, next.undo()));
        }
      }
    }
    return written;
  }

  private Drafted draft(long[] changes) {
    Page page = Page.bucket(Rows.bucket(changes, 0));
    Bucket old = Bucket.read(rows, page, tree.child(page));
    Bucket.Draft draft = old.with(page, changes);
    int newRows = draft.rows() - old.rows().length / Rows.LONGS;
    return new Drafted(page, draft, newRows, UndoLog.ofBucket(old.rows(), changes));
  }

  /** Stores a page whose content has the hash that the tree holds for it. */
  void install(Page page, long[] content) {
    if (tree.child(page).place().isEmpty()) {
      return;
    }
    if (page.isBucket()) {
      Bucket.Draft draft = Bucket.asBase(tree.child(page).hash(), content);
      tree.move(page, draft.placedAt(rows.append(List.of(draft.record()))));
    } else if (tree.ifReadable(page).isEmpty()) {
      tree.install(page, content);
    }
  }

  /** Moves the oldest buckets to the back. One that cannot be read is from then on missing. */
  void clean() {
    Place root = tree.root().place();
    long mapBytes =
        root.rows() * Rows.BYTES + Math.min(root.rows(), CountsTree.BUCKETS) * BASE_OVERHEAD;
    long front = Math.min(root.oldestRows(), rows.size());
    long keepFrom =
        Math.min(
            rows.size() - (long) (ROOM * mapBytes) - slackBytes,
            front + CLEANING_PACE * (rows.size() - cleanedAtSize));
    List<Page> old;
    do {
      old = tree.find(place -> place.oldestRows() < keepFrom, BUCKETS_AT_ONCE);
      rewrite(old);
    } while (old.size() == BUCKETS_AT_ONCE);
    cleanedAtSize = rows.size();
  }

  private void rewrite(List<Page> pages) {
    List<Optional<Bucket.Draft>> drafts = Reads.each(pages.size(), i -> copyOf(pages.get(i)));
    var moved = new ArrayList<TileTree.Update>();
    try (var out = new Appender(rows)) {
      for (int i = 0; i < pages.size(); i++) {
        if (drafts.get(i).isPresent()) {
          Bucket.Draft draft = drafts.get(i).get();
          Place place = draft.placedAt(out.add(draft.record()));
          moved.add(new TileTree.Update(pages.get(i), draft.hash(), place, 0));
        } else {
          tree.move(pages.get(i), Place.MISSING);
        }
      }
    }
    tree.apply(moved, (_, _) -> {});
  }

  private Optional<Bucket.Draft> copyOf(Page page) {
    try {
      Branch.Child child = tree.child(page);
      return page.isBucket()
          ? Optional.of(Bucket.asBase(child.hash(), Bucket.read(rows, page, child).rows()))
          : Optional.empty();
    } catch (MissingPages missing) {
      return Optional.empty();
    }
  }

  CountsMark.Paged save(boolean orderly) {
    long tilesSize = tree.save();
    return new CountsMark.Paged(rows.size(), tilesSize, tree.root().place(), orderly);
  }

  /** Frees what a mark does not need, once no earlier mark can be opened again. Any thread. */
  void dropBefore(CountsMark.Paged durable) {
    awaitReaders();
    rows.dropBefore(Math.min(durable.root().oldestRows(), durable.rowsSize()));
    tree.file.dropBefore(Math.min(durable.root().oldestTile(), durable.tilesSize()));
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
    return List.of(rows, tree.file);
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
