package org.tallyway.cli.local;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Directory;
import org.tallyway.cli.shell.Installation;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Trust;
import org.tallyway.sandbox.cluster.LocalCluster;
import picocli.CommandLine.Option;

/** The options that say which nodes {@code up} and {@code down} act on. */
public final class ClusterOptions extends Directory {
  @Option(
      names = "--host",
      order = 89,
      paramLabel = "HOST",
      description = "After `init sandbox`: act on the nodes of this machine only.")
  private @Nullable String host;

  public LocalCluster open(boolean crooked) {
    return new LocalCluster(dir(), Installation.launcher(), crooked, host);
  }

  public LocalCluster openAllMachines() {
    return LocalCluster.ofAllMachines(dir(), Installation.launcher());
  }

  /**
   * The cluster's trust file. Refuses a machine that has no node, unless it is about to get one.
   */
  Trust trustFor(Collection<List<String>> newMachines) {
    return newMachines.stream().flatMap(List::stream).anyMatch(machine -> machine.equals(host))
        ? Trust.read(new PartyDirectory(dir()).trust())
        : open(false).trust();
  }

  /** Waits for any other {@code up} or {@code down} in the directory. Closing lets the next in. */
  FileChannel takeTurn() throws IOException {
    PrivateFiles.createDirectory(dir());
    FileChannel turn =
        FileChannel.open(
            dir().resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    turn.lock();
    return turn;
  }
}
