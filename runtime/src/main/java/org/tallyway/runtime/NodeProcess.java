package org.tallyway.runtime;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.tallyway.runtime.config.Limit;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.NodeLock;

/** Gives this whole process to one node. */
public final class NodeProcess {
  private static final String LOG_FORMAT = "%1$tFT%1$tT.%1$tL%1$tz %4$s %3$s: %5$s%6$s%n";

  private NodeProcess() {}

  /**
   * Starts a node, and runs it until SIGTERM or SIGINT stops it in good order. It returns only by
   * throwing what kept the node from starting.
   *
   * @param twin a node of a scratch deployment, run as well from the first byte of standard input
   *     to its end, whose load gets this process's code compiled
   */
  public static void run(
      NodeConfig config,
      Optional<Supplier<NodeConfig>> twin,
      Function<NodeContext, RunningNode> role) {
    System.getProperties().putIfAbsent("java.util.logging.SimpleFormatter.format", LOG_FORMAT);
    Halt.install();
    try (var _ = NodeLock.acquire(config.files(), config.name())) {
      Runtime.getRuntime().addShutdownHook(new Thread(start(config, role), "stop"));
      ProcessorSplit.start(
          (int) config.limit(Limit.BACKGROUND_PROCESSORS, ProcessorSplit.USUAL_BACKGROUND));
      note(config.name() + " is serving " + config.self().url());
      twin.ifPresent(other -> runTwin(other, role));
      new CompletableFuture<Void>().join();
    }
  }

  private static void runTwin(
      Supplier<NodeConfig> config, Function<NodeContext, RunningNode> role) {
    try {
      if (System.in.read() < 0) {
        return;
      }
      NodeConfig twin = config.get();
      try (var _ = NodeLock.acquire(twin.files(), twin.name())) {
        note("A twin runs here to warm the process up, and writes to this log too.");
        Runnable stop = start(twin, role);
        System.in.transferTo(OutputStream.nullOutputStream());
        stop.run();
        note("The twin has stopped.");
      }
    } catch (IOException unreadableInput) {
      throw new UncheckedIOException(unreadableInput);
    }
    // What the twin left behind would otherwise be collected while payments wait.
    System.gc();
  }

  private static void note(String text) {
    System.getLogger(NodeProcess.class.getName()).log(Level.INFO, text);
  }

  /** Returns what stops the node in good order. */
  private static Runnable start(NodeConfig config, Function<NodeContext, RunningNode> role) {
    var context = new NodeContext(config);
    RunningNode node = role.apply(context);
    return () -> {
      node.stepDown();
      context.drain();
      node.close();
      context.close();
    };
  }
}
