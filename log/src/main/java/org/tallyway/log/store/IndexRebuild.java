package org.tallyway.log.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.tallyway.log.book.Book;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.StoredIds;
import org.tallyway.log.journal.Event;
import org.tallyway.log.journal.IndexExport;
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
    BiConsumer<Event.Booked, Book> news,
    BooleanSupplier wanted) {
  private static final long UNFINISHED = -1;

  /**
   * Reads all that it needs, so that the old index is given up only for a whole one.
   *
   * @throws DamagedException if any of that is damaged or missing
   */
  boolean check() {
    return readExport(_ -> wanted.getAsBoolean())
        && journal.replay(end, _ -> wanted.getAsBoolean());
  }

  /**
   * Fills an empty index up to the mark's next slot, and returns whether it got there.
   *
   * @param lastingIds the least count of ids with which it may be opened
   */
  boolean fill(KeyValue index, long nextSlot, long lastingIds) {
    index.write(IndexKeys.flushed(new Batch(), UNFINISHED));
    boolean loaded =
        readExport(
            batch -> {
              index.write(IndexKeys.flushed(batch, UNFINISHED));
              return wanted.getAsBoolean();
            });
    if (!loaded) {
      return false;
    }
    Deque<Runnable> merges = new ArrayDeque<>();
    try (StoredIds ids = lost.in(index, merges::add)) {
      var replay = new Replay(index, ids, lastingIds);
      boolean replayed =
          journal.replay(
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

  private Event.Begun first() {
    List<Event> first = new ArrayList<>();
    var _ = journal.replay(end, event -> !first.add(event));
    if (first.isEmpty()) {
      throw new DamagedException("The lane has no journal of ids.");
    }
    return (Event.Begun) first.getFirst();
  }

  /** A journal that is as old as its lane needs no export. */
  private boolean readExport(Predicate<Batch> reader) {

    Event.Begun first = first();
    if (first.nextSlot() == 0 && first.barrings() == 0) {
      return true;
    } else if (!export.suits(journal)) {
      throw new DamagedException("The ids from before the journal were never exported in full.");
    }
    return export.read(reader);
  }

  private final class Replay {
    private final KeyValue index;
    private final StoredIds ids;
    private final Book book;

    /** So many of the ids to come are in the export. */
    private long exported;

    Replay(KeyValue index, StoredIds ids, long lastingIds) {
      this.index = index;
      this.ids = ids;
      book = new Book(index);
      Event.Begun first = first();
      ids.open(StoredIds.countIn(index));
      ids.begin(first.secret(), first.nextSlot());
      ids.noteDurable(lastingIds);
      exported = ids.writeOut() - first.ids();
    }

    void apply(Event event) {
      switch (event) {
        case Event.Opened(ReservedWindow window) -> index.write(IndexKeys.reservation(window));
        case Event.Placed(long firstSlot, long utcMs, _, var placed, var handlings) -> {
          ids.add(firstSlot, placed, skip(placed));
          if (!handlings.isEmpty()) {
            book.add(firstSlot, handlings, utcMs);
          }
        }
        case Event.Barred(long barring, var barred) ->
            ids.bar(barring, barred.subList(skip(barred), barred.size()));
        case Event.Booked booked -> news.accept(booked, book);
        case Event.Begun _, Event.Agreed _, Event.Tenured _, Event.Closed _ -> {}
      }
    }

    private int skip(List<IdKey> next) {
      int skipped = (int) Math.min(exported, next.size());
      exported -= skipped;
      return skipped;
    }
  }
}
