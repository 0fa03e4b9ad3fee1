package org.tallyway.cli.stores;

import org.tallyway.cli.shell.Group;
import picocli.CommandLine.Command;

@Command(
    name = "stores",
    description = "Show or change the object stores that keep the log's closed history.",
    subcommands = {StoresShowCommand.class, StoresSetCommand.class},
    footer = "  tallyway stores show")
public final class StoresCommand extends Group {}
