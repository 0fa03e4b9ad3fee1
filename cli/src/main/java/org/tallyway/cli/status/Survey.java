package org.tallyway.cli.status;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Network;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.board.Certified;
import org.tallyway.client.watch.HttpWatch;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.runtime.UpgradeGate;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.sandbox.cluster.Readiness;

/**
 * A deployment at one moment, from public facts alone.
 *
 * @param board absent unless two board nodes gave a certified status
 */
record Survey(String fingerprint, @Nullable Board board, List<Lane> lanes, List<NodeHealth> nodes) {
  static final String UNFINISHED = "runs a later release, and waits for `tallyway upgrade finish`";

  record Board(
      long height, long timeMs, String standing, long bond, long convictions, long openDemands) {}

  /**
   * @param sealDueInMs board time left to seal the oldest open window, if one is open
   * @param oldestOpenForMs board time since that window was reserved, or 0
   * @param auditedWindows by the watch that is furthest on
   * @param auditLagMs how long ago the first window that no watch has vouched for was sealed
   */
  record Lane(
      int lane,
      long decisions,
      long sealedWindows,
      int openWindows,
      @Nullable Long sealDueInMs,
      long oldestOpenForMs,
      long auditedWindows,
      long auditLagMs) {}

  record NodeHealth(
      String name,
      Role role,
      int group,
      boolean reachable,
      boolean ready,
      boolean leader,
      String detail,
      List<String> concerns,
      List<String> voters) {}

  static Survey take(Trust trust, Network network) {
    BoardApi api = BoardClient.overHttp(trust, network.loop(), network.http());
    List<Readiness> reports = Readiness.ask(network.http(), trust.nodes());
    List<NodeHealth> nodes = reports.stream().map(report -> health(report, reports)).toList();
    Optional<Status> certified = newestStatus(trust, network, reports);
    if (certified.isEmpty()) {
      return new Survey(trust.fingerprint(), null, List.of(), nodes);
    }
    Status status = certified.get();
    List<Vouch> vouches = vouches(trust, network, reachable(reports, Role.WATCH));
    return new Survey(
        trust.fingerprint(),
        new Board(
            status.height(),
            status.timeMs(),
            status.standing().code(),
            status.bond(),
            status.convictions().size(),
            status.openDemands()),
        IntStream.range(0, status.lanes().size())
            .mapToObj(lane -> lane(api, status, lane, vouches))
            .toList(),
        nodes);
  }

  /** One node may repeat an old certificate. */
  private static Optional<Status> newestStatus(
      Trust trust, Network network, List<Readiness> reports) {
    List<Status> given =
        reports.stream()
            .filter(report -> report.node().role() == Role.BOARD && report.ready())
            .map(report -> trust.nodes(Role.BOARD).indexOf(report.node()))
            .map(seat -> BoardClient.ofOneNode(trust, seat, network.loop(), network.http()))
            .map(node -> node.status(0, false))
            .toList()
            .stream()
            .flatMap(asked -> answer(asked).stream())
            .map(Certified::status)
            .toList();
    return given.stream()
        .max(Comparator.comparingLong(Status::height))
        .filter(_ -> given.size() > 1);
  }

  private static Lane lane(BoardApi api, Status status, int number, List<Vouch> vouches) {
    LaneStatus lane = status.lane(number);
    long vouched =
        vouches.stream()
            .filter(vouch -> vouch.lane() == number)
            .mapToLong(vouch -> vouch.window() + 1)
            .max()
            .orElse(0);
    long audited = Math.min(vouched, lane.sealedWindows());
    long lagMs =
        audited == lane.sealedWindows()
            ? 0
            : answer(api.windows(number, audited, 1))
                .flatMap(page -> page.value().stream().findFirst())
                .map(first -> status.timeMs() - first.item().sealedAtMs())
                .orElse(0L);
    Long dueInMs =
        lane.open().stream()
            .findFirst()
            .map(open -> open.deadlineMs() - status.timeMs())
            .orElse(null);
    return new Lane(
        number,
        lane.decisions(),
        lane.sealedWindows(),
        lane.open().size(),
        dueInMs,
        lane.open().isEmpty() ? 0 : status.timeMs() - lane.open().getFirst().reservedAtMs(),
        audited,
        lagMs);
  }

  private static List<Vouch> vouches(Trust trust, Network network, List<Node> watches) {
    List<Vouch> vouches = new ArrayList<>();
    for (Node watch : watches) {
      answer(new HttpWatch(network.http(), watch.url()).vouches(0)).orElse(List.of()).stream()
          .filter(signed -> signed.isSignedBy(watch.publicKey(), trust.genesis()))
          .map(Signed::message)
          .forEach(vouches::add);
    }
    return vouches;
  }

  private static List<Node> reachable(List<Readiness> reports, Role role) {
    return reports.stream()
        .filter(Readiness::reachable)
        .map(Readiness::node)
        .filter(node -> node.role() == role)
        .toList();
  }

  static NodeHealth health(Readiness report, List<Readiness> all) {
    Node node = report.node();
    List<String> concerns = new ArrayList<>(report.health().concerns());
    // An older node cannot know these of itself.
    if (report.reachable() && report.peerVersion() == 0 && node.role() != Role.BANK) {
      concerns.add(
          "This node runs a release from before 0.4.0, with which later ones do not work. Upgrade it to 0.4.0 first.");
    } else if (report.reachable()
        && node.role().isUpgradedTogether()
        && all.stream()
            .filter(other -> other.node().role().isUpgradedTogether())
            .filter(other -> !UpgradeGate.holds(other.health()))
            .anyMatch(other -> other.activeVersion() > report.peerVersion())) {
      concerns.add(
          "This node runs an older release than others. No payout passes between them. Upgrade it.");
    }
    String detail = report.health().detail();
    if (detail.isEmpty()
        && node.role().isUpgradedTogether()
        && report.activeVersion() > 0
        && report.activeVersion() < report.peerVersion()) {
      detail = UNFINISHED;
    }
    return new NodeHealth(
        node.name(),
        node.role(),
        node.group(),
        report.reachable(),
        report.ready(),
        report.health().leader(),
        detail,
        concerns,
        report.voters());
  }

  /** A node that does not answer shows up in the survey as missing facts, not as an error. */
  private static <T> Optional<T> answer(CompletableFuture<T> call) {
    return call.handle((value, _) -> Optional.ofNullable(value)).join();
  }
}
