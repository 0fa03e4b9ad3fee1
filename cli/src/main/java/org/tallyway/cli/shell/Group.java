package org.tallyway.cli.shell;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A command that only gathers others, as {@code bond} gathers {@code show} and {@code post}. */
@Command(footerHeading = "%nExample:%n", synopsisSubcommandLabel = "COMMAND")
public abstract class Group {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;
}
