package org.tallyway.cli.group;

import java.util.stream.Collectors;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.replication.model.Members;
import org.tallyway.runtime.config.Node;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "list",
    description = "Show the members that one of your nodes knows of.",
    footer = "  tallyway member list log-0-0")
final class MemberListCommand extends Subcommand {
  @Parameters(paramLabel = "NODE", description = "The node to ask.")
  private String name = "";

  @Mixin private Target target = new Target();

  @Override
  protected Exit run() {
    Node node = GroupCalls.replica(target, name);
    try (var calls = new GroupCalls(target)) {
      Members members =
          calls
              .members(node)
              .filter(known -> !known.voters().isEmpty())
              .orElseThrow(
                  () ->
                      new Failure(
                          Exit.UNKNOWN,
                          name + " is down or has no log yet",
                          "Ask another node of its group."));
      report(
          members,
          members.all().stream()
              .map(
                  member ->
                      member
                          + (members.voters().contains(member)
                              ? "  voter"
                              : "  catching up, no vote"))
              .collect(Collectors.joining(System.lineSeparator())));
      return Exit.DONE;
    }
  }
}
