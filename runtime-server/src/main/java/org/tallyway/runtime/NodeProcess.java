package org.tallyway.runtime;

import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.tallyway.runtime.config.IndexSettings;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.NodeLock;
import org.tallyway.runtime.config.PartyDirectory;

/** Gives this whole process to one node. */
public final class NodeProcess {
  private static final String LOG_FORMAT = "%1$tFT%1$tT.%1$tL%1$tz %4$s %3$s: %5$s%6$s%n";
  private static final String NO_LEAVE =
      "WARNING: Stopping with windows that may be open, and no quorum left to seal them. Start the lane's replicas again before their deadline.";

  private NodeProcess() {}

  /**
   * Starts a node, and runs it until SIGTERM or SIGINT stops it in good order. It returns only by
   * throwing what kept the node from starting.
   */
  public static void run(NodeConfig config, Function<NodeContext, RunningNode> role) {
    takeOver();
    watchForSnapshots();
    HeapBacking.fillIfAsked();
    try (var _ = NodeLock.acquire(config.files(), config.name())) {
      Rollout.readDisk(config);
      Runnable endGreetings = UpgradeGate.pass(config);
      var context = new NodeContext(config);
      Rollout.follow(context);
      var node = new CompletableFuture<RunningNode>();
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopWithLeave(context, node), "stop"));
      node.complete(role.apply(context));
      endGreetings.run();
      note(config.name() + " is serving " + config.self().url());
      new CompletableFuture<Void>().join();
    }
  }

  /** Runs the operator's index in the same way. */
  public static void runIndex(PartyDirectory files, Supplier<RunningNode> start) {
    takeOver();
    try (var _ = NodeLock.acquire(files, IndexSettings.NAME)) {
      Runtime.getRuntime().addShutdownHook(new Thread(start.get()::close, "stop"));
      note("The index is serving");
      new CompletableFuture<Void>().join();
    }
  }

  private static void takeOver() {
    System.getProperties().putIfAbsent("java.util.logging.SimpleFormatter.format", LOG_FORMAT);
    LogRation.install();
    Halt.install();
  }

  private static void watchForSnapshots() {
    Path device = Path.of(System.getProperty("tallyway.vmclock", "/dev/vmclock0"));
    if (MachineGeneration.watch(device)) {
      note("This node halts if its machine is resumed from a snapshot of its memory");
    } else if (Files.exists(Path.of("/sys/class/misc/vmclock0")) && !Files.isReadable(device)) {
      System.getLogger(NodeProcess.class.getName())
          .log(
              Level.WARNING,
              "This node may not read {0}, so it cannot tell if its machine is resumed from a snapshot",
              device);
    }
  }

  private static void note(String text) {
    System.getLogger(NodeProcess.class.getName()).log(Level.INFO, text);
  }

  /** Callers' notice takes a while, in which a peer may fail, so leave is sought again after it. */
  private static void stopWithLeave(NodeContext context, CompletableFuture<RunningNode> node) {
    Runnable lastCheck =
        () -> {
          if (!context.awaitLeave()) {
            // The logger's own shutdown hook has closed it by now.
            System.err.println(NO_LEAVE);
          }
        };
    context.awaitLeave();
    if (node.isDone()) {
      stop(context, node.join(), lastCheck);
    } else {
      lastCheck.run();
    }
  }

  private static void stop(NodeContext context, RunningNode node, Runnable beforeClosing) {
    node.stepDown();
    context.drain();
    beforeClosing.run();
    node.close();
    context.close();
  }
}
