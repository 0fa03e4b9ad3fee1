package org.tallyway.cli.group;

import org.tallyway.cli.shell.Group;
import org.tallyway.replication.AdminRoutes;
import picocli.CommandLine.Command;

@Command(
    name = "member",
    description = "Add, remove or list the replicas of a log or ledger group.",
    subcommands = {MemberCommand.Add.class, MemberCommand.Remove.class, MemberListCommand.class},
    footer = {
      "  tallyway init node log-0-3=f.acme.example:7100",
      "  tallyway node log-0-3",
      "  tallyway member add log-0-3",
      "  tallyway member remove log-0-1"
    })
public final class MemberCommand extends Group {
  @Command(
      name = "add",
      description = {
        "Make a running node a voter of its group.",
        "It first copies the group's state without a vote, so payments go on meanwhile."
      },
      footer = "  tallyway member add log-0-3")
  static final class Add extends MemberChangeCommand {
    Add() {
      super(AdminRoutes.ADD);
    }
  }

  @Command(
      name = "remove",
      description = {
        "Take a node, running or not, out of its group.",
        "Afterwards stop it, delete its data, and drop it from the trust file."
      },
      footer = "  tallyway member remove log-0-1")
  static final class Remove extends MemberChangeCommand {
    Remove() {
      super(AdminRoutes.REMOVE);
    }
  }
}
