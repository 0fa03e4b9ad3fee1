package org.tallyway.client.engine;

import static java.util.Objects.requireNonNullElse;

import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.client.log.Families;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.IdLanes;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.rpc.CallerRoundTrips;

/** Sends each decision to its lane's leader. Any log node would do, at the cost of one more hop. */
final class DecisionsApi implements ListApi<Decision, DecisionResult> {
  private static final String LEADER_HEADER = "tallyway-leader";

  private final String token;
  private final Map<String, Server> byName = new HashMap<>();
  private final List<Route> lanes;
  private final ToIntFunction<Decision> laneOf;
  private Map<String, Long> roundTrips = Map.of();
  private String whereabouts = "";

  DecisionsApi(List<Server> servers, String token, Optional<Trust> known) {
    this.token = token;
    List<Node> listed = known.map(trust -> trust.nodes(Role.LOG)).orElse(List.of());
    for (Node node : listed) {
      servers.stream()
          .filter(server -> server.url().equals(node.url()))
          .forEach(server -> byName.put(node.name(), server));
    }
    if (known.isPresent() && known.get().lanes() > 1 && byName.size() == listed.size()) {
      Trust trust = known.get();
      lanes = IntStream.range(0, trust.lanes()).mapToObj(lane -> route(trust, lane)).toList();
      laneOf = decision -> laneToAsk(trust.genesis(), Decision.hashOfId(decision.id()));
    } else {
      lanes = List.of(Route.toLeaderOf(servers));
      laneOf = _ -> 0;
    }
  }

  /** Until an added lane's nodes are running, its ids stay with the lane that had them. */
  private int laneToAsk(Genesis genesis, Hash idHash) {
    int lane = IdLanes.laneOf(genesis, idHash, lanes.size());
    while (lane >= genesis.lanes() && lanes.get(lane).seemsUnstarted()) {
      lane = IdLanes.laneOf(genesis, idHash, lane);
    }
    return lane;
  }

  private Route route(Trust trust, int lane) {
    return Route.toLeaderOf(
        trust.group(Role.LOG, lane).stream().map(Node::name).map(byName::get).toList());
  }

  @Override
  public Route routeOf(Decision decision) {
    return lanes.get(laneOf.applyAsInt(decision));
  }

  @Override
  public List<List<Integer>> familiesIn(List<Decision> decisions) {
    return Families.in(decisions);
  }

  @Override
  public List<Route> routes() {
    return lanes;
  }

  @Override
  public Request request(URI server, List<Decision> decisions, Duration timeout) {
    byte[] body = Json.list("decisions", decisions, DecisionJson::write);
    return located(Request.post(server, "/v1/decisions", body, timeout).withToken(token));
  }

  /** Adds this client's round trip to each log node, by which a lane moves its lead nearer. */
  Request located(Request request) {
    Map<String, Long> now = new HashMap<>();
    byName.forEach((name, server) -> server.distance().ifPresent(nanos -> now.put(name, nanos)));
    if (!now.equals(roundTrips)) {
      roundTrips = now;
      whereabouts = new CallerRoundTrips(now).text();
    }
    return whereabouts.isEmpty()
        ? request
        : request.withHeader(CallerRoundTrips.HEADER, whereabouts);
  }

  @Override
  public DecisionResult read(JsonValue result) {
    return DecisionResultJson.read(result);
  }

  @Override
  public Optional<Again> judge(Decision decision, DecisionResult result, Server from) {
    return switch (result) {
      case DecisionResult.Issued _, DecisionResult.Pending _, DecisionResult.Refused _ ->
          Optional.empty();
      case DecisionResult.Unknown unknown -> Optional.of(new Again(unknown.reason(), 0, true));
      // The caller may first have to pay a receipt from this very list.
      case DecisionResult.Retry retry when retry.reason() == DecisionResult.Delay.AWAITING_REF ->
          Optional.of(new Again(Codes.of(retry.reason()), retry.afterMillis(), false, true));
      case DecisionResult.Retry retry -> {
        if (retry.reason() == DecisionResult.Delay.NO_LEADER) {
          // It may be the one that is cut off.
          from.avoid();
        }
        yield Optional.of(new Again(Codes.of(retry.reason()), retry.afterMillis(), false));
      }
    };
  }

  @Override
  public boolean speaksOfLane(DecisionResult result) {
    return result instanceof DecisionResult.Retry retry
        && retry.reason() == DecisionResult.Delay.OVERLOADED;
  }

  @Override
  public void learn(Route route, Server from, Response response) {
    Server leader = byName.get(response.header(LEADER_HEADER));
    if (leader != null) {
      route.follow(leader, termOf(response), from);
    }
  }

  /** Release 0.4.0 names no term. */
  private static long termOf(Response response) {
    try {
      return Long.parseLong(requireNonNullElse(response.header(Response.TERM_HEADER), "0"));
    } catch (NumberFormatException garbled) {
      return 0;
    }
  }
}
