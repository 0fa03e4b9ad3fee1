package org.tallyway.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.testkit.ScriptedHttp;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;

/** When a sender leaves a lane's leader or a gateway, and when it stays. Time is simulated. */
class LeavingTest {
  private final SimulatedClock clock = new SimulatedClock();
  private final SimulatedLoop loop = clock.newLoop();
  private final Set<String> frozen = new HashSet<>();
  private final ScriptedHttp http = new ScriptedHttp(loop, this::answer);
  private final List<Server> servers =
      Stream.of("a", "b", "c")
          .map(
              name ->
                  new Server(
                      URI.create("http://" + name), loop, http, http, Duration.ofMillis(250)))
          .toList();
  private final Server a = servers.get(0);
  private final Server b = servers.get(1);
  private final Server c = servers.get(2);
  private final Route route = Route.toLeaderOf(servers);
  private final List<Server> givenUp = new ArrayList<>();
  private String leader = "a";
  private String elected = "";
  private long term = 7;
  private boolean followersHear = true;

  @Test
  void aSilentLeadersRequestsWaitForItsSuccessorAndGoStraightThere() {
    follow(a);
    frozen.add("a");
    send(a, "/at-bank");
    runFor(400);
    assertThat(route.pick()).isEqualTo(a);
    assertThat(givenUp).isEmpty();

    leader = "c";
    runFor(30);
    assertThat(givenUp).containsExactly(a);
    assertThat(List.of(route.pick(), route.pick())).containsOnly(c);
  }

  @Test
  void aFormerLeaderThatLeadsAgainGetsEverythingThoughItsLastRequestsFailed() {
    follow(a);
    a.settled(false);
    follow(b);
    runFor(5000);
    follow(a);

    assertThat(List.of(route.pick(), route.pick())).containsOnly(a);
  }

  @Test
  void aLeaderThatOnlyThisClientCannotHearIsLeftForAnyNode() {
    follow(a);
    frozen.add("a");
    send(a, "/at-bank");
    runFor(750);

    assertThat(givenUp).containsExactly(a);
    assertThat(route.pick()).isNotEqualTo(a);
  }

  @Test
  void aNodeThatKnowsOfNoLeaderIsLeftThoughItsBanksStillAnswer() {
    send(a, "/at-bank");
    leader = "b";
    loop.every(Duration.ofMillis(10), () -> send(a, "/leaderless"));
    runFor(150);

    assertThat(givenUp).contains(a);
    assertThat(route.pick()).isEqualTo(b);
  }

  @Test
  void aLeaderThatHandsOverKeepsWhatItHasAtTheBanks() {
    follow(a);
    send(a, "/at-bank");
    send(a, "/leaderless");
    leader = "b";
    runFor(60);
    send(a, "/paid");
    follow(b);
    runFor(2000);

    assertThat(givenUp).isEmpty();
  }

  @Test
  void aLeaderThatNoFollowerHearsEitherKeepsItsRequestsUntilItIsBack() {
    follow(a);
    frozen.add("a");
    followersHear = false;
    send(a, "/at-bank");
    runFor(5000);
    assertThat(route.awaitsLeader()).isTrue();

    frozen.clear();
    followersHear = true;
    runFor(2200);
    assertThat(givenUp).isEmpty();
    assertThat(route.awaitsLeader()).isFalse();
    assertThat(route.pick()).isEqualTo(a);
  }

  @Test
  void aLaneThatStandsStillAsAWholeKeepsItsLeadersRequests() {
    follow(a);
    frozen.addAll(List.of("a", "b", "c"));
    send(a, "/at-bank");
    runFor(5000);
    frozen.clear();
    runFor(3000);

    assertThat(givenUp).isEmpty();
    assertThat(route.pick()).isEqualTo(a);
  }

  @Test
  void aLeaderOfAnEarlierTermIsNotTakenForASuccessor() {
    route.follow(a, term, b);
    route.follow(c, term - 1, b);
    assertThat(route.pick()).isEqualTo(a);

    frozen.add("a");
    followersHear = false;
    leader = "c";
    term--;
    send(a, "/at-bank");
    runFor(900);
    assertThat(givenUp).isEmpty();

    runFor(500);
    assertThat(route.pick()).as("the lane may have been restored").isEqualTo(c);
  }

  @Test
  void aWinnerThatIsStillReplayingItsLogIsWaitedFor() {
    follow(a);
    frozen.add("a");
    elected = "b";
    send(a, "/at-bank");
    runFor(3000);
    assertThat(route.awaitsLeader()).isTrue();
    assertThat(givenUp).isEmpty();

    leader = "b";
    runFor(100);
    assertThat(givenUp).containsExactly(a);
    assertThat(route.pick()).isEqualTo(b);
  }

  private void follow(Server named) {
    route.follow(named, term, named);
  }

  private void send(Server server, String path) {
    server.send(
        Request.get(server.url(), path, Duration.ofSeconds(30)),
        route::anyUp,
        result -> {
          if (result instanceof HttpResult.Unknown) {
            givenUp.add(server);
          }
        });
  }

  private Optional<HttpResult> answer(Request request) {
    String node = request.server().getHost();
    if (frozen.contains(node) || request.path().equals("/at-bank")) {
      return Optional.empty();
    }
    String following = followersHear ? "following" : "none";
    Response plain =
        Response.json(
            out -> {
              out.writeBooleanField("leader", node.equals(leader));
              out.writeNumberField("term", term);
              out.writeStringField("standing", node.equals(elected) ? "elected" : following);
            });
    return Optional.of(
        new HttpResult.Answered(
            request.path().equals("/leaderless")
                ? plain.withHeader(Response.NO_LEADER_HEADER, "true")
                : plain));
  }

  private void runFor(int millis) {
    clock.runFor(Duration.ofMillis(millis));
  }
}
