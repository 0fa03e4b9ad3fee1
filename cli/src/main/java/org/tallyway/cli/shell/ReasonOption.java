package org.tallyway.cli.shell;

import picocli.CommandLine.Option;

/** The option of a command that the audit feed lists. Use it as a mixin. */
public final class ReasonOption {
  @Option(
      names = "--reason",
      order = 80,
      paramLabel = "TEXT",
      description = "Why, for the audit feed.")
  private String reason = "";

  public String text() {
    return reason;
  }
}
