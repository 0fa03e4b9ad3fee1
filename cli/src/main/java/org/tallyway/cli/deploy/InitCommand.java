package org.tallyway.cli.deploy;

import org.tallyway.cli.local.InitSandboxCommand;
import org.tallyway.cli.shell.Group;
import picocli.CommandLine.Command;

@Command(
    name = "init",
    description = "Found a deployment with other parties, or add a node to one.",
    subcommands = {
      InitPartyCommand.class,
      InitGenesisCommand.class,
      InitJoinCommand.class,
      InitPackCommand.class,
      InitNodeCommand.class,
      InitIndexCommand.class,
      InitSeatCommand.class,
      InitMergeCommand.class,
      InitSandboxCommand.class
    },
    footer = {
      "  tallyway init party --name guild --node board-guild=board.guild.example:7000",
      "  tallyway init genesis cards/*.json",
      "  tallyway init join --fingerprint 9f2c...e1"
    })
public final class InitCommand extends Group {}
