package org.tallyway.log.query;

import com.fasterxml.jackson.core.JsonGenerator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.client.payout.Particulars;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutFilter;
import org.tallyway.client.payout.Remarks;
import org.tallyway.log.book.DatedChange;
import org.tallyway.log.book.PayoutRules;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.IdState;
import org.tallyway.log.ids.Placement;
import org.tallyway.log.lanes.Barring;
import org.tallyway.log.lanes.BoundedReads;
import org.tallyway.log.lanes.EarlierLanes;
import org.tallyway.log.lanes.EarlierLanes.Claim;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.link.AwaitedFacts;
import org.tallyway.log.link.Gate;
import org.tallyway.log.link.Gateways;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.state.Cession;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.log.windows.WindowKeeper;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.spend.OutcomeRule;

/**
 * A leader's answers to questions about its lane's payouts. The book says which decisions to look
 * at, and the ledger says what became of them.
 */
public final class LaneAnswers {
  /** For the log's own use. It alone gives the whole receipt of a decision that is withheld. */
  static final RpcMethod FIND = RpcMethod.of("log.payouts.find", Role.LOG);

  /** The same, as an engine would be told. */
  public static final RpcMethod FIND_AS_TOLD = RpcMethod.of("log.payouts.findAsTold", Role.LOG);

  /** As {@link #FIND}, for a caller that needs the amounts more than the outcomes. */
  static final RpcMethod FIND_BRIEFLY = RpcMethod.of("log.payouts.findBriefly", Role.LOG);

  /** As {@link #FIND}, with only the outcomes that the book has. It needs peer version 6. */
  static final RpcMethod FIND_LOGGED = RpcMethod.of("log.payouts.findLogged", Role.LOG);

  /** As {@link #FIND}, with the particulars, which no payment should wait for. */
  static final RpcMethod LOOK_UP = RpcMethod.of("log.payouts.lookUp", Role.LOG);

  static final RpcMethod BAR = RpcMethod.of("log.payouts.bar", Role.LOG);
  static final RpcMethod LIST = RpcMethod.of("log.payouts.list", Role.LOG);

  /** For a caller that would rather hear "unknown" than wait long for the ledger. */
  public static final Duration BRIEF_PATIENCE = Duration.ofMillis(500);

  private static final int IN_PAGE = 1000;
  private static final String PARTIAL = "this lane may lack some of its history";
  static final String UNREADABLE = "this replica cannot read its files";

  /** A decision as the disk has it. The book lacks those of release 0.1.0. */
  public record Stored(
      String id, long slot, String receipt, Optional<Tracked> tracked, Particulars particulars) {
    Stored(String id, long slot, String receipt, Optional<Tracked> tracked) {
      this(id, slot, receipt, tracked, Particulars.NONE);
    }
  }

  /** What the book has of some slots, their last events, and which had {@code FirstReceipts}. */
  private record Booked<T>(T entries, Map<Long, DatedChange> lastChanges, Set<Long> given) {
    Booked(T entries, StoredBook book, List<Long> slots) {
      this(
          entries,
          book.lastChanges(slots),
          slots.stream().filter(book::wasGiven).collect(Collectors.toSet()));
    }
  }

  private record Found(
      List<Stored> stored, List<String> givenUp, Map<Long, DatedChange> lastChanges) {}

  private record Listed(List<Stored> stored, List<Long> givenUp, OptionalLong next) {}

  private final PayoutWorld world;
  private final Lane lane;
  private final Gate gate;
  private final EarlierLanes earlier;
  private final WindowKeeper keeper;
  private final Barring barring;
  private final AwaitedFacts awaited;
  private final Loop replicaLoop;
  private final Queues queues;

  public LaneAnswers(
      PayoutWorld world,
      Lane lane,
      EarlierLanes earlier,
      Barring barring,
      AwaitedFacts awaited,
      Queues queues) {
    this.queues = queues;
    this.awaited = awaited;
    this.barring = barring;
    keeper = barring.keeper();
    this.earlier = earlier;
    this.world = world;
    this.lane = lane;
    gate = new Gate(lane, world.rules().clock());
    replicaLoop = barring.replicaLoop();
  }

  public Gate gate() {
    return gate;
  }

  public void serveOn(Leaders leaders) {
    Loop loop = leaders.loop();
    leaders.serve(FIND, BoundedReads.ofList(loop, ids -> find(ids, FIND)));
    leaders.serve(FIND_AS_TOLD, BoundedReads.ofList(loop, ids -> find(ids, FIND_AS_TOLD)));
    leaders.serve(FIND_BRIEFLY, BoundedReads.ofList(loop, ids -> find(ids, FIND_BRIEFLY)));
    leaders.serve(FIND_LOGGED, BoundedReads.ofList(loop, ids -> find(ids, FIND_LOGGED)));
    leaders.serve(BAR, BoundedReads.ofList(loop, ids -> find(ids, BAR)));
  }

  /**
   * Serves what only a caller waits for. Its world should be one {@link PayoutWorld#forQueries}.
   */
  public void serveQueriesOn(Leaders leaders) {
    Loop loop = leaders.loop();
    leaders.serve(LOOK_UP, BoundedReads.ofList(loop, ids -> find(ids, LOOK_UP)));
    leaders.serve(LIST, new BoundedReads(loop, _ -> IN_PAGE, this::list));
    new LaneFeed(this, lane, world.operator(), world.readers(), leaders).serve();
  }

  /** Looks ids up. For {@link #BAR}, it first bars those that are free and this lane's. */
  private void find(RpcRequest request, RpcMethod method) {
    List<String> ids =
        Decoder.parse(
            request.body(),
            in -> in.list(ListRequest.MAX_ITEMS, from -> from.text(Decision.MAX_ID_BYTES)));
    List<Hash> hashes = ids.stream().map(Decision::hashOfId).toList();
    List<IdKey> keys = hashes.stream().map(IdKey::of).toList();
    Consumer<List<Optional<Claim>>> claimed =
        claims -> {
          if (method.equals(BAR)) {
            world.readers().execute(() -> bar(request, ids, keys, claims));
          } else {
            find(request, ids, keys, claims, method);
          }
        };
    world
        .readers()
        .execute(
            () ->
                earlier
                    .claimsOn(hashes)
                    .thenAccept(
                        claims ->
                            claims.ifPresentOrElse(claimed, () -> request.decline(UNREADABLE))));
  }

  private void bar(
      RpcRequest request, List<String> ids, List<IdKey> keys, List<Optional<Claim>> claims) {
    List<String> own =
        IntStream.range(0, keys.size())
            .filter(i -> claims.get(i).isEmpty())
            .mapToObj(ids::get)
            .toList();
    barring.attempt(own).thenRun(() -> find(request, ids, keys, claims, BAR));
  }

  private void find(
      RpcRequest request,
      List<String> ids,
      List<IdKey> keys,
      List<Optional<Claim>> claims,
      RpcMethod method) {

    BiConsumer<List<IdState>, Boolean> answering =
        (states, whole) -> {
          if (!whole && (method.equals(LOOK_UP) || states.contains(IdState.Unplaced.FREE))) {
            request.decline(PARTIAL);
            return;
          }
          List<Optional<Placement>> places = states.stream().map(IdState::placement).toList();
          List<Long> slots =
              places.stream().flatMap(Optional::stream).map(Placement::slot).toList();
          Runnable answer =
              () ->
                  consult(
                      request,
                      book -> booked(book, slots, method),
                      (store, booked) -> {
                        List<Stored> stored =
                            found(store, ids, places, booked.entries().iterator());
                        return new Found(
                            method.equals(LOOK_UP)
                                ? withParticulars(store, stored, booked)
                                : stored,
                            givenUp(store, stored),
                            booked.lastChanges());
                      },
                      found ->
                          withOutcomes(
                              found.stored(),
                              method,
                              payouts ->
                                  reply(
                                      request,
                                      out -> {
                                        Json.writeList(out, "payouts", payouts, Payout::write);
                                        ReturnDates.write(
                                            out, found.stored(), payouts, found.lastChanges());
                                        Json.writeList(
                                            out,
                                            IdSearch.GIVEN_UP,
                                            found.givenUp(),
                                            JsonGenerator::writeString);
                                        Json.writeList(
                                            out,
                                            IdSearch.BARRED,
                                            barred(ids, states),
                                            JsonGenerator::writeString);
                                        Json.writeList(
                                            out,
                                            Lead.FIELD,
                                            leads(ids, keys, states, claims, lane.cession()),
                                            Lead::write);
                                      })));
          if (method.equals(BAR) && states.contains(IdState.Unplaced.BARRED)) {
            whenBarsLast(request, answer);
          } else {
            answer.run();
          }
        };
    whenCurrent(
        request,
        _ -> true,
        (store, _) -> store.ids().statesOf(keys, store.ids().completeBelow()),
        (reading, whole) ->
            reading.thenAcceptAsync(
                found ->
                    found.ifPresentOrElse(
                        states -> answering.accept(states, whole),
                        () -> request.decline(UNREADABLE)),
                world.loop()));
  }

  private static Booked<List<Optional<Tracked>>> booked(
      StoredBook book, List<Long> slots, RpcMethod method) {
    List<Optional<Tracked>> tracked = book.get(slots);
    return new Booked<>(
        tracked, book, method.equals(LOOK_UP) ? slots : ReturnDates.slotsAmong(tracked));
  }

  private void whenBarsLast(RpcRequest request, Runnable then) {
    barring
        .whenLasting()
        .thenAcceptAsync(
            lasting -> {
              if (lasting) {
                then.run();
              } else {
                request.decline(
                    "the board or the watches have yet to record that this lane barred ids");
              }
            },
            world.loop());
  }

  private static List<String> barred(List<String> ids, List<IdState> states) {
    return IntStream.range(0, ids.size())
        .filter(i -> states.get(i) == IdState.Unplaced.BARRED)
        .mapToObj(ids::get)
        .toList();
  }

  /** Where to look next for the ids that are free here. */
  private static List<Lead> leads(
      List<String> ids,
      List<IdKey> keys,
      List<IdState> states,
      List<Optional<Claim>> claims,
      Cession cession) {
    List<Lead> leads = new ArrayList<>();
    for (int i = 0; i < ids.size(); i++) {
      OptionalInt next =
          claims.get(i).isPresent()
              ? OptionalInt.of(claims.get(i).get().lane())
              : cession.heirOf(keys.get(i));
      if (states.get(i) == IdState.Unplaced.FREE && next.isPresent()) {
        leads.add(new Lead(ids.get(i), next.getAsInt()));
      }
    }
    return leads;
  }

  private List<Stored> found(
      LaneStore store,
      List<String> ids,
      List<Optional<Placement>> places,
      Iterator<Optional<Tracked>> tracked) {
    var receipts = new StoredReceipts(store, world.operator());
    Iterator<String> texts =
        NotFetched.each(
                places.stream().flatMap(Optional::stream).toList(),
                at ->
                    receipts
                        .receipt(at.slot())
                        .map(Receipt::format)
                        .or(() -> receipts.publicPart(at).map(PublicPart::format))
                        .orElse(""))
            .iterator();
    List<Stored> stored = new ArrayList<>();
    for (int i = 0; i < ids.size(); i++) {
      String id = ids.get(i);
      places
          .get(i)
          .ifPresent(at -> stored.add(new Stored(id, at.slot(), texts.next(), tracked.next())));
    }
    return stored;
  }

  private List<String> givenUp(LaneStore store, List<Stored> stored) {
    var receipts = new StoredReceipts(store, world.operator());
    return stored.stream()
        .filter(each -> each.receipt().isEmpty() && each.tracked().isPresent())
        .filter(each -> receipts.isGivenUp(each.slot()))
        .map(Stored::id)
        .toList();
  }

  private List<Stored> withParticulars(LaneStore store, List<Stored> stored, Booked<?> booked) {
    var receipts = new StoredReceipts(store, world.operator());
    return NotFetched.each(
        stored,
        each -> {
          DatedChange last = booked.lastChanges().get(each.slot());
          boolean unjudged =
              receipts.wasOverLimit(each.slot())
                  && !receipts.isPlain(each.slot())
                  && !booked.given().contains(each.slot())
                  && each.tracked().filter(had -> !had.asked() && !had.isFinished()).isPresent();
          return new Stored(
              each.id(),
              each.slot(),
              unjudged ? Receipt.withoutPrivatePart(each.receipt()) : each.receipt(),
              each.tracked(),
              receipts.particulars(each.slot(), last == null ? 0 : last.utcMs()));
        });
  }

  private void list(RpcRequest request) {
    PayoutFilter.From query = Decoder.parse(request.body(), PayoutFilter.From::decode);
    PayoutFilter filter = query.filter();
    PayoutRules rules = world.rules();
    // The book may lag, so its outcome rules a decision out only if that is final.
    Predicate<Tracked> candidate =
        decision ->
            rules.isOlder(decision, filter.olderThan())
                && filter.bank().map(decision.bank()::equals).orElse(true)
                && (filter.needsPerson() ? decision.needsPerson() : !decision.isFinished());
    whenWhole(
        request,
        book -> {
          StoredBook.Found found =
              filter.needsPerson()
                  ? book.needingPerson(query.slot(), candidate, IN_PAGE)
                  : book.open(query.slot(), candidate, IN_PAGE);
          return new Booked<>(found, book, found.items().stream().map(Tracked::slot).toList());
        },
        this::listed,
        listed -> {
          withOutcomes(
              listed.stored(),
              LIST,
              payouts -> {
                if (!filter.needsPerson()
                    && payouts.stream()
                        .anyMatch(payout -> payout.outcome() == PaymentOutcome.UNKNOWN)) {
                  reply(request, out -> out.writeBooleanField(Questions.NO_LEDGER, true));
                } else {
                  reply(request, payouts.stream().filter(filter::takes).toList(), listed);
                }
              });
        });
  }

  private Listed listed(LaneStore store, Booked<StoredBook.Found> booked) {
    StoredBook.Found found = booked.entries();
    var receipts = new StoredReceipts(store, world.operator());
    List<Stored> stored =
        NotFetched.each(
            found.items(),
            decision -> {
              Optional<Receipt> receipt = receipts.receipt(decision.slot());
              return new Stored(
                  idIn(receipts, decision.slot()),
                  decision.slot(),
                  receipt.map(Receipt::format).orElse(""),
                  Optional.of(decision));
            });
    List<Long> givenUp =
        stored.stream()
            .filter(each -> each.id().isEmpty())
            .map(Stored::slot)
            .filter(receipts::isGivenUp)
            .toList();
    return new Listed(withParticulars(store, stored, booked), givenUp, found.next());
  }

  private static String idIn(StoredReceipts receipts, long slot) {
    return receipts.body(slot).map(body -> body.decrypt().id()).orElse("");
  }

  /** What repeats are told, from one read of the ledger. Call it on the world's loop. */
  public void forRepeats(List<Stored> stored, boolean hurried, Consumer<List<Payout>> done) {
    withOutcomes(stored, FIND_AS_TOLD, hurried ? BRIEF_PATIENCE : Gateways.QUERY_PATIENCE, done);
  }

  private void withOutcomes(List<Stored> stored, RpcMethod method, Consumer<List<Payout>> done) {
    if (method.equals(FIND_LOGGED)) {
      done.accept(stored.stream().map(each -> payout(each, known(each), method)).toList());
      return;
    }
    withOutcomes(
        stored,
        method,
        method.equals(FIND_BRIEFLY) ? BRIEF_PATIENCE : Gateways.QUERY_PATIENCE,
        done);
  }

  private void withOutcomes(
      List<Stored> stored, RpcMethod method, Duration patience, Consumer<List<Payout>> done) {
    List<SlotId> slots =
        stored.stream().map(each -> new SlotId(lane.number(), each.slot())).toList();
    // Before the ledger is asked, since a fact that arrives meanwhile is awaited no more.
    List<PaymentReport> known = stored.stream().map(this::known).toList();
    world
        .gateways()
        .toTell(
            world.loop(),
            slots,
            known,
            patience,
            outcomes ->
                done.accept(
                    IntStream.range(0, stored.size())
                        .mapToObj(i -> payout(stored.get(i), outcomes.get(i), method))
                        .toList()));
  }

  private PaymentReport known(Stored stored) {
    PaymentReport inBook = stored.tracked().map(Tracked::report).orElse(PaymentReport.UNKNOWN);
    return !OutcomeRule.hasEnded(inBook.outcome()) && awaited.has(stored.slot())
        ? PaymentReport.of(PaymentOutcome.PAID)
        : inBook;
  }

  private static boolean isForTheLogItself(RpcMethod method) {
    return method.equals(FIND) || method.equals(FIND_BRIEFLY) || method.equals(FIND_LOGGED);
  }

  private Payout payout(Stored stored, PaymentReport heard, RpcMethod method) {
    Optional<Tracked> tracked = stored.tracked();
    // A rollback's doubt does not move one that nobody can have presented.
    PaymentReport report =
        heard.outcome() == PaymentOutcome.IN_DOUBT && !isForTheLogItself(method)
            ? tracked.filter(Tracked::isUncleared).map(Tracked::report).orElse(heard)
            : heard;
    PaymentOutcome outcome = report.outcome();
    // The book's reason stands unless the ledger knows that the payout has moved on.
    Remarks remarks =
        tracked
            .filter(
                had ->
                    had.outcome() == outcome
                        || outcome == PaymentOutcome.UNKNOWN
                        || (had.isOverLimit() && outcome == PaymentOutcome.IN_DOUBT))
            .filter(Tracked::needsPerson)
            .map(Tracked::remarks)
            // How much has come back is the ledger's to say, and the book may lag.
            .map(
                had -> outcome == PaymentOutcome.PAID ? Remarks.of(report).with(had.reason()) : had)
            .orElse(Remarks.of(report));
    Optional<Tracked> unsent = tracked.filter(_ -> outcome == PaymentOutcome.NOT_SENT);
    return new Payout(
        stored.id(),
        lane.number(),
        stored.slot(),
        reference(stored.slot()),
        !isForTheLogItself(method)
                && tracked.filter(had -> withholds(had, stored, outcome)).isPresent()
            ? Receipt.withoutPrivatePart(stored.receipt())
            : stored.receipt(),
        outcome,
        tracked.filter(Tracked::asked).isPresent(),
        remarks,
        dated(stored, report),
        unsent.flatMap(queues::expectedAt),
        unsent.flatMap(queues::delayOf));
  }

  /** Whoever has the whole receipt of a payout that has not ended may have it paid. */
  private boolean withholds(Tracked had, Stored stored, PaymentOutcome outcome) {
    return (had.withheld() && !outcome.hasReachedBank())
        || (!OutcomeRule.hasEnded(outcome) && gate.holds(had, () -> decisionIn(stored)));
  }

  private static Optional<Decision> decisionIn(Stored stored) {
    String receipt = stored.receipt();
    return stored
        .particulars()
        .decision()
        .or(
            () ->
                receipt.equals(Receipt.withoutPrivatePart(receipt))
                    ? Optional.empty()
                    : Optional.of(Receipt.parse(receipt).open()));
  }

  /** Never later than its last event, or an engine could take it for newer than the next. */
  private Particulars dated(Stored stored, PaymentReport report) {
    Particulars had = stored.particulars();
    long atMs = had.outcomeAtMs();
    if (had.equals(Particulars.NONE) || stored.tracked().isEmpty()) {
      return had;
    } else if (report.outcome() == PaymentOutcome.UNKNOWN) {
      atMs = 0;
    } else if (atMs == 0 && report.outcome() == PaymentOutcome.NOT_SENT) {
      atMs = had.loggedAtMs();
    }
    return new Particulars(had.decision(), had.caller(), had.batch(), had.loggedAtMs(), atMs);
  }

  private String reference(long slot) {
    return new SlotId(lane.number(), slot).reference(world.operator().genesis());
  }

  public void reply(RpcRequest request, Json.Fields fields) {
    request.reply(bodyOf(fields));
  }

  private byte[] bodyOf(Json.Fields fields) {
    return Json.object(
        out -> {
          fields.write(out);
          out.writeNumberField(Questions.CEDED_BELOW, lane.cession().below());
        });
  }

  /** For an answer that a restore must not take back. */
  public void replyOnceLasting(RpcRequest request, Json.Fields fields) {
    replyOnceLasting(request, () -> bodyOf(fields));
  }

  void replyOnceLasting(RpcRequest request, Supplier<byte[]> body) {
    lane.whenLasting()
        .thenAcceptAsync(
            lasts -> {
              if (lasts) {
                request.reply(body.get());
              } else {
                request.decline("the board has yet to record this lane's newest changes");
              }
            },
            world.loop());
  }

  private void reply(RpcRequest request, List<Payout> payouts, Listed listed) {
    OptionalLong next = listed.next();
    reply(
        request,
        out -> {
          Json.writeList(out, "payouts", payouts, Payout::write);
          Json.writeList(
              out, Questions.GIVEN_UP, listed.givenUp(), (to, slot) -> to.writeNumber(slot));
          if (next.isPresent()) {
            out.writeNumberField("next", next.getAsLong());
          }
        });
  }

  /**
   * A leader that has been replaced could call a logged decision absent. So could a lane that was
   * founded again or restored, so {@code then} is also told whether its history is known to be
   * whole.
   */
  public <T, U> void whenCurrent(
      RpcRequest request,
      Function<StoredBook, T> query,
      BiFunction<LaneStore, T, U> read,
      BiConsumer<U, Boolean> then) {
    replicaLoop.execute(
        () ->
            lane.replica()
                .awaitCurrent()
                .thenAccept(
                    current -> {
                      if (current) {
                        boolean whole = keeper.holdsWholeHistory();
                        consult(request, query, read, found -> then.accept(found, whole));
                      } else {
                        request.decline("the lane has no quorum");
                      }
                    }));
  }

  /** The same, but it declines unless the history is whole. */
  public <T, U> void whenWhole(
      RpcRequest request,
      Function<StoredBook, T> query,
      BiFunction<LaneStore, T, U> read,
      Consumer<U> then) {
    whenCurrent(
        request,
        query,
        read,
        (found, whole) -> {
          if (whole) {
            then.accept(found);
          } else {
            request.decline(PARTIAL);
          }
        });
  }

  <T, U> void consult(
      RpcRequest request,
      Function<StoredBook, T> query,
      BiFunction<LaneStore, T, U> read,
      Consumer<U> then) {
    lane.readBook(query, read, world.readers())
        .thenAcceptAsync(
            found -> found.ifPresentOrElse(then, () -> request.decline(UNREADABLE)), world.loop());
  }
}
