package org.tallyway.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.testkit.ScriptedHttp;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;

/** Which of 300 gateways get work. */
class ManyGatewaysTest {
  private final SimulatedLoop loop = new SimulatedClock().newLoop();
  private final ScriptedHttp http = new ScriptedHttp(loop, _ -> Optional.empty());
  private final List<Server> gateways =
      IntStream.range(0, 300)
          .mapToObj(i -> URI.create("http://gateway-" + i))
          .map(url -> new Server(url, loop, http, http, Duration.ofSeconds(1)))
          .toList();
  private final Route route = new Route(gateways, 0);

  @Test
  void paymentsStayOnSevenGatewaysHoweverLateTheyAre() {
    gateways.forEach(Server::fellBehind);

    assertThat(picked(route::pick)).containsExactly(0, 1, 2, 3, 4, 5, 6);
  }

  @Test
  void oneMoreGatewayWorksForEachThatIsDownOrFull() {
    gateways.get(1).avoid();
    gateways.get(2).turnedWorkAway();

    assertThat(picked(route::pick)).containsExactly(0, 2, 3, 4, 5, 6, 7, 8);
  }

  private List<Integer> picked(Supplier<Server> pick) {
    return Stream.generate(pick).limit(600).map(gateways::indexOf).distinct().sorted().toList();
  }
}
