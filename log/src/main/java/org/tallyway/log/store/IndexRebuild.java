package org.tallyway.log.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.tallyway.log.book.Book;
import org.tallyway.log.ids.Placement;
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

  /** Fills an empty index up to the mark's next slot, and returns whether it got there. */
  boolean fill(KeyValue index, long nextSlot) {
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
    var book = new Book(index);
    boolean replayed =
        journal.replay(
            end,
            event -> {
              apply(event, index, book);
              return wanted.getAsBoolean();
            });
    if (replayed) {
      book.writeOut();
      index.write(IndexKeys.flushed(new Batch(), nextSlot));
      index.flush();
    }
    return replayed;
  }

  /** A journal that is as old as its lane needs no export. */
  private boolean readExport(Predicate<Batch> reader) {

    List<Event> first = new ArrayList<>();
    var _ = journal.replay(end, event -> !first.add(event));
    if (first.equals(List.of(new Event.Begun(0, 0)))) {
      return true;
    } else if (!export.suits(journal)) {
      throw new DamagedException("The ids from before the journal were never exported in full.");
    }
    return export.read(reader);
  }

  private void apply(Event event, KeyValue index, Book book) {
    switch (event) {
      case Event.Opened(ReservedWindow window) -> index.write(IndexKeys.reservation(window));
      case Event.Placed(long firstSlot, long utcMs, _, var ids, var handlings) -> {
        var write = new Batch();
        for (int i = 0; i < ids.size(); i++) {
          StoredIds.put(write, ids.get(i), new Placement(firstSlot, ids.size(), i));
        }
        index.write(write);
        if (!handlings.isEmpty()) {
          book.add(firstSlot, handlings, utcMs);
        }
      }
      case Event.Barred(long barring, var ids) -> StoredIds.barThoseFree(index, barring, ids);
      case Event.Booked booked -> news.accept(booked, book);
      case Event.Begun _, Event.Agreed _, Event.Tenured _, Event.Closed _ -> {}
    }
  }
}
