package org.tallyway.log.refs;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.log.book.OlderSlots;
import org.tallyway.log.book.StoredReservations;
import org.tallyway.log.lanes.Barring;
import org.tallyway.log.lanes.BoundedReads;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.query.LaneAnswers;
import org.tallyway.log.query.Questions;
import org.tallyway.log.ref.Link;
import org.tallyway.log.ref.ReservationOrder;
import org.tallyway.log.ref.Reservations;
import org.tallyway.log.state.Command;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Lots;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.flow.Conveyor;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * A leader's side of the reservations on its lane's decisions. It works on one lot of orders at a
 * time, so they never contend for a version. Used on the leaders' loop.
 */
public final class ReservationDesk {
  static final RpcMethod RESERVE = RpcMethod.of("log.reservations", Role.LOG);

  /** The answer gives each order's whole list, of up to 200 kB there, and must fit one message. */
  static final int ORDERS_IN_CALL = 128;

  private static final int ORDERS_IN_LOT = 1024;

  private record Asked(RpcRequest request, List<ReservationOrder> orders) {}

  /** What the book has, by key, and what it is encrypted under, by slot. */
  private record Read(
      long olderBelow, Map<Long, StoredReservations> stored, Map<Long, Hash> slotsKeys) {}

  private final PayoutWorld world;
  private final Barring barring;
  private final Notes notes;
  private final LaneAnswers answers;
  private final Loop loop;

  public ReservationDesk(
      PayoutWorld world, Barring barring, Notes notes, LaneAnswers answers, Loop loop) {
    this.world = world;
    this.barring = barring;
    this.notes = notes;
    this.answers = answers;
    this.loop = loop;
  }

  public void serveOn(Leaders leaders) {
    var lots =
        new Conveyor<Asked>(loop, asked -> asked.orders().size(), ORDERS_IN_LOT, 1, this::answer);
    leaders.serve(
        RESERVE,
        BoundedReads.ofList(
            loop,
            request ->
                lots.add(
                    new Asked(
                        request,
                        Decoder.parse(
                            request.body(),
                            in -> in.list(in.remaining(), ReservationOrder::decode))))));
  }

  private void answer(List<Asked> lot, Runnable returned) {
    List<ReservationOrder> orders = lot.stream().flatMap(asked -> asked.orders().stream()).toList();
    var _ =
        onReplica(
                () ->
                    barring
                        .lane()
                        .replica()
                        .awaitCurrent()
                        .thenApply(current -> current && barring.keeper().holdsWholeHistory()))
            .thenCompose(
                _ ->
                    read(
                        orders.stream().map(ReservationOrder::key).toList(),
                        orders.stream().map(ReservationOrder::slot).distinct().toList()))
            .thenCompose(read -> carryOut(orders, read))
            // That goes for a repeat too, since its first answer may not have got this far.
            .thenCompose(
                after -> onReplica(barring.keeper()::whenBarsOutlastBackups).thenApply(_ -> after))
            .whenCompleteAsync(
                (after, failure) -> {
                  returned.run();
                  for (Asked asked : lot) {
                    if (failure == null) {
                      reply(asked, after);
                    } else {
                      asked
                          .request()
                          .decline("the lane has another leader, or may lack some of its history");
                    }
                  }
                },
                loop);
  }

  /**
   * Gives the reservations by key. It leaves out those of a decision whose earlier followers are
   * yet to be searched for.
   */
  private CompletableFuture<Map<Long, Reservations>> carryOut(
      List<ReservationOrder> orders, Read read) {
    Map<Long, Reservations> after = new HashMap<>();
    Map<Long, StoredReservations> changed = new TreeMap<>();
    for (ReservationOrder order : orders) {
      StoredReservations stored = requireNonNull(read.stored().get(order.key()));
      Hash slotsKey = requireNonNull(read.slotsKeys().get(order.slot()));
      Reservations.Stored kept = open(stored, slotsKey, order, read.olderBelow());
      boolean isFirst = !kept.isWhole() && !after.containsKey(order.key());
      if (isFirst
          && order.link() == Link.REF
          && (stored.exists() || order.slot() < read.olderBelow())
          && order.earlier().isEmpty()) {
        continue;
      }
      Reservations before = after.computeIfAbsent(order.key(), _ -> kept.reservations());
      Reservations now = order.applyTo(before, world.rules().clock().millis());
      after.put(order.key(), now);
      if (!now.parts().equals(before.parts()) || (isFirst && order.earlier().isPresent())) {
        changed.put(order.key(), stored.next(now.encrypt(slotsKey)));
      }
    }
    if (changed.isEmpty()) {
      return completedFuture(after);
    }
    // Each key has its own version, so no command depends on another.
    return Questions.all(
            Lots.of(changed.values()).stream()
                .map(lot -> notes.submit(new Command.Reserve(lot)))
                .toList())
        .thenCompose(_ -> read(List.copyOf(changed.keySet()), List.of()))
        .thenApply(
            written ->
                Optional.of(after)
                    .filter(_ -> written.stored().equals(changed))
                    .orElseThrow(Questions::noLeader));
  }

  /** Only its entry names the account in which an older decision's followers could be sought. */
  private static Reservations.Stored open(
      StoredReservations stored, Hash slotsKey, ReservationOrder order, long olderBelow) {
    if (stored.exists()) {
      return Reservations.decrypt(
          stored.content(), slotsKey, order.opened().map(ReservationOrder.Opened::bodysKey));
    }
    return order.opened().isEmpty() && order.slot() < olderBelow
        ? new Reservations.Stored(Reservations.UNKNOWN, true)
        : new Reservations.Stored(Reservations.NONE, false);
  }

  private CompletableFuture<Read> read(List<Long> keys, List<Long> slots) {
    return barring
        .lane()
        .readBook(
            book ->
                new Read(
                    OlderSlots.end(book),
                    keys.stream()
                        .distinct()
                        .collect(Collectors.toMap(key -> key, book::reservations)),
                    Map.of()),
            (store, read) -> new Read(read.olderBelow(), read.stored(), keysOf(store, slots)),
            world.readers())
        .thenApply(
            read ->
                read.filter(its -> its.slotsKeys().keySet().containsAll(slots))
                    .orElseThrow(Questions::noLeader));
  }

  private Map<Long, Hash> keysOf(LaneStore store, List<Long> slots) {
    var receipts = new StoredReceipts(store, world.operator());
    return NotFetched.each(slots, slot -> receipts.keyOfSlot(slot).map(key -> Map.entry(slot, key)))
        .stream()
        .flatMap(Optional::stream)
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private CompletableFuture<?> onReplica(Supplier<CompletableFuture<Boolean>> condition) {
    return CompletableFuture.supplyAsync(condition, barring.replicaLoop())
        .thenCompose(holds -> holds)
        .thenCompose(
            holds ->
                holds
                    ? completedFuture(true)
                    : CompletableFuture.failedFuture(Questions.noLeader()));
  }

  private void reply(Asked asked, Map<Long, Reservations> after) {
    var standing =
        new Standing(
            world.rules().clock().millis(),
            asked.orders().stream()
                .map(order -> Optional.ofNullable(after.get(order.key())))
                .toList());
    answers.reply(asked.request(), out -> out.writeBinaryField(Standing.FIELD, standing.toBytes()));
  }

  /**
   * The answer to some orders.
   *
   * @param utcMs the lane's calendar time
   * @param each empty for an order that must come again with its {@link ReservationOrder#earlier}
   */
  record Standing(long utcMs, List<Optional<Reservations>> each) implements Wire {
    private static final String FIELD = "reservations";

    static Standing read(JsonValue reply) {
      return Decoder.parse(
          reply.bytes(FIELD),
          in ->
              new Standing(
                  in.number(),
                  in.list(in.remaining(), from -> from.optional(Reservations::decode))));
    }

    @Override
    public void encode(Encoder out) {
      out.number(utcMs).list(each, (to, one) -> to.optional(one));
    }
  }
}
