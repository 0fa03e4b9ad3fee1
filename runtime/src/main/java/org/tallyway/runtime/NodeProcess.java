package org.tallyway.runtime;

import java.lang.System.Logger.Level;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.NodeLock;

/** Gives this whole process to one node. */
public final class NodeProcess {
  private static final String LOG_FORMAT = "%1$tFT%1$tT.%1$tL%1$tz %4$s %3$s: %5$s%6$s%n";

  private NodeProcess() {}

  /**
   * Starts a node, and runs it until SIGTERM or SIGINT stops it in good order. It returns only by
   * throwing what kept the node from starting.
   */
  public static void run(NodeConfig config, Function<NodeContext, RunningNode> role) {
    System.getProperties().putIfAbsent("java.util.logging.SimpleFormatter.format", LOG_FORMAT);
    Halt.install();
    try (var _ = NodeLock.acquire(config.files(), config.name())) {
      serve(config, role);
    }
  }

  private static void serve(NodeConfig config, Function<NodeContext, RunningNode> role) {
    var context = new NodeContext(config);
    RunningNode node = role.apply(context);
    Runnable stop =
        () -> {
          context.drain();
          node.close();
          context.close();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(stop, "stop"));
    System.getLogger(NodeProcess.class.getName())
        .log(Level.INFO, config.name() + " is serving " + config.self().url());
    new CompletableFuture<Void>().join();
  }
}
