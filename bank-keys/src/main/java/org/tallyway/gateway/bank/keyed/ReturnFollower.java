package org.tallyway.gateway.bank.keyed;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.ledgerapi.Return;
import org.tallyway.runtime.Loop;

/**
 * Tells the ledger of a provider's returns. If the provider lists them only for a while, the ledger
 * also keeps the time up to which it has heard of all, and after a gap every transfer is read.
 */
final class ReturnFollower {
  /** Makes a request in its turn. {@code call} is given what takes a failure. */
  interface Requests {
    void make(Priority priority, Consumer<Consumer<Word>> call, Consumer<Word> failed);
  }

  private static final System.Logger LOG = System.getLogger(ReturnFollower.class.getName());
  private static final Duration BETWEEN_LISTS = Duration.ofSeconds(10);
  private static final Duration WAIT_AT_START = Duration.ofMillis(250);
  private static final Duration BETWEEN_RECORDS = Duration.ofHours(1);

  /** Far more than the provider's calendar and the board's can differ by. */
  private static final Duration MARGIN = Duration.ofDays(1);

  /** A gateway with a small share of the limit would otherwise use all of it on those lists. */
  private static final int TURNS_BETWEEN_LISTS = 4;

  private static final int FAILURES_FOR_CONCERN = 3;

  private static final String RIGHT = "list the money that came back";

  /** How far one rail's returns have been read. */
  private static final class Reading {
    final String rail;

    /** Every return from before this time has been found. Empty until the ledger has answered. */
    OptionalLong foundUntil = OptionalLong.empty();

    /** When the last whole pass over the provider's list began. */
    OptionalLong listedUntil = OptionalLong.empty();

    long recordedUntil;
    boolean readsAll;
    boolean hasEndedAPass;

    Reading(String rail) {
      this.rail = rail;
    }
  }

  /** An item, and how many of its kind the list has of that payment before it. */
  private record Placed(Record item, int earlier) {}

  private final Loop loop;
  private final Provider provider;
  private final Standing standing;
  private final Requests requests;

  /** By reference, how many {@link BankNews.Item}s the list has before the cursor. */
  private final Map<String, Integer> itemsPassed = new HashMap<>();

  private final WholesPassed wholesPassed = new WholesPassed();

  private Reading reading = new Reading("");
  private OptionalLong passBegan = OptionalLong.empty();

  ReturnFollower(Loop loop, Provider provider, Standing standing, Requests requests) {
    this.loop = loop;
    this.provider = provider;
    this.standing = standing;
    this.requests = requests;
  }

  void start() {
    loop.every(
        BETWEEN_LISTS,
        () -> {
          if (reading.foundUntil.isEmpty()) {
            closeGap(reading);
          }
          recordProgress(reading);
          standing.untoldReturns.forEach(this::tellOfReturn);
          List.copyOf(standing.untoldItems.values()).forEach(Runnable::run);
          List.copyOf(standing.unclearReturns.values()).forEach(Runnable::run);
        });
    loop.execute(() -> beginPass(""));
  }

  /** Any of the process's adapters may call. */
  void tellOfReturn(String reference, Word.Returned word) {
    standing.untoldReturns.put(reference, word);
    standing.news.returned(
        reference,
        word.extent(),
        word.code(),
        () -> standing.untoldReturns.remove(reference, word));
  }

  static Return.Part totalOf(long minor, long paidMinor) {
    return new Return.Part(Return.Source.BANK, "total", minor, paidMinor);
  }

  private void tellOfWhole(Provider.Whole whole, int earlier) {
    var item = new BankNews.Item(whole.reference(), 0);
    tellOfItem(item, new Placed(whole, earlier), Return.WHOLE, whole.code(), whole.id());
  }

  private void tellOfPart(BankNews.Item item, Provider.Part part) {
    Return.Part total = totalOf(part.minor(), part.paidMinor());
    tellOfItem(item, new Placed(part, item.earlier()), total, part.code(), part.id());
  }

  /** An item that is still untold stays as old as it was when it was first found. */
  private void tellOfItem(
      BankNews.Item item, Placed placed, Return.Extent extent, String code, String id) {
    Map.Entry<BankNews.Item, Record> key = Map.entry(item, placed);
    // Without pages, a second reading of one item looks like a second item.
    int earlier = provider.cursorsNamePages() ? placed.earlier() : 0;
    var listing = new Return.Listing(id, !reading.hasEndedAPass || reading.readsAll, earlier);
    Runnable tell =
        () ->
            standing.news.listed(
                item, extent, code, listing, () -> standing.untoldItems.remove(key));
    standing.untoldItems.computeIfAbsent(key, _ -> tell).run();
  }

  private void tellOfUnclear(BankNews.Item item, Provider.Unclear odd) {
    var key = Map.entry(item, odd);
    Runnable tell =
        () ->
            standing.news.unclearReturn(
                item, odd.minor(), odd.why(), () -> standing.unclearReturns.remove(key));
    standing.unclearReturns.put(key, tell);
    tell.run();
  }

  /** What a person must see to, in a sentence that names the bank. Any thread may ask. */
  static Optional<String> concernOf(Standing standing) {
    if (standing.failedLists.get() >= FAILURES_FOR_CONCERN) {
      return Optional.of(
          standing.name
              + " gives no list of returns that can be read, so payments that came back still read as paid. Ask the bank to mend it.");
    }
    return Optional.of(
            standing.name
                + " gives a list of returns whose pages go round in a circle, so payments that came back may still read as paid. Ask the bank to mend its cursors.")
        .filter(_ -> standing.circles.get() >= FAILURES_FOR_CONCERN);
  }

  private void beginPass(String cursor) {
    String rail = provider.terms().rail();
    boolean needsTime = provider.returnsListedFor().isPresent();
    if (rail.isEmpty() || (needsTime && standing.boardUtcMillis.get().isEmpty())) {
      loop.schedule(WAIT_AT_START, () -> beginPass(cursor));
    } else if (!rail.equals(reading.rail)) {
      reading = new Reading(rail);
      beginPass("");
    } else if (standing.reads.lists().take(loop.nanoTime())) {
      // A pass that goes on after a failure has already listed what is newer than its cursor.
      if (passBegan.isEmpty() || cursor.isEmpty()) {
        passBegan = standing.boardUtcMillis.get();
      }
      list(cursor, new PagesRead());
    } else {
      loop.schedule(betweenLists(), () -> beginPass(cursor));
    }
  }

  private void list(String cursor, PagesRead read) {
    Consumer<Provider.Returns> next =
        page -> {
          standing.refusals.noteRight(RIGHT, false);
          standing.failedLists.set(0);
          standing.listedAt = OptionalLong.of(loop.nanoTime());
          if (cursor.isEmpty()) {
            itemsPassed.clear();
            wholesPassed.clear();
          }
          Map<String, Integer> items = tellOf(page);
          if (!page.next().equals(cursor)) {
            itemsPassed.putAll(items);
            wholesPassed.pass(page.references());
          }
          if (!page.more()) {
            standing.circles.set(0);
            reading.listedUntil = passBegan;
            closeGap(reading);
            passBegan = OptionalLong.empty();
          } else if (!provider.cursorsNamePages() || read.leadsOn(cursor, page)) {
            list(page.next(), read);
            return;
          } else {
            standing.circles.incrementAndGet();
          }
          reading.hasEndedAPass = true;
          loop.schedule(betweenLists(), () -> beginPass(page.next()));
        };
    requests.make(
        Priority.INSTANT,
        failed -> provider.returns(cursor, next, failed),
        word -> {
          if (word instanceof Word.Denied) {
            standing.refusals.noteRight(RIGHT, true);
          } else if (word instanceof Word.Unknown || word instanceof Word.Unrecognised) {
            standing.failedLists.incrementAndGet();
          }
          // A cursor may name something that the provider has since forgotten.
          String from = word instanceof Word.Unrecognised ? "" : cursor;
          loop.schedule(betweenLists(), () -> beginPass(from));
        });
  }

  /** Gives what {@link #itemsPassed} would have of its payments after this page. */
  private Map<String, Integer> tellOf(Provider.Returns page) {
    Map<String, Integer> items = new HashMap<>();
    Function<String, BankNews.Item> next =
        reference -> {
          int earlier = items.getOrDefault(reference, itemsPassed.getOrDefault(reference, 0));
          items.put(reference, earlier + 1);
          return new BankNews.Item(reference, earlier);
        };
    page.unclear().forEach(each -> tellOfUnclear(next.apply(each.reference()), each));
    Map<String, Integer> onPage = new HashMap<>();
    for (Provider.Whole whole : page.wholes()) {
      int earlierOnPage = onPage.merge(whole.reference(), 1, Integer::sum) - 1;
      tellOfWhole(whole, wholesPassed.of(whole.reference()) + earlierOnPage);
    }
    page.parts().forEach(part -> tellOfPart(next.apply(part.reference()), part));
    return items;
  }

  private void closeGap(Reading of) {
    Duration listedFor = provider.returnsListedFor().orElse(null);
    if (listedFor == null || of.listedUntil.isEmpty() || of.readsAll || !isPresent(of)) {
      return;
    }
    if (of.foundUntil.isEmpty()) {
      standing.news.returnsRead(
          of.rail,
          0,
          recorded ->
              loop.dispatch(
                  () -> {
                    if (of.foundUntil.isEmpty()) {
                      of.foundUntil = OptionalLong.of(recorded);
                      of.recordedUntil = recorded;
                      closeGap(of);
                    }
                  }));
      return;
    }
    long now = standing.boardUtcMillis.get().orElseThrow();
    if (Math.abs(now - of.foundUntil.getAsLong()) < listedFor.minus(MARGIN).toMillis()) {
      of.foundUntil = of.listedUntil;
    } else {
      LOG.log(
          System.Logger.Level.INFO,
          standing.name
              + " may have returns that it lists no more, so all its transfers are read.");
      of.readsAll = true;
      listAll(of, "", now);
    }
  }

  private void listAll(Reading of, String cursor, long began) {
    if (!isPresent(of)) {
      of.readsAll = false;
      return;
    }
    Consumer<Provider.Returns> next =
        page -> {
          var _ = tellOf(page);
          if (page.more() || !isPresent(of)) {
            listAll(of, page.next(), began);
          } else {
            of.readsAll = false;
            of.foundUntil = OptionalLong.of(began);
          }
        };
    requests.make(
        Priority.BULK,
        failed -> provider.allReturns(cursor, next, failed),
        _ -> resumeListingAll(of, cursor, began));
  }

  private void resumeListingAll(Reading of, String cursor, long began) {
    loop.schedule(
        betweenLists(),
        () -> {
          if (standing.reads.checks().take(loop.nanoTime())) {
            listAll(of, cursor, began);
          } else {
            resumeListingAll(of, cursor, began);
          }
        });
  }

  private boolean isPresent(Reading of) {
    return of.rail.equals(provider.terms().rail());
  }

  /** A return that is only in this process's memory would be lost with it. */
  private void recordProgress(Reading of) {
    long until = of.foundUntil.orElse(of.recordedUntil);
    if (Math.abs(until - of.recordedUntil) >= BETWEEN_RECORDS.toMillis()
        && standing.untoldReturns.isEmpty()
        && standing.untoldItems.isEmpty()) {
      standing.news.returnsRead(of.rail, until, _ -> loop.dispatch(() -> of.recordedUntil = until));
    }
  }

  private Duration betweenLists() {
    return Collections.max(
        List.of(BETWEEN_LISTS, standing.requests.gap().multipliedBy(TURNS_BETWEEN_LISTS)));
  }
}
