package org.tallyway.sandbox.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.tallyway.client.log.LogState;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;

/** Seals what is open, and stops a cluster's nodes. Their data stays. */
public final class Shutdown {
  private static final Duration TO_SEAL = Duration.ofSeconds(20);
  private static final Duration TO_STOP = Duration.ofSeconds(20);
  private static final Duration POLL = Duration.ofMillis(25);

  /**
   * @param stopped how many nodes were running
   * @param sealed false if windows may have been left open
   */
  public record Result(int stopped, boolean sealed) {}

  private Shutdown() {}

  /** A machine that has only some of the nodes just stops them, since the rest may carry on. */
  public static Result run(LocalCluster cluster, HttpClient http) throws InterruptedException {
    int running = (int) cluster.nodes().stream().filter(LocalNode::running).count();
    boolean sealed =
        cluster.whole()
            && canSeal(cluster)
            && cluster.logAdmin(http).pause(TO_SEAL).filter(LogState::sealed).isPresent();
    // Gateways finish their payments while the ledger and the bank are there. The board stops
    // before the log, so that its time cannot run on over a window that was left open.
    stop(cluster, Set.of(Role.GATEWAY, Role.WATCH, Role.BOARD));
    stop(cluster, Set.of(Role.LOG, Role.LEDGER, Role.BANK));
    cluster.describe();
    return new Result(running, sealed);
  }

  /** Ends every node at once, as a power cut would. For a cluster whose data is to be deleted. */
  public static void kill(LocalCluster cluster) throws InterruptedException {
    end(cluster.nodes(), Duration.ZERO);
  }

  private static boolean canSeal(LocalCluster cluster) {
    return hasMajority(cluster.nodes(Role.BOARD)) && hasMajority(cluster.nodes(Role.LOG));
  }

  private static boolean hasMajority(List<LocalNode> nodes) {
    return 2 * nodes.stream().filter(LocalNode::running).count() > nodes.size();
  }

  /** Asks the nodes of these roles to stop, and waits until they have. */
  public static void stop(LocalCluster cluster, Set<Role> roles) throws InterruptedException {
    List<LocalNode> nodes =
        cluster.nodes().stream().filter(local -> roles.contains(local.node().role())).toList();
    nodes.forEach(local -> local.process().ifPresent(ProcessHandle::destroy));
    end(nodes, TO_STOP);
  }

  private static void end(List<LocalNode> nodes, Duration grace) throws InterruptedException {
    List<LocalNode> left = new ArrayList<>(nodes);
    long began = System.nanoTime();
    left.removeIf(local -> !local.running());
    while (!left.isEmpty()) {
      if (System.nanoTime() - began >= grace.toNanos()) {
        left.forEach(local -> local.process().ifPresent(ProcessHandle::destroyForcibly));
      }
      Thread.sleep(POLL);
      left.removeIf(local -> !local.running());
    }
  }
}
