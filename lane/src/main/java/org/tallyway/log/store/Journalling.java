package org.tallyway.log.store;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.tallyway.archive.Salvage;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.store.Stored;
import org.tallyway.log.book.AmountKeys;
import org.tallyway.log.book.Book;
import org.tallyway.log.ids.StoredIds;
import org.tallyway.log.journal.Event;
import org.tallyway.log.journal.IndexExport;
import org.tallyway.log.journal.IndexMark;
import org.tallyway.log.journal.Journal;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.KeyValue;

/**
 * A store's journal and its export of the index. The index and these two are each other's spare: a
 * lost index is rebuilt from them, and a lost export is made again from the index.
 */
final class Journalling implements Stored {
  private static final System.Logger LOG = System.getLogger(Journalling.class.getName());

  /** The journal between two exports lies in at least this many files. */
  private static final int SEGMENTS = 4;

  volatile Journal journal;

  /** Readers may still be using them. */
  private final List<Journal> givenUp = new CopyOnWriteArrayList<>();

  private final IndexExport export;
  private final GuardedIndex index;
  private final Pipeline pipeline;
  private final Executor background;
  private final AtomicBoolean busy = new AtomicBoolean();
  private final StoredIds ids;
  private volatile IndexMark durable;
  private volatile long durableSlot;

  /** The next store opens here or later. */
  private volatile IndexMark lasting;

  /** Where the journal began, until the lane has a durable point in it. */
  private volatile IndexMark beginning;

  private volatile boolean begun;

  /** {@code nextSlot} is the durable point's, like the mark. */
  Journalling(
      Directory directory,
      IndexMark mark,
      long window,
      long nextSlot,
      GuardedIndex index,
      StoredIds ids,
      Pipeline pipeline,
      Executor background) {
    this.index = index;
    this.ids = ids;
    this.pipeline = pipeline;
    this.background = background;
    journal =
        new Journal(
            directory, mark.journal(), window, ids.world().sizes().journalBytes() / SEGMENTS);
    journal.deleteOthers();
    export = new IndexExport(directory);
    durable = mark;
    lasting = mark;
    beginning = mark;
    durableSlot = nextSlot;
    begun = mark.journal().size() > 0;
  }

  /** Begins a journal, in place of any earlier one. The index must hold all that came before. */
  void begin(Hash secret, long nextSlot, long barrings) {
    ids.begin(secret, nextSlot);
    var first = new Event.Begun(nextSlot, barrings, ids.writeOut(), ids.secret());
    if (!journal.holdsOnly(first)) {
      if (begun) {
        givenUp.add(journal);
        journal = journal.successor();
        journal.deleteOthers();
      }
      begun = true;
      beginning = new IndexMark(Journal.Mark.at(journal.origin()), first.ids());
      journal.add(first);
    }
    exportIf(this::isExportDue);
  }

  void add(Event event) {
    if (begun) {
      journal.add(event);
    } else if (event instanceof Event.Closed) {
      journal.skipWindow();
    }
  }

  /** Takes up the background work, once the index has passed every check. */
  void start() {
    ids.noteDurable(lasting.ids());
    noteCovered();
    exportIf(this::isExportDue);
  }

  /** Says that the lane has a durable point with this {@link SavedMarker}. Any thread. */
  void noteDurable(byte[] marker) {
    lasting = SavedMarker.parse(marker).index();
    ids.noteDurable(lasting.ids());
    exportIf(this::isExportDue);
  }

  /**
   * Each export waits for as many bytes of events as the last had, so its cost for each is fixed.
   */
  private boolean isExportDue() {
    Journal.Mark now = exportable().journal();
    return begun
        && export
            .markBefore(now)
            .map(IndexMark::journal)
            .filter(from -> now.size() - from.size() < bytesUntilNext(from))
            .isEmpty();
  }

  /** An upgraded lane's first export has all its old ids, and the next will be far smaller. */
  private long bytesUntilNext(Journal.Mark last) {
    return Math.max(ids.world().sizes().journalBytes(), last.size() == 0 ? 0 : export.bytes());
  }

  /** The latest mark from which an export may be brought up to date. */
  private IndexMark exportable() {
    IndexMark point = lasting;
    IndexMark first = beginning;
    return point.journal().size() > 0 && point.journal().origin().equals(first.journal().origin())
        ? point
        : first;
  }

  private void noteCovered() {
    Journal current = journal;
    export
        .markBefore(lasting.journal())
        .map(IndexMark::journal)
        .filter(from -> from.origin().equals(current.origin()))
        .ifPresent(current::noteCovered);
  }

  /** Syncs the journal. A rebuild goes this far, which is never behind the lane's durable point. */
  IndexMark save(long nextSlot) {
    durable = new IndexMark(journal.save(), ids.writeOut());
    durableSlot = nextSlot;
    return durable;
  }

  /** The streams of the export, which differ from replica to replica. */
  List<SegmentedFile> exportFiles() {
    return export.markBefore(exportable().journal()).isPresent() ? export.files() : List.of();
  }

  void exportAgain() {
    exportIf(() -> begun);
  }

  /** An index with a bad block cannot be read to its end, so its export is never given up. */
  private void exportIf(BooleanSupplier needed) {
    if (needed.getAsBoolean() && !pipeline.isImpaired() && !index.hasDamageAside()) {
      var _ = alone(() -> needed.getAsBoolean() && pipeline.read(this::writeExport).isPresent());
    }
  }

  private IndexMark writeExport() {
    IndexMark from = exportable();
    if (export.markBefore(from.journal()).isEmpty()) {
      export.discard();
    }
    export.write(index, from, pipeline::isWanted);
    noteCovered();
    return from;
  }

  /** See {@link LaneStore#rebuildIndex}. */
  Optional<CompletableFuture<Boolean>> rebuild(
      Salvage.IndexPlace place, AmountKeys keys, BiConsumer<Event.Booked, Book> news) {
    return alone(
        () -> {
          var rebuild =
              new IndexRebuild(
                  export, journal, durable.journal(), ids, keys, news, pipeline::isWanted);
          LOG.log(
              Level.WARNING,
              "No replica has a sound index of ids, so this one rebuilds it from its journal");
          Optional<IndexMark> from = pipeline.read(rebuild::check).flatMap(mark -> mark);
          if (from.isEmpty()) {
            LOG.log(Level.ERROR, "The journal of ids is not whole, so the index is left as it is");
            return false;
          }

          pipeline.alone(index::giveUp);
          return pipeline.read(() -> refill(place, rebuild, from.get())).orElse(false);
        });
  }

  private boolean refill(Salvage.IndexPlace place, IndexRebuild rebuild, IndexMark from) {
    place.clear();
    try (KeyValue empty = place.open()) {
      return rebuild.fill(empty, from, durableSlot, lasting.ids());
    }
  }

  /** Empty if such work is under way already. */
  private Optional<CompletableFuture<Boolean>> alone(BooleanSupplier work) {
    if (!busy.compareAndSet(false, true)) {
      return Optional.empty();
    }
    var done = new CompletableFuture<Boolean>();
    background.execute(
        () -> {
          boolean succeeded = work.getAsBoolean();
          busy.set(false);
          done.complete(succeeded);
        });
    return Optional.of(done);
  }

  @Override
  public List<SegmentedFile> files() {
    return Stored.filesOf(List.of(journal, export));
  }

  @Override
  public void close() {
    Stored.super.close();
    givenUp.forEach(Journal::close);
  }

  @Override
  public void export(Path target) {
    journal.export(target);
    export.export(target);
  }
}
