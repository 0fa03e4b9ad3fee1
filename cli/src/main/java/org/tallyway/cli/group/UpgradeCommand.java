package org.tallyway.cli.group;

import static org.tallyway.runtime.http.SameRelease.PEER_VERSION;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Group;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.runtime.config.AdminTokens;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.json.Json;
import org.tallyway.sandbox.cluster.Readiness;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tallyway upgrade}. */
@Command(
    name = "upgrade",
    description = "Finish an upgrade whose programs have all been replaced.",
    footer = "  tallyway upgrade finish",
    subcommands = UpgradeCommand.Finish.class)
public final class UpgradeCommand extends Group {
  @Command(
      name = "finish",
      description = {
        "End the way back, and have your log or ledger nodes use this release's calls and formats.",
        "The payment side runs it first, and then the operator. It is safe to repeat."
      },
      footer = "  tallyway upgrade finish --dir party")
  @SuppressWarnings("NullAway.Init") // picocli fills the fields.
  static final class Finish extends Subcommand {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration PAUSE = Duration.ofMillis(250);

    @Mixin Target target;

    @Override
    protected Exit run() throws InterruptedException {
      List<Node> nodes =
          target.trust().nodes().stream().filter(node -> node.role().isUpgradedTogether()).toList();
      List<Role> sides =
          List.of(Role.LEDGER, Role.LOG).stream()
              .filter(role -> target.trust().nodes(role).stream().allMatch(target::commands))
              .toList();
      if (sides.isEmpty()) {
        throw new Failure(
            Exit.USAGE,
            "neither the log nor the ledger is run from " + target.dir(),
            "Give --dir the operator's or the payment side's directory.");
      }
      try (var network = new Network(target::trust)) {
        HttpClient http = network.http();
        Supplier<List<Readiness>> survey = () -> Readiness.ask(http, nodes);
        List<Readiness> all = survey.get();
        refuse(
            names(all, its -> its.reachable() && its.peerVersion() != PEER_VERSION),
            "run another release than this command",
            "Restart them on it, or use the release that they run.");
        List<Readiness> members = all.stream().filter(its -> isMember(its, all)).toList();
        refuse(
            names(members, its -> !its.reachable()),
            "do not answer",
            "Start them on this release, or replace them.");
        if (!sides.contains(Role.LEDGER)) {
          refuse(
              names(all, its -> its.node().role() != Role.LOG && isBehind(its)),
              "have not finished",
              "The payment side must run `tallyway upgrade finish` first.");
        }
        refuse(
            names(
                Readiness.ask(http, nodesOfPartiesOf(sides)),
                its -> AdminTokens.isExposed(its.health().concerns())),
            "still hold their party's admin token",
            AdminTokens.REMEDY);
        for (Role side : sides) {
          finish(
              http,
              members.stream().map(Readiness::node).filter(its -> its.role() == side).toList());
          awaitFollowers(side, survey);
        }
      }
      report(
          Map.of(
              SameRelease.ACTIVE_FIELD,
              PEER_VERSION,
              "finished",
              sides.stream().map(Role::label).toList()),
          "The upgrade of the %s is finished."
              .formatted(sides.stream().map(Role::label).collect(Collectors.joining(" and the "))));
      return Exit.DONE;
    }

    private List<Node> nodesOfPartiesOf(List<Role> sides) {
      List<Node> nodes = target.trust().nodes();
      List<String> parties =
          nodes.stream().filter(node -> sides.contains(node.role())).map(Node::party).toList();
      return nodes.stream().filter(node -> parties.contains(node.party())).toList();
    }

    /** A silent replica is passed over only if its group has voters, and it is none of them. */
    private static boolean isMember(Readiness report, List<Readiness> all) {
      Node node = report.node();
      List<String> voters =
          all.stream()
              .filter(its -> its.node().role() == node.role() && its.node().group() == node.group())
              .flatMap(its -> its.voters().stream())
              .toList();
      return node.role().replicated()
          && (report.reachable() || voters.isEmpty() || voters.contains(node.name()));
    }

    private static boolean isBehind(Readiness report) {
      return report.reachable() && report.activeVersion() < PEER_VERSION;
    }

    /** No replica may get a new format while the older program could still open any disk. */
    private void finish(HttpClient http, List<Node> replicas) throws InterruptedException {
      for (boolean finish : new boolean[] {false, true}) {
        byte[] order =
            Json.object(
                out -> {
                  out.writeNumberField("version", PEER_VERSION);
                  out.writeBooleanField("finish", finish);
                });
        for (Node node : replicas) {
          Request request =
              Request.post(node.url(), SameRelease.UPGRADE_PATH, order, TIMEOUT)
                  .withToken(target.adminToken(node));
          await(() -> isObeyed(http.send(request).join()) ? List.of() : List.of(node.name()));
        }
      }
    }

    private static boolean isObeyed(HttpResult result) {
      if (!(result instanceof HttpResult.Answered(Response reply)) || reply.status() >= 500) {
        return false;
      }
      if (reply.status() != 200) {
        throw Failure.of(Problem.from(reply));
      }
      return true;
    }

    /** The gateways learn it from the ledger. */
    private static void awaitFollowers(Role side, Supplier<List<Readiness>> survey)
        throws InterruptedException {
      await(
          () ->
              names(
                  survey.get(),
                  its -> (its.node().role() == Role.LOG) == (side == Role.LOG) && isBehind(its)));
    }

    private static void await(Supplier<List<String>> awaited) throws InterruptedException {
      long began = System.nanoTime();
      for (List<String> left = awaited.get(); !left.isEmpty(); left = awaited.get()) {
        if (System.nanoTime() - began > PATIENCE.toNanos()) {
          throw new Failure(
              Exit.UNKNOWN,
              "the upgrade is not finished at " + String.join(", ", left),
              "There may be no way back. See that they run this release, and run this again.");
        }
        Thread.sleep(PAUSE);
      }
    }

    private static List<String> names(List<Readiness> reports, Predicate<Readiness> which) {
      return reports.stream().filter(which).map(its -> its.node().name()).toList();
    }

    private static void refuse(List<String> names, String fault, String remedy) {
      if (!names.isEmpty()) {
        throw new Failure(
            Exit.REFUSED,
            "these nodes " + fault + ": " + String.join(", ", names),
            "Nothing was changed. " + remedy);
      }
    }
  }
}
