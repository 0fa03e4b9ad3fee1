package org.tallyway.cli.worker;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.client.archive.HttpArchive;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.board.Certified;
import org.tallyway.client.demand.BoardSubmitter;
import org.tallyway.client.demand.WatchedDemands;
import org.tallyway.client.statement.Witnesses;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;

/** The public side of a deployment, for the life of one command. */
final class Deployment implements AutoCloseable {
  /** Beyond the demand deadline: time for the demand to be filed, and for the conviction. */
  private static final Duration DEADLINE_SLACK = Duration.ofMinutes(2);

  private final Target target;
  private final Network network;
  private final BoardApi board;
  private final OptionalLong height;

  Deployment(Target target) {
    this.target = target;
    height = target.canvass().height();
    Trust trust = target.trust();
    network = new Network(() -> trust);
    board = BoardClient.overHttp(trust, network.loop(), network.http());
  }

  /** The watches' addresses. Fails if the trust file has none. */
  static List<URI> watches(Trust trust) {
    List<URI> watches = trust.nodes(Role.WATCH).stream().map(Node::url).toList();
    if (watches.isEmpty()) {
      throw new Failure(Exit.USAGE, "the trust file lists no watch", "Get one that does.");
    }
    return watches;
  }

  Genesis genesis() {
    return target.trust().genesis();
  }

  Charter charter() {
    return target.trust().charter();
  }

  Loop loop() {
    return network.loop();
  }

  BoardApi board() {
    return board;
  }

  /**
   * A certificate that is newer than any which a node showed as the command began, if one comes.
   */
  Optional<Certificate> freshCertificate() {
    if (height.isEmpty()) {
      return Optional.empty();
    }
    return board
        .status(height.getAsLong() + 1, false)
        .handle((next, _) -> Optional.ofNullable(next).map(Certified::certificate))
        .join();
  }

  static Failure boardOutOfReach() {
    return new Failure(
        Exit.UNKNOWN,
        "the board is out of reach, or is making no blocks",
        "Check the connection, then run the command again.");
  }

  /** How long to wait on the board: as given, or else until a demand must have an outcome. */
  Duration patience(@Nullable Integer seconds) {
    return seconds == null
        ? Duration.ofMillis(genesis().timing().demandMs()).plus(DEADLINE_SLACK)
        : Duration.ofSeconds(seconds);
  }

  BoardSubmitter<Demand> demandsThroughWatches() {
    return WatchedDemands.through(watches(target.trust()), charter(), network.http(), loop());
  }

  Witnesses witnesses(Passbook passbook) {
    return Witnesses.at(watchUrls(), target.trust(), network.http(), passbook);
  }

  List<URI> watchUrls() {
    return target.urls(Role.WATCH);
  }

  /** The log nodes of a lane, or those given by option. */
  List<URI> logUrls(int lane) {
    List<URI> elsewhere =
        target.trust().nodes(Role.LOG).stream()
            .filter(node -> node.group() != lane)
            .map(Node::url)
            .toList();
    List<URI> all = target.urls(Role.LOG);
    List<URI> own = all.stream().filter(url -> !elsewhere.contains(url)).toList();
    return own.isEmpty() ? all : own;
  }

  ArchiveApi archive(IntFunction<List<URI>> serversOfLane) {
    return new HttpArchive(network.http(), charter(), serversOfLane);
  }

  @Override
  public void close() {
    network.close();
  }
}
