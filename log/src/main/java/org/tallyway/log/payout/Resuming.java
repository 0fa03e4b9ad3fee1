package org.tallyway.log.payout;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.Resumed;
import org.tallyway.log.book.Note;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.lanes.BoundedReads;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * Gives payouts that wait for a person, and were never sent, back to their lanes' reconcilers. A
 * finished one leaves the list in the same way, but only by its id. It answers once that is
 * replicated. Any thread may ask, and a future fails only with a {@link Problem}.
 */
final class Resuming {
  private static final RpcMethod SLOTS = RpcMethod.of("log.payouts.resume", Role.LOG);
  private static final RpcMethod BANK = RpcMethod.of("log.payouts.resume_bank", Role.LOG);
  private static final int IN_COMMAND = 4096;

  private record Choice(String name, boolean overLimit) {
    boolean takes(Tracked payout) {
      return payout.isResumable()
          && payout.bank().equals(name)
          && payout.isOverLimit() == overLimit;
    }
  }

  private final PayoutWorld world;
  private final Parking parking;
  private final Notes notes;
  private final Questions questions;
  private final WorkingLanes working;

  Resuming(PayoutWorld world, int lane, Notes notes, Questions questions, WorkingLanes working) {
    this.world = world;
    parking = new Parking(world.gateways(), world.loop(), lane);
    this.notes = notes;
    this.questions = questions;
    this.working = working;
  }

  CompletableFuture<Resumed> ids(List<String> ids) {
    return questions
        .find(ids)
        .thenCompose(found -> resume(found).thenApply(slots -> answer(ids, found, slots)));
  }

  /**
   * Those that are over a limit are resumed apart, so that the end of a bank's outage clears none.
   */
  CompletableFuture<Resumed> bank(String bank, boolean overLimit) {
    return bank(new Choice(bank, overLimit), 0, 0, 0);
  }

  private CompletableFuture<Resumed> bank(Choice bank, int inLane, long from, long count) {
    if (inLane >= working.count()) {
      return CompletableFuture.completedFuture(new Resumed(count, List.of()));
    }
    return questions
        .ask(inLane, BANK, out -> out.text(bank.name).bool(bank.overLimit).number(from))
        .thenCompose(
            reply -> {
              long sum = count + slotsIn(reply).size();
              return reply.has("next")
                  ? bank(bank, inLane, reply.number("next"), sum)
                  : bank(bank, inLane + 1, 0, sum);
            });
  }

  private CompletableFuture<Set<SlotId>> resume(Map<String, Payout> found) {
    Map<Integer, List<Long>> byLane = new TreeMap<>();
    for (Payout payout : found.values()) {
      if (payout.needsPerson()) {
        byLane.computeIfAbsent(payout.lane(), _ -> new ArrayList<>()).add(payout.slot());
      }
    }
    List<CompletableFuture<List<SlotId>>> replies = new ArrayList<>();
    byLane.forEach(
        (inLane, slots) ->
            replies.add(
                questions
                    .ask(
                        inLane,
                        SLOTS,
                        out -> out.list(slots.stream().sorted().toList(), Encoder::number))
                    .thenApply(
                        reply ->
                            slotsIn(reply).stream()
                                .map(slot -> new SlotId(inLane, slot))
                                .toList())));
    return Questions.all(replies)
        .thenApply(lists -> lists.stream().flatMap(List::stream).collect(Collectors.toSet()));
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
  void serveOn(Leaders leaders, LaneAnswers answers) {
    leaders.serve(
        SLOTS,
        BoundedReads.ofList(
            leaders.loop(),
            request -> {
              List<Long> slots =
                  Decoder.parse(request.body(), in -> in.list(Integer.MAX_VALUE, Decoder::number));
              serve(request, answers, book -> resumable(book.get(slots)));
            }));
    leaders.serve(
        BANK,
        new BoundedReads(
            leaders.loop(),
            _ -> IN_COMMAND,
            request -> {
              Map.Entry<Choice, Long> from =
                  Decoder.parse(
                      request.body(),
                      in ->
                          Map.entry(
                              new Choice(in.text(Genesis.MAX_NAME_BYTES), in.bool()), in.number()));
              serve(
                  request,
                  answers,
                  book -> book.needingPerson(from.getValue(), from.getKey()::takes, IN_COMMAND));
            }));
  }

  private static StoredBook.Found resumable(List<Optional<Tracked>> known) {
    return new StoredBook.Found(
        known.stream()
            .flatMap(Optional::stream)
            .filter(each -> each.isResumable() || (each.isFinished() && each.needsPerson()))
            .toList(),
        OptionalLong.empty());
  }

  private CompletableFuture<Boolean> unparkAndEnter(List<Long> slots, List<Note> news) {
    return CompletableFuture.supplyAsync(() -> parking.unpark(slots), world.loop())
        .thenCompose(Function.identity())
        .thenCompose(free -> free ? notes.enter(news) : CompletableFuture.completedFuture(false));
  }

  private void serve(
      RpcRequest request, LaneAnswers answers, Function<StoredBook, StoredBook.Found> search) {
    answers.whenCurrent(
        request,
        search,
        (_, found) -> found,
        (found, _) -> {
          List<Long> slots = found.items().stream().map(Tracked::slot).toList();
          List<Note> news = slots.stream().map(slot -> new Note(slot, Note.Next.RESUME)).toList();
          Json.Fields reply =
              out -> {
                Json.writeList(out, "slots", slots, (list, slot) -> list.writeNumber(slot));
                if (found.next().isPresent()) {
                  out.writeNumberField("next", found.next().getAsLong());
                }
              };
          (news.isEmpty() ? CompletableFuture.completedFuture(true) : unparkAndEnter(slots, news))
              .thenAcceptAsync(
                  entered -> {
                    if (entered) {
                      answers.reply(request, reply);
                    } else {
                      request.decline(
                          "the lane has another leader, or no gateway reaches the ledger");
                    }
                  },
                  world.loop());
        });
  }
}
