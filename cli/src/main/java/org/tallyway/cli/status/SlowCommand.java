package org.tallyway.cli.status;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.metrics.SlowSteps;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "slow",
    description = {
      "Show where payouts have lately been slow, by second, node, stage and bank.",
      "It needs only the trust file, and exits with 1 if a node gave no answer."
    },
    footer = "  tallyway slow --trust trust.json")
public final class SlowCommand extends Subcommand {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  @Mixin private Target target = new Target();

  private record Step(String node, @JsonUnwrapped SlowSteps.Row row) {}

  @Override
  protected Exit run() {
    Trust trust = target.currentTrust();
    List<Step> steps = new ArrayList<>();
    List<String> silent = new ArrayList<>();
    try (var network = new Network(() -> trust)) {
      askAll(trust, network)
          .forEach(
              (node, answer) -> {
                if (answer.join() instanceof HttpResult.Answered(var reply)
                    && reply.status() == 200) {
                  SlowSteps.read(Json.parse(reply.body()))
                      .forEach(row -> steps.add(new Step(node, row)));
                } else {
                  silent.add(node);
                }
              });
    }
    steps.sort(Comparator.comparingLong(step -> step.row().utcMs()));
    steps.forEach(step -> report(step, lineOf(step.node(), step.row())));
    if (!silent.isEmpty()) {
      err()
          .println(
              "This lacks the steps of " + String.join(", ", silent) + ", which gave no answer.");
    } else if (steps.isEmpty()) {
      err().println("No payout has been slow since the nodes started.");
    }
    return silent.isEmpty() ? Exit.DONE : Exit.REFUSED;
  }

  private static Map<String, CompletableFuture<HttpResult>> askAll(Trust trust, Network network) {
    Map<String, CompletableFuture<HttpResult>> answers = new LinkedHashMap<>();
    for (Role role : List.of(Role.LOG, Role.GATEWAY, Role.LEDGER)) {
      for (Node node : trust.nodes(role)) {
        var answer = new CompletableFuture<HttpResult>();
        answers.put(node.name(), answer);
        Request request = Request.get(node.url(), SlowSteps.PATH, PATIENCE);
        network.loop().execute(() -> network.http().send(request, answer::complete));
      }
    }
    return answers;
  }

  private static String lineOf(String node, SlowSteps.Row row) {
    return "%s  %-12s %-21s %-10s %6d payouts, up to %5d ms"
        .formatted(
            Instant.ofEpochMilli(row.utcMs()),
            node,
            row.stage(),
            row.bank(),
            row.count(),
            row.longestMs());
  }
}
