package org.tallyway.client.engine;

import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/**
 * What a log node's {@code /health} says of its place in its lane.
 *
 * @param term zero from release 0.4.0, whose nodes are taken to follow while they are ready
 */
record ReplicaStanding(Place place, long term) {
  enum Place {
    LEADS,
    /** It has won the election, and has yet to apply what earlier leaders committed. */
    ELECTED,
    /** It is ready, and has just heard from a leader. */
    FOLLOWS,
    NONE
  }

  static ReplicaStanding of(HttpResult health) {
    if (!(health instanceof HttpResult.Answered(Response response))) {
      return new ReplicaStanding(Place.NONE, 0);
    }
    Place unlessSaid = response.status() == 200 ? Place.FOLLOWS : Place.NONE;
    try {
      JsonValue said = Json.parse(response.body());
      Place place =
          switch (said.peekText("standing").orElse("following")) {
            case "elected" -> Place.ELECTED;
            case "following" -> unlessSaid;
            default -> Place.NONE;
          };
      return new ReplicaStanding(
          said.bool("leader") ? Place.LEADS : place, said.has("term") ? said.number("term") : 0);
    } catch (JsonException notANodesAnswer) {
      return new ReplicaStanding(unlessSaid, 0);
    }
  }

  boolean leads() {
    return place == Place.LEADS;
  }
}
