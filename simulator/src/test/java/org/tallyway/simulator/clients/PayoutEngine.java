package org.tallyway.simulator.clients;

import com.fasterxml.jackson.core.JsonGenerator;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tallyway.client.engine.Collector;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.Sender;
import org.tallyway.client.gateway.PaymentJson;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.bank.Instruction;
import org.tallyway.simulator.Dice;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.Promise;
import org.tallyway.simulator.checks.Referee;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Deployment;

/**
 * An engine that uses the one-call API. Once a payout is acknowledged it only looks, so the log
 * alone must finish it.
 */
public final class PayoutEngine {
  private static final Duration LOOK_PAUSE = Duration.ofMillis(700);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Set<PaymentOutcome> FINAL =
      Set.of(PaymentOutcome.PAID, PaymentOutcome.REJECTED, PaymentOutcome.CANCELLED);

  private final Dice dice;
  private final Journal journal;
  private final Referee referee;
  private final Loop loop;
  private final HttpClient http;
  private final Sender sender;
  private final List<Node> logs;
  private final Map<String, PaymentOutcome> fed = new HashMap<>();
  private final Set<String> cancelled = new HashSet<>();
  private final Deployment deployment;
  private String cursor = "";
  private int decisions;
  private int cashOuts;

  public PayoutEngine(Cluster cluster, Dice dice, Journal journal, Referee referee) {
    this.dice = dice;
    this.journal = journal;
    this.referee = referee;
    deployment = cluster.deployment();
    loop = cluster.newLoop();
    http = cluster.http(Engine.HOSTS.getFirst(), loop);
    logs = cluster.deployment().trust().nodes(Role.LOG);
    sender =
        new Sender(
            loop, Endpoints.of(cluster.deployment().trust(), "", ""), http, http, dice.random());
    loop.schedule(LOOK_PAUSE, this::readFeed);
  }

  /** Sends one payout, which may have been decided by the older call first. */
  public void payOne() {
    var decision =
        new Decision(
            "p" + decisions++,
            "worker",
            dice.oneOf(List.of(Kind.PAY, Kind.PAY, Kind.HOLD)),
            dice.between(1, 100_000),
            "EUR",
            dice.oneOf(Deployment.BANKS),
            dice.oneIn(8) ? Instruction.CLOSED_ACCOUNT : "ACCOUNT3",
            null,
            null,
            null);
    referee.receipts.sent(decision);
    Runnable done = journal.owe(Promise.PAYOUTS_FINISH, "the outcome of " + decision.id());
    if (dice.oneIn(4)) {
      var receipt = new Collector<DecisionResult>(1, () -> {});
      sender.decide(List.of(decision), Duration.ZERO, receipt);
      receipt.all().thenRun(() -> send(decision, done));
    } else {
      send(decision, done);
    }
  }

  /** Sends a payout of the one sort that the ledger may grant early. */
  public void cashOut() {
    var decision =
        new Decision(
            "c" + cashOuts++,
            "worker",
            Kind.PAY,
            1,
            "EUR",
            Deployment.USUAL_BANK,
            "ACCOUNT3",
            null,
            null,
            null);
    referee.receipts.sent(decision);
    send(decision, journal.owe(Promise.PAYOUTS_FINISH, "the outcome of " + decision.id()));
  }

  private void send(Decision decision, Runnable done) {
    referee.receipts.asked(decision);
    var answer = new Collector<PayoutResult>(1, () -> {});
    sender.payOut(List.of(decision), Priority.INSTANT, dice.millis(0, 2000), answer);
    answer
        .all()
        .thenAccept(
            outcomes -> {
              if (outcomes.getFirst()
                  instanceof Outcome.Answered<PayoutResult>(PayoutResult.Logged logged)) {
                Receipt receipt = Receipt.parse(logged.issued().receipt());
                referee.receipts.issued(decision, receipt);
                judge(receipt, logged.outcome());
                if (dice.oneIn(6)) {
                  cancel(decision.id());
                }
                follow(receipt, done);
              } else {
                loop.schedule(dice.millis(1, 200), () -> send(decision, done));
              }
            });
  }

  private void cancel(String id) {
    byte[] ids = Json.list("ids", List.of(id), JsonGenerator::writeString);
    http.send(
        Request.post(dice.oneOf(logs).url(), "/v1/cancellations", ids, TIMEOUT),
        result -> {
          if (mayHaveMetADoubt(result)) {
            cancelled.add(id);
          }
        });
  }

  /** Whether a cancellation was answered "in doubt", or may have been. */
  private static boolean mayHaveMetADoubt(HttpResult result) {
    return switch (result) {
      case HttpResult.NotSent _ -> false;
      case HttpResult.Unknown _ -> true;
      case HttpResult.Answered(Response response) when response.status() == 200 ->
          Json.parse(response.body()).list("results", PaymentJson::read).getFirst()
              instanceof PaymentResult.InDoubt;
      case HttpResult.Answered(Response response) ->
          response.status() == 503 && Json.parse(response.body()).text("reason").equals("unknown");
    };
  }

  private void follow(Receipt receipt, Runnable done) {
    Decision decision = receipt.open();
    http.send(
        Request.get(dice.oneOf(logs).url(), "/v1/payouts?id=" + decision.id(), TIMEOUT),
        result -> {
          if (result instanceof HttpResult.Answered(Response response)) {
            journal.check(
                response.status() != 404,
                Promise.PAYOUTS_FINISH,
                () -> decision.id() + " was acknowledged, and is not found");
            if (response.status() == 200
                && hasEnded(receipt, Payout.read(Json.parse(response.body())))) {
              done.run();
              return;
            }
          }
          loop.schedule(LOOK_PAUSE, () -> follow(receipt, done));
        });
  }

  private boolean hasEnded(Receipt receipt, Payout payout) {
    journal.check(
        payout.receipt().equals(receipt.format()),
        Promise.PAYOUTS_FINISH,
        () -> payout.id() + " is looked up with another receipt");
    judge(receipt, payout.outcome());
    String bank = receipt.open().bank();
    // Only sending it again could end a doubt at a bank with keys.
    boolean cancelledInDoubt =
        cancelled.contains(payout.id())
            && deployment.hasKeys(bank)
            && payout.outcome() == PaymentOutcome.IN_DOUBT;
    if (payout.needsPerson() && (bank.equals(Deployment.UNFENCED_BANK) || cancelledInDoubt)) {
      journal.note("payout left to a person", payout.id());
      return true;
    }
    return FINAL.contains(payout.outcome()) && fed.get(payout.id()) == payout.outcome();
  }

  private void judge(Receipt receipt, PaymentOutcome outcome) {
    if (FINAL.contains(outcome)) {
      referee.transfers.answered(
          receipt,
          outcome == PaymentOutcome.PAID
              ? new PaymentResult.AlreadySpent("")
              : new PaymentResult.Cancelled(""));
    }
  }

  private void readFeed() {
    http.send(
        Request.get(dice.oneOf(logs).url(), "/v1/events?wait_ms=0&after=" + cursor, TIMEOUT),
        result -> {
          if (result instanceof HttpResult.Answered(Response response)
              && response.status() == 200) {
            JsonValue page = Json.parse(response.body());
            cursor = page.text("next");
            for (PayoutEvent event : page.list("events", PayoutEvent::read)) {
              PaymentOutcome before = fed.put(event.id(), event.outcome());
              boolean cameBack =
                  before == PaymentOutcome.PAID
                      && event.outcome() == PaymentOutcome.RETURNED
                      && referee.wages.wasSentBack(event.id());
              journal.check(
                  before == null || !FINAL.contains(before) || cameBack,
                  Promise.PAYOUTS_FINISH,
                  () -> event + " follows " + before);
            }
          }
          loop.schedule(LOOK_PAUSE, this::readFeed);
        });
  }
}
