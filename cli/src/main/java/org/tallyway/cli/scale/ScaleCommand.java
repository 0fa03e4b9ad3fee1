package org.tallyway.cli.scale;

import org.tallyway.cli.shell.Group;
import picocli.CommandLine.Command;

@Command(
    name = "scale",
    description = "Try a local cluster at full size: a long history, a flood of demands, races.",
    subcommands = {
      PreloadCommand.class,
      SeededStoresCommand.class,
      FloodCommand.class,
      ProofsCommand.class,
      RaceCommand.class,
      RestartCommand.class
    },
    footer = {
      "  tallyway scale preload --leaves 10000000",
      "  tallyway scale stores &",
      "  tallyway up",
      "  tallyway scale flood"
    })
public final class ScaleCommand extends Group {}
