package org.tallyway.log.refs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.archive.Archive;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.log.book.OlderSlots;
import org.tallyway.log.lanes.BoundedReads;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.query.LaneAnswers;
import org.tallyway.log.query.Questions;
import org.tallyway.log.ref.Chain;
import org.tallyway.log.ref.Link;
import org.tallyway.log.ref.Reservations;
import org.tallyway.log.ref.ReservedPart;
import org.tallyway.log.state.Banks;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.IdForms;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.rpc.RpcMethod;

/**
 * Finds what older releases, which reserved nothing or too little, let follow a decision. It reads
 * the account's old entries in every lane, once for each decision that is named again. A future
 * fails as those of {@link Questions} do.
 */
public record EarlierFollowers(Questions questions, WorkingLanes working) {
  private static final RpcMethod SEARCH = RpcMethod.of("log.reservations.earlier", Role.LOG);
  private static final int ENTRIES_IN_PAGE = 64;
  private static final String FOUND = "found";
  private static final String MORE = "more";
  private static final String ANY_LOST = "any_lost";

  /** Old decisions that have a {@code ref}, and whether a lost entry may be another. */
  private record Found(List<Decision> followers, boolean anyLost) {
    Found and(Found more) {
      return new Found(
          Stream.concat(followers.stream(), more.followers.stream()).toList(),
          anyLost || more.anyLost);
    }
  }

  private record Search(Decision named, long fromOrdinal) implements Wire {
    static Search decode(Decoder in) {
      return new Search(Decision.parse(in.bytes(in.remaining()).array()), in.number());
    }

    @Override
    public void encode(Encoder out) {
      out.bytes(named.toBytes()).number(fromOrdinal);
    }
  }

  /** Call it after some lane's answer, which tells this node of every lane that has taken ids. */
  CompletableFuture<Reservations> of(Decision named) {
    return Questions.all(
            IntStream.range(0, working.count()).mapToObj(lane -> inLane(lane, named, 1)).toList())
        .thenApply(lanes -> lanes.stream().reduce(Found::and).orElseThrow())
        .thenApply(
            all ->
                new Reservations(partsOf(named, all.followers()), Optional.empty(), all.anyLost()));
  }

  private static List<ReservedPart> partsOf(Decision named, List<Decision> followers) {
    Map<String, Decision> byId = new HashMap<>(Map.of(IdForms.composed(named.id()), named));
    followers.forEach(each -> byId.putIfAbsent(IdForms.composed(each.id()), each));
    var chain = new Chain(id -> Optional.ofNullable(byId.get(IdForms.composed(id))));
    return followers.stream()
        .filter(each -> chain.leadsTo(each, Link.REF, named))
        .map(each -> new ReservedPart(each.id(), chain.takenBy(each, Link.REF, named)))
        .toList();
  }

  private CompletableFuture<Found> inLane(int lane, Decision named, long fromOrdinal) {
    return questions
        .ask(lane, SEARCH, new Search(named, fromOrdinal))
        .thenCompose(
            page -> {
              List<Decision> followers =
                  Decoder.parse(
                      page.bytes(FOUND),
                      in ->
                          in.list(
                              ENTRIES_IN_PAGE,
                              from -> Decision.parse(from.bytes(from.remaining()).array())));
              var found = new Found(followers, page.bool(ANY_LOST));
              return page.bool(MORE)
                  ? inLane(lane, named, fromOrdinal + ENTRIES_IN_PAGE).thenApply(found::and)
                  : completedFuture(found);
            });
  }

  /** The leader's side. */
  public static void serveOn(Leaders leaders, LaneAnswers answers, Operator operator) {
    leaders.serve(
        SEARCH,
        new BoundedReads(
            leaders.loop(),
            _ -> ENTRIES_IN_PAGE,
            request -> {
              Search search = Decoder.parse(request.body(), Search::decode);
              answers.whenCurrent(
                  request,
                  OlderSlots::end,
                  (store, olderBelow) ->
                      passbookOf(search.named(), operator.banksNow())
                          .flatMap(passbook -> page(store.archive(), olderBelow, passbook, search)),
                  (page, whole) ->
                      page.filter(_ -> whole)
                          .ifPresentOrElse(
                              fields -> answers.reply(request, fields),
                              () ->
                                  request.decline(
                                      "this node cannot read all of that account's old entries yet")));
            }));
  }

  /** A key that no amendment bears out may give another tag, under which nothing would be found. */
  private static Optional<Passbook> passbookOf(Decision named, Banks banks) {
    return banks
        .key(named.bank())
        .filter(_ -> banks.turnOf(named.bank()) > 0)
        .map(key -> key.passbook(named.account()));
  }

  private static Optional<Json.Fields> page(
      Archive archive, long olderBelow, Passbook passbook, Search search) {
    // Only sealed entries can be found by their account.
    if (Windows.firstSlot(archive.sealedWindows()) < Math.min(olderBelow, archive.nextSlot())) {
      return Optional.empty();
    }
    List<Entry> entries = new ArrayList<>();
    int lost = 0;
    for (int i = 0; i < ENTRIES_IN_PAGE; i++) {
      long ordinal = search.fromOrdinal() + i;
      Optional<List<Entry>> read =
          NotFetched.unlessGivenUp(() -> archive.entry(passbook.tag(), ordinal).stream().toList())
              .or(() -> archive.entryBehindLoss(passbook.tag(), ordinal).map(List::of));
      if (read.isEmpty()) {
        lost++;
      } else if (read.get().stream().anyMatch(entry -> entry.leaf().slot() < olderBelow)) {
        entries.addAll(read.get());
      } else {
        break;
      }
    }
    int passed = entries.size() + lost;
    List<Decision> found =
        entries.stream()
            .flatMap(entry -> entry.open(passbook.bodyKey(entry.body().salt())).stream())
            .filter(each -> each.ref() != null)
            .toList();
    return Optional.of(
        out -> {
          out.writeBinaryField(
              FOUND,
              ((Wire) to -> to.list(found, (list, each) -> list.bytes(each.toBytes()))).toBytes());
          out.writeBooleanField(MORE, passed == ENTRIES_IN_PAGE);
          out.writeBooleanField(ANY_LOST, passed > entries.size());
        });
  }
}
