package org.tallyway.log.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutQueries;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.Resumed;
import org.tallyway.log.book.Change;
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
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.Caller;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.spend.OutcomeRule;

/**
 * Gives payouts that wait for a person, and were never sent, back to their lanes' backlogs. A
 * finished one leaves the list in the same way, but only by its id. One that is over a limit needs
 * another caller than its sender, and none goes while a stop covers it. It answers once that is
 * replicated. Any thread may ask, and a future fails only with a {@link Problem}.
 */
public final class Resuming {
  private static final RpcMethod SLOTS = RpcMethod.of("log.payouts.resume", Role.LOG);

  private record Seen(long slot, long atMs) {}

  /**
   * The listings that the caller means.
   *
   * @param events how many the feed had before they were read
   * @param unseen how many were left out since a bare id may mean an earlier listing
   */
  private record Meant(List<Tracked> payouts, long events, int unseen) {}

  /** It also counts those that were left out because the caller sent them, or are stopped. */
  private record Chosen(List<Tracked> payouts, Meant of, int own, int stopped) {}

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
                for (var each : all) {
                  JsonValue reply = each.getValue();
                  long unseen = reply.has("unseen") ? reply.number("unseen") : 0;
                  refuseIfAnyIsLeft(reply.number("stopped"), unseen, reply.number("own"));
                }
              }
              return resumed;
            });
  }

  /** Only if nothing was done, which a refusal must mean. */
  private static void refuseIfAnyIsLeft(long stopped, long unseen, long own) {
    if (stopped > 0) {
      throw new Problem(
          409, "conflict", "A stop covers this payout's worker or account. Lift it first.");
    } else if (unseen > 0) {
      throw new Problem(
          409,
          "conflict",
          "This payout has been listed more than once, so its id alone may mean an earlier listing. Look it up, and resume that line, or give its outcome_at_ms in 'seen_at_ms'.");
    } else if (own > 0) {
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

  private static Meant resumable(StoredBook book, List<Seen> asked) {
    long events = book.events();
    List<Long> slots = asked.stream().map(Seen::slot).toList();
    Map<Long, List<DatedChange>> histories = book.changesOf(slots);
    List<Optional<Tracked>> booked = book.get(slots);
    List<Tracked> meant = new ArrayList<>();
    int unseen = 0;
    for (int i = 0; i < asked.size(); i++) {
      long seenAtMs = asked.get(i).atMs;
      List<DatedChange> history = histories.getOrDefault(slots.get(i), List.of());
      Tracked had = booked.get(i).orElse(null);
      if (had == null
          || !isResumable(had.outcome(), had.remarks())
          || (!history.isEmpty() && history.getLast().utcMs() > seenAtMs)) {
        continue;
      }
      // Resuming a finished payout hides a debt for good, so there a bare id means only its first
      // listing.
      if (seenAtMs == Decoder.MAX_NUMBER
          && had.isFinished()
          && history.stream()
                  .map(DatedChange::change)
                  .filter(each -> isResumable(each.outcome(), each.remarks()))
                  .count()
              > 1) {
        unseen++;
      } else {
        meant.add(had);
      }
    }
    return new Meant(meant, events, unseen);
  }

  private static boolean isResumable(PaymentOutcome outcome, Remarks remarks) {
    return remarks
        .reason()
        .filter(why -> why.isResumable() || OutcomeRule.hasEnded(outcome))
        .isPresent();
  }

  private Chosen choose(LaneStore store, Meant meant, String caller) {
    var stored = new StoredReceipts(store, world.operator());
    List<Tracked> free = meant.payouts().stream().filter(each -> !isStopped(each, stored)).toList();
    List<Tracked> allowed =
        free.stream()
            .filter(
                each -> !each.isOverLimit() || !stored.origin(each.slot()).caller().equals(caller))
            .toList();
    return new Chosen(
        allowed, meant, free.size() - allowed.size(), meant.payouts().size() - free.size());
  }

  private boolean isStopped(Tracked payout, StoredReceipts stored) {
    return !payout.isFinished()
        && new Gate(lane, world.rules().clock()).covers(() -> stored.decision(payout.slot()));
  }

  /** Gives the slots that it has resumed, unless it cannot tell. */
  private CompletableFuture<Optional<List<Long>>> unparkAndEnter(Chosen chosen) {
    List<Long> slots = chosen.payouts().stream().map(Tracked::slot).toList();
    if (slots.isEmpty()) {
      return completedFuture(Optional.of(slots));
    }
    long events = chosen.of().events();
    return CompletableFuture.supplyAsync(() -> parking.unpark(slots), world.loop())
        .thenCompose(Function.identity())
        .thenCompose(free -> free ? enter(slots, events) : completedFuture(false))
        .thenCompose(
            entered ->
                entered
                    ? lane.readBook(
                        book -> Map.entry(book.firstChangesAfter(events, slots), book.get(slots)),
                        (_, after) -> after,
                        world.readers())
                    : completedFuture(Optional.empty()))
        .thenComposeAsync(
            after ->
                after.isEmpty()
                    ? completedFuture(Optional.empty())
                    : parkAgain(after.get().getValue())
                        .thenApply(
                            _ -> Optional.of(resumedAmong(chosen.payouts(), after.get().getKey()))),
            world.loop());
  }

  private CompletableFuture<Boolean> enter(List<Long> slots, long events) {
    return SameRelease.isFinished()
        ? notes.submit(new Command.Resume(world.rules().clock().millis(), events, slots))
        : notes.enter(slots.stream().map(slot -> new Note(slot, Note.Next.RESUME)).toList());
  }

  /** Those that a newer listing has kept waiting. */
  private CompletableFuture<?> parkAgain(List<Optional<Tracked>> after) {
    return parking.park(
        after.stream()
            .flatMap(Optional::stream)
            .filter(each -> each.isResumable() && each.stopped())
            .map(Tracked::slot)
            .toList());
  }

  /** Those whose next event ended the listing, and was no ending of the payout. */
  private static List<Long> resumedAmong(List<Tracked> payouts, Map<Long, Change> next) {
    return payouts.stream()
        .filter(
            had ->
                Optional.ofNullable(next.get(had.slot()))
                    .filter(
                        change ->
                            change.remarks().reason().isEmpty()
                                && (had.isFinished() || change.outcome() == had.outcome()))
                    .isPresent())
        .map(Tracked::slot)
        .toList();
  }

  private void serve(
      RpcRequest request, LaneAnswers answers, String caller, Function<StoredBook, Meant> search) {
    answers.whenWhole(
        request,
        search,
        (store, meant) -> choose(store, meant, caller),
        chosen ->
            unparkAndEnter(chosen)
                .thenAcceptAsync(
                    resumed ->
                        resumed.ifPresentOrElse(
                            slots ->
                                answers.replyOnceLasting(
                                    request,
                                    out -> {
                                      Json.writeList(
                                          out,
                                          "slots",
                                          slots,
                                          (list, slot) -> list.writeNumber(slot));
                                      out.writeNumberField("own", chosen.own());
                                      out.writeNumberField("stopped", chosen.stopped());
                                      out.writeNumberField("unseen", chosen.of().unseen());
                                    }),
                            () ->
                                request.decline(
                                    "the lane has another leader, or no gateway reaches the ledger")),
                    world.loop()));
  }
}
