package org.tallyway.log.refs;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.lanes.BoundedReads;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.link.CancelRequest;
import org.tallyway.log.link.Gate;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.query.LaneAnswers;
import org.tallyway.log.query.Questions;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * A decision that was logged over a limit got no whole receipt then, and the one that it names may
 * have changed since. So it is judged when it is first to get one, and its lane keeps that it did.
 * Any thread may ask.
 */
public record FirstReceipts(PayoutWorld world, Questions questions, Notes notes) {
  private static final RpcMethod GIVE = RpcMethod.of("log.receipts.give", Role.LOG);
  private static final String WITHHELD = "withheld";
  private static final String OVER_LIMIT = "over_limit";

  /** A repeat of an unsent decision that was logged for its receipt. */
  public record Repeat(Payout own, RefVerdict verdict) {}

  /**
   * By id, those that may not have their whole receipts, which is all in a lane that does not
   * answer. It cancels those that never may. It never fails.
   */
  public CompletableFuture<Set<String>> withheld(List<Repeat> repeats) {
    Map<Integer, List<Repeat>> byLane =
        repeats.stream()
            .collect(
                Collectors.groupingBy(
                    each -> each.own().lane(), TreeMap::new, Collectors.toList()));
    return Questions.all(
            byLane.entrySet().stream().map(own -> ask(own.getKey(), own.getValue())).toList())
        .thenApply(
            lanes ->
                lanes.stream()
                    .flatMap(List::stream)
                    .map(each -> each.own().id())
                    .collect(Collectors.toSet()));
  }

  /**
   * The ids of those that have yet to get their whole receipts. It fails as {@link Questions} does.
   */
  static CompletableFuture<List<String>> ungiven(Questions questions, List<Payout> payouts) {
    Map<Integer, List<Payout>> byLane =
        payouts.stream()
            .collect(Collectors.groupingBy(Payout::lane, TreeMap::new, Collectors.toList()));
    return Questions.all(
            byLane.values().stream().map(own -> ungivenInLane(questions, own)).toList())
        .thenApply(lanes -> lanes.stream().flatMap(List::stream).toList());
  }

  private static CompletableFuture<List<String>> ungivenInLane(
      Questions questions, List<Payout> own) {
    return questions
        .ask(
            own.getFirst().lane(),
            GIVE,
            out -> out.list(own, (to, each) -> to.number(each.slot()).bool(false)))
        .thenApply(reply -> Set.copyOf(reply.list(WITHHELD, JsonValue::number)))
        .thenApply(
            slots ->
                own.stream().filter(each -> slots.contains(each.slot())).map(Payout::id).toList());
  }

  private CompletableFuture<List<Repeat>> ask(int lane, List<Repeat> repeats) {
    Wire question =
        out ->
            out.list(
                repeats,
                (to, each) ->
                    to.number(each.own().slot()).bool(each.verdict() instanceof RefVerdict.Go));
    return questions
        .ask(lane, GIVE, question)
        .thenCompose(
            reply -> {
              Set<Long> slots = Set.copyOf(reply.list(WITHHELD, JsonValue::number));
              Set<Long> overLimit = Set.copyOf(reply.list(OVER_LIMIT, JsonValue::number));
              List<Repeat> withheld =
                  repeats.stream().filter(each -> slots.contains(each.own().slot())).toList();
              return cancel(
                      withheld.stream()
                          .filter(each -> each.verdict() instanceof RefVerdict.Never)
                          .map(Repeat::own)
                          .filter(own -> !overLimit.contains(own.slot()))
                          .toList())
                  .thenApply(_ -> withheld);
            })
        .exceptionally(_ -> repeats);
  }

  private CompletableFuture<?> cancel(List<Payout> payouts) {
    return new Cancelling(questions, world.gateways())
        .noteAndCancel(
            world.loop(), Cancelling.receiptsOf(payouts), CancelRequest.Effort.INSISTING);
  }

  /** The leader's side. */
  public void serveOn(Leaders leaders, LaneAnswers answers) {
    leaders.serve(GIVE, BoundedReads.ofList(leaders.loop(), request -> serve(request, answers)));
  }

  private void serve(RpcRequest request, LaneAnswers answers) {
    Map<Long, Boolean> mayGo = new TreeMap<>();
    Decoder.parse(
            request.body(),
            in -> in.list(in.remaining(), from -> Map.entry(from.number(), from.bool())))
        .forEach(each -> mayGo.merge(each.getKey(), each.getValue(), Boolean::logicalAnd));
    Gate gate = answers.gate();
    answers.whenCurrent(
        request,
        book ->
            book.get(List.copyOf(mayGo.keySet())).stream()
                .flatMap(Optional::stream)
                .filter(each -> !book.wasGiven(each.slot()))
                .toList(),
        (store, all) -> {
          var receipts = new StoredReceipts(store, world.operator());
          List<Tracked> ungiven =
              all.stream().filter(each -> receipts.wasOverLimit(each.slot())).toList();
          ungiven.stream()
              .filter(each -> gate.holds(each, () -> receipts.decision(each.slot())))
              .forEach(each -> mayGo.put(each.slot(), false));
          return ungiven;
        },
        (ungiven, _) -> {
          List<Long> overLimit = slots(ungiven, Tracked::withheld);
          Predicate<Tracked> goes =
              each -> !each.withheld() && mayGo.getOrDefault(each.slot(), false);
          List<Long> toGive = slots(ungiven, goes);
          (toGive.isEmpty()
                  ? CompletableFuture.completedFuture(true)
                  : notes.submit(new Command.Give(toGive)))
              .thenAcceptAsync(
                  given ->
                      answers.replyOnceLasting(
                          request,
                          out -> {
                            Json.writeList(
                                out,
                                WITHHELD,
                                slots(ungiven, each -> !given || !goes.test(each)),
                                (list, slot) -> list.writeNumber(slot));
                            Json.writeList(
                                out, OVER_LIMIT, overLimit, (list, slot) -> list.writeNumber(slot));
                          }),
                  world.loop());
        });
  }

  private static List<Long> slots(List<Tracked> all, Predicate<Tracked> wanted) {
    return all.stream().filter(wanted).map(Tracked::slot).toList();
  }
}
