package org.tallyway.cli.deploy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.ledger.LedgerNode;
import org.tallyway.replication.RestoreMarker;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.Role;
import org.tallyway.sandbox.cluster.GroupState;
import org.tallyway.sandbox.cluster.Readiness;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = {
      "Fill a stopped node's empty data directory from a backup.",
      "A replica then catches up from its group before it votes or answers."
    },
    footer = "  tallyway restore log-0-c --from /mnt/backups/log-0-c-monday")
public final class RestoreCommand extends Subcommand {
  @Mixin private OwnNode node = new OwnNode();

  @Option(
      names = "--from",
      required = true,
      paramLabel = "DIR",
      description = "What `tallyway backup` wrote.")
  private Path from = Path.of("");

  @Option(
      names = "--force",
      description =
          "Restore although the group is not working. Read docs/operating/disasters.md first.")
  private boolean force;

  @Override
  protected Exit run() throws IOException {
    NodeConfig config = node.config();
    Backup backup = Backup.read(config, from);
    if (config.role().replicated() && !force) {
      requireWorkingGroup(config);
    }
    boolean rollsLedgerBack = config.role() == Role.LEDGER && force;
    if (rollsLedgerBack) {
      requireNoGateway(config);
    }
    List<String> notes = config.role() == Role.LOG ? List.of(RestoreMarker.FILE) : List.of();
    backup.restore(config, from, rollsLedgerBack ? List.of(LedgerNode.RESTORED_BY_FORCE) : notes);
    int files = backup.files().size();
    report(Map.of("files", files), "Restored " + files + " files. Start " + config.name() + ".");
    return Exit.DONE;
  }

  /** A backup taken while no watch was running may not be known for old. */
  private static void requireNoGateway(NodeConfig config) {
    try (var network = new Network(config::trust)) {
      List<String> running =
          Readiness.ask(network.http(), config.trust().nodes(Role.GATEWAY)).stream()
              .filter(Readiness::reachable)
              .map(each -> each.node().name())
              .toList();
      if (!running.isEmpty()) {
        throw new Failure(
            Exit.REFUSED,
            "a ledger restored by force forgets payments, and these gateways could make them again: "
                + String.join(", ", running),
            "Stop them, and read docs/operating/disasters.md.");
      }
    }
  }

  /** A group whose majority was restored forgets what it confirmed since, and cannot tell. */
  private static void requireWorkingGroup(NodeConfig config) {
    try (var network = new Network(config::trust)) {
      GroupState group = GroupState.of(Readiness.ask(network.http(), config.members()));
      if (!group.works()) {
        throw new Failure(
            Exit.REFUSED,
            "no majority of the group's voters (%s) is ready, so nobody could fill in what the backup lacks"
                .formatted(String.join(", ", group.voters())),
            "Start the others first. If their disks are lost too, read docs/operating/disasters.md.");
      }
    }
  }
}
