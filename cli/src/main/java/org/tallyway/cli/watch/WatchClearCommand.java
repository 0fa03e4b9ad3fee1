package org.tallyway.cli.watch;

import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.watch.HttpWatch;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "clear",
    description = {
      "Let a watch vouch again after it found a wrong root, lost entries or a forked board.",
      "Windows that failed stay out of its vouches. If the fault remains, it stops again."
    },
    footer = "  tallyway watch clear watch-0 --dir payments")
final class WatchClearCommand extends Subcommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Parameters(
      paramLabel = "NAME",
      description = "The watches. Default: all whose files are in DIR.")
  private List<String> names = new ArrayList<>();

  @Mixin private Target target = new Target();

  record Cleared(String watch, boolean wasStopped) {}

  @Override
  protected Exit run() {
    List<Node> watches =
        target.trust().nodes(Role.WATCH).stream()
            .filter(node -> names.isEmpty() ? isOwn(node) : names.contains(node.name()))
            .toList();
    if (watches.isEmpty() || watches.size() < Set.copyOf(names).size()) {
      throw new Failure(
          Exit.USAGE,
          "there is no such watch here",
          "Name one from trust.json, and give its party's --dir.");
    }
    Exit exit = Exit.DONE;
    try (var network = new Network(target::trust)) {
      for (Node watch : watches) {
        exit = exit.and(clear(watch, network.http()));
      }
    }
    return exit;
  }

  private boolean isOwn(Node watch) {
    return Files.exists(target.party(party -> party.settings(watch.name())).settings(watch.name()));
  }

  private Exit clear(Node watch, HttpClient http) {
    Request request =
        Request.post(watch.url(), HttpWatch.CLEAR_PATH, new byte[0], TIMEOUT)
            .withToken(target.adminToken(watch));
    try {
      boolean stopped = HttpWatch.bodyOf(http.send(request).join()).bool("was_stopped");
      report(
          new Cleared(watch.name(), stopped),
          watch.name() + (stopped ? " may vouch again." : " was not stopped."));
      return Exit.DONE;
    } catch (Problem problem) {
      err()
          .println(
              "tallyway: "
                  + watch.name()
                  + ": "
                  + problem.detail()
                  + " Check `tallyway status` and the token.");
      return problem.status() >= 500 ? Exit.UNKNOWN : Exit.USAGE;
    }
  }
}
