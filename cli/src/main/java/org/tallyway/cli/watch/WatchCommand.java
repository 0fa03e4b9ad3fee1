package org.tallyway.cli.watch;

import org.tallyway.cli.shell.Group;
import picocli.CommandLine.Command;

@Command(
    name = "watch",
    description = "Set up a watch of your own, or let a stopped one vouch again.",
    subcommands = {WatchInitCommand.class, WatchClearCommand.class},
    footer = "  tallyway watch clear")
public final class WatchCommand extends Group {}
