package org.tallyway.log.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.tallyway.archive.Archive;
import org.tallyway.archive.pack.BeingFetched;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.archive.window.SealedWindow;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.client.records.LanePage;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.log.book.Change;
import org.tallyway.log.book.DatedChange;
import org.tallyway.log.book.Handling;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.StoredHandlings.Span;
import org.tallyway.log.lanes.Barring;
import org.tallyway.log.lanes.LaneTime;
import org.tallyway.log.lanes.Lasting;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bisection;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.store.DamagedException;

/**
 * Gives the operator's index this lane's decisions and feed in bulk. Any replica can, so that the
 * leader need not. Any thread may ask. An answer is empty if this replica cannot give it now.
 */
public final class LanePages {
  /**
   * About 100 ms of a reader's time. A page waits for up to eight round trips between sites, so at
   * 55,000 a second a smaller one falls behind. The lanes share it, since the index holds two of
   * each.
   */
  private static final int DECISIONS_IN_PAGES = 32_768;

  private static final int LEAST_IN_PAGE = 8192;
  private static final int CHANGES_IN_PAGE = 2 * DECISIONS_IN_PAGES;
  private static final int FEW = 64;

  /** {@code events} begins with the last that the reader has, if it has any. */
  private record Feed(long timeUtcMs, List<DatedChange> events, List<Long> unopenedNews) {
    static Feed read(StoredBook book, long seen) {
      // The time comes first, so that all that is missed has that time or a later one.
      long timeUtcMs = book.timeUtcMs();
      List<DatedChange> events =
          book.changes(Math.max(0, seen - 1), CHANGES_IN_PAGE).orElse(List.of());
      return new Feed(
          timeUtcMs,
          events,
          book.unopenedNewsFrom(seen == 0 || events.isEmpty() ? 0 : events.getFirst().utcMs()));
    }
  }

  private final PayoutWorld world;
  private final Lane lane;
  private final LaneTime time;
  private final Leaders leaders;
  private final Barring barring;

  public LanePages(PayoutWorld world, Lane lane, Leaders leaders, Barring barring, Notes notes) {
    this.world = world;
    this.lane = lane;
    this.leaders = leaders;
    time = new LaneTime(leaders, lane.number());
    this.barring = barring;
    LaneTime.serve(leaders, notes::advanceTime);
  }

  /**
   * What follows a place, with all that was committed before this call unless the page is full.
   *
   * @param advance whether the leader should first move the book's time on to the present
   */
  public CompletableFuture<Optional<LanePage>> page(long slot, long events, boolean advance) {
    // Read before the book is written out, which then has all that it ever will below this slot.
    long bookedBelow = lane.newestArchive().map(Archive::nextSlot).orElse(0L);
    return (advance ? time.advance() : CompletableFuture.completedFuture(true))
        .thenCompose(
            advanced ->
                !advanced
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : whenWhole(
                        book -> Feed.read(book, events),
                        (store, feed) ->
                            (slot == 0 ? unopenedBeforeMs(store, bookedBelow) : Optional.of(0L))
                                .flatMap(beforeMs -> page(store, feed, slot, events, beforeMs))));
  }

  /** The first few decisions from a slot on. */
  public CompletableFuture<Optional<List<LoggedDecision>>> decisions(long slot) {
    return whenWhole(
        _ -> true,
        (store, _) -> {
          var reading = new Reading(store, slot, FEW);
          // Only this finds a decision of release 0.1.0 that was later sent as a payout.
          store.handlings().around(slot).ifPresentOrElse(reading::take, reading::takeAll);
          return Optional.of(reading.found).filter(found -> !reading.stuck || !found.isEmpty());
        });
  }

  private <T, U> CompletableFuture<Optional<U>> whenWhole(
      Function<StoredBook, T> query, BiFunction<LaneStore, T, Optional<U>> read) {
    return CompletableFuture.supplyAsync(lane.replica()::awaitCurrent, barring.replicaLoop())
        .thenCompose(current -> current)
        .thenComposeAsync(
            current ->
                current && barring.keeper().holdsWholeHistory()
                    ? lane.readBook(query, read, world.readers())
                    : CompletableFuture.completedFuture(Optional.empty()),
            barring.replicaLoop())
        .thenApply(found -> found.flatMap(inner -> inner))
        .thenCompose(
            found ->
                found.isEmpty()
                    ? CompletableFuture.completedFuture(found)
                    : whenLasting().thenApply(lasts -> found.filter(_ -> lasts)));
  }

  /** A page closes periods. Only a lane at rest needs its leader for that. */
  private CompletableFuture<Boolean> whenLasting() {
    return lane.machine().filter(machine -> machine.tenureAfterChanges() == 0).isPresent()
        ? CompletableFuture.completedFuture(true)
        : Lasting.in(leaders, lane.number());
  }

  /**
   * Just after the seal of release 0.1.0's last decision, or 0 if it logged none. Empty until that
   * seal's time is known.
   */
  private static Optional<Long> unopenedBeforeMs(LaneStore store, long bookedBelow) {
    Archive archive = store.archive();
    long end =
        store.handlings().from(0, 1).stream()
            .findFirst()
            .map(span -> span.first().slot())
            .orElse(bookedBelow);
    long window = Windows.windowOf(end);
    if (Windows.indexOf(end) == 0) {
      long sealed = Math.min(window, archive.sealedWindows());
      long bytes = sealed == 0 ? 0 : tilesEnd(archive.sealed(sealed - 1));
      if (bytes == 0) {
        return Optional.of(0L);
      }
      window = Bisection.first(sealed, each -> tilesEnd(archive.sealed(each)) == bytes);
    }
    return archive.record(window).map(seal -> seal.sealedUtcMs() + 1);
  }

  /** It rises with each window that holds a decision. */
  private static long tilesEnd(SealedWindow window) {
    return window.tilesAt() + SealedWindow.tilesBytes(window.used());
  }

  private Optional<LanePage> page(
      LaneStore store, Feed feed, long slot, long seen, long unopenedBeforeMs) {
    int lanes = Math.max(world.operator().genesis().lanes(), lane.cession().below());
    Optional<DatedChange> lastSeen = feed.events().stream().limit(Math.min(seen, 1)).findFirst();
    Hash startCheck = check(handlingBefore(store, slot), lastSeen);
    var reading = new Reading(store, slot, Math.max(LEAST_IN_PAGE, DECISIONS_IN_PAGES / lanes));
    reading.takeAll();
    if (reading.stuck && reading.size() == 0) {
      return Optional.empty();
    }
    List<DatedChange> events =
        feed.events().stream()
            .skip(Math.min(seen, 1))
            .takeWhile(event -> reading.ended || event.change().slot() < reading.next)
            .toList();
    Hash endCheck =
        check(
            reading.last.or(() -> handlingBefore(store, slot)),
            events.isEmpty() ? lastSeen : Optional.of(events.getLast()));
    return Optional.of(
        new LanePage(
            startCheck,
            reading.found,
            reading.lost,
            new LanePage.Unopened(unopenedBeforeMs, feed.unopenedNews()),
            events.stream().map(LanePages::asChange).toList(),
            new LanePage.Place(reading.next, seen + events.size(), endCheck),
            Optional.of(feed.timeUtcMs())
                .filter(_ -> reading.ended && feed.events().size() < CHANGES_IN_PAGE),
            lanes,
            lane.replica().leading()));
  }

  private static LanePage.Change asChange(DatedChange event) {
    Change change = event.change();
    return new LanePage.Change(
        change.slot(), new DatedOutcome(change.outcome(), change.remarks(), event.utcMs()));
  }

  private static Optional<Handling> handlingBefore(LaneStore store, long slot) {
    return slot == 0
        ? Optional.empty()
        : store.handlings().around(slot - 1).map(span -> span.handling(slot - 1));
  }

  private static Hash check(Optional<Handling> decision, Optional<DatedChange> event) {
    return Sha256.of(
        new Encoder()
            .optional(decision.map(Handling::lockedKey))
            .optional(event.map(LanePages::asChange))
            .toArray());
  }

  /** Opens decisions in the order of their slots. */
  private final class Reading {
    final LaneStore store;
    final int limit;
    final long endSlot;
    final List<LoggedDecision> found = new ArrayList<>();
    final List<LanePage.Lost> lost = new ArrayList<>();
    Optional<Handling> last = Optional.empty();
    long next;
    boolean ended;

    /** Whether the next one lacks its bank's key or its time. No reader may pass over it. */
    boolean stuck;

    Reading(LaneStore store, long from, int limit) {
      this.store = store;
      this.limit = limit;
      next = from;
      endSlot = store.archive().nextSlot();
    }

    void takeAll() {
      try {
        while (goesOn()) {
          List<Span> spans = store.handlings().from(next, limit - size());
          ended = spans.isEmpty();
          for (int i = 0; i < spans.size() && goesOn(); i++) {
            take(spans.get(i));
          }
        }
      } catch (NotFetched | BeingFetched cold) {
        // A read that waits for a store starts again from its beginning.
        if (size() == 0) {
          throw cold;
        }
      }
    }

    boolean goesOn() {
      return !ended && !stuck && size() < limit;
    }

    int size() {
      return found.size() + lost.size();
    }

    void take(Span span) {
      long slot = Math.max(next, span.first().slot());
      long end = span.first().slot() + span.handlings().size();
      ended = end > endSlot;
      if (ended) {
        return;
      }
      long loggedAtMs = StoredReceipts.loggedAtMs(store, slot, span.loggedAtMs());
      List<Optional<RawEntry>> entries = entries(slot, end);
      if (entries.size() != end - slot) {
        throw new DamagedException("The archive lacks the batch at slot " + slot + ".");
      }
      for (Optional<RawEntry> entry : entries) {
        Handling handling = span.handling(slot);
        Optional<Decision> decision =
            entry.flatMap(RawEntry::body).flatMap(body -> open(body, handling));
        stuck = loggedAtMs == 0 || (entry.isPresent() && decision.isEmpty());
        if (stuck) {
          return;
        }
        if (decision.isPresent()) {
          found.add(
              new LoggedDecision(
                  slot,
                  decision.get(),
                  handling.origin().caller(),
                  handling.origin().batch(),
                  loggedAtMs));
        } else {
          lost.add(new LanePage.Lost(slot, loggedAtMs));
        }
        last = Optional.of(handling);
        next = ++slot;
      }
    }

    List<Optional<RawEntry>> entries(long from, long to) {
      return store.archive().entriesOrGaps(from, (int) (to - from));
    }

    Optional<Decision> open(Body body, Handling handling) {
      try {
        return world
            .operator()
            .bankKey(handling.bank())
            .map(key -> body.with(key.lock(handling.lockedKey(), body.commitment())).decrypt());
      } catch (InvalidException wrongKey) {
        return Optional.empty();
      }
    }
  }
}
