package org.tallyway.log.callers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.control.AuditPage;
import org.tallyway.ledgerapi.LedgerActs;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.log.book.Book;
import org.tallyway.log.lanes.Lasting;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.replication.Outcome;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.Caller;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.ActList;

/**
 * Records callers' orders before they are carried out, and serves the feed of them. Each is in one
 * lane's book, or in one shard if it was given to the payment side. Any thread may call.
 */
public final class Acts {
  private static final RpcMethod RECORD = RpcMethod.of("log.acts.record", Role.LOG);
  private static final RpcMethod LIST = RpcMethod.of("log.acts.list", Role.LOG);
  private static final Wire RECORDED = out -> out.bool(true);
  private static final int IDS_IN_ACT = 500;

  /** No decision has a longer one, and a command must not outgrow its limit. */
  private static final int LONGEST_ID = 256;

  /** How long an order that stops something waits for its record. */
  private static final Duration URGENT_WAIT = Duration.ofMillis(150);

  /** Outlasts a watch's next look and a tenure. */
  private static final Duration SETTLING_WAIT = Duration.ofSeconds(2);

  /** `pause` repeats its order until all is sealed, and that is one act. */
  private static final long REPEAT_MS = 1000;

  /** Orders that go on while their record is made to last, so that they work without the board. */
  private static final Set<String> NEED_NO_BOARD =
      Set.of("cancel", "cancel_batch", "pause", "resume", "begin_shutdown");

  /** Gives the next page of each lane, or of each shard, that answers. */
  private interface Source {
    CompletableFuture<List<Optional<List<ActList.Placed>>>> after(List<Long> places);
  }

  private final Lane lane;
  private final Loop replicaLoop;
  private final Leaders leaders;
  private final PayoutWorld world;
  private final IntSupplier lanes;
  private final ActCipher cipher;
  private final ShardActs shards;
  private final LateOrders late;
  private volatile int lastTaker;
  private volatile CompletableFuture<Boolean> settling = completedFuture(true);

  /** On the replica's loop. */
  private @Nullable Act lastRecorded;

  Acts(Controls.Parts parts, IntSupplier lanes, LateOrders late) {
    this.late = late;
    lane = parts.lane();
    replicaLoop = parts.replicaLoop();
    leaders = parts.leaders();
    world = parts.payouts();
    this.lanes = lanes;
    cipher = new ActCipher(world.operator(), lane);
    shards = new ShardActs(parts, cipher);
    leaders.serve(
        RECORD,
        request -> {
          Act act = Decoder.parse(request.body(), Act::decode);
          replicaLoop.execute(() -> take(act, request));
        });
    leaders.serve(LIST, request -> list(parts, request));
  }

  /**
   * Call it after the checks and before the deed. It fails with the 503 unless a lane has the
   * record, no restore could lose that unnoticed, and this node has not stood still meanwhile.
   */
  public CompletableFuture<Void> record(
      Caller caller, String action, String reason, Json.Fields subject) {
    Runnable requireFresh = late.begin();
    return offer(act(caller, action, reason, subject), lastTaker, lanes.getAsInt())
        .thenComposeAsync(
            taker -> {
              var lasting =
                  Lasting.in(
                      leaders,
                      taker.orElseThrow(
                          () ->
                              Problem.unavailable(
                                  "No lane has a leader that is known to have its whole history, so the order was not carried out.")));
              if (NEED_NO_BOARD.contains(action)) {
                settle(lasting);
                return completedFuture(true);
              }
              return lasting;
            },
            leaders.loop())
        .thenAccept(
            lasts -> {
              if (!lasts) {
                throw Problem.unavailable(
                    "The log is at rest and cannot reach the board or any watch, so the order was not carried out.");
              }
            })
        .thenRun(requireFresh);
  }

  /** The same for an order about any number of decisions. */
  public CompletableFuture<?> record(
      Caller caller, String action, String reason, List<String> ids) {
    return Controls.all(
        ids.stream()
            .filter(id -> id.length() <= LONGEST_ID)
            .gather(Gatherers.windowFixed(IDS_IN_ACT))
            .map(
                some ->
                    record(
                        caller,
                        action,
                        reason,
                        out -> Json.writeList(out, "ids", some, JsonGenerator::writeString))));
  }

  /** For an order that must not wait for an election. It goes on trying after it has completed. */
  CompletableFuture<Void> recordUrgent(
      Caller caller, String action, String reason, Json.Fields subject) {
    var mayGo = new CompletableFuture<Void>();
    leaders.loop().execute(() -> leaders.loop().schedule(URGENT_WAIT, () -> mayGo.complete(null)));
    keepOffering(act(caller, action, reason, subject), mayGo);
    return mayGo;
  }

  /**
   * Holds the answer to an order that went ahead of its record's tenure. The ledger keeps its
   * effect, so it is given after a moment even if no tenure can be had.
   */
  public <T> CompletableFuture<T> whenSettled(T answer) {
    return settling.thenApply(_ -> answer);
  }

  /** On the loop of {@link Leaders}. */
  private void settle(CompletableFuture<Boolean> lasting) {
    Loop.Timer giveUp = leaders.loop().schedule(SETTLING_WAIT, () -> lasting.complete(false));
    settling = lasting.whenComplete((_, _) -> giveUp.cancel());
  }

  void addTo(Routes routes) {
    routes.taking("after").get(AuditPage.PATH, Routes.Access.READ, this::feed);
  }

  private Act act(Caller caller, String action, String reason, Json.Fields subject) {
    return cipher.encrypt(
        Act.of(world.rules().clock().millis(), caller.name(), action, reason, subject));
  }

  private void keepOffering(Act act, CompletableFuture<Void> done) {
    offer(act, lastTaker, lanes.getAsInt())
        .thenAcceptAsync(
            taker -> {
              if (taker.isPresent()) {
                settle(Lasting.in(leaders, taker.getAsInt()));
                done.complete(null);
              } else {
                leaders.loop().schedule(URGENT_WAIT, () -> keepOffering(act, done));
              }
            },
            leaders.loop());
  }

  private CompletableFuture<OptionalInt> offer(Act act, int to, int triesLeft) {
    return Controls.ask(leaders, to, RECORD, act.toBytes(), Decoder::bool)
        .thenCompose(
            taken -> {
              if (taken.isPresent()) {
                lastTaker = to;
              }
              return taken.isPresent() || triesLeft == 1
                  ? completedFuture(taken.isPresent() ? OptionalInt.of(to) : OptionalInt.empty())
                  : offer(act, (to + 1) % lanes.getAsInt(), triesLeft - 1);
            });
  }

  private void take(Act act, RpcRequest request) {
    Act last = lastRecorded;
    boolean repeat =
        last != null
            && Math.abs(act.atMs() - last.atMs()) < REPEAT_MS
            && act.equals(new Act(act.atMs(), last.caller(), last.action(), last.details()));
    CompletableFuture<Boolean> recording =
        repeat
            ? completedFuture(true)
            : lane.submit(new Command.RecordAct(act).toBytes())
                .thenApply(Outcome.Applied.class::isInstance);
    recording.thenAccept(
        recorded -> {
          lastRecorded = recorded ? act : null;
          request.reply(recorded ? RECORDED.toBytes() : new byte[0]);
        });
  }

  /** Reads the book, unless another leader may have added to it. */
  static CompletableFuture<Optional<byte[]>> readCurrent(
      Controls.Parts parts, Function<Book, byte[]> query) {
    return CompletableFuture.supplyAsync(parts.lane().replica()::awaitCurrent, parts.replicaLoop())
        .thenCompose(current -> current)
        .thenCompose(
            current ->
                parts
                    .lane()
                    .consult(query, (_, page) -> page, parts.payouts().readers())
                    .thenApply(page -> page.filter(_ -> current)));
  }

  private void list(Controls.Parts parts, RpcRequest request) {
    long place = Decoder.parse(request.body(), Decoder::number);
    readCurrent(parts, book -> LedgerActs.PAGE.encode(book.actsAfter(place)))
        .thenCompose(page -> lane.whenLasting().thenApply(lasts -> page.filter(_ -> lasts)))
        .thenAccept(page -> request.reply(page.orElse(new byte[0])));
  }

  /** A cursor has a place for each lane, a dash, and one for each shard. */
  private void feed(Exchange call) {

    String[] halves = Objects.requireNonNullElse(call.parameter("after"), "").split("-", 2);
    List<Long> inLanes = LedgerActs.places(halves[0]);
    List<Long> inShards = LedgerActs.places(halves.length > 1 ? halves[1] : "");
    var ofLanes = pagesAfter(inLanes, this::ofLanes);
    var ofShards = pagesAfter(inShards, shards::after);

    Controls.answer(
        call,
        ofLanes.thenCombine(
            ofShards,
            (byLane, byShard) ->
                out -> {
                  var pages = Stream.concat(byLane.stream(), byShard.stream()).toList();
                  List<Act> events =
                      Stream.concat(
                              actsIn(byLane).map(each -> each.with(cipher::decrypt)),
                              actsIn(byShard))
                          .sorted(Comparator.comparingLong(ActList.Placed::place))
                          .map(ActList.Placed::act)
                          .toList();
                  Json.writeList(out, "events", events, (to, act) -> to.writeRawValue(act.json()));
                  out.writeStringField(
                      "next", next(inLanes, byLane) + "-" + next(inShards, byShard));
                  out.writeBooleanField(
                      "complete",
                      pages.stream().allMatch(Optional::isPresent)
                          && events.stream().noneMatch(ActCipher::isUnreadable)
                          && events.stream()
                              .map(act -> Json.parse(act.json().getBytes(UTF_8)))
                              .noneMatch(AuditPage::followsALoss));
                }));
  }

  /**
   * A place is a time, so one in the future would hide the acts to come. It is refused unless its
   * group has an act that late, as after a fast clock.
   */
  private CompletableFuture<List<Optional<List<ActList.Placed>>>> pagesAfter(
      List<Long> places, Source source) {
    long nowMs = world.rules().clock().millis();
    List<Integer> ahead =
        IntStream.range(0, places.size())
            .filter(group -> places.get(group) > nowMs)
            .boxed()
            .toList();
    if (ahead.isEmpty()) {
      return source.after(places);
    }
    return source
        .after(places.stream().map(place -> Math.max(0, place - 1)).toList())
        .thenCompose(
            pages -> {
              if (ahead.stream()
                  .anyMatch(
                      group ->
                          group < pages.size()
                              && pages.get(group).filter(List::isEmpty).isPresent())) {
                throw Problem.badRequest(
                    "'after' is beyond the end. Give the 'next' of an earlier answer.");
              }
              return source.after(places);
            });
  }

  private CompletableFuture<List<Optional<List<ActList.Placed>>>> ofLanes(List<Long> inLanes) {
    return Controls.all(
        IntStream.range(0, lanes.getAsInt())
            .mapToObj(
                each ->
                    Controls.ask(
                        leaders,
                        each,
                        LIST,
                        LedgerWire.NUMBER.encode(LedgerActs.placeOf(each, inLanes)),
                        ActList.Placed::decodeAll)));
  }

  private static Stream<ActList.Placed> actsIn(List<Optional<List<ActList.Placed>>> pages) {
    return pages.stream().flatMap(Optional::stream).flatMap(List::stream);
  }

  private static String next(List<Long> before, List<Optional<List<ActList.Placed>>> pages) {
    return LedgerActs.cursor(
        IntStream.range(0, Math.max(before.size(), pages.size()))
            .mapToObj(
                group -> {
                  List<ActList.Placed> page =
                      group < pages.size() ? pages.get(group).orElse(List.of()) : List.of();
                  return page.isEmpty()
                      ? LedgerActs.placeOf(group, before)
                      : page.getLast().place();
                })
            .toList());
  }
}
