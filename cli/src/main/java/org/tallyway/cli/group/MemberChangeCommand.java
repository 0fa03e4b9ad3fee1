package org.tallyway.cli.group;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.objects.StoredObjects;
import org.tallyway.replication.AdminRoutes;
import org.tallyway.replication.model.Progress;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.json.Codes;
import org.tallyway.sandbox.cluster.Readiness;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Asks a group for one change of members, again and again, until it is made. */
abstract class MemberChangeCommand extends Subcommand {
  private static final Duration PAUSE = Duration.ofMillis(200);

  /**
   * Nodes read the trust file about once a second, so a leader may not know a new node just yet.
   */
  private static final Duration TRUST_FILE_GRACE = Duration.ofSeconds(10);

  @Parameters(paramLabel = "NODE", description = "The node's name in the trust file.")
  private String name = "";

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait. Default: 600")
  private int timeoutSeconds = 600;

  @Mixin private Target target = new Target();

  private final String path;

  MemberChangeCommand(String path) {
    this.path = path;
  }

  @Override
  protected Exit run() throws InterruptedException {
    Node node = GroupCalls.replica(target, name);
    long deadline = System.nanoTime() + Duration.ofSeconds(timeoutSeconds).toNanos();
    long graceEnds = System.nanoTime() + TRUST_FILE_GRACE.toNanos();
    Set<String> said = new HashSet<>();
    try (var calls = new GroupCalls(target)) {
      List<Node> own = calls.ownNodesBeside(node);
      List<Node> others = own.stream().filter(each -> !each.equals(node)).toList();
      List<Node> askable = others.isEmpty() ? own : others;
      int turn = 0;
      do {
        Node via = askable.get(turn++ % askable.size());
        Optional<Progress> obstacle =
            path.equals(AdminRoutes.REMOVE) && node.role() == Role.LOG
                ? awaitedObjects(node, calls.healthBeside(node))
                : Optional.empty();
        Progress progress =
            obstacle
                .or(() -> calls.post(via, path, out -> out.writeStringField("node", name)))
                .orElse(Progress.waiting(via.name() + " does not answer."));
        boolean tooEarly =
            path.equals(AdminRoutes.ADD)
                && progress.stage() == Progress.Stage.REFUSED
                && progress.detail().contains("does not list")
                && System.nanoTime() - graceEnds < 0;
        if (progress.stage() != Progress.Stage.WAITING && !tooEarly) {
          report(
              Map.of("status", Codes.of(progress.stage()), "detail", progress.detail()),
              progress.detail());
          return progress.stage() == Progress.Stage.DONE ? Exit.DONE : Exit.REFUSED;
        }
        if (said.add(progress.detail())) {
          err().println(progress.detail());
        }
        Thread.sleep(PAUSE);
      } while (System.nanoTime() - deadline < 0);
    }
    throw new Failure(
        Exit.UNKNOWN,
        "the change is not finished after " + timeoutSeconds + " s",
        "Run the same command again to go on.");
  }

  /** The replica that leaves may have the last copy of an object that another still lacks. */
  private static Optional<Progress> awaitedObjects(Node leaving, List<Readiness> group) {
    if (group.stream().noneMatch(each -> each.node().equals(leaving) && each.reachable())) {
      return Optional.empty();
    }
    return group.stream()
        .filter(each -> !each.node().equals(leaving))
        .filter(
            each ->
                each.health().concerns().stream()
                    .anyMatch(concern -> concern.contains(StoredObjects.KEEP_OTHER_DISKS)))
        .findFirst()
        .map(
            each ->
                Progress.waiting(
                    "%s still lacks objects that %s may hold. See `tallyway status`."
                        .formatted(each.node().name(), leaving.name())));
  }
}
