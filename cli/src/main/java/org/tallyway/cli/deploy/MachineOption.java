package org.tallyway.cli.deploy;

import java.io.Console;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.MachineSettings;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeSettings;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import picocli.CommandLine.Option;

/** Where the log's replicas find their machines' identities. Use it as a mixin. */
final class MachineOption {
  static final String IF_NONE =
      "After a power cut each lane will wait about 12 s, since its machines have no declared identity. See docs/operating/replicas.md.";

  private static final String NONE = "none";
  private static final String QUESTION =
      """
      After a power cut a lane waits about 12 s, unless its replicas can show that they run on the same machines.
      Name a file, under /sys or /run on each, that holds an id which no clone of the machine would have.
      See docs/operating/replicas.md.
      File, or nothing to keep the wait:\s""";

  @Option(
      names = "--machine-identity",
      paramLabel = "FILE",
      description =
          "For the operator: the file that holds each log machine's own id, or `none`. It spares a lane 12 s after a power cut. Default: ask, at a terminal")
  private @Nullable String file;

  /** Asks if nothing was said and somebody is there to answer. */
  Optional<MachineSettings> declared(List<Node> logs, boolean mayAsk) {
    if (logs.isEmpty() && file != null) {
      throw new Failure(
          Exit.USAGE, "only the log's machines have identities", "Leave --machine-identity out.");
    }
    String said = file != null ? file : mayAsk && !logs.isEmpty() ? ask() : NONE;
    try {
      return said.equals(NONE) ? Optional.empty() : Optional.of(new MachineSettings(said, null));
    } catch (IllegalArgumentException e) {
      throw new Failure(
          Exit.USAGE, String.valueOf(e.getMessage()), "Give such a path, or else `none`.");
    }
  }

  static void save(PartyDirectory files, List<Node> logs, MachineSettings machine) {
    for (Node node : logs) {
      NodeSettings settings =
          JsonFiles.read(files.settings(node.name()), NodeSettings.class, "Restore it.");
      PrivateFiles.write(
          files.settings(node.name()), JsonFiles.text(settings.withMachine(machine)));
    }
  }

  @SuppressWarnings("SystemConsoleNull") // From JDK 25 it is null again where there is no terminal.
  private static String ask() {
    Console terminal = System.console();
    String line =
        terminal == null ? "" : Objects.requireNonNullElse(terminal.readLine("%s", QUESTION), "");
    return line.isBlank() ? NONE : line.strip();
  }
}
