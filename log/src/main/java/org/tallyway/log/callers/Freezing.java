package org.tallyway.log.callers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tallyway.client.control.Freeze;
import org.tallyway.client.control.LogControls;
import org.tallyway.ledgerapi.FreezeOrder;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.Operator;
import org.tallyway.log.state.Terms;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.http.Caller;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.http.Scope;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.Settings;

/**
 * Makes and lifts freezes. The ledger enforces them. The lanes keep a copy, by which they spare
 * frozen payouts, and which their leaders offer the shards (journal/freezes.md).
 */
final class Freezing {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final int ID_DIGITS = 16;

  /** For each caller, so that one which runs away does not take another's room. */
  private static final int MAX_STANDING = 100;

  /** The caller of an older order may have given up, sent it elsewhere, and lifted that freeze. */
  private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * @param since when it was read
   */
  private record Order(Caller caller, String bank, String reason, long seen, long since) {}

  private record Read(Settings heard, Settings inLane, Freezes freezes) {}

  private final Lane lane;
  private final PayoutWorld world;
  private final Supplier<Optional<Status>> board;
  private final SettingsExchange settings;
  private final Acts acts;
  private final LateOrders late;

  /** What no process before this one has put into an id. */
  private final String salt;

  /** The ids of the orders to lift that are under way at this node. */
  private final Queue<String> lifting = new ConcurrentLinkedQueue<>();

  private volatile Read read = new Read(Settings.NONE, Settings.NONE, Freezes.NONE);

  /** What the last order that was too old had learnt, so that its repeat takes a new id at once. */
  private volatile Freezes learntLate = Freezes.NONE;

  Freezing(Controls.Parts parts, SettingsExchange settings, Acts acts, LateOrders late) {
    this.late = late;
    lane = parts.lane();
    world = parts.payouts();
    board = parts.board();
    this.settings = settings;
    this.acts = acts;
    salt = world.rules().clock().millis() + "/" + world.loop().nanoTime();
    world.loop().execute(this::review);
  }

  /** Any thread may ask. */
  @SuppressWarnings("ReferenceEquality") // Asked for each payout, and news makes a new one.
  Freezes known() {
    Settings heard = settings.known();
    Settings inLane = lane.newestTerms().map(Terms::settings).orElse(Settings.NONE);
    Read last = read;
    if (last.heard() != heard || last.inLane() != inLane) {
      last = new Read(heard, inLane, new Freezes(heard.with(inLane).under(Freezes.PREFIX)));
      read = last;
    }
    return last.freezes();
  }

  List<String> concerns() {
    return known().standing().stream()
        .map(
            freeze ->
                "Payments to %s were frozen by %s. `tallyway unfreeze %s` lets them go."
                    .formatted(
                        freeze.bank().isEmpty() ? "every bank" : freeze.bank(),
                        freeze.caller(),
                        freeze.id()))
        .toList();
  }

  void addTo(Routes routes) {
    routes.post(Freeze.PATH, Routes.Access.FREEZE, this::freeze);
    routes.get(Freeze.PATH, Routes.Access.CALLER, this::list);
    routes.taking(Act.REASON).delete(Freeze.PATH + "/{id}", Routes.Access.APPROVE, this::lift);
  }

  /** Finishes what an order left half done, whichever side has it. */
  private void review() {
    CompletableFuture<?> round =
        lane.replica().leading() ? relay(Freezes.NONE, "", _ -> true) : completedFuture(null);
    var _ =
        round.whenCompleteAsync(
            (_, _) -> world.loop().schedule(PERIOD, this::review), world.loop());
  }

  private void freeze(Exchange call) {
    JsonValue asked = call.json().only(Set.of("bank", Act.REASON, LogControls.SEEN));
    long seen = LateOrders.seenIn(asked);
    String reason = Act.reason(asked.get(Act.REASON));
    String bank = asked.has("bank") ? asked.text("bank") : "";
    if (reason.isBlank()) {
      throw Problem.badRequest("Give a 'reason', for whoever must decide to lift the freeze.");
    } else if (asked.has("bank") && world.operator().bankKey(bank).isEmpty()) {
      // A mistyped name would stop nothing, and pass for success.
      throw Problem.badRequest(
          "This log node has the key of no bank with that name, so nothing is frozen.");
    }
    world.gateways().require();
    var order = new Order(call.caller(), bank, reason, seen, world.loop().nanoTime());
    Freezes before = known().with(learntLate);
    Controls.answer(call, isSiteBehind().thenCompose(behind -> freeze(order, before, behind)));
  }

  /**
   * Whether the lane and every shard may be on old disks. No shard grants anything then, so only
   * the leader takes an order, and gives its repeats one id.
   */
  private CompletableFuture<Boolean> isSiteBehind() {
    if (lane.isWhole()) {
      return completedFuture(false);
    }
    return relay(Freezes.NONE, "", _ -> true)
        .thenApply(
            answer -> {
              boolean behind = answer.everywhere() && answer.partial();
              if (behind && !lane.replica().leading()) {
                throw Problem.unavailable(
                    "The log and the ledger may be on old disks. Send the order to a lane's leader.");
              }
              return behind;
            });
  }

  private CompletableFuture<Json.Fields> freeze(Order order, Freezes before, boolean behind) {
    Caller caller = order.caller();
    String bank = order.bank();
    String reason = order.reason();
    String id = idOf(order, before, behind);
    if (before.find(id).isEmpty()) {
      LateOrders.requireSeen(
          order.seen(),
          idsOf(order, behind)
              .takeWhile(each -> !each.equals(id))
              .flatMap(each -> before.find(each).stream())
              .mapToLong(Freeze::liftedAtMs));
    }
    boolean whole = lane.isWhole();
    if (before.find(id).isEmpty()
        && before.standing().stream()
            .anyMatch(its -> its.covers(bank) && !lifting.contains(its.id()))) {
      requireRoom(caller, before);
    }
    Freeze freeze =
        before
            .find(id)
            .orElse(new Freeze(id, bank, reason, caller.name(), world.rules().clock().millis(), 0));
    CompletableFuture<?> recorded =
        before.find(id).isPresent()
            ? completedFuture(null)
            : acts.recordUrgent(
                caller, "freeze", reason, out -> freeze.writeSubject(out, "freeze"));
    return recorded
        .thenCompose(
            _ -> {
              // The money must stop even while a lane has no leader.
              Freezes news = before.newsOf(freeze);
              var _ = settings.spread(news.settings());
              return relay(news, id, FreezeOrder.Answer::everywhere);
            })
        .thenCompose(
            answer -> {
              Freezes after = before.with(known()).with(answer.freezes());
              if (isLifted(id, after) && world.loop().nanoTime() - order.since() < FRESH_NANOS) {
                return freeze(order, after, behind);
              } else if (isLifted(id, after)) {
                learntLate = after;
                return late.refuseOnceCaughtUp(
                    new Problem(
                        503,
                        LogControls.UNKNOWN,
                        "A like freeze has been lifted, so money may still leave. Send the same order again."));
              } else if (!answer.everywhere() || (answer.partial() && !whole && !behind)) {
                throw new Problem(
                    503,
                    LogControls.UNKNOWN,
                    "A ledger shard, the board or the watches have not confirmed freeze "
                        + id
                        + ", so money may still leave. Send the same order again.");
              }
              List<String> references =
                  answer.granted().first().stream()
                      .map(slot -> slot.reference(world.operator().genesis()))
                      .toList();
              return acts.<Json.Fields>whenSettled(
                  new Freeze.InForce(id, answer.granted().count(), references)::writeFields);
            });
  }

  /** Only for a freeze that would stop nothing more. */
  private static void requireRoom(Caller caller, Freezes before) {
    if (before.standing().stream().filter(its -> its.caller().equals(caller.name())).count()
            >= MAX_STANDING
        || before.settings().isFull(Freezes.PREFIX)) {
      throw new Problem(
          409,
          "conflict",
          "These payments are frozen already, and too many freezes stand to add another.");
    }
  }

  /**
   * Every node gives a repeat of an order the same id, until that freeze has been lifted. What a
   * site has yet to catch up on may lift any such id, so one that is behind makes its own.
   */
  private String idOf(Order order, Freezes before, boolean behind) {
    Stream<String> standing =
        before.standing().stream()
            .filter(_ -> !behind)
            .filter(
                its ->
                    its.caller().equals(order.caller().name())
                        && its.bank().equals(order.bank())
                        && its.reason().equals(order.reason()))
            .map(Freeze::id);
    return Stream.concat(standing, idsOf(order, behind))
        .filter(id -> !isLifted(id, before))
        .findFirst()
        .orElseThrow();
  }

  /** Those that like orders take in turn. */
  private Stream<String> idsOf(Order order, boolean behind) {
    String caller = order.caller().name();
    return LongStream.iterate(0, turn -> turn + 1)
        .mapToObj(
            turn ->
                new Encoder()
                    .text(behind ? caller + " " + salt : caller)
                    .text(order.bank())
                    .text(order.reason())
                    .number(turn)
                    .toArray())
        .map(bytes -> Domain.FREEZES.hash(bytes).hex().substring(0, ID_DIGITS));
  }

  /** An earlier order to lift, which still waits for its record, must not end a later freeze. */
  private boolean isLifted(String id, Freezes freezes) {
    return lifting.contains(id) || freezes.isLifted(id);
  }

  private void list(Exchange call) {
    if (!call.caller().has(Scope.FREEZE) && !call.caller().has(Scope.APPROVE)) {
      call.caller().require(Scope.READ);
    }
    Controls.answer(
        call,
        relay(Freezes.NONE, "", _ -> true)
            .thenApply(
                answer ->
                    out -> {
                      Freezes all = known().with(answer.freezes());
                      Json.writeList(out, "freezes", all.standing(), Freeze::write);
                      long lastLifted =
                          all.settings().values(Freeze::decode).stream()
                              .mapToLong(Freeze::liftedAtMs)
                              .reduce(0, Math::max);
                      out.writeStringField(LogControls.SEEN, Long.toString(lastLifted));
                      out.writeBooleanField("complete", knowsAll(answer));
                    }));
  }

  private static boolean knowsAll(FreezeOrder.Answer answer) {
    return answer.everywhere() && !answer.partial();
  }

  private void lift(Exchange call) {
    String id = String.valueOf(call.parameter("id"));
    String reason = Act.reasonOf(call);
    lifting.add(id);
    Controls.answer(
        call,
        relay(Freezes.NONE, "", _ -> true)
            .thenCompose(
                answer -> {
                  Freezes all = known().with(answer.freezes());
                  Freeze freeze =
                      all.find(id)
                          .orElseThrow(
                              () ->
                                  knowsAll(answer)
                                      ? Problem.notFound("No freeze has that id.")
                                      : Problem.unavailable(
                                          "This node knows no such freeze, and may be behind or cannot ask every ledger shard."));
                  return freeze.stands()
                      ? acts.record(
                              call.caller(),
                              "unfreeze",
                              reason,
                              out -> freeze.writeSubject(out, "freeze"))
                          .thenCompose(
                              _ -> lift(all, freeze.liftedAt(world.rules().clock().millis())))
                      : lift(all, freeze);
                })
            .whenComplete((_, _) -> lifting.remove(id)));
  }

  private CompletableFuture<Json.Fields> lift(Freezes all, Freeze lifted) {
    Freezes news = all.newsOf(lifted);
    return settings
        .spread(news.settings())
        .thenCombine(
            relay(news, "", FreezeOrder.Answer::everywhere),
            (inLanes, answer) -> {
              if (!inLanes || !answer.everywhere()) {
                throw new Problem(
                    503,
                    LogControls.UNKNOWN,
                    "A lane or shard has not confirmed that the freeze is lifted. Money may flow already. Send the same order again.");
              }
              return out -> out.writeStringField("id", lifted.id());
            });
  }

  /** Gives the ledger this node's freezes, and the lanes whatever else the ledger has. */
  private CompletableFuture<FreezeOrder.Answer> relay(
      Freezes news, String countFor, Predicate<FreezeOrder.Answer> enough) {
    Operator operator = world.operator();
    Freezes all = known().with(news);
    return operator
        .signingKey(
            board
                .get()
                .map(status -> status.keys().newest())
                .orElse(operator.genesis().operator().signingKey()))
        .map(key -> FreezeOrder.sign(all, countFor, operator.genesis(), key))
        .map(
            order ->
                world
                    .gateways()
                    .exchange(
                        world.loop(),
                        FreezeOrder.PATH,
                        Optional.of(order),
                        FreezeOrder.Answer::decode,
                        enough))
        .orElse(completedFuture(Optional.empty()))
        .thenApply(
            heard -> {
              FreezeOrder.Answer answer = heard.orElse(FreezeOrder.Answer.NONE);
              Settings theirs = answer.freezes().settings().under(Freezes.PREFIX);
              if (!all.settings().covers(theirs)) {
                var _ = settings.spread(theirs);
              }
              return answer;
            });
  }
}
