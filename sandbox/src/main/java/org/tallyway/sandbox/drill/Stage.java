package org.tallyway.sandbox.drill;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.log.intake.PayoutRoutes;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Results;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.ClusterException;
import org.tallyway.sandbox.cluster.LocalCluster;
import org.tallyway.sandbox.cluster.Shutdown;
import org.tallyway.sandbox.cluster.Throwaway;
import org.tallyway.sandbox.crooked.Cheat;
import org.tallyway.sandbox.crooked.CrookedLog;

/** The things that a drill does to a running crooked cluster, over its public API. */
final class Stage {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration OUTCOME_WAIT = TIMEOUT.dividedBy(2);
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final Duration POLL = Duration.ofMillis(200);

  /** Something to look at until it is as wanted. */
  interface Check {
    boolean holds() throws IOException, InterruptedException;
  }

  private final Throwaway trial;
  private final LocalCluster cluster;
  private final HttpClient http;

  Stage(Throwaway trial, HttpClient http) {
    this.trial = trial;
    this.http = http;
    cluster = trial.cluster();
  }

  static ClusterException wentWrong(String problem) {
    return new ClusterException(problem, "Report this as a bug.");
  }

  static void await(String what, Check check) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!check.holds()) {
      if (System.nanoTime() - deadline >= 0) {
        throw wentWrong("the drill waited " + PATIENCE.toSeconds() + " s for " + what);
      }
      Thread.sleep(POLL);
    }
  }

  void arm(Cheat cheat, String id) {
    byte[] fault =
        Json.object(
            out -> {
              out.writeStringField("cheat", Codes.of(cheat));
              out.writeStringField("id", id);
            });
    send(Request.post(url(Role.LOG), CrookedLog.FAULTS, fault, TIMEOUT), Token.SANDBOX);
  }

  /** Sends a payout until the log has paid it, and returns its receipt. */
  String payOut(Decision decision) throws IOException, InterruptedException {
    return askUntil(
            "a payment", decision, OUTCOME_WAIT, result -> result.text("status").equals("executed"))
        .text("receipt");
  }

  /**
   * Sends a payout, and leaves the log to pay it or not.
   *
   * @return its receipts: two, if the log signs a second
   */
  List<String> order(Decision decision) throws IOException, InterruptedException {
    JsonValue issued =
        askUntil("a receipt", decision, Duration.ZERO, result -> result.has("receipt"));
    return issued.has(CrookedLog.SECOND_RECEIPT)
        ? List.of(issued.text("receipt"), issued.text(CrookedLog.SECOND_RECEIPT))
        : List.of(issued.text("receipt"));
  }

  /** Presents a receipt once, whatever comes of it. */
  void present(String receipt) {
    byte[] body = Json.list("receipts", List.of(receipt), (out, text) -> out.writeString(text));
    send(Request.post(url(Role.GATEWAY), "/v1/payments", body, TIMEOUT), Token.GATEWAY);
  }

  /** Writes a receipt as {@code decide} would, and returns the file's name. */
  String save(String receipt) throws IOException {
    byte[] line =
        Json.object(
            out -> {
              out.writeStringField("status", DecisionResultJson.ISSUED);
              out.writeStringField("receipt", receipt);
            });
    return Files.writeString(
            trial.scratch().resolve("receipt.jsonl"), new String(line, UTF_8) + "\n")
        .toString();
  }

  /** Saves the board's convictions as it serves them, and returns the file's name. */
  String saveConvictions() throws IOException {
    byte[] served = send(Request.get(url(Role.BOARD), "/v1/convictions", TIMEOUT));
    return Files.write(trial.scratch().resolve("convictions.json"), served).toString();
  }

  /** The bank reference of every transfer executed, repeats included. */
  List<String> transfers() {
    byte[] page = send(Request.get(url(Role.BANK), "/v1/transfers?from=0", TIMEOUT), Token.SANDBOX);
    return Json.parse(page).list("transfers", transfer -> transfer.text("reference"));
  }

  void stopWatches() throws InterruptedException {
    Shutdown.stop(cluster, Set.of(Role.WATCH));
  }

  private JsonValue askUntil(
      String what, Decision decision, Duration wait, Predicate<JsonValue> wanted)
      throws IOException, InterruptedException {
    List<JsonValue> results = new ArrayList<>();
    await(what, () -> results.add(ask(decision, wait)) && wanted.test(results.getLast()));
    return results.getLast();
  }

  private JsonValue ask(Decision decision, Duration wait) {
    byte[] body =
        Json.object(
            out -> {
              out.writeNumberField("wait_ms", wait.toMillis());
              out.writeArrayFieldStart("decisions");
              DecisionJson.write(out, decision);
              out.writeEndArray();
            });
    byte[] reply = send(Request.post(url(Role.LOG), PayoutRoutes.PATH, body, TIMEOUT), Token.LOG);
    return Results.read(reply, 1, result -> result).getFirst();
  }

  private URI url(Role role) {
    return cluster.nodes(role).getFirst().node().url();
  }

  private byte[] send(Request request, Token token) {
    return send(request.withToken(cluster.token(token)));
  }

  private byte[] send(Request request) {
    if (http.send(request).join() instanceof HttpResult.Answered(Response reply)
        && reply.status() == 200) {
      return reply.body();
    }
    throw wentWrong(request + " failed");
  }
}
