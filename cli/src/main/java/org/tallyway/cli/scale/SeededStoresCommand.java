package org.tallyway.cli.scale;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.local.ClusterOptions;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.Role;
import org.tallyway.sandbox.cluster.LocalCluster;
import org.tallyway.sandbox.scale.preload.SeededStore;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "stores",
    description = {
      "Run a preloaded cluster's two test stores, until it is interrupted.",
      "They make the preloaded objects again as they are asked for, and so need no disk."
    },
    footer = "  tallyway scale stores --delay-ms 60 &")
final class SeededStoresCommand extends Subcommand {
  @Option(
      names = "--delay-ms",
      paramLabel = "N",
      description = "The least time for each request. Default: 0")
  private int delayMs;

  @Option(names = "--only", paramLabel = "1|2", description = "Leave the other store down.")
  private @Nullable Integer only;

  @Option(
      names = "--listen",
      paramLabel = "HOST",
      description = "The stores check no credentials, so keep this private. Default: 127.0.0.1")
  private String listen = "127.0.0.1";

  @Mixin private ClusterOptions where = new ClusterOptions();

  @Override
  protected Exit run() throws IOException, InterruptedException {
    List<Integer> numbers = only == null ? SeededStore.NUMBERS : List.of(only);
    if (delayMs < 0 || !SeededStore.NUMBERS.containsAll(numbers)) {
      throw new Failure(Exit.USAGE, "an option is out of range", "See `tallyway scale stores -h`.");
    }
    LocalCluster cluster = where.openAllMachines();
    NodeConfig operator = cluster.config(cluster.trust().nodes(Role.LOG).getFirst());
    try (var _ =
        new SeededStore(where.dir(), operator, listen, numbers, Duration.ofMillis(delayMs))) {
      err().println("Serving stores " + numbers + ".");
      new CountDownLatch(1).await();
    }
    return Exit.DONE;
  }
}
