package org.tallyway.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.tallyway.log.node.LogRoutes;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.testkit.SimulatedHttp;
import org.tallyway.testkit.SimulatedNetwork;

/** Calls the routes of a rig's nodes, even of one that is cut off from the others. */
final class RigHttp {
  static final String OPERATOR = "from-the-file";

  Consumer<Routes> moreRoutes = _ -> {};

  private final Rig rig;
  private final SimulatedHttp http;
  private final HttpClient client;

  RigHttp(Rig rig) {
    this.rig = rig;
    http = new SimulatedHttp(new SimulatedNetwork(rig.clock, rig.random));
    client = http.client("caller", rig.clock.newLoop());
  }

  /** The JSON may have single quotes. */
  Response call(RigNode node, String method, String path, String token, String json) {
    return rig.clock.await(begin(node, method, path, token, json));
  }

  CompletableFuture<Response> begin(
      RigNode node, String method, String path, String token, String json) {
    Routes routes = node.core.controls().addTo(http.listen(node.name, node.loop));
    LogRoutes.addTo(routes, node.core, node.operator);
    moreRoutes.accept(routes);
    var request =
        new Request(
            method,
            URI.create("http://" + node.name),
            path,
            Map.of(),
            json.replace('\'', '"').getBytes(UTF_8),
            Duration.ofSeconds(20));
    return client
        .send(request.withToken(token))
        .thenApply(result -> ((HttpResult.Answered) result).response());
  }
}
