package org.tallyway.cli.group;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Target;
import org.tallyway.replication.AdminRoutes;
import org.tallyway.replication.model.Members;
import org.tallyway.replication.model.Progress;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.sandbox.cluster.Readiness;

/** Calls to the group routes of nodes, with their party's admin token. */
final class GroupCalls implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Target target;
  private final Network network;

  GroupCalls(Target target) {
    this.target = target;
    network = new Network(target::trust);
  }

  /** The board, log or ledger node of that name. */
  static Node replica(Target target, String name) {
    return target
        .trust()
        .node(name)
        .filter(node -> node.role().replicated())
        .orElseThrow(
            () ->
                new Failure(
                    Exit.USAGE,
                    "the trust file lists no board, log or ledger node called " + name,
                    "`tallyway status` shows the nodes, and `tallyway init node` sets up a new one."));
  }

  /** The nodes of a node's group, itself included, whose admin token the caller has. */
  List<Node> ownNodesBeside(Node node) {
    List<Node> own =
        target.trust().group(node.role(), node.group()).stream().filter(target::commands).toList();
    if (own.isEmpty()) {
      throw new Failure(
          Exit.USAGE,
          "no node of the group of " + node.name() + " is run from " + target.dir(),
          "Give --dir the directory of a party that runs one, or give --token-file.");
    }
    return own;
  }

  /** The node's answer, or nothing if it cannot give one now. */
  Optional<Progress> post(Node node, String path, Json.Fields fields) {
    return send(node, Request.post(node.url(), path, Json.object(fields), TIMEOUT))
        .map(AdminRoutes::readProgress);
  }

  Optional<Members> members(Node node) {
    return send(node, Request.get(node.url(), AdminRoutes.MEMBERS, TIMEOUT))
        .map(AdminRoutes::readMembers);
  }

  /** What each node of a node's group says about itself. */
  List<Readiness> healthBeside(Node node) {
    return Readiness.ask(network.http(), target.trust().group(node.role(), node.group()));
  }

  @Override
  public void close() {
    network.close();
  }

  private Optional<byte[]> send(Node node, Request request) {
    HttpResult result = network.http().send(request.withToken(target.adminToken(node))).join();
    if (!(result instanceof HttpResult.Answered(Response response)) || response.status() >= 500) {
      return Optional.empty();
    }
    if (response.status() != 200) {
      throw new Failure(
          response.status() == 401 ? Exit.USAGE : Exit.REFUSED,
          node.name() + " refused the request",
          Problem.from(response).detail());
    }
    return Optional.of(response.body());
  }
}
