package org.tallyway.log.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.tallyway.log.book.AmountKeys;
import org.tallyway.log.book.Book;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.StoredIds;
import org.tallyway.log.journal.Event;
import org.tallyway.log.journal.IndexExport;
import org.tallyway.log.journal.IndexMark;
import org.tallyway.log.journal.Journal;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;

/**
 * Builds the index of ids and the book anew, from the index's export and the journal. Until its
 * last write the new index reads as older than any archive, so a crash only leads to another
 * rebuild.
 *
 * @param end the journal's mark at its last sync
 * @param news what a booked command does to the book
 * @param wanted false once the store is closing
 */
record IndexRebuild(
    IndexExport export,
    Journal journal,
    Journal.Mark end,
    StoredIds lost,
    AmountKeys keys,
    BiConsumer<Event.Booked, Book> news,
    BooleanSupplier wanted) {
  private static final long UNFINISHED = -1;

  /**
   * Reads all that it needs, so that the old index is given up only for a whole one.
   *
   * @return where to replay the journal from, unless the store is closing
   * @throws DamagedException if any of that is damaged or missing
   */
  Optional<IndexMark> check() {
    IndexMark from =
        export.markBefore(end).filter(_ -> isExportSound()).orElseGet(this::startOfLane);
    return Optional.of(from)
        .filter(
            _ ->
                journal.replay(from.journal(), end, _ -> wanted.getAsBoolean())
                    && wanted.getAsBoolean());
  }

  /**
   * Fills an empty index up to the mark's next slot, and returns whether it got there.
   *
   * @param lastingIds the least count of ids with which it may be opened
   */
  boolean fill(KeyValue index, IndexMark from, long nextSlot, long lastingIds) {
    index.write(IndexKeys.flushed(new Batch(), UNFINISHED));
    boolean loaded =
        from.ids() == StoredIds.NOT_BEGUN
            || export.read(
                batch -> {
                  index.write(IndexKeys.flushed(batch, UNFINISHED));
                  return wanted.getAsBoolean();
                });
    if (!loaded) {
      return false;
    }
    Deque<Runnable> merges = new ArrayDeque<>();
    try (StoredIds ids = lost.in(index, merges::add)) {
      var replay = new Replay(index, ids, from, lastingIds);
      boolean replayed =
          journal.replay(
              from.journal(),
              end,
              event -> {
                replay.apply(event);
                while (!merges.isEmpty() && wanted.getAsBoolean()) {
                  merges.removeFirst().run();
                }
                return wanted.getAsBoolean();
              });
      if (replayed) {
        replay.book.writeOut();
        var _ = ids.writeOut();
        index.write(IndexKeys.flushed(new Batch(), nextSlot));
        ids.flush();
      }
      return replayed;
    }
  }

  private boolean isExportSound() {
    try {
      var _ = export.read(_ -> wanted.getAsBoolean());
      return true;
    } catch (DamagedException damage) {
      return false;
    }
  }

  /** A journal that is as old as its lane needs no export, and a watch has its dropped pieces. */
  private IndexMark startOfLane() {
    if (journal.origin().equals(Journal.Mark.EMPTY.origin())) {
      journal.wantAll();
      List<Event> first = new ArrayList<>();
      var _ = journal.replay(Journal.Mark.EMPTY, end, event -> !first.add(event));
      if (first.stream()
          .anyMatch(
              event ->
                  event instanceof Event.Begun(long slot, long barrings, _, _)
                      && slot == 0
                      && barrings == 0)) {
        return IndexMark.EMPTY;
      }
    }
    throw new DamagedException("No sound export has the ids from before the journal.");
  }

  private final class Replay {
    private final KeyValue index;
    private final StoredIds ids;
    private final Book book;
    private final long lastingIds;

    /** So many of the ids to come are in the export. */
    private long exported;

    Replay(KeyValue index, StoredIds ids, IndexMark from, long lastingIds) {
      this.lastingIds = lastingIds;
      this.index = index;
      this.ids = ids;
      book = new Book(index, keys);
      ids.open(StoredIds.countIn(index));
      ids.noteDurable(lastingIds);
      exported = Math.max(0, ids.writeOut()) - Math.max(0, from.ids());
      if (exported < 0) {
        throw new DamagedException("The export lacks ids from before its mark.");
      }
    }

    void apply(Event event) {
      switch (event) {
        case Event.Opened(ReservedWindow window) -> index.write(IndexKeys.reservation(window));
        case Event.Placed(long firstSlot, var stamp, _, var placed, var handlings) -> {
          ids.add(firstSlot, placed, skip(placed));
          if (!handlings.isEmpty()) {
            book.add(firstSlot, handlings, stamp);
          }
        }
        case Event.Barred(long barring, var barred) ->
            ids.bar(barring, barred.subList(skip(barred), barred.size()));
        case Event.Marked(var marks) -> ids.mark(marks.subList(skip(marks), marks.size()));
        case Event.Booked booked -> news.accept(booked, book);
        case Event.Begun first -> {
          ids.begin(first.secret(), first.nextSlot());
          ids.noteDurable(lastingIds);
        }
        case Event.Agreed _, Event.Tenured _, Event.Closed _ -> {}
      }
    }

    private int skip(List<IdKey> next) {
      int skipped = (int) Math.min(exported, next.size());
      exported -= skipped;
      return skipped;
    }
  }
}
