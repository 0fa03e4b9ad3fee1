package org.tallyway.simulator.files;

import com.fasterxml.jackson.core.JsonGenerator;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.simulator.Dice;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.Promise;
import org.tallyway.simulator.checks.Referee;
import org.tallyway.simulator.cluster.Cluster;

/**
 * Pays wages through the bank that takes files. It cancels some while they are on their way, and
 * pays a wage anew as soon as it is told that its payout will never be paid, or has come back.
 */
final class Paymaster {
  static final String HOST = "paymaster";

  private static final Duration PAUSE = Duration.ofMillis(700);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Set<String> NEVER_PAID = Set.of("cancelled", "rejected", "barred");

  /** A return whose settlement the folder has lost waits for a person, so none is owed. */
  private static final int LOOKS_AFTER_RETURN = 8;

  /** One decision for a wage. */
  private static final class Try {
    final String wage;
    final int number;
    final Decision decision;
    final Runnable ended;
    @Nullable Receipt receipt;
    boolean over;
    boolean seenAtBank;
    boolean unwanted;
    boolean sentBack;
    int looksLeft = LOOKS_AFTER_RETURN;

    Try(String wage, int number, Decision decision, Runnable ended) {
      this.wage = wage;
      this.number = number;
      this.decision = decision;
      this.ended = ended;
    }
  }

  private final Cluster cluster;
  private final Dice dice;
  private final Journal journal;
  private final Referee referee;
  private final HttpClient http;
  private final ReportingBank bank;
  private int wages;

  Paymaster(Cluster cluster, Dice dice, Journal journal, Referee referee, ReportingBank bank) {
    this.bank = bank;
    this.cluster = cluster;
    this.dice = dice;
    this.journal = journal;
    this.referee = referee;
    http = cluster.http(HOST, cluster.newLoop());
  }

  void oweWage() {
    Try first =
        begin(
            "f" + wages++,
            0,
            dice.oneIn(8) ? ReportingBank.CLOSED_ACCOUNT : ReportingBank.OPEN_ACCOUNT);
    if (dice.oneIn(3)) {
      http.loop().schedule(dice.millis(0, 2000), () -> cancel(first));
    }
  }

  private Try begin(String wage, int number, String account) {
    var decision =
        Decision.of(
            wage + "-" + number,
            "worker",
            Kind.PAY,
            dice.between(1, 100_000),
            "EUR",
            ReportingBank.NAME,
            account,
            null,
            "Zoe",
            null);
    var it =
        new Try(
            wage,
            number,
            decision,
            journal.owe(Promise.PAYOUTS_FINISH, "the end of " + decision.id()));
    referee.wages.isFor(decision.id(), wage);
    referee.receipts.sent(decision);
    referee.receipts.asked(decision);
    follow(it);
    return it;
  }

  private void follow(Try it) {
    if (it.sentBack && it.looksLeft-- == 0) {
      end(it, "left as paid, though it came back");
    }
    if (it.over) {
      return;
    }
    if (it.unwanted && dice.oneIn(2)) {
      cancel(it);
    } else if (it.receipt == null || dice.oneIn(3)) {
      byte[] body =
          Json.object(
              out -> {
                out.writeNumberField("wait_ms", 500);
                Json.writeList(out, "decisions", List.of(it.decision), DecisionJson::write);
              });
      post("/v1/payouts", body, it);
    } else {
      send(
          Request.get(anyLog(), "/v1/payouts?id=" + it.decision.id(), TIMEOUT),
          said -> hear(it, said));
    }
    http.loop().schedule(PAUSE, () -> follow(it));
  }

  private void cancel(Try it) {
    it.unwanted = true;
    post(
        "/v1/cancellations",
        Json.list("ids", List.of(it.decision.id()), JsonGenerator::writeString),
        it);
  }

  private void hear(Try it, JsonValue said) {
    if (said.has("receipt")) {
      it.receipt = Receipt.parse(said.text("receipt"));
      referee.receipts.issued(it.decision, it.receipt);
    }
    String word = said.has("outcome") ? said.text("outcome") : said.text("status");
    it.seenAtBank |= word.equals("at_bank");
    if (word.equals("paid") || word.equals("already_spent")) {
      judge(it, new PaymentResult.AlreadySpent(""));
      if (!it.sentBack && !it.over && said.has("reference") && dice.oneIn(10)) {
        it.sentBack = true;
        bank.sendBack(it.decision.id(), said.text("reference"));
      } else if (!it.sentBack) {
        end(it, "paid");
      }
    } else if (word.equals("returned")) {
      journal.check(
          it.sentBack, Promise.PAID_ONCE, () -> it.decision.id() + " was falsely called returned");
      payAnew(it, word);
    } else if (NEVER_PAID.contains(word) || (said.has("spendable") && !said.bool("spendable"))) {
      judge(it, new PaymentResult.Cancelled(""));
      payAnew(it, word.equals("cancelled") && it.seenAtBank ? "recalled" : word);
    }
  }

  private void payAnew(Try it, String why) {
    if (!it.over) {
      begin(it.wage, it.number + 1, ReportingBank.OPEN_ACCOUNT);
    }
    end(it, why);
  }

  private void judge(Try it, PaymentResult result) {
    if (it.receipt != null) {
      referee.transfers.answered(it.receipt, result);
    }
  }

  private void end(Try it, String how) {
    if (!it.over) {
      journal.note("a filed payout was " + how, it.decision.id());
      it.over = true;
      it.ended.run();
    }
  }

  private void post(String path, byte[] body, Try it) {
    send(
        Request.post(anyLog(), path, body, TIMEOUT),
        answer -> hear(it, answer.list("results", result -> result).getFirst()));
  }

  private URI anyLog() {
    return dice.oneOf(cluster.deployment().trust().nodes(Role.LOG)).url();
  }

  private void send(Request request, Consumer<JsonValue> answered) {
    http.send(
        request,
        result -> {
          if (result instanceof HttpResult.Answered(Response response)
              && response.status() == 200) {
            answered.accept(Json.parse(response.body()));
          }
        });
  }
}
