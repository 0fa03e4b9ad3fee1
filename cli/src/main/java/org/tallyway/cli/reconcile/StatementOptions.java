package org.tallyway.cli.reconcile;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Target;
import picocli.CommandLine.Option;

/** Whose statement a command reads, and where that bank's profile is kept. */
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
final class StatementOptions {
  @Option(
      names = "--bank",
      required = true,
      order = 0,
      paramLabel = "B",
      description = "The bank's name.")
  String bank;

  @Option(
      names = "--currency",
      order = 2,
      paramLabel = "CODE",
      description = "For a table that names none.")
  String currency = "";

  @Option(
      names = "--statements",
      order = 4,
      paramLabel = "DIR",
      description =
          "Where each bank's profile and earlier statements are kept. Default: `statements` in the directory that has the bank's key.")
  @Nullable Path statements;

  Path folder(Target target) {
    return StatementFolder.of(bank, target, statements);
  }
}
