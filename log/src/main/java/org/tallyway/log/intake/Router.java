package org.tallyway.log.intake;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Origin;
import org.tallyway.log.lanes.EarlierLanes;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.link.Purpose;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.rpc.RpcMethod;

/** Takes each decision to the leader of its lane, and rides out an election on the way. */
public final class Router {
  /** An election that follows a hand-over or a crash is over well within this. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final Duration PAUSE = Duration.ofMillis(5);

  /** A longer list pauses longer, or a full intake's tries would take all of the processors. */
  private static final int DECISIONS_FOR_PAUSE = 64;

  private final WorkingLanes working;
  private final Lane own;
  private final Decisions issuer;
  private final Leaders leaders;
  private final RpcMethod forwarding;

  private Router(
      WorkingLanes working, Lane own, Decisions issuer, Leaders leaders, RpcMethod forwarding) {
    this.forwarding = forwarding;
    this.working = working;
    this.own = own;
    this.issuer = issuer;
    this.leaders = leaders;
  }

  /**
   * Returns the way to the lanes for one purpose and priority, and starts serving what other nodes
   * forward here. That has an intake of its own, or two nodes' bulk work could each wait for the
   * other's room.
   */
  public static Decisions open(
      WorkingLanes working,
      Lane own,
      EarlierLanes earlier,
      Screening screening,
      Purpose purpose,
      Priority priority,
      Leaders leaders,
      Intake forwarded) {
    Decisions serving = screening.serving(purpose, priority);
    var once = new Copies(earlier.exist() ? new Threshold(earlier, serving) : serving);
    RpcMethod forwarding = purpose.forwarding(priority);
    Forwarding.serve(leaders, forwarding, forwarded.before(once, priority.urgency()));
    return new Router(working, own, once, leaders, forwarding)::route;
  }

  private void route(
      List<Decision> decisions,
      Origin origin,
      Executor front,
      Consumer<List<DecisionResult>> done) {
    long deadline = leaders.loop().nanoTime() + PATIENCE_NANOS;
    if (working.count() == 1) {
      send(0, decisions, deadline, origin, front, done);
      return;
    }
    var answers = new Answers(decisions.size(), done);
    byLane(
            decisions.size(),
            i -> OptionalInt.of(working.laneOf(Decision.hashOfId(decisions.get(i).id()))))
        .forEach(
            (lane, places) ->
                send(
                    lane,
                    places.stream().map(decisions::get).toList(),
                    deadline,
                    origin,
                    front,
                    results -> answers.setAll(places::get, results)));
  }

  /** Groups the places in a list, leaving out those that have no lane. */
  private static Map<Integer, List<Integer>> byLane(int places, IntFunction<OptionalInt> laneOf) {
    Map<Integer, List<Integer>> byLane = new TreeMap<>();
    for (int i = 0; i < places; i++) {
      int place = i;
      laneOf
          .apply(i)
          .ifPresent(lane -> byLane.computeIfAbsent(lane, _ -> new ArrayList<>()).add(place));
    }
    return byLane;
  }

  /** Asks a lane's leader, and then any lanes that it names. */
  private void ask(
      int lane,
      List<Decision> decisions,
      int hopsLeft,
      Origin origin,
      Executor front,
      Consumer<List<DecisionResult>> done) {
    Decisions leader =
        lane == own.number() && own.replica().leading()
            ? issuer
            : new Forwarding(leaders, lane, forwarding);
    leader.decide(
        decisions,
        origin,
        front,
        results -> {
          if (hopsLeft == 0
              || results.stream()
                  .allMatch(result -> NoReceiptResults.laneNamedBy(result).isEmpty())) {
            done.accept(results);
          } else {
            front.execute(() -> follow(decisions, results, hopsLeft - 1, origin, front, done));
          }
        });
  }

  private void follow(
      List<Decision> decisions,
      List<DecisionResult> results,
      int hopsLeft,
      Origin origin,
      Executor front,
      Consumer<List<DecisionResult>> done) {
    var answers = new Answers(decisions.size(), done);
    for (int i = 0; i < results.size(); i++) {
      if (NoReceiptResults.laneNamedBy(results.get(i)).isEmpty()) {
        answers.set(i, results.get(i));
      }
    }
    byLane(results.size(), i -> NoReceiptResults.laneNamedBy(results.get(i)))
        .forEach(
            (lane, places) -> {
              working.atLeast(lane + 1);
              ask(
                  lane,
                  places.stream().map(decisions::get).toList(),
                  hopsLeft,
                  origin,
                  front,
                  later -> answers.setAll(places::get, later));
            });
  }

  private void send(
      int lane,
      List<Decision> decisions,
      long deadline,
      Origin origin,
      Executor front,
      Consumer<List<DecisionResult>> done) {
    ask(
        lane,
        decisions,
        WorkingLanes.MAX_HOPS,
        origin,
        front,
        results -> {
          if (results.stream().noneMatch(NoReceiptResults::passesSoon)
              || leaders.loop().nanoTime() - deadline >= 0) {
            done.accept(results);
          } else {
            Runnable again =
                () ->
                    send(
                        lane,
                        decisions,
                        deadline,
                        origin,
                        front,
                        later -> done.accept(merge(results, later)));
            Duration pause =
                PAUSE.multipliedBy(Math.ceilDiv(decisions.size(), DECISIONS_FOR_PAUSE));
            leaders.loop().schedule(pause, () -> front.execute(again));
          }
        });
  }

  /** "Nothing was done" is true of two tries only if it is true of both. */
  private static List<DecisionResult> merge(
      List<DecisionResult> first, List<DecisionResult> later) {
    return IntStream.range(0, first.size())
        .mapToObj(
            i ->
                later.get(i).isFinal() || first.get(i) instanceof DecisionResult.Retry
                    ? later.get(i)
                    : first.get(i))
        .toList();
  }
}
