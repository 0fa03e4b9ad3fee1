package org.tallyway.cli.group;

import java.time.Duration;
import java.util.Map;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.replication.AdminRoutes;
import org.tallyway.replication.model.Progress;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.json.Codes;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "recover",
    description = {
      "Stop a restarted replica from waiting for peers that are lost for good.",
      "This can lose confirmed data. Without --force it only says what is at risk."
    },
    footer = {"  tallyway recover board-3", "  tallyway recover board-3 --force"})
public final class RecoverCommand extends Subcommand {
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Parameters(paramLabel = "NODE", description = "The running node that is waiting.")
  private String name = "";

  @Option(
      names = "--force",
      description = "Take the risk. Be sure that the absent nodes are not running elsewhere.")
  private boolean force;

  @Mixin private Target target = new Target();

  @Override
  protected Exit run() throws InterruptedException {
    Node node = GroupCalls.replica(target, name);
    try (var calls = new GroupCalls(target)) {
      long deadline = System.nanoTime() + PATIENCE.toNanos();
      Progress progress = ask(calls, node);
      while (progress.stage() == Progress.Stage.WAITING) {
        if (System.nanoTime() - deadline > 0) {
          throw new Failure(
              Exit.UNKNOWN,
              "some of the peers of " + name + " answer only now and then",
              "Nothing was changed. Look at their machines and links, and try again.");
        }
        Thread.sleep(PAUSE);
        progress = ask(calls, node);
      }
      boolean done = progress.stage() == Progress.Stage.DONE;
      report(
          Map.of("status", Codes.of(progress.stage()), "detail", progress.detail()),
          progress.detail() + (done ? "" : " Nothing was changed; add --force to go on."));
      return done ? Exit.DONE : Exit.REFUSED;
    }
  }

  private Progress ask(GroupCalls calls, Node node) {
    return calls
        .post(node, AdminRoutes.RECOVER, out -> out.writeBooleanField("force", force))
        .orElseThrow(
            () ->
                new Failure(
                    Exit.UNKNOWN,
                    name + " does not answer",
                    "Start it with `tallyway node "
                        + name
                        + "`, and try again. If it runs, `tallyway status` says what it waits for."));
  }
}
