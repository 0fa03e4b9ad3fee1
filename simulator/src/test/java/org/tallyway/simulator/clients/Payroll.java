package org.tallyway.simulator.clients;

import static org.tallyway.simulator.Promise.BRAKES_HOLD;

import com.fasterxml.jackson.core.JsonGenerator;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallyway.client.brakes.BatchReport;
import org.tallyway.client.brakes.BatchSums;
import org.tallyway.client.brakes.Brakes;
import org.tallyway.client.brakes.Limits;
import org.tallyway.client.control.NamedToken;
import org.tallyway.client.log.DecisionJson;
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
import org.tallyway.simulator.Dice;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.Promise;
import org.tallyway.simulator.checks.Clearances;
import org.tallyway.simulator.checks.Referee;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Deployment;

/**
 * An engine that runs past its limits and goes on filling batches while a person approves or
 * cancels them. It pays a wage anew when that is refused or cancelled.
 */
public final class Payroll {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final String ENGINE = NamedToken.PREFIX + "e".repeat(43);
  private static final String PERSON = "person";

  /** {@code batch} is empty for none. {@code path} is the route that it was first sent to. */
  private record Row(String wage, Decision decision, String batch, String path, Runnable done) {}

  private static final class Batch {
    BatchSums logged = BatchSums.NONE;
    int unfinished;
    long paid;
    Optional<BatchReport> approval = Optional.empty();
    Optional<BatchReport> cancellation = Optional.empty();
  }

  private final Cluster cluster;
  private final Dice dice;
  private final Journal journal;
  private final Referee referee;
  private final Loop loop;
  private final HttpClient http;
  private final Map<String, Batch> batches = new HashMap<>();
  private boolean limited;
  private int wages;
  private int batchNumber;

  public Payroll(Cluster cluster, Dice dice, Journal journal, Referee referee) {
    this.cluster = cluster;
    this.dice = dice;
    this.journal = journal;
    this.referee = referee;
    loop = cluster.newLoop();
    http = cluster.http(Engine.HOSTS.getLast(), loop);
    var limits =
        new Limits(
            List.of(
                new Limits.Limit(
                    Clearances.LIMITED,
                    OptionalLong.of(Clearances.PER_PAYOUT),
                    OptionalLong.of(Clearances.PER_BANK_HOUR))));
    Json.Fields token =
        out -> {
          out.writeStringField("name", "engine");
          out.writeStringField("token", ENGINE);
          Json.writeList(out, "scopes", List.of("pay", "read"), JsonGenerator::writeString);
        };
    loop.execute(
        () ->
            insist(
                "POST",
                NamedToken.PATH,
                token,
                _ -> insist("PUT", Brakes.LIMITS_PATH, limits::writeFields, _ -> limited = true)));
  }

  public void oweWages() {
    if (limited) {
      for (int left = dice.between(1, 3); left > 0; left--) {
        begin(
            "r" + wages++,
            "",
            dice.oneIn(2) ? "EUR" : Clearances.LIMITED,
            "b" + batchNumber,
            "/v1/payouts");
      }
      begin(
          "r" + wages++,
          "",
          Clearances.LIMITED,
          "",
          dice.oneIn(3) ? "/v1/decisions" : "/v1/payouts");
    }
  }

  private void begin(String wage, String suffix, String currency, String batch, String path) {
    var decision =
        new Decision(
            wage + suffix,
            "worker",
            Kind.PAY,
            dice.between(1, 1100),
            currency,
            dice.oneOf(List.of(Deployment.USUAL_BANK, Deployment.PATIENT_BANK)),
            "ACCOUNT3",
            null,
            null,
            null);
    referee.receipts.sent(decision);
    referee.wages.isFor(decision.id(), wage);
    if (path.equals("/v1/payouts")) {
      referee.receipts.asked(decision);
    }
    if (!batch.isEmpty()) {
      referee.clearances.sentIn(batch, decision.id());
    }
    batch(batch).unfinished++;
    send(
        new Row(
            wage,
            decision,
            batch,
            path,
            journal.owe(Promise.PAYOUTS_FINISH, "the end of " + decision.id())));
  }

  private void send(Row row) {
    call(
        ENGINE,
        "POST",
        row.path,
        bodyOf(row, row.batch),
        answer -> {
          Optional<JsonValue> result = answer.map(Payroll::firstResult);
          if (result.filter(its -> its.has("slot")).isPresent()) {
            Batch batch = batch(row.batch);
            batch.logged =
                batch.logged.plus(
                    new BatchSums(1, Map.of(row.decision.currency(), row.decision.amountMinor())));
            if (batch.logged.count() == 1 && !row.batch.isEmpty()) {
              Runnable ended = journal.owe(Promise.PROGRESS, "the end of " + row.batch);
              loop.schedule(
                  dice.millis(200, 2500),
                  turnOf(row.batch) == 2
                      ? () -> cancel(row.batch, ended)
                      : () -> approve(row.batch, ended));
            }
            hear(row, result);
          } else if (result.filter(its -> its.text("status").equals("refused")).isPresent()) {
            journal.note("refused as " + result.get().text("reason"), row.decision.id());
            payAnew(row);
          } else {
            later(() -> send(row));
          }
        });
  }

  /** Asks about a logged decision by any route. */
  private void follow(Row row) {
    Consumer<Optional<JsonValue>> listed = answer -> hear(row, answer.map(Payroll::firstResult));
    switch (dice.between(0, 3)) {
      case 0 -> call(ENGINE, "POST", "/v1/decisions", bodyOf(row, ""), listed);
      case 1 -> call(ENGINE, "POST", row.path, bodyOf(row, dice.oneIn(2) ? row.batch : ""), listed);
      default ->
          call(
              ENGINE,
              "GET",
              "/v1/payouts?id=" + row.decision.id(),
              _ -> {},
              answer -> hear(row, answer));
    }
  }

  private void hear(Row row, Optional<JsonValue> said) {
    Function<String, String> field = name -> said.flatMap(its -> its.peekText(name)).orElse("");
    String receipt = field.apply("receipt");
    boolean whole = !Receipt.withoutPrivatePart(receipt).equals(receipt);
    if (whole) {
      referee.sawWhole(Receipt.parse(receipt));
    }
    if (field.apply("outcome").equals("paid") || (whole && row.path.equals("/v1/decisions"))) {
      batch(row.batch).paid++;
      finish(row);
    } else if (field.apply("outcome").equals("cancelled")) {
      checkCancelled(row, said.orElseThrow());
      payAnew(row);
    } else if (field.apply("reason").equals("over_limit")) {
      boolean resume = row.decision.amountMinor() % 2 == 0;
      journal.note(
          row.batch.isEmpty() ? "over a limit" : "over a limit in a batch", row.decision.id());
      if (resume) {
        referee.clearances.resuming(row.decision.id());
      }
      call(
          PERSON,
          "POST",
          resume ? "/v1/payouts/resume" : "/v1/cancellations",
          out -> Json.writeList(out, "ids", List.of(row.decision.id()), JsonGenerator::writeString),
          _ -> later(() -> follow(row)));
    } else {
      later(() -> follow(row));
    }
  }

  /** Nobody cancels a reissue, which is in no batch and under no limit. */
  private void checkCancelled(Row row, JsonValue said) {
    if (!row.decision.id().equals(row.wage)) {
      var slot = new SlotId(Math.toIntExact(said.number("lane")), said.number("slot"));
      journal.note("a reissue was cancelled", row.decision.id());
      journal.check(
          referee.transfers.wasCancelledToBeSafe(slot),
          Promise.PAYOUTS_FINISH,
          () -> row.decision.id() + " was cancelled unasked");
    }
  }

  private void payAnew(Row row) {
    String suffix = row.decision.id().substring(row.wage.length()) + "-anew";
    begin(row.wage, suffix, "EUR", "", "/v1/payouts");
    finish(row);
  }

  private void finish(Row row) {
    batch(row.batch).unfinished--;
    checkIfFinished(row.batch);
    row.done.run();
  }

  private void approve(String name, Runnable ended) {
    insist(
        "GET",
        Brakes.BATCHES_PATH + name,
        _ -> {},
        shown -> {
          BatchSums sums = BatchSums.read(shown);
          referee.clearances.approving(name, sums.count());
          if (name.equals("b" + batchNumber)) {
            loop.schedule(
                dice.millis(0, 20), () -> begin("r" + wages++, "", "EUR", name, "/v1/payouts"));
          }
          call(
              PERSON,
              "POST",
              Brakes.BATCHES_PATH + name + "/approve",
              sums::writeFields,
              answer -> {
                batch(name).approval = answer.map(BatchReport::read);
                journal.note(answer.isEmpty() ? "an approval failed" : "batch approved", name);
                if (answer.isEmpty()) {
                  moveOn(name);
                  later(() -> approve(name, ended));
                } else if (turnOf(name) == 0) {
                  loop.schedule(dice.millis(0, 300), () -> cancel(name, ended));
                } else {
                  end(name, ended);
                }
              });
        });
  }

  private void cancel(String name, Runnable ended) {
    insist(
        "POST",
        Brakes.BATCHES_PATH + name + "/cancel",
        _ -> {},
        answer -> {
          batch(name).cancellation = Optional.of(BatchReport.read(answer));
          journal.note(
              batch(name).approval.isPresent()
                  ? "approved batch cancelled"
                  : "open batch cancelled",
              name);
          end(name, ended);
        });
  }

  private void end(String name, Runnable ended) {
    moveOn(name);
    checkIfFinished(name);
    ended.run();
  }

  private void moveOn(String name) {
    batchNumber += name.equals("b" + batchNumber) ? 1 : 0;
  }

  private void checkIfFinished(String name) {
    Batch batch = batch(name);
    if (batch.unfinished == 0) {
      batch.approval.ifPresent(
          said ->
              journal.check(
                  said.sums().equals(batch.logged),
                  BRAKES_HOLD,
                  () -> said + " was approved, and it holds " + batch.logged));
      batch.cancellation.ifPresent(
          said ->
              journal.check(
                  batch.paid <= said.alreadyLeft() + said.unconfirmed(),
                  BRAKES_HOLD,
                  () -> batch.paid + " were paid after " + said));
    }
  }

  /** Batches are in turn approved and cancelled, only approved, and only cancelled. */
  private static int turnOf(String name) {
    return Integer.parseInt(name.substring(1)) % 3;
  }

  private Batch batch(String name) {
    return batches.computeIfAbsent(name, _ -> new Batch());
  }

  private static Json.Fields bodyOf(Row row, String batch) {
    return out -> {
      Json.writeList(out, "decisions", List.of(row.decision), DecisionJson::write);
      if (!batch.isEmpty()) {
        out.writeStringField("batch", batch);
      }
    };
  }

  private static JsonValue firstResult(JsonValue answer) {
    return answer.get("results").list().getFirst();
  }

  private void later(Runnable step) {
    loop.schedule(dice.millis(100, 900), step);
  }

  private void insist(String method, String path, Json.Fields body, Consumer<JsonValue> done) {
    call(
        PERSON,
        method,
        path,
        body,
        answer ->
            answer.ifPresentOrElse(done, () -> later(() -> insist(method, path, body, done))));
  }

  /** The answer is empty unless it is a 200. */
  private void call(
      String caller,
      String method,
      String path,
      Json.Fields body,
      Consumer<Optional<JsonValue>> done) {
    URI log = dice.oneOf(cluster.deployment().trust().nodes(Role.LOG)).url();
    http.send(
        new Request(
                method,
                log,
                path,
                Map.of("content-type", "application/json"),
                Json.object(body),
                TIMEOUT)
            .withToken(caller),
        result ->
            done.accept(
                result instanceof HttpResult.Answered(Response response) && response.status() == 200
                    ? Optional.of(Json.parse(response.body()))
                    : Optional.empty()));
  }
}
