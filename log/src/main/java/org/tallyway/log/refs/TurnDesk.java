package org.tallyway.log.refs;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.StoredReservations;
import org.tallyway.log.lanes.BoundedReads;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.query.LaneAnswers;
import org.tallyway.log.query.Questions;
import org.tallyway.log.ref.TurnOrder;
import org.tallyway.log.ref.TurnOrder.Turn;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Lots;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.flow.Conveyor;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * A leader's side of {@link RefTurns}. It writes one lot of orders at a time, so they never contend
 * for a version.
 */
public record TurnDesk(PayoutWorld world, Lane lane, Notes notes, LaneAnswers answers) {
  static final RpcMethod READ = RpcMethod.of("log.turns", Role.LOG);
  static final RpcMethod CHANGE = RpcMethod.of("log.turns.change", Role.LOG);

  private static final String FIELD = "turns";
  private static final int ORDERS_IN_LOT = 1024;

  private record Asked(RpcRequest request, List<TurnOrder> orders) {
    Asked(RpcRequest request) {
      this(
          request, Decoder.parse(request.body(), in -> in.list(in.remaining(), TurnOrder::decode)));
    }
  }

  /** The answer to {@link #READ}: each order's list. */
  static List<List<Turn>> listsIn(JsonValue reply) {
    return Decoder.parse(reply.bytes(FIELD), in -> in.list(in.remaining(), Turn::decodeAll));
  }

  public void serveOn(Leaders leaders) {
    var lots =
        new Conveyor<Asked>(
            leaders.loop(),
            asked -> asked.orders().size(),
            ORDERS_IN_LOT,
            1,
            (lot, returned) ->
                change(lot.stream().flatMap(asked -> asked.orders().stream()).toList())
                    .whenCompleteAsync(
                        (_, failure) -> {
                          returned.run();
                          lot.forEach(asked -> confirm(asked.request(), failure == null));
                        },
                        leaders.loop()));
    leaders.serve(READ, BoundedReads.ofList(leaders.loop(), request -> tell(new Asked(request))));
    leaders.serve(
        CHANGE, BoundedReads.ofList(leaders.loop(), request -> lots.add(new Asked(request))));
  }

  private void tell(Asked asked) {
    answers.whenWhole(
        asked.request(),
        book -> asked.orders().stream().map(order -> book.reservations(order.key())).toList(),
        (_, stored) -> stored.stream().map(TurnDesk::turnsIn).toList(),
        lists -> {
          Wire all = out -> out.list(lists, (to, turns) -> to.list(turns));
          answers.reply(asked.request(), out -> out.writeBinaryField(FIELD, all.toBytes()));
        });
  }

  /** Only a leader that is current and whole has read the lists as they stand. */
  private void confirm(RpcRequest request, boolean written) {
    if (written) {
      answers.whenWhole(request, _ -> true, (_, _) -> true, _ -> answers.reply(request, _ -> {}));
    } else {
      request.decline("the lane has another leader");
    }
  }

  private CompletableFuture<?> change(List<TurnOrder> orders) {
    return read(orders.stream().map(TurnOrder::key).toList())
        .thenCompose(
            stored -> {
              Map<Long, StoredReservations> changed = new TreeMap<>();
              for (TurnOrder order : orders) {
                StoredReservations had = requireNonNull(stored.get(order.key()));
                List<Turn> before = turnsIn(changed.getOrDefault(order.key(), had));
                List<Turn> after = order.applyTo(before);
                if (!after.equals(before)) {
                  Wire content = out -> out.list(after);
                  changed.put(order.key(), had.next(Bytes.wrap(content.toBytes())));
                }
              }
              return changed.isEmpty() ? completedFuture(true) : write(changed);
            });
  }

  private CompletableFuture<Boolean> write(Map<Long, StoredReservations> changed) {
    return Questions.all(
            Lots.of(changed.values()).stream()
                .map(lot -> notes.submit(new Command.Reserve(lot)))
                .toList())
        .thenCompose(_ -> read(List.copyOf(changed.keySet())))
        .thenCompose(
            written ->
                written.equals(changed)
                    ? completedFuture(true)
                    : CompletableFuture.failedFuture(Questions.noLeader()));
  }

  private CompletableFuture<Map<Long, StoredReservations>> read(List<Long> keys) {
    return lane.readBook(
            (StoredBook book) ->
                keys.stream().distinct().collect(Collectors.toMap(key -> key, book::reservations)),
            (_, read) -> read,
            world.readers())
        .thenApply(read -> read.orElseThrow(Questions::noLeader));
  }

  private static List<Turn> turnsIn(StoredReservations stored) {
    return stored.exists() ? Decoder.parse(stored.content().array(), Turn::decodeAll) : List.of();
  }
}
