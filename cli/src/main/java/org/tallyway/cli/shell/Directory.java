package org.tallyway.cli.shell;

import java.nio.file.Path;
import java.util.function.Function;
import org.tallyway.runtime.config.PartyDirectory;
import picocli.CommandLine.Option;

/** The {@code --dir} option, for a command that works on files alone. Use it as a mixin. */
public class Directory {
  @Option(
      names = "--dir",
      order = 90,
      paramLabel = "DIR",
      description = "The local cluster's or your party's directory. Default: ./.tallyway")
  private Path dir = Path.of(".tallyway");

  public Path dir() {
    return dir.toAbsolutePath().normalize();
  }

  /**
   * The party in the directory that has a certain file, as in {@code
   * party(PartyDirectory::operatorKey)}. If none has, reading that file says so.
   */
  public PartyDirectory party(Function<PartyDirectory, Path> wanted) {
    return PartyDirectory.holding(dir(), wanted);
  }
}
