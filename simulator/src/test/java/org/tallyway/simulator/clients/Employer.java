package org.tallyway.simulator.clients;

import com.fasterxml.jackson.core.JsonGenerator;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.payment.SlotId;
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
 * An engine that pays a wage anew, under a new id, on every word that the manual says invites it.
 * Its old requests keep arriving afterwards, as from a queue.
 */
public final class Employer {
  public static final String HOST = "employer";

  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration HEAD_START = Duration.ofMillis(30);
  private static final int STALE_COPIES = 3;
  private static final String ACCOUNT = "ACCOUNT7";
  private static final String UNKNOWN_BANK = "bank-nowhere";
  private static final Set<String> WRITTEN_OFF = Set.of("rejected", "cancelled");

  /** What happens to a wage's first try. The others are left alone. */
  private enum Twist {
    NONE,
    CLOSED_ACCOUNT,
    UNKNOWN_BANK,
    /** A cancellation races the first request. */
    CANCELLED,
    /** It takes two calls, and is cancelled at a gateway as it is presented. */
    CANCELLED_BY_RECEIPT,
    /** It takes two calls, and its account is closed. */
    REJECTED_BY_RECEIPT,
    RETURNED,
    RETURNED_IN_PART,
    /** The cancellation has a head start, and only its word is heeded. Each run has one. */
    BARRED
  }

  private static final List<Twist> BY_CHANCE =
      List.copyOf(EnumSet.complementOf(EnumSet.of(Twist.BARRED)));

  /** What the person does on finding it listed as not sent. */
  private enum Remedy {
    /** The manual says to cancel first, for fear of a longer freeze than any run has. */
    PAY_BY_HAND,
    CANCEL,
    RESUME
  }

  /** One decision for a wage. */
  private static final class Try {
    final String wage;
    final int number;
    final Decision decision;
    final Twist twist;
    final Runnable finished;
    Remedy remedy;
    @Nullable Receipt receipt;
    boolean paid;
    boolean replaced;
    int staleCopies;

    Try(String wage, int number, Decision decision, Twist twist, Remedy remedy, Runnable finished) {
      this.wage = wage;
      this.number = number;
      this.decision = decision;
      this.twist = twist;
      this.remedy = remedy;
      this.finished = finished;
    }

    boolean takesTwoCalls() {
      return twist == Twist.CANCELLED_BY_RECEIPT || twist == Twist.REJECTED_BY_RECEIPT;
    }
  }

  private final Cluster cluster;
  private final Dice dice;
  private final Journal journal;
  private final Referee referee;
  private final Loop loop;
  private final HttpClient http;
  private final Map<String, Try> tries = new HashMap<>();
  private String cursor = "";
  private int wages;

  public Employer(Cluster cluster, Dice dice, Journal journal, Referee referee) {
    this.cluster = cluster;
    this.dice = dice;
    this.journal = journal;
    this.referee = referee;
    loop = cluster.newLoop();
    http = cluster.http(HOST, loop);
    loop.every(PAUSE, this::readFeed);
    loop.every(PAUSE, () -> readList(""));
  }

  public void oweWage() {
    if (wages == 0) {
      begin("barred", 0, Twist.BARRED);
    }
    begin("w" + wages++, 0, dice.oneOf(BY_CHANCE));
  }

  private void begin(String wage, int number, Twist twist) {
    boolean closed = twist == Twist.CLOSED_ACCOUNT || twist == Twist.REJECTED_BY_RECEIPT;
    var decision =
        Decision.of(
            wage + "-" + number,
            "worker",
            Kind.PAY,
            dice.between(2, 100_000),
            "EUR",
            twist == Twist.UNKNOWN_BANK ? UNKNOWN_BANK : dice.oneOf(Deployment.BANKS),
            closed ? Instruction.CLOSED_ACCOUNT : ACCOUNT,
            null,
            null,
            null);
    Runnable finished = journal.owe(Promise.PROGRESS, "the end of " + decision.id());
    var it = new Try(wage, number, decision, twist, dice.oneOf(List.of(Remedy.values())), finished);
    tries.put(decision.id(), it);
    journal.note("wage", decision.id() + " " + decision.bank() + " " + twist + " " + it.remedy);
    referee.wages.isFor(decision.id(), wage);
    if (twist != Twist.UNKNOWN_BANK) {
      referee.receipts.sent(decision);
    }
    if (twist == Twist.CANCELLED) {
      loop.schedule(dice.millis(0, 60), () -> cancel(it));
    }
    loop.schedule(dice.millis(0, 60), () -> act(it));
  }

  private void act(Try it) {
    boolean awaitsReturn = it.twist == Twist.RETURNED && !it.replaced;
    if (it.replaced ? it.staleCopies++ == STALE_COPIES : it.paid && !awaitsReturn) {
      it.finished.run();
      return;
    }
    if (it.paid && awaitsReturn) {
      sendBack(it, Return.WHOLE);
    }
    if (it.twist == Twist.BARRED && !it.replaced) {
      cancel(it);
      loop.schedule(HEAD_START, () -> send(it));
    } else if (it.receipt == null || it.replaced || it.takesTwoCalls() || dice.oneIn(2)) {
      send(it);
    } else {
      get("/v1/payouts?id=" + it.decision.id(), payout -> hear(it, payout));
    }
    loop.schedule(PAUSE, () -> act(it));
  }

  private void send(Try it) {
    Receipt receipt = it.receipt;
    if (it.takesTwoCalls() && receipt != null) {
      takeToGateway(it, receipt, "/v1/payments");
      if (it.twist == Twist.CANCELLED_BY_RECEIPT) {
        takeToGateway(it, receipt, "/v1/cancellations");
      }
      return;
    }
    if (!it.takesTwoCalls()) {
      referee.receipts.asked(it.decision);
    }
    post(
        Role.LOG,
        it.takesTwoCalls() ? "/v1/decisions" : "/v1/payouts",
        Json.list("decisions", List.of(it.decision), DecisionJson::write),
        result -> {
          if (is(result, "status", "refused") && !result.has("receipt")) {
            if (it.twist != Twist.BARRED) {
              payAnew(it, "a refusal with no receipt");
            }
          } else {
            hear(it, result);
          }
        });
  }

  private void takeToGateway(Try it, Receipt receipt, String path) {
    byte[] body = Json.list("receipts", List.of(receipt.format()), JsonGenerator::writeString);
    post(Role.GATEWAY, path, body, result -> hear(it, result));
  }

  /**
   * No cancellation ends a doubt at a bank with keys, and past the age limit the log presents
   * nothing. So there the person presents the receipt too.
   */
  private void seeToDoubt(Try it) {
    cancel(it);
    if (it.receipt != null && cluster.deployment().hasKeys(it.decision.bank())) {
      takeToGateway(it, it.receipt, "/v1/payments");
    }
  }

  private void cancel(Try it) {
    post(Role.LOG, "/v1/cancellations", idOf(it), result -> hear(it, result));
  }

  private void sendBack(Try it, Return.Extent extent) {
    Receipt receipt = it.receipt;
    if (receipt == null) {
      return;
    }
    if (extent.equals(Return.WHOLE)) {
      referee.wages.sentBack(it.decision.id());
    }
    var word = new Return(SlotId.of(receipt.publicPart()), extent, "");
    referee.wages.reported(word);
    String path = "/v1/returns/" + word.slot().lane() + "/" + word.slot().slot();
    call(Role.GATEWAY, path, Json.object(word::writeFields), _ -> {});
  }

  /** Takes any answer, event or listed payout. */
  private void hear(Try it, JsonValue said) {
    if (said.has("receipt")) {
      it.receipt = Receipt.parse(said.text("receipt"));
      referee.receipts.issued(it.decision, it.receipt);
    }
    Optional<String> word = invitationIn(said);
    if (word.isPresent()) {
      if (it.receipt != null && !word.get().equals("returned")) {
        // The payment side's person asks the engine about what a rollback made the ledger forget.
        referee.transfers.answered(it.receipt, new PaymentResult.Cancelled(""));
      }
      payAnew(it, word.get());
    } else if (is(said, "outcome", "paid") || is(said, "status", "already_spent")) {
      if (!it.paid && it.twist == Twist.RETURNED_IN_PART) {
        long paid = it.decision.amountMinor();
        sendBack(it, new Return.Part(Return.Source.PERSON, "fee", paid - 1, paid));
      }
      it.paid = it.receipt != null;
    } else if (is(said, "status", "in_doubt") || is(said, "outcome", "in_doubt")) {
      if (it.decision.bank().equals(Deployment.UNFENCED_BANK)) {
        // Only a person could end it, and the manual says never to issue it anew.
        it.finished.run();
      }
    }
  }

  private static Optional<String> invitationIn(JsonValue said) {
    return said.peekText("outcome")
        .filter(outcome -> outcome.equals("returned") || WRITTEN_OFF.contains(outcome))
        .or(() -> said.peekText("status").filter(Set.of("cancelled", "barred")::contains))
        .or(
            () ->
                Optional.of("spendable: false")
                    .filter(_ -> said.has("spendable") && !said.bool("spendable")));
  }

  private void payAnew(Try it, String word) {
    if (!it.replaced) {
      it.replaced = true;
      journal.note("paid anew on " + word, it.decision.id());
      begin(it.wage, it.number + 1, Twist.NONE);
    }
  }

  private void readFeed() {
    get(
        "/v1/events?wait_ms=0" + (cursor.isEmpty() ? "" : "&after=" + cursor),
        page -> {
          cursor = page.text("next");
          page.get("events").list().forEach(event -> ours(event).ifPresent(it -> hear(it, event)));
        });
  }

  private void readList(String after) {
    get(
        "/v1/payouts?needs_person=1" + after,
        page -> {
          for (JsonValue listed : page.get("payouts").list()) {
            // After a rollback, only a receipt that is presented comes before the payment side.
            ours(listed)
                .ifPresent(is(listed, "outcome", "not_sent") ? this::remedy : this::seeToDoubt);
          }
          page.peekText("next").ifPresent(next -> readList("&after=" + next));
        });
  }

  private void remedy(Try it) {
    switch (it.remedy) {
      case PAY_BY_HAND -> payAnew(it, "the list for a person");
      case CANCEL -> cancel(it);
      case RESUME -> {
        it.remedy = Remedy.CANCEL;
        call(Role.LOG, "/v1/payouts/resume", idOf(it), _ -> journal.note("resumed", it.wage));
      }
    }
  }

  private Optional<Try> ours(JsonValue about) {
    return Optional.ofNullable(tries.get(about.text("id")));
  }

  private static boolean is(JsonValue said, String field, String value) {
    return said.peekText(field).equals(Optional.of(value));
  }

  private static byte[] idOf(Try it) {
    return Json.list("ids", List.of(it.decision.id()), JsonGenerator::writeString);
  }

  private void get(String path, Consumer<JsonValue> answered) {
    call(Role.LOG, path, null, answered);
  }

  /** For a list of one item. */
  private void post(Role role, String path, byte[] body, Consumer<JsonValue> result) {
    call(role, path, body, answer -> result.accept(answer.get("results").list().getFirst()));
  }

  private void call(Role role, String path, byte @Nullable [] body, Consumer<JsonValue> answered) {
    var url = dice.oneOf(cluster.deployment().trust().nodes(role)).url();
    http.send(
        body == null ? Request.get(url, path, TIMEOUT) : Request.post(url, path, body, TIMEOUT),
        result -> {
          if (result instanceof HttpResult.Answered(Response response)
              && response.status() == 200) {
            answered.accept(Json.parse(response.body()));
          }
        });
  }
}
