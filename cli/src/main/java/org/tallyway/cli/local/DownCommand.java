package org.tallyway.cli.local;

import java.io.IOException;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.sandbox.cluster.LocalCluster;
import org.tallyway.sandbox.cluster.Shutdown;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "down",
    description = "Seal what is open and stop the local cluster. Its data stays.",
    footer = "  tallyway down")
public final class DownCommand extends Subcommand {
  @Mixin private ClusterOptions where = new ClusterOptions();

  @Option(
      names = "--no-seal",
      description =
          "Do not pause the log: for one machine of several, while the others keep their majorities.")
  private boolean noSeal;

  @Override
  protected Exit run() throws IOException, InterruptedException {
    if (!LocalCluster.exists(where.dir())) {
      report(new Shutdown.Result(0, false), "There is no cluster in " + where.dir() + ".");
      return Exit.DONE;
    }
    try (var _ = where.takeTurn()) {
      LocalCluster cluster = where.open(LocalCluster.wasCrooked(where.dir()));
      try (var network = new Network(cluster::trust)) {
        boolean pausesOthers = !noSeal && !cluster.whole() && Shutdown.keepsWindows(cluster);
        Shutdown.Result result = Shutdown.run(cluster, network.http(), !noSeal);
        report(result, describe(result, cluster.whole(), pausesOthers));
      }
    }
    return Exit.DONE;
  }

  private static String describe(Shutdown.Result result, boolean whole, boolean pausesOthers) {
    if (result.stopped() == 0) {
      return "No node was running.";
    }
    String stopped = "Stopped " + result.stopped() + " nodes.";
    if (pausesOthers) {
      return result.sealed()
          ? "Sealed every window. "
              + stopped
              + " The log is paused until this machine is up again, or `tallyway resume`."
          : stopped
              + " The log or the board had no majority to seal with. Unless an earlier `down` sealed, start the log's machines first.";
    }
    if (result.sealed()) {
      return "Sealed every window. " + stopped;
    }
    return whole
        ? stopped + " Windows may be open; board time stands still until `tallyway up` seals them."
        : stopped;
  }
}
