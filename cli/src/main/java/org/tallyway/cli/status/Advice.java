package org.tallyway.cli.status;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.tallyway.protocol.board.Standing;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.metrics.FreeDisk;
import org.tallyway.sandbox.cluster.GroupState;

/** What is wrong in a survey, each with what to do about it. */
final class Advice {
  private static final Duration USUAL_AUDIT_LAG = Duration.ofSeconds(30);
  private static final int NODES_NAMED = 8;

  private Advice() {}

  static List<String> on(Survey survey) {
    List<String> advice = new ArrayList<>();
    if (survey.nodes().stream().noneMatch(Survey.NodeHealth::reachable)) {
      return List.of(
          "No node answers. Start a local cluster with `tallyway up`, or check the network.");
    }
    Map<String, GroupState> groups = groups(survey);
    List<Survey.NodeHealth> expected =
        survey.nodes().stream()
            .filter(
                node ->
                    !node.role().replicated()
                        || !Objects.requireNonNull(groups.get(groupName(node)))
                            .isOutside(node.name()))
            .toList();
    List<String> silent =
        expected.stream().filter(node -> !node.reachable()).map(Survey.NodeHealth::name).toList();
    if (!silent.isEmpty()) {
      advice.add(
          "No answer from "
              + some(silent)
              + ". Run `tallyway up`, or `tallyway node NAME` on each one's machine.");
    }
    expected.stream()
        .filter(node -> node.reachable() && !node.ready())
        .collect(
            Collectors.groupingBy(
                Survey.NodeHealth::detail,
                TreeMap::new,
                Collectors.mapping(Survey.NodeHealth::name, Collectors.toList())))
        .forEach(
            (detail, names) ->
                advice.add(
                    "Not ready: "
                        + some(names)
                        + " ("
                        + detail
                        + "). If that lasts, read the node's log."));
    onConcerns(survey, advice);
    groups.forEach((name, group) -> onGroup(name, group, isHeldBack(survey, name), advice));
    Survey.Board board = survey.board();
    if (board == null) {
      advice.add(
          "The board gave no certified status. Bring its nodes back; its deadlines stand still meanwhile.");
      return advice;
    }
    boolean active = board.standing().equals(Standing.ACTIVE.code());
    if (!active) {
      advice.add(
          "The operator is suspended. Once every window is sealed, it can run `tallyway bond post`.");
    }
    survey.lanes().forEach(lane -> onLane(lane, active, isShortOfDisk(survey, lane), advice));
    return advice;
  }

  private static void onConcerns(Survey survey, List<String> advice) {
    Map<String, List<String>> raisedBy = new TreeMap<>();
    for (Survey.NodeHealth node : survey.nodes()) {
      node.concerns()
          .forEach(
              concern ->
                  raisedBy.computeIfAbsent(concern, _ -> new ArrayList<>()).add(node.name()));
    }
    raisedBy.forEach(
        (concern, names) -> advice.add(concern + " (Reported by " + some(names) + ".)"));
  }

  private static Map<String, GroupState> groups(Survey survey) {
    return survey.nodes().stream()
        .filter(node -> node.role().replicated())
        .collect(
            Collectors.groupingBy(
                Advice::groupName,
                TreeMap::new,
                Collectors.mapping(
                    node ->
                        new GroupState.Member(
                            node.name(), node.ready(), node.leader(), node.voters()),
                    Collectors.collectingAndThen(Collectors.toList(), GroupState::new))));
  }

  /**
   * A shard that has a leader and is not ready has its majority, and that leader says what it
   * lacks.
   */
  private static boolean isHeldBack(Survey survey, String group) {
    return survey.nodes().stream()
        .anyMatch(
            node ->
                node.role() == Role.LEDGER
                    && groupName(node).equals(group)
                    && node.leader()
                    && !node.ready());
  }

  private static void onGroup(
      String name, GroupState group, boolean heldBack, List<String> advice) {
    if (!group.works() && !heldBack) {
      advice.add(
          name + " has no working majority. Start every one of its nodes, on the disk it has.");
    }
    if (!group.unlisted().isEmpty()) {
      boolean led = group.listed().stream().anyMatch(GroupState.Member::leader);
      advice.add(
          "%s has voters that this trust file leaves out: %s.%s Give every node and caller the newest trust file."
              .formatted(
                  name,
                  some(group.unlisted()),
                  led ? "" : " No listed node leads it, so its callers wait."));
    }
    List<String> outside = group.outside();
    if (!outside.isEmpty()) {
      advice.add(
          "%s gives no vote to %s: removed, or not yet added. Stop a removed node and drop it from the trust file, or run `tallyway member add`."
              .formatted(name, some(outside)));
    }
  }

  private static boolean isShortOfDisk(Survey survey, Survey.Lane lane) {
    return survey.nodes().stream()
        .filter(node -> node.role() == Role.LOG && node.group() == lane.lane())
        .flatMap(node -> node.concerns().stream())
        .anyMatch(concern -> concern.startsWith(FreeDisk.LOW_WORDS));
  }

  private static void onLane(
      Survey.Lane lane, boolean active, boolean shortOfDisk, List<String> advice) {
    Long dueInMs = lane.sealDueInMs();
    if (dueInMs == null && active) {
      advice.add(
          "Lane "
              + lane.lane()
              + " has no window, so it refuses decisions. "
              + (shortOfDisk ? "Make room on its nodes' disks. " : "")
              + "If it was paused, run `tallyway resume`.");
    }
    if (dueInMs != null && dueInMs < 0) {
      advice.add("Lane " + lane.lane() + " has missed a seal. Anyone can run `tallyway slash`.");
    }
    // A healthy lane seals a window within about a tenth of its time.
    if (dueInMs != null && dueInMs >= 0 && 2 * lane.oldestOpenForMs() > dueInMs) {
      advice.add(
          "Lane "
              + lane.lane()
              + " is not sealing, and the bond is lost in "
              + Duration.ofMillis(dueInMs).toSeconds()
              + " s of board time. Check its log nodes, and that they reach the board.");
    }
    if (lane.auditLagMs() > USUAL_AUDIT_LAG.toMillis()) {
      advice.add(
          "The audit of lane "
              + lane.lane()
              + " is behind, so holds and claw-backs wait. Read the watches' logs.");
    }
  }

  private static String groupName(Survey.NodeHealth node) {
    if (node.role() == Role.BOARD) {
      return "The board";
    }
    return (node.role() == Role.LOG ? "Log lane " : "Ledger shard ") + node.group();
  }

  private static String some(List<String> names) {
    int more = names.size() - NODES_NAMED;
    return more <= 0
        ? String.join(", ", names)
        : String.join(", ", names.subList(0, NODES_NAMED)) + " and " + more + " more";
  }
}
