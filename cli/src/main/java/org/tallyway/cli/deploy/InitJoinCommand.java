package org.tallyway.cli.deploy;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.ceremony.Card;
import org.tallyway.ceremony.Founding;
import org.tallyway.ceremony.Joining;
import org.tallyway.ceremony.Newcomer;
import org.tallyway.cli.brakes.LimitOptions;
import org.tallyway.cli.shell.Directory;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.client.brakes.Limits;
import org.tallyway.replication.GroupMarker;
import org.tallyway.runtime.config.MachineSettings;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.json.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "join",
    description = {
      "Check the trust file against its fingerprint and your card, and set up your nodes.",
      "This is the only command that lets a replica start a new group, so it works once.",
      "The operator states its limits here, or that it wants none."
    },
    footer = "  tallyway init join --fingerprint 9f2c...e1 --pin watch-union")
public final class InitJoinCommand extends Subcommand {
  @Option(
      names = "--fingerprint",
      required = true,
      paramLabel = "H",
      description = "The one that the parties agreed on.")
  private String fingerprint = "";

  @Option(names = "--trust", paramLabel = "FILE", description = "Default: DIR/trust.json")
  private @Nullable Path trustFile;

  @Option(
      names = "--pin",
      split = ",",
      paramLabel = "WATCH",
      description =
          "A watch whose vouches your ledger and gateways accept. Default: your own watches")
  private List<String> pins = new ArrayList<>();

  @Option(
      names = "--newcomer",
      description = "Join a running deployment, to take over a seat on its board by an amendment.")
  private boolean newcomer;

  @Option(
      names = "--same-as",
      paramLabel = "FILE",
      description = "With --newcomer: a second party's trust file, to check the first against.")
  private @Nullable Path secondCopy;

  @Mixin private LimitOptions limitOptions = new LimitOptions();

  @Mixin private MachineOption machineOption = new MachineOption();

  @Mixin private Directory directory = new Directory();

  @Override
  protected Exit run() {
    PartyDirectory files = new PartyDirectory(directory.dir());
    Trust trust = Trust.read(trustFile == null ? files.trust() : trustFile);
    if (newcomer) {
      String node =
          Newcomer.join(files, trust, fingerprint, Optional.ofNullable(secondCopy).map(Trust::read))
              .name();
      report(
          Map.of("fingerprint", trust.fingerprint(), "nodes", List.of(node)),
          "Joined:\n" + Summary.of(trust) + "\n" + InitSeatCommand.lastSteps(node));
      return Exit.DONE;
    }
    Founding.requireEnoughReplicas(trust);
    List<Node> logs =
        Card.read(files.card()).nodes().stream().filter(node -> node.role() == Role.LOG).toList();
    stateLimits(files, trust, logs);
    Optional<MachineSettings> machine = machineOption.declared(logs, !json);
    List<String> nodes =
        Joining.join(files, trust, fingerprint, pins, GroupMarker::write).stream()
            .map(Node::name)
            .toList();
    machine.ifPresent(declared -> MachineOption.save(files, logs, declared));
    report(
        Map.of("fingerprint", trust.fingerprint(), "nodes", nodes),
        "Joined:\n"
            + Summary.of(trust)
            + (logs.isEmpty() || machine.isPresent() ? "" : "\n" + MachineOption.IF_NONE)
            + (nodes.isEmpty()
                ? ""
                : "\nRun `tallyway node NAME` for: " + String.join(" ", nodes)));
    return Exit.DONE;
  }

  /** Only a trial, which has the sandbox bank, may say nothing. */
  private void stateLimits(PartyDirectory files, Trust trust, List<Node> logs) {
    Optional<Limits> limits = limitOptions.stated();
    if (logs.isEmpty() && limits.isPresent()) {
      throw new Failure(Exit.USAGE, "only the operator sets limits", "Leave those options out.");
    }
    for (Node node : logs) {
      if (Files.exists(files.settings(node.name()))) {
        return;
      } else if (limits.isPresent()) {
        PrivateFiles.write(
            files.firstLimits(node.name()),
            new String(Json.object(limits.get()::writeFields), StandardCharsets.UTF_8));
      } else if (trust.nodes(Role.BANK).isEmpty()) {
        throw new Failure(
            Exit.USAGE,
            "the operator must state its limits",
            "Add, for example, --per-payout EUR=5000 --per-bank-hour EUR=2000000, or else --no-limits.");
      }
    }
  }
}
