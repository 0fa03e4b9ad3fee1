package org.tallyway.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.client.gateway.Presented;
import org.tallyway.gateway.pay.World;
import org.tallyway.ledgerapi.FreezeOrder;
import org.tallyway.ledgerapi.LedgerActs;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.flow.Countdown;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.ActList;

/** Takes the log's freezes to the ledger, and keeps there the orders given to the payment side. */
record ControlRoutes(Function<Exchange, Gateway> cores) {
  private static final Duration RETRY = Duration.ofMillis(200);
  private static final int MOST_TRIES = 30;

  void addTo(Routes routes) {
    routes.post(FreezeOrder.PATH, Routes.Access.TOKEN, this::relay);
    routes.taking("after").get(LedgerActs.PATH, Routes.Access.TOKEN, this::acts);
  }

  /** Records an admin's order about a payment, and obeys it once the witnesses have the record. */
  void recordThen(Exchange call, String action, SlotId slot, Runnable obey) {
    World world = cores.apply(call).world();
    Act act =
        Act.of(
            world.loop().utcMillis(),
            LedgerActs.ADMIN,
            action,
            Act.reasonInQuery(call),
            out -> {
              out.writeStringField("reference", slot.reference(world.genesis()));
              out.writeFieldName("order");
              JsonValue.write(out, call.json());
            });
    world
        .ledger()
        .record(
            world.ledger().shardOf(slot),
            act,
            recorded ->
                call.guard(
                    () -> {
                      if (!recorded) {
                        throw Problem.unavailable(
                            "This gateway cannot reach the ledger's quorum, or that cannot reach its witnesses.");
                      }
                      obey.run();
                    }));
  }

  /**
   * A cancellation races a payment, so it does not wait for its record, which any shard may take.
   */
  void recordCancelling(Exchange call, List<Presented> receipts) {
    World world = cores.apply(call).world();
    List<String> references =
        receipts.stream()
            .flatMap(ControlRoutes::slotOf)
            .map(slot -> slot.reference(world.genesis()))
            .toList();
    Act act =
        Act.of(
            world.loop().utcMillis(),
            LedgerActs.GATEWAY,
            "cancel",
            Act.reasonInQuery(call),
            out -> Json.writeList(out, "references", references, JsonGenerator::writeString));
    if (!references.isEmpty()) {
      world.loop().dispatch(() -> keepOffering(world, act, 0));
    }
  }

  private static Stream<SlotId> slotOf(Presented receipt) {
    try {
      PublicPart part = Receipt.publicPartOf(receipt.receipt());
      return Stream.of(new SlotId(part.lane(), part.slot()));
    } catch (InvalidException refusedAnyway) {
      return Stream.empty();
    }
  }

  private static void keepOffering(World world, Act act, int tries) {
    world
        .ledger()
        .record(
            tries % world.ledger().shards(),
            act,
            recorded -> {
              if (!recorded && tries < MOST_TRIES) {
                world.loop().schedule(RETRY, () -> keepOffering(world, act, tries + 1));
              }
            });
  }

  private void relay(Exchange call) {
    Gateway core = cores.apply(call);
    FreezeOrder order = Decoder.parse(call.body(), FreezeOrder::decode);
    Status status =
        core.world()
            .outlook()
            .status()
            .orElseThrow(() -> Problem.unavailable("This gateway has no status from the board."));
    if (!order.key().equals(status.keys().newest()) || !order.isSigned(core.world().genesis())) {
      throw new Problem(403, "forbidden", "Only the operator's newest signing key orders freezes.");
    }
    core.freezes()
        .relay(
            order.freezes(),
            order.countFor(),
            answer -> call.respond(Response.of(200, FreezeOrder.TYPE, answer.toBytes())));
  }

  private void acts(Exchange call) {
    LedgerApi ledger = cores.apply(call).world().ledger();
    List<Long> places = LedgerActs.places(Objects.requireNonNullElse(call.parameter("after"), ""));
    List<Optional<List<ActList.Placed>>> pages =
        new ArrayList<>(Collections.nCopies(ledger.shards(), Optional.empty()));
    Runnable answered =
        Countdown.of(
            pages.size(),
            () ->
                call.respond(Response.of(200, FreezeOrder.TYPE, new LedgerActs(pages).toBytes())));
    IntStream.range(0, pages.size())
        .forEach(
            shard ->
                ledger.acts(
                    shard,
                    LedgerActs.placeOf(shard, places),
                    page -> {
                      pages.set(shard, page);
                      answered.run();
                    }));
  }
}
