package org.tallyway.client.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.tallyway.client.payout.Priority;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;

/** Nothing is said of an item after its end, though its request is given up. */
class EndingOnceTest {
  private final SimulatedClock clock = new SimulatedClock();
  private final SimulatedLoop loop = clock.newLoop();
  private final List<Consumer<Response>> streams = new ArrayList<>();
  private final List<List<String>> sent = new ArrayList<>();
  private final List<String> heard = new ArrayList<>();
  private final Server leader = server("leader");
  private final Server successor = server("successor");
  private final Route route = Route.toLeaderOf(List.of(leader, successor));
  private boolean callerThrows;

  EndingOnceTest() {
    route.follow(leader, 1, successor);
    Duration patience = Duration.ofMinutes(1);
    new Delivery<>(new Outbox(loop), new Api(), Priority.BULK, patience, new Caller())
        .start(List.of("first", "second"));
    clock.runFor(Duration.ofMillis(150));
  }

  @Test
  void aResultThatComesWithNewsOfAnotherLeaderIsNotSentAgain() {
    answerTheFirst();
    leader.leave();
    clock.runFor(Duration.ofMillis(50));

    assertThat(sent).containsExactly(List.of("first", "second"), List.of("second"));
    assertThat(heard).containsExactly("0 ended", "1 delayed");
  }

  @Test
  void anItemStaysEndedThoughItsCallerThrowsOnHearingOfIt() {
    callerThrows = true;
    assertThatIllegalStateException().isThrownBy(this::answerTheFirst);
    leader.leave();

    assertThat(heard).containsExactly("0 ended", "1 delayed");
  }

  private void answerTheFirst() {
    byte[] line = "{\"index\":0,\"result\":{}}\n".getBytes(UTF_8);
    streams.getFirst().accept(Response.json(200, line));
  }

  private Server server(String name) {
    var http = new Streaming();
    return new Server(URI.create("http://" + name), loop, http, http, Duration.ofSeconds(1));
  }

  /** Every result is final, and every answer names the successor. */
  private final class Api implements ListApi<String, JsonValue> {
    @Override
    public Route routeOf(String item) {
      return route;
    }

    @Override
    public List<Route> routes() {
      return List.of(route);
    }

    @Override
    public Request request(URI server, List<String> items, Duration timeout) {
      sent.add(items);
      return Request.get(server, "/list", timeout);
    }

    @Override
    public JsonValue read(JsonValue result) {
      return result;
    }

    @Override
    public Optional<Again> judge(String item, JsonValue result, Server from) {
      return Optional.empty();
    }

    @Override
    public void learn(Route used, Server from, Response response) {
      used.follow(successor, 2, from);
    }
  }

  private final class Caller implements Progress<JsonValue> {
    @Override
    public void ended(int index, Outcome<JsonValue> outcome) {
      heard.add(index + " ended");
      if (callerThrows) {
        throw new IllegalStateException("the caller's own fault");
      }
    }

    @Override
    public void delayed(int index, String reason, boolean mayHaveHappened) {
      heard.add(index + " delayed");
    }

    @Override
    public void rejected(Problem problem) {
      heard.add("rejected");
    }
  }

  /** Ends no request. */
  private final class Streaming implements HttpClient {
    @Override
    public void send(Request request, Consumer<HttpResult> done) {}

    @Override
    public void send(
        Request request,
        BooleanSupplier wanted,
        Consumer<Response> parts,
        Consumer<HttpResult> done) {
      if (wanted.getAsBoolean()) {
        streams.add(parts);
      }
    }

    @Override
    public Loop loop() {
      return loop;
    }

    @Override
    public void close() {}
  }
}
