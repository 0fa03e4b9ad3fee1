package org.tallyway.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.gateway.PaymentState;
import org.tallyway.client.gateway.Presented;
import org.tallyway.client.gateway.ReportJson;
import org.tallyway.client.gateway.ReturnChanges;
import org.tallyway.client.gateway.ReturnState;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.doubt.CurrentStatus;
import org.tallyway.gateway.doubt.DoubtPage;
import org.tallyway.gateway.doubt.FactFeed;
import org.tallyway.gateway.doubt.Inquiries;
import org.tallyway.gateway.doubt.Issuance;
import org.tallyway.gateway.doubt.LogKeys;
import org.tallyway.gateway.doubt.Recalls;
import org.tallyway.gateway.doubt.ReturnFeed;
import org.tallyway.gateway.doubt.Ruling;
import org.tallyway.gateway.doubt.SealedDecisions;
import org.tallyway.gateway.doubt.UnderWay;
import org.tallyway.gateway.pay.Payments;
import org.tallyway.gateway.pay.ServedBank;
import org.tallyway.gateway.pay.World;
import org.tallyway.ledgerapi.DoubtQuery;
import org.tallyway.ledgerapi.FactPage;
import org.tallyway.ledgerapi.FrameAnswer;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.LedgerOutcomes;
import org.tallyway.ledgerapi.Seen;
import org.tallyway.ledgerapi.SlotOrder;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.ResultSink;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.http.Routes.Access;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.store.Act;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.Settlement;

/**
 * The gateway's HTTP API. A request is served by the core on its connection's loop, unless it is a
 * long list or bulk.
 */
public final class GatewayRoutes {
  private static final String PAYMENTS_PATH = "/v1/payments";
  private static final int DOUBTS_IN_PAGE = 1000;

  /** About 50 receipts. Checking more would hold up the single payments on the same loop. */
  private static final int LONG_LIST_BYTES = 40 << 10;

  /** The same for about 60 slots to follow, each of which may need a request to its bank. */
  private static final int LONG_QUESTION_BYTES = 2 << 10;

  private static final ListRequest.Form<SlotId, PaymentReport> OUTCOMES =
      new ListRequest.Form<>(
          "slots",
          item -> new SlotId(item.count("lane"), item.number("slot")),
          (_, _) -> PaymentReport.UNKNOWN,
          (out, report) -> {
            out.writeStartObject();
            ReportJson.writeFields(out, report);
            out.writeEndObject();
          });

  private static final ListRequest.Form<SlotId, PaymentReport> ORDERS =
      new ListRequest.Form<>(
          "slots", Set.of(Seen.FIELD), OUTCOMES.reader(), OUTCOMES.invalid(), OUTCOMES.writer());

  private static final ListRequest.Form<SlotId, Optional<String>> SEEN =
      new ListRequest.Form<>(
          "slots",
          OUTCOMES.reader(),
          (_, _) -> Optional.empty(),
          (out, seen) -> {
            out.writeStartObject();
            if (seen.isPresent()) {
              out.writeStringField(Seen.FIELD, seen.get());
            }
            out.writeEndObject();
          });

  private interface Service {
    void serve(List<Presented> receipts, Urgency urgency, ResultSink<PaymentReply> results);
  }

  private final Map<Loop, Gateway> cores;
  private final List<Loop> bulkLoops;
  private final LogKeys logKeys;
  private final BatchRoute batches;
  private final ControlRoutes controls;
  private final AtomicInteger longLists = new AtomicInteger();
  private final ListRequest.Form<Presented, PaymentReply> paymentForm;
  private final ListRequest.Form<Presented, PaymentReply> cancellationForm;

  /**
   * {@code bulkLoops} are those of {@code cores} that take long lists in turn. There may be none.
   */
  public GatewayRoutes(
      Map<Loop, Gateway> cores, List<Loop> bulkLoops, LogKeys logKeys, Metrics metrics) {
    this.logKeys = logKeys;
    controls = new ControlRoutes(this::core);
    this.cores = cores;
    this.bulkLoops = bulkLoops;
    var payments =
        new ResultCounts(
            metrics, "tallyway_gateway_payments_total", "Receipts presented for payment.");
    paymentForm = form(payments);
    batches = new BatchRoute(cores, bulkLoops, payments);
    cancellationForm =
        form(
            new ResultCounts(
                metrics,
                "tallyway_gateway_cancellations_total",
                "Receipts presented for cancellation."));
  }

  public void addTo(Routes routes) {
    controls.addTo(routes);
    routes.post(PAYMENTS_PATH, Access.TOKEN, this::pay);
    routes.post(FrameAnswer.PATH, Access.TOKEN, batches::serve);
    routes
        .taking(Act.REASON)
        .post(
            "/v1/cancellations",
            Access.TOKEN,
            call -> serveList(call, cancellationForm, payments -> payments::cancel));
    routes.get("/v1/payments/{lane}/{slot}", Access.TOKEN, call -> atSlot(call, this::state));
    routes.post("/v1/payments/outcomes", Access.TOKEN, this::outcomes);
    routes.post("/v1/payments/follow", Access.TOKEN, this::follow);
    routes.post(Seen.PATH, Access.TOKEN, this::seen);
    routes.post("/v1/payments/park", Access.TOKEN, call -> order(call, SlotOrder.Kind.PARK));
    routes.post("/v1/payments/unpark", Access.TOKEN, call -> order(call, SlotOrder.Kind.UNPARK));
    routes.post("/v1/payments/recall", Access.TOKEN, this::recall);
    routes.post(
        "/v1/payments/take-back", Access.TOKEN, call -> order(call, SlotOrder.Kind.TAKE_BACK));
    routes.get("/v1/banks", Access.TOKEN, this::banks);
    routes
        .taking("lane", "slot", "end")
        .get("/v1/banks/{bank}/payments", Access.TOKEN, this::handOvers);
    routes.taking("lane", "slot").get(ReturnState.PATH, Access.TOKEN, this::returns);
    routes.get(
        ReturnState.PATH + "/{lane}/{slot}",
        Access.ADMIN,
        call -> atSlot(call, (_, slot) -> ReturnRoute.show(call, slot, core(call))));
    routes.taking("lane", "after").get(ReturnChanges.PATH, Access.TOKEN, this::returnChanges);
    routes.taking("lane", "after", "patient").get(FactPage.PATH, Access.TOKEN, this::facts);
    routes.taking("at_bank", "lane", "slot").get("/v1/doubts", Access.TOKEN, this::doubts);
    // The operator's engine holds the gateway token, and a false ruling is a second payment.
    routes
        .taking(Act.REASON)
        .post("/v1/doubts/{lane}/{slot}", Access.ADMIN, call -> atSlot(call, this::rule));
    routes
        .taking(Act.REASON)
        .post(
            ReturnState.PATH + "/{lane}/{slot}",
            Access.ADMIN,
            call -> atSlot(call, this::returned));
  }

  private void pay(Exchange call) {
    if (isFromLog(call)) {
      // Only an older log sends its payouts so.
      throw SameRelease.refusal();
    }
    serveList(call, paymentForm, payments -> payments::pay);
  }

  private void serveList(
      Exchange call,
      ListRequest.Form<Presented, PaymentReply> form,
      Function<Payments, Service> service) {
    call.leaveDoor();
    boolean light =
        call.body().length < LONG_LIST_BYTES && Priority.read(call, 1) == Priority.INSTANT;
    Loop loop = light ? call.loop() : loopForLongList(call);
    Payments payments = Objects.requireNonNull(cores.get(loop)).payments();
    loop.dispatch(
        () ->
            call.guard(
                () -> {
                  ListRequest<Presented, PaymentReply> request = form.read(call);
                  // The log has recorded who gave it the order.
                  if (form.equals(cancellationForm) && !isFromLog(call)) {
                    controls.recordCancelling(call, request.items());
                  }
                  serveOn(loop, call, request, service.apply(payments));
                }));
  }

  private Loop loopForLongList(Exchange call) {
    return bulkLoops.isEmpty()
        ? call.loop()
        : bulkLoops.get(Math.floorMod(longLists.getAndIncrement(), bulkLoops.size()));
  }

  private static boolean isFromLog(Exchange call) {
    return call.header(Presented.FOR_LOG_HEADER) != null;
  }

  private static void serveOn(
      Loop loop, Exchange call, ListRequest<Presented, PaymentReply> request, Service service) {
    List<Presented> receipts = request.items();
    service.serve(
        receipts, Priority.read(call, receipts.size()).urgencyOf(call), request.sink(loop));
  }

  private static ListRequest.Form<Presented, PaymentReply> form(ResultCounts counts) {
    return new ListRequest.Form<>(
        "receipts",
        Presented::read,
        (_, detail) ->
            new PaymentReply(
                new PaymentResult.Refused(PaymentResult.Refusal.INVALID_RECEIPT, detail, true)),
        (out, result) -> {
          counts.count(result.result());
          PaymentReply.write(out, result);
        });
  }

  private void state(Exchange call, SlotId slot) {
    boolean sureOfShard = core(call).world().ledger().isSureOf(slot);
    core(call)
        .inquiries()
        .state(
            slot,
            state -> {
              if (state.isPresent() && state.get().status() == PaymentState.Status.UNCLAIMED) {
                Issuance.find(
                    core(call).world(), slot, found -> unclaimed(call, state.get(), found));
              } else if (state.isEmpty() && !sureOfShard) {
                Issuance.find(core(call).world(), slot, found -> beyondStatus(call, slot, found));
              } else {
                answer(call, state.map(known -> known::writeFields));
              }
            });
  }

  /** The slot lay beyond the status that this gateway had, so no shard could speak for it. */
  private void beyondStatus(Exchange call, SlotId slot, Issuance.Finding found) {
    if (found == Issuance.Finding.NEVER_ISSUED) {
      call.respond(neverIssued());
    } else if (core(call).world().ledger().isSureOf(slot)) {
      state(call, slot);
    } else {
      answer(call, Optional.empty());
    }
  }

  private static Response neverIssued() {
    return Problem.notFound("No decision was issued in this slot.").response();
  }

  private static void unclaimed(Exchange call, PaymentState state, Issuance.Finding found) {
    call.respond(
        switch (found) {
          case ISSUED -> Response.json(state::writeFields);
          case NOT_KNOWN -> Response.json(state::writeWithoutSpendable);
          case NEVER_ISSUED -> neverIssued();
        });
  }

  private void outcomes(Exchange call) {
    LedgerApi ledger = core(call).world().ledger();
    OUTCOMES.handler((slots, done) -> LedgerOutcomes.read(ledger, slots, done)).accept(call);
  }

  private void follow(Exchange call) {
    Loop loop = call.body().length < LONG_QUESTION_BYTES ? call.loop() : loopForLongList(call);
    Gateway core = Objects.requireNonNull(cores.get(loop));
    Consumer<Exchange> handler =
        OUTCOMES.handler(
            (slots, done) -> UnderWay.follow(core.world(), core.settler(), slots, done));
    loop.dispatch(() -> call.guard(() -> handler.accept(call)));
  }

  private void seen(Exchange call) {
    SEEN.handler(core(call).orders()::seenOf).accept(call);
  }

  private void order(Exchange call, SlotOrder.Kind kind) {
    World world = core(call).world();
    ListRequest<SlotId, PaymentReport> request = ORDERS.read(call);
    JsonValue seen = request.option(Seen.FIELD);
    LateOrders.Arrival arrival =
        core(call)
            .orders()
            .arrival(
                seen.isPresent() ? seen.list().stream().map(Seen::read).toList() : List.of(),
                call::isAbandoned);
    LedgerOutcomes.FirstStep order = (shard, own, done) -> arrival.order(kind, shard, own, done);
    ofReserved(
        world,
        request,
        (slots, done) -> {
          if (kind == SlotOrder.Kind.TAKE_BACK) {
            Recalls.withdraw(world, slots, order, done);
          } else {
            LedgerOutcomes.read(world.ledger(), slots, order, done);
          }
        });
  }

  private void recall(Exchange call) {
    World world = core(call).world();
    ofReserved(world, OUTCOMES.read(call), (slots, done) -> Recalls.recall(world, slots, done));
  }

  /**
   * A slot far beyond the board's windows is unknown, or the ledger would keep its order for ever.
   */
  private static void ofReserved(
      World world,
      ListRequest<SlotId, PaymentReport> request,
      BiConsumer<List<SlotId>, Consumer<List<PaymentReport>>> service) {
    List<SlotId> slots = request.items();
    int[] places =
        IntStream.range(0, slots.size())
            .filter(i -> world.ledger().isSureOf(slots.get(i)))
            .toArray();
    var all = new ArrayList<>(Collections.nCopies(slots.size(), PaymentReport.UNKNOWN));
    if (places.length == 0) {
      request.respond(all);
      return;
    }
    service.accept(
        Arrays.stream(places).mapToObj(slots::get).toList(),
        reports -> {
          IntStream.range(0, places.length).forEach(i -> all.set(places[i], reports.get(i)));
          request.respond(all);
        });
  }

  private void banks(Exchange call) {
    World world = core(call).world();
    Collection<ServedBank> banks = world.banks().values();
    call.respond(
        Response.json(200, Json.list("banks", banks, (out, bank) -> writeBank(out, bank, world))));
  }

  private static void writeBank(JsonGenerator out, ServedBank bank, World world)
      throws IOException {
    out.writeStartObject();
    out.writeStringField("bank", bank.name());
    out.writeStringField("condition", Codes.of(bank.desk().condition()));
    List<String> kinds =
        Arrays.stream(Kind.values()).filter(bank.desk()::carries).map(Kind::code).toList();
    Json.writeList(out, "kinds", kinds, JsonGenerator::writeString);
    out.writeBooleanField("can_fence", bank.desk().canFence());
    out.writeBooleanField("waits_for_seal", world.enrolments().waitsForSeal(bank, 0));
    out.writeEndObject();
  }

  private void handOvers(Exchange call) {
    String bank = String.valueOf(call.parameter("bank"));
    HandOvers.Query query;
    try {
      query =
          new HandOvers.Query(
              bank.equals(HandOvers.NO_BANK) ? "" : bank,
              new SlotId(lane(call.number("lane", 0)), call.number("slot", 0)),
              call.number("end", Decoder.MAX_NUMBER));
    } catch (InvalidException outOfRange) {
      throw Problem.badRequest("The query is not valid: " + outOfRange.getMessage() + ".");
    }
    whenCurrent(
        call,
        query.from().lane(),
        () ->
            core(call)
                .inquiries()
                .handOvers(query, page -> answer(call, page.map(known -> known::writeFields))));
  }

  private void doubts(Exchange call) {
    Genesis genesis = core(call).world().genesis();
    var from = new SlotId(lane(call.number("lane", 0)), call.number("slot", 0));
    Inquiries inquiries = core(call).inquiries();
    BiConsumer<DoubtQuery, Consumer<Optional<List<OpenClaim>>>> listing =
        call.number("at_bank", 0) == 0 ? inquiries::list : inquiries::listAtBank;
    whenCurrent(
        call,
        from.lane(),
        () ->
            listing.accept(
                new DoubtQuery(List.of(), from, DOUBTS_IN_PAGE),
                page ->
                    answer(
                        call,
                        page.map(
                            doubts ->
                                DoubtPage.of(doubts, DOUBTS_IN_PAGE, genesis)::writeFields))));
  }

  private void returns(Exchange call) {
    var from = new SlotId(lane(call.number("lane", 0)), call.number("slot", 0));
    whenCurrent(
        call,
        from.lane(),
        () ->
            core(call)
                .inquiries()
                .returns(
                    from,
                    page -> answer(call, page.map(its -> its::writeFields)),
                    () -> refuseIncompleteList(call)));
  }

  /** A flag in the list would not do, since programs that read it today would take it for whole. */
  private static void refuseIncompleteList(Exchange call) {
    call.respond(
        Problem.unavailable(
                "A rollback of the ledger has lost returns, so this list may lack some. It is given again once a person has recorded them: see `tallyway status`.")
            .response());
  }

  private void returnChanges(Exchange call) {
    int lane = lane(call.number("lane", 0));
    inLane(call, lane, () -> returnChanges(call, lane));
  }

  /** Its cursor keeps a place in each shard, so one that this gateway has missed is only late. */
  private void returnChanges(Exchange call, int lane) {
    String after = Objects.requireNonNullElse(call.parameter("after"), ReturnChanges.START);
    try {
      ReturnFeed.read(
          core(call).world().ledger(),
          lane,
          after,
          page -> answer(call, page.map(its -> its::writeFields)),
          () -> refuseIncompleteList(call));
    } catch (InvalidException invented) {
      throw Problem.badRequest("'after' is not valid: " + invented.getMessage() + ".");
    }
  }

  private void facts(Exchange call) {
    World world = core(call).world();
    try {
      FactFeed.read(
          world.loop(),
          world.ledger(),
          lane(call.number("lane", 0)),
          Objects.requireNonNullElse(call.parameter("after"), ""),
          call.number("patient", 1) != 0,
          page ->
              page.ifPresentOrElse(
                  its -> call.respond(Response.of(200, FactPage.TYPE, its.toBytes())),
                  () -> answer(call, Optional.empty())));
    } catch (InvalidException invented) {
      throw Problem.badRequest("'after' is not valid: " + invented.getMessage() + ".");
    }
  }

  private void rule(Exchange call, SlotId slot) {
    JsonValue body =
        call.json().only(Set.of("attempt", "outcome", Ruling.OVERRULE_BANK, Ruling.GONE_GATEWAY));

    var ruling =
        new Settlement(
            slot,
            PaymentReply.requiredAttempt(body),
            Codes.read(body, "outcome", Ruling.values()).ending());
    boolean overruleBank = body.has(Ruling.OVERRULE_BANK) && body.bool(Ruling.OVERRULE_BANK);
    String gone = body.has(Ruling.GONE_GATEWAY) ? body.text(Ruling.GONE_GATEWAY) : "";
    Consumer<String> declined = why -> call.respond(Problem.unavailable(why).response());
    Consumer<Settlement> apply =
        ruled ->
            core(call)
                .inquiries()
                .rule(
                    ruled,
                    overruleBank,
                    gone,
                    state -> answer(call, state.map(known -> known::writeFields)),
                    declined);
    // A ruling names its attempt, but all that rollbacks have made the ledger forget are alike.
    if (core(call).orders().arrival(List.of(), call::isAbandoned).mayBeLate()) {
      throw Problem.unavailable("This gateway has just stood still. Send the ruling again.");
    }
    var sealed = new SealedDecisions(core(call).world(), logKeys);
    controls.recordThen(
        call, "rule", slot, () -> sealed.asRuled(ruling, overruleBank, apply, declined));
  }

  private void returned(Exchange call, SlotId slot) {
    new ReturnRoute(call, slot, core(call), controls, logKeys).serve();
  }

  private static void answer(Exchange call, Optional<Json.Fields> fields) {
    call.respond(
        fields
            .map(Response::json)
            .orElseGet(
                () ->
                    Problem.unavailable("This gateway cannot reach the ledger's quorum.")
                        .response()));
  }

  private void atSlot(Exchange call, BiConsumer<Exchange, SlotId> handler) {
    var slot = new SlotId(lane(call.number("lane")), call.number("slot"));
    inLane(call, slot.lane(), () -> handler.accept(call, slot));
  }

  private static int lane(long lane) {
    if (lane >= Genesis.MAX_LANES) {
      throw noSuchLane();
    }
    return (int) lane;
  }

  private static Problem noSuchLane() {
    return Problem.notFound("There is no such lane.");
  }

  private void inLane(Exchange call, int lane, Runnable handler) {
    if (hasLane(call, lane)) {
      handler.run();
    } else {
      whenCurrent(call, lane, handler);
    }
  }

  /** For an answer that is wrong if this gateway has missed the adding of a lane or shard. */
  private void whenCurrent(Exchange call, int lane, Runnable handler) {
    CurrentStatus.await(
        core(call).world().outlook(),
        current -> {
          if (!current) {
            call.respond(
                Problem.unavailable(
                        "This gateway has no current status from the board, so it may not know all lanes and shards.")
                    .response());
          } else if (hasLane(call, lane)) {
            call.guard(handler);
          } else {
            call.respond(noSuchLane().response());
          }
        });
  }

  private boolean hasLane(Exchange call, int lane) {
    World world = core(call).world();
    return lane
        < world
            .outlook()
            .status()
            .map(status -> status.lanes().size())
            .orElse(world.genesis().lanes());
  }

  private Gateway core(Exchange call) {
    return Objects.requireNonNull(cores.get(call.loop()));
  }
}
