package org.tallyway.simulator.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.client.payout.Payout;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Details;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.Loop;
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
 * A broken engine. For each wage it keeps sending releases of its hold, or reissues of its
 * rejection, under new ids and to any node, until after one is paid. Only one can fit.
 */
public final class Rivals {
  public static final String HOST = "rivals";
  private static final Duration PAUSE = Duration.ofMillis(700);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int AT_ONCE = 3;
  private static final int ROUNDS_AFTER_PAYMENT = 2;

  private final Cluster cluster;
  private final Dice dice;
  private final Journal journal;
  private final Referee referee;
  private final Loop loop;
  private final HttpClient http;

  public Rivals(Cluster cluster, Dice dice, Journal journal, Referee referee) {
    this.cluster = cluster;
    this.dice = dice;
    this.journal = journal;
    this.referee = referee;
    loop = cluster.newLoop();
    http = cluster.http(HOST, loop);
  }

  public void oweWages(int count, Duration within) {
    for (int i = 0; i < count; i++) {
      var race = new Race("race" + i, i % 2 == 0);
      loop.schedule(dice.millis(0, within.toMillis()), race::round);
    }
  }

  private final class Race {
    private final String wage;
    private Decision first;
    private final Runnable finished;
    private final Set<Decision> open = new LinkedHashSet<>();
    private String toReplace;
    private boolean firstHasEnded;
    private boolean paid;
    private boolean leftToPerson;
    private int rivals;
    private int roundsLeft = ROUNDS_AFTER_PAYMENT;

    Race(String wage, boolean isHeld) {
      // A doubt at that bank would need a person.
      String bank =
          dice.oneOf(
              Deployment.BANKS.stream()
                  .filter(each -> !each.equals(Deployment.UNFENCED_BANK))
                  .toList());
      first =
          Decision.of(
              wage,
              "worker",
              isHeld ? Kind.HOLD : Kind.PAY,
              100,
              "EUR",
              bank,
              isHeld ? "ACCOUNT7" : Instruction.CLOSED_ACCOUNT,
              null,
              null,
              null);
      this.wage = wage;
      toReplace = wage;
      finished = journal.owe(Promise.PROGRESS, "the payment of " + wage);
      open.add(first);
    }

    void round() {
      boolean wanted = paid ? roundsLeft-- > 0 : firstHasEnded || dice.oneIn(3);
      while (wanted && open.size() < AT_ONCE) {
        Decision rival = nextRival();
        referee.wages.isFor(rival.id(), wage);
        open.add(rival);
        if (dice.oneIn(4)) {
          loop.schedule(dice.millis(0, 40), () -> cancel(rival));
        }
      }
      if (open.isEmpty() || leftToPerson) {
        finished.run();
        return;
      }
      for (Decision decision : open) {
        referee.receipts.sent(decision);
        referee.receipts.asked(decision);
        post(
            "/v1/payouts",
            Json.list("decisions", List.of(decision), DecisionJson::write),
            said -> hear(decision, said));
      }
      loop.schedule(PAUSE, this::round);
    }

    private Decision nextRival() {
      boolean held = first.kind() == Kind.HOLD;
      Decision rival =
          Decision.of(
              wage + "-" + rivals++,
              "worker",
              held ? Kind.RELEASE : Kind.PAY,
              60,
              "EUR",
              first.bank(),
              "ACCOUNT7",
              null,
              null,
              held ? first.id() : null);
      return held ? rival : rival.with(new Details(toReplace, null, null, null));
    }

    /**
     * Only sending it again could end a doubt at a bank with keys, and a cancellation bars that.
     */
    private void leaveIfListed(Decision cancelled) {
      send(
          Request.get(
              anyLog(), "/v1/payouts?id=" + URLEncoder.encode(cancelled.id(), UTF_8), TIMEOUT),
          found -> {
            Payout payout = Payout.read(found);
            if (payout.needsPerson() && payout.outcome() == PaymentOutcome.IN_DOUBT) {
              journal.note("rival left to a person", cancelled.id());
              leftToPerson = true;
            }
          });
    }

    private void hear(Decision decision, JsonValue said) {
      String outcome = said.peekText("outcome").orElse("");
      Optional<Receipt> receipt =
          said.peekText("receipt")
              .filter(text -> !text.equals(Receipt.withoutPrivatePart(text)))
              .map(Receipt::parse);
      receipt.ifPresent(whole -> referee.receipts.issued(decision, whole));
      if (outcome.equals("in_doubt")) {
        // After a rollback, only a receipt that is presented comes before the payment side.
        cancel(decision);
        if (cluster.deployment().hasKeys(decision.bank())) {
          leaveIfListed(decision);
        }
      }
      boolean failed = outcome.equals("rejected") || outcome.equals("cancelled");
      boolean refused = outcome.isEmpty() && said.text("status").equals("refused");
      if (!(failed || refused || outcome.equals("paid")) || !open.remove(decision)) {
        return;
      }
      journal.note("rival " + (refused ? said.text("reason") : outcome), decision.id());
      firstHasEnded |= decision.equals(first);
      paid |= outcome.equals("paid") && !decision.equals(first);
      if (failed) {
        toReplace = decision.id();
        referee.transfers.answered(receipt.orElseThrow(), new PaymentResult.Cancelled(""));
      }
      if (failed && decision.kind() == Kind.HOLD) {
        // Seeing to its doubt has cancelled it.
        first =
            Decision.of(
                first.id() + "+",
                "worker",
                Kind.HOLD,
                100,
                "EUR",
                first.bank(),
                first.account(),
                null,
                null,
                null);
        open.add(first);
      }
    }
  }

  private void cancel(Decision decision) {
    post(
        "/v1/cancellations",
        Json.list("ids", List.of(decision.id()), JsonGenerator::writeString),
        _ -> {});
  }

  private void post(String path, byte[] body, Consumer<JsonValue> result) {
    send(
        Request.post(anyLog(), path, body, TIMEOUT),
        answer -> result.accept(answer.get("results").list().getFirst()));
  }

  private URI anyLog() {
    return dice.oneOf(cluster.deployment().trust().nodes(Role.LOG)).url();
  }

  private void send(Request request, Consumer<JsonValue> answered) {
    http.send(
        request,
        ended -> {
          if (ended instanceof HttpResult.Answered(Response response) && response.status() == 200) {
            answered.accept(Json.parse(response.body()));
          }
        });
  }
}
