package org.tallyway.cli.local;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallyway.sandbox.cluster.Throwaway;
import picocli.CommandLine.Option;

/** The options of a command that starts a throwaway cluster. */
final class TrialOptions {
  @Option(
      names = "--port",
      paramLabel = "BASE",
      description = "Uses ports BASE to BASE+999. Default: any that are free")
  private @Nullable Integer port;

  /** Starts the cluster, with more options for {@code up}. */
  void start(Throwaway trial, List<String> more) throws IOException, InterruptedException {
    List<String> options = new ArrayList<>(more);
    options.add("--no-index");
    if (port != null) {
      options.addAll(List.of("--port", port.toString()));
    }
    trial.up(options.toArray(String[]::new));
  }
}
