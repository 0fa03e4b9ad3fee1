package org.tallyway.log.query;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.tallyway.archive.pack.Block;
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

  LaneFeed(LaneAnswers answers, Lane lane, Operator operator) {
    this.answers = answers;
    this.lane = lane;
    this.operator = operator;
  }

  void serveOn(Leaders leaders) {
    leaders.serve(EVENTS, new BoundedReads(leaders.loop(), _ -> WEIGHT, this::answer));
  }

  private void answer(RpcRequest request) {
    var question = Decoder.parse(request.body(), FeedPart.Question::decode);
    if (question.after().isEmpty()) {
      answers.whenWhole(
          request,
          FeedPlace::endOf,
          (_, end) -> part(FeedPart.Verdict.SOUND, NO_EVENTS, end),
          part -> answers.replyOnceLasting(request, () -> part));
      return;
    }
    FeedPlace place = question.after().get();
    int limit = question.limit();
    BiFunction<LaneStore, Optional<Page>, Optional<byte[]>> read =
        (store, page) -> page.map(found -> write(store, found, limit));
    // Only a leader that is current can say that the feed lacks a cursor's place.
    Runnable askAgain =
        () ->
            answers.whenWhole(
                request,
                book -> place.inOrBefore(book).map(from -> Page.of(book, from, limit)),
                read,
                part ->
                    answers.replyOnceLasting(
                        request, () -> part.orElseGet(() -> refusal(FeedPart.Verdict.BEYOND_END))));
    answers.consult(
        request,
        book -> place.in(book).map(from -> Page.of(book, from, limit)),
        read,
        part ->
            part.ifPresentOrElse(some -> answers.replyOnceLasting(request, () -> some), askAgain));
  }

  private byte[] write(LaneStore store, Page page, int limit) {
    List<DatedChange> changes = page.changes();
    List<Wanted> bySlot =
        IntStream.range(0, changes.size())
            .mapToObj(place -> new Wanted(slotOf(changes.get(place)), place))
            .sorted((one, other) -> Long.compare(one.slot(), other.slot()))
            .toList();
    var receipts = new StoredReceipts(store, operator);
    var inOrder = new Written[changes.size()];
    // All the tiles of one block are fetched together, if they must be.
    NotFetched.each(
            grouped(bySlot, Block.SLOTS),
            block ->
                NotFetched.each(grouped(block, Tile.WIDTH), tile -> write(receipts, changes, tile)))
        .forEach(
            block -> block.forEach(tile -> tile.forEach(each -> inOrder[each.place()] = each)));

    var events = new Encoder(changes.size() * BYTES_FOR_EACH / 2);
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
        page.from().after(changes.subList(0, taken)));
  }

  private List<Written> write(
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

  private byte[] refusal(FeedPart.Verdict why) {
    return part(why, NO_EVENTS, FeedPlace.START);
  }

  private byte[] part(FeedPart.Verdict verdict, Bytes events, FeedPlace next) {
    return new FeedPart(verdict, events, next, lane.cession().below()).toBytes();
  }
}
