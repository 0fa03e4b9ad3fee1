package org.tallyway.log.control;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutQueries;
import org.tallyway.client.payout.Resumed;
import org.tallyway.log.book.DatedChange;
import org.tallyway.log.book.Note;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.lanes.BoundedReads;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.link.Gate;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.Parking;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.query.LaneAnswers;
import org.tallyway.log.query.Questions;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.Caller;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * Gives payouts that wait for a person, and were never sent, back to their lanes' backlogs. A
 * finished one leaves the list in the same way, but only by its id. One that is over a limit needs
 * another caller than its sender, and none goes while a stop covers it. It answers once that is
 * replicated. Any thread may ask, and a future fails only with a {@link Problem}.
 */
public final class Resuming {
  private static final RpcMethod SLOTS = RpcMethod.of("log.payouts.resume", Role.LOG);

  private record Seen(long slot, long atMs) {}

  /** It also counts those that were left out because the caller sent them, or are stopped. */
  private record Chosen(List<Long> slots, int own, int stopped) {}

  private final PayoutWorld world;
  private final Lane lane;
  private final Parking parking;
  private final Notes notes;
  private final Questions questions;

  public Resuming(PayoutWorld world, Lane lane, Notes notes, Questions questions) {
    this.world = world;
    this.lane = lane;
    parking = new Parking(world.gateways(), world.loop(), lane.number());
    this.notes = notes;
    this.questions = questions;
  }

  /**
   * @param seenAtMs by id, the last event that the person knows of. A later listing is left alone.
   */
  public CompletableFuture<Resumed> ids(
      String caller, List<String> ids, Map<String, Long> seenAtMs) {
    return questions
        .find(ids)
        .thenCompose(
            found -> resume(caller, found, seenAtMs).thenApply(slots -> answer(ids, found, slots)));
  }

  private CompletableFuture<Set<SlotId>> resume(
      String caller, Map<String, Payout> found, Map<String, Long> seenAtMs) {
    Map<Integer, List<Seen>> byLane = new TreeMap<>();
    found.forEach(
        (id, payout) -> {
          if (payout.needsPerson()) {
            byLane
                .computeIfAbsent(payout.lane(), _ -> new ArrayList<>())
                .add(new Seen(payout.slot(), seenAtMs.getOrDefault(id, Decoder.MAX_NUMBER)));
          }
        });
    List<CompletableFuture<Map.Entry<Integer, JsonValue>>> replies = new ArrayList<>();
    byLane.forEach(
        (inLane, slots) ->
            replies.add(
                questions
                    .ask(
                        inLane,
                        SLOTS,
                        out ->
                            out.list(
                                    slots.stream()
                                        .sorted(Comparator.comparingLong(Seen::slot))
                                        .toList(),
                                    (to, each) -> to.number(each.slot).number(each.atMs))
                                .text(caller))
                    .thenApply(reply -> Map.entry(inLane, reply))));
    return Questions.all(replies)
        .thenApply(
            all -> {
              Set<SlotId> resumed = new HashSet<>();
              for (var each : all) {
                slotsIn(each.getValue())
                    .forEach(slot -> resumed.add(new SlotId(each.getKey(), slot)));
              }
              if (resumed.isEmpty()) {
                all.forEach(
                    each ->
                        refuseIfAnyIsLeft(
                            leavesStopped(each.getValue()), leavesOwn(each.getValue())));
              }
              return resumed;
            });
  }

  private static boolean leavesStopped(JsonValue reply) {
    return reply.number("stopped") > 0;
  }

  private static boolean leavesOwn(JsonValue reply) {
    return reply.number("own") > 0;
  }

  /** Only if nothing was done, which a refusal must mean. */
  private static void refuseIfAnyIsLeft(boolean stopped, boolean own) {
    if (stopped) {
      throw new Problem(
          409, "conflict", "A stop covers this payout's worker or account. Lift it first.");
    } else if (own) {
      throw new Problem(
          403,
          PayoutQueries.OWN_PAYOUT,
          "This caller sent what is over a limit, so another must resume it.");
    }
  }

  private static List<Long> slotsIn(JsonValue reply) {
    return reply.list("slots", JsonValue::number);
  }

  private static Resumed answer(List<String> ids, Map<String, Payout> found, Set<SlotId> resumed) {
    List<Resumed.Result> results = new ArrayList<>();
    for (String id : ids) {
      Payout payout = found.get(id);
      Resumed.Status status = Resumed.Status.NO_SUCH_ID;
      if (payout != null) {
        boolean taken = resumed.contains(new SlotId(payout.lane(), payout.slot()));
        status = taken ? Resumed.Status.RESUMED : Resumed.Status.UNCHANGED;
      }
      results.add(new Resumed.Result(id, status));
    }
    return new Resumed(resumed.size(), results);
  }

  /** The leader's side. */
  public void serveOn(Leaders leaders, LaneAnswers answers) {
    leaders.serve(
        SLOTS,
        BoundedReads.ofList(
            leaders.loop(),
            request -> {
              Map.Entry<List<Seen>, String> asked =
                  Decoder.parse(
                      request.body(),
                      in ->
                          Map.entry(
                              in.list(
                                  Integer.MAX_VALUE,
                                  from -> new Seen(from.number(), from.number())),
                              in.text(Caller.MAX_NAME_BYTES)));
              serve(request, answers, asked.getValue(), book -> resumable(book, asked.getKey()));
            }));
  }

  private static StoredBook.Found resumable(StoredBook book, List<Seen> asked) {
    Map<Long, DatedChange> last = book.lastChanges(asked.stream().map(Seen::slot).toList());
    List<Long> unchanged =
        asked.stream()
            .filter(
                each ->
                    Optional.ofNullable(last.get(each.slot)).map(DatedChange::utcMs).orElse(0L)
                        <= each.atMs)
            .map(Seen::slot)
            .toList();
    return new StoredBook.Found(
        book.get(unchanged).stream()
            .flatMap(Optional::stream)
            .filter(each -> each.isResumable() || (each.isFinished() && each.needsPerson()))
            .toList(),
        OptionalLong.empty());
  }

  private Chosen choose(LaneStore store, StoredBook.Found found, String caller) {
    var stored = new StoredReceipts(store, world.operator());
    List<Tracked> free = found.items().stream().filter(each -> !isStopped(each, stored)).toList();
    List<Long> slots =
        free.stream()
            .filter(
                each -> !each.isOverLimit() || !stored.origin(each.slot()).caller().equals(caller))
            .map(Tracked::slot)
            .toList();
    return new Chosen(slots, free.size() - slots.size(), found.items().size() - free.size());
  }

  private boolean isStopped(Tracked payout, StoredReceipts stored) {
    return !payout.isFinished()
        && new Gate(lane, world.rules().clock()).covers(() -> stored.decision(payout.slot()));
  }

  private CompletableFuture<Boolean> unparkAndEnter(List<Long> slots, List<Note> news) {
    return CompletableFuture.supplyAsync(() -> parking.unpark(slots), world.loop())
        .thenCompose(Function.identity())
        .thenCompose(free -> free ? notes.enter(news) : CompletableFuture.completedFuture(false));
  }

  private void serve(
      RpcRequest request,
      LaneAnswers answers,
      String caller,
      Function<StoredBook, StoredBook.Found> search) {
    answers.whenWhole(
        request,
        search,
        (store, found) -> choose(store, found, caller),
        found -> {
          List<Long> slots = found.slots();
          List<Note> news = slots.stream().map(slot -> new Note(slot, Note.Next.RESUME)).toList();
          Json.Fields reply =
              out -> {
                Json.writeList(out, "slots", slots, (list, slot) -> list.writeNumber(slot));
                out.writeNumberField("own", found.own());
                out.writeNumberField("stopped", found.stopped());
              };
          (news.isEmpty() ? CompletableFuture.completedFuture(true) : unparkAndEnter(slots, news))
              .thenAcceptAsync(
                  entered -> {
                    if (entered) {
                      answers.replyOnceLasting(request, reply);
                    } else {
                      request.decline(
                          "the lane has another leader, or no gateway reaches the ledger");
                    }
                  },
                  world.loop());
        });
  }
}
