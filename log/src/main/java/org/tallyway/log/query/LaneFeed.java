package org.tallyway.log.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.tallyway.archive.pack.Block;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.archive.tree.Tile;
import org.tallyway.client.payout.Particulars;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.log.book.DatedChange;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.lanes.BoundedReads;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.Operator;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * A leader's part of the feed. Banks answer in no order, so it opens a page's decisions in the
 * order of their slots, in which neighbours share their reads. See journal/a-feed-that-keeps-up.md.
 */
final class LaneFeed {
  static final RpcMethod EVENTS = RpcMethod.of("log.payouts.events", Role.LOG);

  /** Two pages are read at once, and 32 may wait. */
  private static final int WEIGHT = 1000;

  /** Old history comes from a store 128 blocks at a time, so this many take about 2 s. */
  private static final int MOST_BLOCKS = 2048;

  /** A usual event has 440 bytes. This bounds a page of all lanes' longest to 10 MB. */
  private static final int BYTES_FOR_EACH = 1000;

  /** About 20 ms of one reader's time. */
  private static final int IN_SHARE = 2500;

  /** After a page this long, and half full, its caller is behind and will ask again. */
  private static final int LEAST_AHEAD = 500;

  private static final Bytes NO_EVENTS = Bytes.wrap(new byte[0]);

  private record Page(FeedPlace from, List<DatedChange> changes) {
    static Page of(StoredBook book, FeedPlace from, int limit) {
      Set<Long> blocks = new HashSet<>();
      return new Page(
          from,
          book.changes(from.seen(), limit).orElseThrow().stream()
              .takeWhile(
                  each -> !blocks.add(slotOf(each) / Block.SLOTS) || blocks.size() <= MOST_BLOCKS)
              .toList());
    }
  }

  /** An event, and its place in the page. */
  private record Wanted(long slot, int place) {}

  private record Written(int place, byte[] json, boolean lacksKey) {}

  private final LaneAnswers answers;
  private final Lane lane;
  private final Operator operator;
  private final Executor readers;
  private final Leaders leaders;
  private final PagesAhead ahead;
  private final SlowPages slow;

  LaneFeed(LaneAnswers answers, Lane lane, Operator operator, Executor readers, Leaders leaders) {
    this.readers = readers;
    this.answers = answers;
    this.lane = lane;
    this.operator = operator;
    this.leaders = leaders;
    ahead = new PagesAhead(lane, leaders.loop());
    slow = new SlowPages(lane, leaders.loop());
  }

  void serve() {
    leaders.serve(EVENTS, new BoundedReads(leaders.loop(), _ -> WEIGHT, this::answer));
  }

  private void answer(RpcRequest request) {
    var question = Decoder.parse(request.body(), FeedPart.Question::decode);
    if (question.after().isEmpty()) {
      answers.whenWhole(
          request,
          FeedPlace::endOf,
          (_, end) -> part(FeedPart.Verdict.SOUND, NO_EVENTS, end),
          part -> send(request, part));
      return;
    }
    FeedPlace place = question.after().get();
    int limit = question.limit();
    Consumer<FeedPart> made = slow.awaiting(question);
    Consumer<Optional<FeedPart>> reply =
        read ->
            read.ifPresentOrElse(
                part -> {
                  made.accept(part);
                  if (part.next().seen() - place.seen() >= Math.max(LEAST_AHEAD, limit / 2)) {
                    ahead.begin(
                        new FeedPart.Question(Optional.of(part.next()), limit),
                        () -> read(part.next(), limit));
                  }
                  send(request, part);
                },
                () -> request.decline(LaneAnswers.UNREADABLE));
    // Only a leader that is current can say that the feed lacks a cursor's place.
    Runnable askAgain =
        () ->
            answers.whenWhole(
                request,
                book -> place.inOrBefore(book).map(from -> Page.of(book, from, limit)),
                (store, page) -> page.map(found -> open(store, found, limit)),
                part ->
                    part.ifPresentOrElse(
                        some -> some.thenAccept(reply),
                        () -> send(request, refusal(FeedPart.Verdict.BEYOND_END))));
    Runnable ask =
        () ->
            answers.consult(
                request,
                book -> place.in(book).map(from -> Page.of(book, from, limit)),
                (store, page) -> page.map(found -> open(store, found, limit)),
                part -> part.ifPresentOrElse(some -> some.thenAccept(reply), askAgain));
    var _ =
        slow.answerTo(question)
            .map(part -> completedFuture(Optional.of(part)))
            .orElseGet(() -> ahead.take(question))
            .thenAccept(ready -> ready.ifPresentOrElse(_ -> reply.accept(ready), ask));
  }

  /** Empty if the book lacks the place, or the store cannot be read. */
  private CompletableFuture<Optional<FeedPart>> read(FeedPlace place, int limit) {
    return lane.readBook(
            book -> place.in(book).map(from -> Page.of(book, from, limit)),
            (store, page) -> page.map(found -> open(store, found, limit)),
            readers)
        .thenCompose(
            part -> part.flatMap(inner -> inner).orElse(completedFuture(Optional.empty())));
  }

  private void send(RpcRequest request, FeedPart part) {
    answers.replyOnceLasting(
        request,
        () ->
            new FeedPart(part.verdict(), part.events(), part.next(), lane.cession().below())
                .toBytes());
  }

  /** Shares a long page among the readers. The result is empty if the store cannot be read. */
  private CompletableFuture<Optional<FeedPart>> open(LaneStore store, Page page, int limit) {
    List<DatedChange> changes = page.changes();
    List<Wanted> bySlot =
        IntStream.range(0, changes.size())
            .mapToObj(place -> new Wanted(slotOf(changes.get(place)), place))
            .sorted((one, other) -> Long.compare(one.slot(), other.slot()))
            .toList();
    var inOrder = new Written[changes.size()];
    List<CompletableFuture<Boolean>> shares = new ArrayList<>();
    for (int from = 0; from < bySlot.size(); from += IN_SHARE) {
      List<Wanted> share = bySlot.subList(from, Math.min(bySlot.size(), from + IN_SHARE));
      var read = new CompletableFuture<Boolean>();
      shares.add(read);
      readers.execute(
          () ->
              ColdRead.RECEIPTS.run(
                  () -> store.read(() -> write(store, changes, share)),
                  readers,
                  written -> {
                    written.ifPresent(all -> all.forEach(each -> inOrder[each.place()] = each));
                    read.complete(written.isPresent());
                  }));
    }
    return Questions.all(shares)
        .thenApply(
            read ->
                read.contains(false)
                    ? Optional.empty()
                    : Optional.of(joined(page, inOrder, limit)));
  }

  private FeedPart joined(Page page, Written[] inOrder, int limit) {
    var events = new Encoder(inOrder.length * BYTES_FOR_EACH / 2);
    int taken = 0;
    for (; taken < inOrder.length && events.size() < limit * BYTES_FOR_EACH; taken++) {
      if (inOrder[taken].lacksKey()) {
        return refusal(FeedPart.Verdict.KEY_MISSING);
      }
      (taken == 0 ? events : events.u8(',')).raw(inOrder[taken].json());
    }
    return part(
        FeedPart.Verdict.SOUND,
        Bytes.wrap(events.toArray()),
        page.from().after(page.changes().subList(0, taken)));
  }

  /** All the tiles of one block are fetched together, if they must be. */
  private List<Written> write(LaneStore store, List<DatedChange> changes, List<Wanted> bySlot) {
    var receipts = new StoredReceipts(store, operator);
    return NotFetched.each(
            grouped(bySlot, Block.SLOTS),
            block ->
                NotFetched.each(
                    grouped(block, Tile.WIDTH), tile -> writeTile(receipts, changes, tile)))
        .stream()
        .flatMap(List::stream)
        .flatMap(List::stream)
        .toList();
  }

  private List<Written> writeTile(
      StoredReceipts receipts, List<DatedChange> changes, List<Wanted> tile) {
    receipts.readAhead(tile.getFirst().slot(), tile.getLast().slot());
    List<Written> written = new ArrayList<>(tile.size());
    for (Wanted wanted : tile) {
      DatedChange dated = changes.get(wanted.place());
      Particulars particulars = receipts.particulars(wanted.slot(), dated.utcMs());
      var event =
          new PayoutEvent(
              particulars.decision().map(Decision::id).orElse(""),
              lane.number(),
              wanted.slot(),
              new SlotId(lane.number(), wanted.slot()).reference(operator.genesis()),
              dated.change().outcome(),
              dated.change().remarks(),
              particulars);
      written.add(
          new Written(
              wanted.place(),
              Json.write(event, PayoutEvent::write),
              event.id().isEmpty() && !receipts.isGivenUp(wanted.slot())));
    }
    return written;
  }

  /** Cuts rising slots at each multiple of a width. */
  private static List<List<Wanted>> grouped(List<Wanted> bySlot, int width) {
    List<List<Wanted>> groups = new ArrayList<>();
    for (int from = 0, to = 1; from < bySlot.size(); to++) {
      if (to == bySlot.size() || bySlot.get(to).slot() / width != bySlot.get(from).slot() / width) {
        groups.add(bySlot.subList(from, to));
        from = to;
      }
    }
    return groups;
  }

  private static long slotOf(DatedChange event) {
    return event.change().slot();
  }

  private FeedPart refusal(FeedPart.Verdict why) {
    return part(why, NO_EVENTS, FeedPlace.START);
  }

  private FeedPart part(FeedPart.Verdict verdict, Bytes events, FeedPlace next) {
    return new FeedPart(verdict, events, next, lane.cession().below());
  }
}
