package org.tallyway.simulator.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.tallyway.gateway.doubt.DoubtPage;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.flow.Countdown;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.sandbox.bank.AttemptId;
import org.tallyway.simulator.Dice;
import org.tallyway.simulator.Journal;

/**
 * The person who follows docs/bank-files.md: deletes stuck files, ends a pause for funds, and rules
 * on doubts with the bank's word. What a rollback forgot is left to the steward, unless the bank
 * has had it, which may take overruling.
 *
 * @param concerns what {@code tallyway status} would say of the bank
 */
record Teller(
    HttpClient http,
    List<Node> gateways,
    Dice dice,
    Journal journal,
    Folder folder,
    ReportingBank bank,
    Supplier<List<String>> concerns) {

  private static final Duration TIMEOUT = Duration.ofSeconds(6);
  private static final Pattern STUCK = Pattern.compile("no gateway will send, first (\\S+)\\. ");

  /** No file may be on its way to the bank until {@code done}, or its word could go stale. */
  void goOnce(Runnable done) {
    folder.take("unfunded", "*.txt").forEach(note -> journal.note("ended a pause for funds", ""));
    Node gateway = dice.oneOf(gateways);
    http.send(
        Request.get(gateway.url(), "/v1/doubts", TIMEOUT),
        result -> {
          List<DoubtPage.Listed> doubts =
              result instanceof HttpResult.Answered(Response page) && page.status() == 200
                  ? DoubtPage.read(Json.parse(page.body())).doubts().stream()
                      .filter(this::isOwn)
                      .toList()
                  : List.of();
          deleteStuckFiles();
          Runnable ruled = Countdown.of(doubts.size() + 1, done);
          doubts.forEach(listed -> settle(gateway, listed, ruled));
          ruled.run();
        });
  }

  private boolean isOwn(DoubtPage.Listed listed) {
    return listed.doubt().isForgotten()
        ? bank.wordOn(attemptOf(listed)) != ReportingBank.Word.NEVER_SEEN
        : listed.doubt().bank().equals(ReportingBank.NAME);
  }

  private static AttemptId attemptOf(DoubtPage.Listed listed) {
    return new AttemptId(listed.reference(), listed.doubt().attempt());
  }

  private void deleteStuckFiles() {
    concerns.get().stream()
        .flatMap(concern -> STUCK.matcher(concern).results())
        .forEach(stuck -> delete(stuck.group(1)));
  }

  private void delete(String stuck) {
    folder.note(folder.root.resolve(stuck));
    FileWork.orHalt(
        "delete " + stuck,
        () -> {
          if (Files.deleteIfExists(folder.root.resolve(stuck))) {
            journal.note("deleted a stuck file", stuck);
          }
        });
  }

  private void settle(Node gateway, DoubtPage.Listed listed, Runnable done) {
    Consumer<Boolean> end = _ -> done.run();
    switch (bank.wordOn(attemptOf(listed))) {
      case EXECUTED -> rule(gateway, listed, "executed", listed.doubt().isForgotten(), end);
      case CLOSED_ACCOUNT -> rule(gateway, listed, "rejected", true, end);
      case NEVER_SEEN, UNFUNDED ->
          rule(
              gateway,
              listed,
              "not_executed",
              false,
              taken -> {
                if (taken) {
                  done.run();
                } else {
                  rule(gateway, listed, "rejected", true, end);
                }
              });
    }
  }

  private void rule(
      Node gateway,
      DoubtPage.Listed listed,
      String outcome,
      boolean overrule,
      Consumer<Boolean> taken) {
    byte[] body =
        Json.object(
            out -> {
              out.writeStringField("attempt", listed.attempt());
              out.writeStringField("outcome", outcome);
              out.writeBooleanField("overrule_bank", overrule);
            });
    String path = "/v1/doubts/" + listed.doubt().slot().lane() + "/" + listed.doubt().slot().slot();
    http.send(
        Request.post(gateway.url(), path, body, TIMEOUT),
        result -> {
          String answer =
              result instanceof HttpResult.Answered(Response response)
                  ? new String(response.body(), UTF_8)
                  : "no answer";
          boolean ended =
              result instanceof HttpResult.Answered(Response response)
                  && response.status() == 200
                  && !answer.contains("in_doubt");
          journal.note(
              (ended ? "ruled " : "could not rule ") + outcome + " on a filed payment",
              listed.reference() + " " + answer);
          taken.accept(ended);
        });
  }
}
