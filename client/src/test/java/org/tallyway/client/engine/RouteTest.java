package org.tallyway.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedHttp;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.testkit.SimulatedNetwork;

class RouteTest {
  private final SimulatedClock clock = new SimulatedClock();
  private final SimulatedLoop loop = clock.newLoop();
  private final SimulatedNetwork network = new SimulatedNetwork(clock, new SplittableRandom(1));
  private final SimulatedHttp http = new SimulatedHttp(network);
  private final Map<String, Integer> roundTrips = new HashMap<>(Map.of("a", 0, "b", 3, "far", 30));
  private final List<Server> servers = Stream.of("a", "b", "far").map(this::server).toList();
  private final Route route = new Route(servers, 0);

  RouteTest() {
    network.setLinkDelay((_, to) -> Duration.ofMillis(roundTrips.getOrDefault(to, 0)));
    pickedOver(1000, () -> {});
  }

  @Test
  void nearNodesShareTheWork() {
    assertThat(pickedOver(2000, () -> {})).containsExactly("a", "b");
  }

  @Test
  void aNodeThatTurnsSlowLosesItsShareUntilItIsQuickAgain() {
    roundTrips.put("a", 120);
    pickedOver(1500, () -> {});
    assertThat(pickedOver(1000, () -> {})).containsExactly("b");
    roundTrips.put("a", 0);
    assertThat(pickedOver(1000, () -> {})).containsExactly("a", "b");
  }

  @Test
  void aNodeThatItsWorkSlowsALittleKeepsItsShare() {
    roundTrips.put("a", 18);
    pickedOver(3000, () -> {});
    assertThat(pickedOver(1000, () -> {})).containsExactly("a", "b");
  }

  @Test
  void aDistantNodeHelpsOnlyWhileEveryNearOneIsBehind() {
    assertThat(pickedOver(500, servers.get(0)::fellBehind)).doesNotContain("far");
    assertThat(pickedOver(500, () -> servers.subList(0, 2).forEach(Server::fellBehind)))
        .contains("far");
    pickedOver(600, () -> {});
    assertThat(pickedOver(500, () -> {})).doesNotContain("far");
  }

  @Test
  void aDistantNodeTakesOverAtOnceWhenTheNearOnesAreDown() {
    Stream.of("a", "b").forEach(http::close);
    servers.subList(0, 2).forEach(Server::avoid);
    assertThat(pickedOver(1000, () -> {})).containsExactly("far");
  }

  private Server server(String name) {
    http.listen(name, loop)
        .get("/health", Routes.Access.PUBLIC, call -> call.respond(Response.json(_ -> {})));
    HttpClient client = http.client("engine", loop);
    return new Server(URI.create("http://" + name), loop, client, client, Duration.ofMillis(500));
  }

  private Set<String> pickedOver(int millis, Runnable eachTime) {
    Set<String> picked = new TreeSet<>();
    for (int passed = 0; passed < millis; passed += 10) {
      eachTime.run();
      picked.add(route.pick().url().getHost());
      clock.runFor(Duration.ofMillis(10));
    }
    return picked;
  }
}
