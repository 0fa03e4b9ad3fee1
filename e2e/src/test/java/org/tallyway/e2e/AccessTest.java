package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallyway.ceremony.Rehearsal;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Authority;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.runtime.rpc.TlsRpc;
import org.tallyway.sandbox.cluster.LocalNode;

/**
 * Every credential, and none, against everything that the nodes serve. The routes and their tokens
 * are those of docs/openapi.yaml, which {@link OpenApiTest} shows to be all of them.
 */
@SharedCluster
class AccessTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final RpcMethod NO_SUCH_METHOD = RpcMethod.of("no.such.method");

  /** No handler can act on this, so a permitted call changes nothing. */
  private static final byte[] UNREADABLE = {(byte) 0xff};

  private static final String RAFT =
      "raft.message raft.sounding raft.witness raft.members raft.copy.offer raft.copy.offer-any raft.copy.read raft.copy.release ";
  private static final String LOG_TO_BOARD =
      "board.mark board.status board.funds board.windows board.convictions board.open-demands board.write board.tenure board.tenure-proof board.pledge board.reach board.complain board.deliver board.parcel board.counts board.ready board.order board.demand board.answer board.report board.amendments board.amend";

  /** By the role that serves, then the role that calls. */
  private static final Map<Role, Map<Role, String>> PEER_METHODS =
      Map.of(
          Role.BOARD,
              Map.of(
                  Role.BOARD,
                  "board.clock board.levels board.era board.stance board.table board.blocks board.height board.insist board.copy.offer board.copy.read board.vote board.offer-operator board.offer-public board.offer-node",
                  Role.LOG,
                  LOG_TO_BOARD,
                  Role.LEDGER,
                  "board.founding board.mark board.note"),
          Role.LOG,
              Map.of(
                  Role.LOG,
                  RAFT
                      + "group.caller log.leads log.round log.notes log.payouts.find log.payouts.findBriefly log.payouts.findLogged log.payouts.lookUp log.lasting log.window log.tile log.losses log.time.advance log.payouts.list log.payouts.events log.order log.report log.records log.leaving log.bid log.calendar log.payouts.resume log.payouts.bar log.terms.offer log.settings.offer log.settings.refresh log.tokens.add log.acts.record log.acts.list log.acts.copies log.batches.list log.batches.tell log.batches.park log.payouts.cancelling log.payouts.relist log.receipts.give log.limits.share log.reservations log.reservations.earlier log.turns log.turns.change log.payouts.findAsTold log.payouts.spellings log.accounts.counted log.stops.name log.ids.held log.ids.holds log.twins.enter log.ids.page"),
          Role.LEDGER,
              Map.of(
                  Role.LEDGER,
                  RAFT + "ledger.pinsAndVoters ledger.warmLives ledger.seekers ledger.reachesBoard",
                  Role.GATEWAY,
                  "group.caller ledger.leads ledger.serves ledger.rivals ledger.present ledger.unattended ledger.disown ledger.park ledger.unpark ledger.recall ledger.takeBack ledger.settleAndReturn ledger.seen ledger.slotOrder ledger.returnOrder ledger.introduce ledger.enrolling ledger.freezes ledger.recordAct ledger.acts ledger.settle ledger.look ledger.handOvers ledger.doubts ledger.pending ledger.notPending ledger.atBank ledger.share ledger.grounds ledger.enrol ledger.borrowPlace ledger.giveBackPlace ledger.borrowRate ledger.depart ledger.executeLate ledger.retell ledger.attend ledger.return ledger.returns ledger.returnChanges ledger.facts ledger.returnsRead ledger.pinsAndVoters ledger.reports ledger.fullReports",
                  Role.WATCH,
                  "ledger.leads ledger.beginCheck ledger.receipts ledger.finishCheck ledger.strays ledger.straysChecked ledger.reports ledger.fullReports ledger.witness ledger.keepOrders ledger.pinning"));

  private final Cluster cluster;

  AccessTest(Cluster cluster) {
    this.cluster = cluster;
  }

  @ParameterizedTest
  @EnumSource
  void aGuardedRouteTakesItsOwnTokenAndNoOther(Role role) {
    LocalNode node = cluster.nodes(role).getFirst();
    Set<String> tokens = new TreeSet<>(List.of("", Tokens.generate()));
    for (PartyDirectory party : PartyDirectory.all(cluster.dir())) {
      Arrays.stream(Token.values())
          .map(party::token)
          .filter(Files::exists)
          .forEach(file -> tokens.add(Tokens.read(file).newest()));
    }

    for (OpenApi.Operation operation : OpenApi.operations(role)) {
      String own = operation.tokenOn(node);
      byte[] body = operation.method().equals("GET") ? new byte[0] : UNREADABLE;
      for (String token : tokens) {
        Web.Reply reply =
            Web.call(
                node.node().url(), operation.method(), cluster.examplePath(operation), token, body);
        int status = reply.status();
        if (status != 404 || !reply.json().text("reason").equals("no_such_batch")) {
          assertThat(status).as("%s", operation).isNotIn(0, 404, 405, 500);
        }
        assertThat(status != 401)
            .as("%s on the %s, with its own token: %s", operation, role, token.equals(own))
            .isEqualTo(own.isEmpty() || token.equals(own) || operation.alsoTakes(token, node));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyRouteOfTheApiTakesItsOwnParametersAndNamesAnyOther(Role role) {
    LocalNode node = cluster.nodes(role).getFirst();
    for (OpenApi.Operation operation : OpenApi.operations(role)) {
      if (operation.path().contains("/v1/")) {
        String target =
            Routes.bare(cluster.examplePath(operation))
                + operation
                    .queryNames()
                    .map(name -> name + "=0&")
                    .collect(Collectors.joining("", "?", "slip=1"));
        Web.Reply reply =
            Web.call(
                node.node().url(),
                operation.method(),
                target,
                operation.tokenOn(node),
                new byte[0]);

        assertThat(reply.status()).as("%s", operation).isEqualTo(400);
        assertThat(reply.json().text("detail"))
            .as("%s", operation)
            .startsWith("'slip' is no parameter");
      }
    }
  }

  /**
   * A handler that checked a token by itself would have no door. Only public routes serve pages.
   */
  @ParameterizedTest
  @EnumSource
  void theServerItselfGuardsEveryRouteThatNeedsAToken(Role role) {
    LocalNode node = cluster.nodes(role).getFirst();
    for (OpenApi.Operation operation : OpenApi.operations(role)) {
      String path = cluster.examplePath(operation);
      assertThat(
              Web.call(node.node().url(), operation.method(), path, "", new byte[0]).forAnyOrigin())
          .as("%s on the %s is served as the public's", operation, role)
          .isEqualTo(operation.tokenOn(node).isEmpty());
    }
  }

  @ParameterizedTest
  @EnumSource
  void aPeerMethodTakesOnlyTheRolesThatNeedIt(Role role) {
    Node server = cluster.trust().nodes(role).getFirst();
    Map<Role, String> intended = PEER_METHODS.getOrDefault(role, Map.of());
    List<String> served =
        Web.endpoints(server.url()).stream()
            .filter(endpoint -> endpoint.startsWith("peer "))
            .map(endpoint -> endpoint.substring("peer ".length()))
            .toList();
    assertThat(served)
        .hasSameElementsAs(
            intended.values().stream().flatMap(names -> split(names).stream()).toList());

    for (Role calling : served.isEmpty() ? List.<Role>of() : List.of(Role.values())) {
      LocalNode caller = cluster.nodes(calling).getLast();
      assertThat(
              admitted(
                  Credentials.read(caller.files().credentials(caller.node().name())),
                  server,
                  served))
          .as("what a %s may call on a %s", calling, role)
          .hasValueSatisfying(
              methods ->
                  assertThat(methods).hasSameElementsAs(split(intended.getOrDefault(calling, ""))));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"BOARD", "LOG", "LEDGER"})
  void noAuthorityCanCertifyAnotherPartysNodeOrRole(Role role) {
    Trust trust = cluster.trust();
    Node server = trust.nodes(role).getFirst();
    for (String party :
        List.of(
            Rehearsal.OPERATOR,
            Rehearsal.PAYMENTS,
            Rehearsal.UNION,
            Rehearsal.BANKS,
            "party-1",
            "stranger")) {
      Authority authority =
          party.equals("stranger")
              ? Authority.create(party)
              : new Authority(
                  Credentials.read(PartyDirectory.within(cluster.dir(), party).authority()));
      for (Role posed : Role.values()) {
        Node real = trust.nodes(posed).getLast();
        var invented =
            new Node(
                real.name() + "9", posed, real.group(), party, real.url(), real.peer(), real.key());
        boolean mayAdd =
            posed != Role.BOARD
                && trust.party(party).filter(known -> known.roles().contains(posed)).isPresent();

        assertThat(admitted(authority.issue(real), server, List.of()).isPresent())
            .as("%s certifies %s", party, real.name())
            .isEqualTo(real.party().equals(party));
        assertThat(admitted(authority.issue(invented), server, List.of()).isPresent())
            .as("%s adds a %s", party, posed)
            .isEqualTo(mayAdd);
      }
    }
  }

  /** The methods that reach their handlers, or nothing if the connection is refused. */
  private Optional<List<String>> admitted(
      Credentials credentials, Node server, List<String> methods) {
    Trust trust = cluster.trust();
    try (var loops = new EventLoops()) {
      Loop loop = loops.newLoop("caller");
      RpcPeer peer =
          new TlsRpc(Role.GATEWAY, loop, null, () -> trust, () -> credentials)
              .connect(server.name(), loop);
      Map<String, CompletableFuture<RpcResult>> calls = new TreeMap<>();
      methods.forEach(name -> calls.put(name, call(peer, RpcMethod.of(name))));
      // Refusals come in order, so all are in once this one is. A permitted call may get no reply.
      if (!call(peer, NO_SUCH_METHOD).join().toString().contains("does not serve this method")) {
        return Optional.empty();
      }
      calls
          .values()
          .removeIf(call -> call.isDone() && call.join().toString().contains("node may not call"));
      return Optional.of(List.copyOf(calls.keySet()));
    }
  }

  private static CompletableFuture<RpcResult> call(RpcPeer peer, RpcMethod method) {
    var result = new CompletableFuture<RpcResult>();
    peer.call(method, UNREADABLE, PATIENCE, result::complete);
    return result;
  }

  private static List<String> split(String names) {
    return names.isEmpty() ? List.of() : List.of(names.split(" "));
  }
}
