package org.tallyway.sandbox.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.client.log.LogState;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;

/** Seals what is open, and stops a cluster's nodes. Their data stays. */
public final class Shutdown {
  private static final Duration TO_SEAL = Duration.ofSeconds(20);

  /** A log node may take 20 s of this to wait for its lane's seals. */
  private static final Duration TO_STOP = Duration.ofSeconds(40);

  private static final Duration TO_RESUME = Duration.ofSeconds(60);
  private static final Duration POLL = Duration.ofMillis(25);
  private static final Set<Role> WINDOW_ROLES = Set.of(Role.BOARD, Role.LOG);

  /**
   * @param stopped how many nodes were running
   * @param sealed false if windows may have been left open
   */
  public record Result(int stopped, boolean sealed) {}

  private Shutdown() {}

  /**
   * A log node seals by itself before it takes its lane's quorum away, but only while the board
   * runs, and the board's machines may be stopped first. So this pauses the whole log, even when
   * this machine has only some of the nodes.
   *
   * @param seal false to stop without sealing
   */
  public static Result run(LocalCluster cluster, HttpClient http, boolean seal)
      throws InterruptedException {
    int running = (int) cluster.nodes().stream().filter(LocalNode::running).count();
    boolean trying = seal && keepsWindows(cluster) && canSeal(cluster, http);
    boolean sealed =
        trying
            && cluster.logAdmin(http).beginShutdown(TO_SEAL).filter(LogState::sealed).isPresent();
    if (trying && !sealed && !cluster.whole() && canSeal(cluster, http)) {
      throw new ClusterException(
          "the board has not confirmed the log's last seals, so nothing was stopped",
          "See `tallyway status`, then run this again, or `tallyway resume`.");
    }
    cluster.index().stop(true);
    // Gateways finish their payments while the ledger and the bank are there. The board stops
    // before the log, so that its time cannot run on over a window that was left open.
    stop(cluster, Set.of(Role.GATEWAY, Role.WATCH, Role.BOARD));
    stop(cluster, Set.of(Role.LOG, Role.LEDGER, Role.BANK));
    cluster.endLeavers();
    cluster.describe();
    return new Result(running, sealed);
  }

  /** Ends every node at once, as a power cut would. For a cluster whose data is to be deleted. */
  public static void kill(LocalCluster cluster) throws InterruptedException {
    cluster.endLeavers();
    end(cluster.nodes(), Duration.ZERO);
    cluster.index().stop(false);
  }

  /** Whether this machine runs a log or board node just now. */
  public static boolean keepsWindows(LocalCluster cluster) {
    return cluster.nodes().stream()
        .anyMatch(local -> WINDOW_ROLES.contains(local.node().role()) && local.running());
  }

  /**
   * Ends the pause that {@link #run} set, if every voter of the log and the board is back, and then
   * says where the log stands. An operator's pause stays.
   */
  public static Optional<LogState> undo(LocalCluster cluster, HttpClient http)
      throws InterruptedException {
    if (!allAreBack(cluster, http)) {
      return Optional.empty();
    }
    return Optional.of(
        cluster
            .logAdmin(http)
            .endShutdown(TO_RESUME)
            .orElseThrow(
                () ->
                    new ClusterException(
                        "a lane has no leader, so the log may still be paused",
                        "The nodes are left running. See `tallyway status`, then run this again.")));
  }

  /** False only if the board, or a lane that is in force, is seen to have no majority. */
  private static boolean canSeal(LocalCluster cluster, HttpClient http) {
    Map<Node, Boolean> runningHere =
        cluster.nodes().stream().collect(Collectors.toMap(LocalNode::node, LocalNode::running));
    List<Readiness> reports = windowNodes(cluster, http);
    Set<String> up =
        reports.stream()
            .filter(each -> runningHere.getOrDefault(each.node(), each.reachable()))
            .map(each -> each.node().name())
            .collect(Collectors.toSet());
    return groups(reports).allMatch(group -> group.mayHaveMajority(up::contains));
  }

  /** Whether every voter of the board and the log answers, as far as they are listed. */
  private static boolean allAreBack(LocalCluster cluster, HttpClient http) {
    List<Readiness> reports = windowNodes(cluster, http);
    List<String> voters = groups(reports).flatMap(group -> group.voters().stream()).toList();
    return reports.stream()
        .allMatch(each -> each.reachable() || !voters.contains(each.node().name()));
  }

  private static Stream<GroupState> groups(List<Readiness> reports) {
    return reports.stream()
        .collect(Collectors.groupingBy(each -> List.of(each.node().role(), each.node().group())))
        .values()
        .stream()
        .map(GroupState::of);
  }

  private static List<Readiness> windowNodes(LocalCluster cluster, HttpClient http) {
    Trust trust = cluster.trust();
    return Readiness.ask(
        http,
        trust.nodes().stream()
            .filter(node -> WINDOW_ROLES.contains(node.role()) && !trust.awaitsAmendment(node))
            .toList());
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
