package org.tallyway.log;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.gateway.Presented;
import org.tallyway.client.gateway.ReportJson;
import org.tallyway.client.gateway.ReturnState;
import org.tallyway.ledgerapi.FactPage;
import org.tallyway.ledgerapi.FrameAnswer;
import org.tallyway.ledgerapi.FreezeOrder;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.ledgerapi.LedgerActs;
import org.tallyway.ledgerapi.Seen;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.log.link.GatewayLink;
import org.tallyway.log.link.Gateways;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.ActList;
import org.tallyway.spend.Fact;
import org.tallyway.testkit.ScriptedHttp;

/** One gateway and its ledger, whose banks a test can take down. */
final class StandInGateway {
  private static final URI ADDRESS = URI.create("http://gateway");
  private static final URI SECOND_ADDRESS = URI.create("http://second-gateway");
  private static final String HAND_OVERS = "/v1/banks/";

  final Set<Long> paidSlots = new HashSet<>();
  final Set<Long> parked = new HashSet<>();
  final Set<Long> followed = new HashSet<>();
  final List<Set<Long>> followedTogether = new ArrayList<>();
  final Set<Long> inUnfetchedFile = new HashSet<>();

  final Set<Long> wantedBack = new HashSet<>();
  final Queue<PaymentResult> firstAnswers = new ArrayDeque<>();

  /** What the ledger says of a slot, in place of paid or not sent. */
  final Map<Long, PaymentReport> reports = new HashMap<>();

  /** Answers in place of the bank, where it gives anything. */
  Function<Receipt, Optional<PaymentReply>> script = _ -> Optional.empty();

  UnaryOperator<byte[]> frameAnswers = UnaryOperator.identity();
  Freezes freezes = Freezes.NONE;

  /** The orders that its one shard has recorded. */
  final List<ActList.Placed> acts = new ArrayList<>();

  /** If set, it has a second address too, where it answers at once. */
  Duration firstIsLateBy = Duration.ZERO;

  /** What its banks say when it follows a slot, which the ledger alone does not know. */
  final Map<Long, PaymentReport> banksWords = new HashMap<>();

  boolean bankDown;
  boolean ledgerDown;
  boolean lacksFreezes;
  boolean mayLackReturns;
  boolean takesNoPayments;
  boolean takesNoQuestions;
  boolean takesNoLists;

  /** As to a log that lacks the gateways' token. */
  boolean isUnknown;

  boolean takesNoParking;

  /** As while no watch runs: orders take effect, and read as unknown. */
  boolean confirmsNoParking;

  boolean takesNoCancellations;

  /** As at a bank with keys, whose "not found" ends no doubt. */
  boolean cancellationsEndNoDoubt;

  boolean refusesTheToken;

  /** How many slots each frame asked to have paid. */
  final List<Integer> frames = new ArrayList<>();

  /** What it reports of each bank that a frame names. */
  int room = 100_000;

  int presented;
  int askedAbout;
  int questions;
  final StandInFacts facts = new StandInFacts();

  /** Changes what came back of a payment in the first lane. */
  void recordReturn(long slot, PaymentReport after) {
    reports.put(slot, after);
    facts.add(slotOf(slot), Fact.ofReturn(slotOf(slot), after, ""));
  }

  /** The bank accepts a payment that had ended unpaid. */
  void reopen(long slot) {
    reports.put(slot, PaymentReport.UNKNOWN);
    facts.add(slotOf(slot), Fact.of(slotOf(slot), Fact.Kind.REOPENED));
  }

  void recordExecution(long slot) {
    var paid = PaymentReport.of(PaymentOutcome.PAID);
    reports.put(slot, paid);
    facts.add(slotOf(slot), Fact.of(slotOf(slot), Fact.Kind.EXECUTED));
  }

  Gateways forNode() {
    return new Gateways(
        () -> isUnknown ? Endpoints.Service.UNUSED : new Endpoints.Service(addresses(), ""),
        loop -> {
          var http =
              new ScriptedHttp(
                  loop,
                  request ->
                      (takesNoPayments && request.path().equals(FrameAnswer.PATH))
                              || (takesNoQuestions
                                  && request.path().equals("/v1/payments/outcomes"))
                              || (takesNoLists && request.path().startsWith("/v1/banks/"))
                              || (takesNoCancellations
                                  && request.path().equals("/v1/cancellations"))
                          ? Optional.empty()
                          : Optional.of(
                              new HttpResult.Answered(
                                  refusesTheToken
                                      ? Response.json(401, new byte[0])
                                      : Response.json(statusOf(request), answer(request)))));
          return new GatewayLink.Clients(delaying(http), delaying(http));
        });
  }

  private List<URI> addresses() {
    return firstIsLateBy.isZero() ? List.of(ADDRESS) : List.of(ADDRESS, SECOND_ADDRESS);
  }

  private HttpClient delaying(HttpClient http) {
    return new HttpClient() {
      @Override
      public void send(Request request, Consumer<HttpResult> done) {
        Duration delay = request.server().equals(ADDRESS) ? firstIsLateBy : Duration.ZERO;
        http.send(
            request,
            delay.isZero() ? done : result -> loop().schedule(delay, () -> done.accept(result)));
      }

      @Override
      public Loop loop() {
        return http.loop();
      }

      @Override
      public void close() {}
    };
  }

  private int statusOf(Request request) {
    if (request.path().startsWith(HAND_OVERS)) {
      return ledgerDown ? 503 : 200;
    }
    return mayLackReturns && request.path().startsWith(ReturnState.PATH) ? 503 : 200;
  }

  private byte[] answer(Request request) {
    if (request.path().startsWith(FactPage.PATH) && !ledgerDown) {
      reports.forEach((key, report) -> facts.see(slotOf(key), report));
      paidSlots.stream()
          .filter(key -> !reports.containsKey(key))
          .forEach(key -> facts.see(slotOf(key), PaymentReport.of(PaymentOutcome.PAID)));
      return facts.answer(request.path());
    }
    if (request.path().startsWith(HAND_OVERS)) {
      long from = Long.parseLong(request.path().replaceFirst(".*slot=", ""));
      List<HandOvers.Item> paid =
          paidSlots.stream()
              .filter(slot -> slot >= from && request.path().contains(Rig.BANK))
              .sorted()
              .map(slot -> new HandOvers.Item(slot, Optional.empty()))
              .toList();
      return Json.object(new HandOvers(paid, Decoder.MAX_NUMBER)::writeFields);
    }
    if (request.path().startsWith(LedgerActs.PATH)) {
      long after = LedgerActs.placeOf(0, LedgerActs.places(request.path().split("=", 2)[1]));
      var page = acts.stream().filter(act -> act.place() > after).toList();
      return new LedgerActs(List.of(Optional.of(page).filter(_ -> !ledgerDown))).toBytes();
    }
    return switch (request.path()) {
      case FreezeOrder.PATH -> {
        FreezeOrder order = Decoder.parse(request.body(), FreezeOrder::decode);
        freezes = ledgerDown ? freezes : freezes.with(order.freezes());
        yield new FreezeOrder.Answer(freezes, !ledgerDown, ShardFreezes.Granted.NONE, lacksFreezes)
            .toBytes();
      }
      case FrameAnswer.PATH -> answerFrames(BatchFrame.parseAll(request.body()));
      case "/v1/cancellations" ->
          Json.list(
              "results",
              Json.parse(request.body()).list("receipts", this::cancel),
              PaymentReply::write);
      case "/v1/payments/outcomes" -> reportsOn(request, _ -> {});
      case "/v1/payments/follow" -> {
        followedTogether.add(new HashSet<>());
        yield reportsOn(request, this::follow);
      }
      case Seen.PATH ->
          Json.list(
              "results",
              Json.parse(request.body()).get("slots").list(),
              (out, _) -> {
                out.writeStartObject();
                out.writeStringField(Seen.FIELD, new Seen(0, 0, 1).text());
                out.writeEndObject();
              });
      case "/v1/payments/park" -> reportsOn(request, parked::add);
      case "/v1/payments/recall" -> reportsOn(request, this::recall);
      case "/v1/payments/take-back" -> reportsOn(request, this::takeBack);
      case "/v1/payments/unpark" -> reportsOn(request, parked::remove);
      default -> new byte[0];
    };
  }

  private byte[] answerFrames(List<BatchFrame> request) {
    var answer = new FrameAnswer.Writer();
    Set<String> banks = new TreeSet<>();
    for (int i = 0; i < request.size(); i++) {
      BatchFrame frame = request.get(i);
      frames.add(frame.toPay().cardinality());
      for (int at : frame.toPay().stream().toArray()) {
        banks.add(frame.body(at).decrypt().bank());
        answer.result(FrameAnswer.row(i, at), present(new Presented(frame.receipt(at).format())));
      }
    }
    banks.forEach(bank -> answer.room(bank, room));
    return frameAnswers.apply(answer.drain().body());
  }

  private void follow(long slot) {
    followed.add(slot);
    followedTogether.getLast().add(slot);
    Optional.ofNullable(banksWords.remove(slot)).ifPresent(word -> reports.put(slot, word));
  }

  private void recall(long slot) {
    parked.add(slot);
    if (inUnfetchedFile.remove(slot)) {
      reports.put(slot, PaymentReport.of(PaymentOutcome.CANCELLED));
    }
  }

  void takeBack(long slot) {
    wantedBack.add(slot);
    if (inUnfetchedFile.remove(slot)) {
      reports.remove(slot);
      parked.add(slot);
    }
  }

  private byte[] reportsOn(Request request, Consumer<Long> first) {
    questions++;
    boolean refused =
        ledgerDown || (takesNoParking && request.path().matches(".*(park|recall|take-back)"));
    return Json.list(
        "results",
        Json.parse(request.body())
            .list("slots", slot -> key(slot.count("lane"), slot.number("slot"))),
        (out, slot) -> {
          if (!refused) {
            first.accept(slot);
          }
          PaymentReport report = report(slot);
          out.writeStartObject();
          ReportJson.writeFields(
              out,
              refused || (confirmsNoParking && request.path().matches(".*(park|recall|take-back)"))
                  ? PaymentReport.UNKNOWN
                  : report);
          out.writeEndObject();
        });
  }

  /** For the first lane, it is the slot itself. */
  static long key(int lane, long slot) {
    return (long) lane << 53 | slot;
  }

  private static SlotId slotOf(long key) {
    return new SlotId((int) (key >> 53), key & Decoder.MAX_NUMBER);
  }

  private PaymentReport report(long slot) {
    askedAbout++;
    PaymentOutcome usual = paidSlots.contains(slot) ? PaymentOutcome.PAID : PaymentOutcome.NOT_SENT;
    return ledgerDown ? PaymentReport.UNKNOWN : reports.getOrDefault(slot, PaymentReport.of(usual));
  }

  private PaymentReply present(Presented item) {
    presented++;
    Receipt receipt = item.parse();
    var _ = receipt.open();
    return script.apply(receipt).orElseGet(() -> new PaymentReply(pay(receipt)));
  }

  private PaymentReply cancel(JsonValue text) {
    var part = Receipt.publicPartOf(text.text());
    long slot = key(part.lane(), part.slot());
    if (paidSlots.contains(slot)) {
      return new PaymentReply(new PaymentResult.AlreadySpent("r"));
    } else if (cancellationsEndNoDoubt) {
      return new PaymentReply(new PaymentResult.InDoubt("r"));
    }
    reports.put(slot, PaymentReport.of(PaymentOutcome.CANCELLED));
    return new PaymentReply(new PaymentResult.Cancelled("r"));
  }

  private PaymentResult pay(Receipt receipt) {
    if (!firstAnswers.isEmpty()) {
      return firstAnswers.remove();
    }
    if (parked.contains(key(receipt.publicPart().lane(), receipt.publicPart().slot()))) {
      return new PaymentResult.Refused(PaymentResult.Refusal.PARKED, "", true);
    }
    if (bankDown || freezes.stop(Rig.BANK)) {
      return new PaymentResult.Retry(PaymentResult.Delay.BANK_DOWN, "", 500);
    }
    return paidSlots.add(key(receipt.publicPart().lane(), receipt.publicPart().slot()))
        ? new PaymentResult.Executed("r")
        : new PaymentResult.AlreadySpent("r");
  }
}
