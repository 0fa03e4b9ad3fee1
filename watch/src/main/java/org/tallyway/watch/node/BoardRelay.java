package org.tallyway.watch.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Countdown;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.RequestQueue;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;

/**
 * Passes the board's public routes through under {@code /board}, so that a page from this watch can
 * reach them. It adds no trust: the page checks the board's certificates itself.
 */
final class BoardRelay {
  private static final String PREFIX = "/board";
  private static final List<String> QUERY = List.of("from", "limit", "local");
  private static final List<String> KEPT_TYPES =
      List.of("application/octet-stream", "application/problem+json");
  private static final Pattern PARAMETER = Pattern.compile("\\{(\\w+)}");
  private static final Duration TIMEOUT = Duration.ofSeconds(8);
  private static final int MAX_BODY_BYTES = 256 << 10;

  /** A reply can be 500 times its request, so few long requests may be under way. */
  private static final int SHORT_BODY_BYTES = 8 << 10;

  /** At most {@code atOnce} are under way, each for at least {@code shortest}. */
  private record Lane(RequestQueue queue, Duration shortest) {
    Lane(Loop loop, int atOnce, Duration shortest) {
      this(new RequestQueue(loop, atOnce), shortest);
    }
  }

  /** The calls that only read. Every other POST has to reach the leader. */
  private static final Set<String> READING_CALLS =
      Set.of("status", "funds", "windows", "convictions", "open-demands");

  /** How long a node that failed is passed over when it is next in turn. */
  private static final Duration REST = Duration.ofSeconds(30);

  private final Set<Integer> resting = new HashSet<>();
  private final HttpClient http;
  private final Loop loop;
  private final Supplier<List<URI>> nodes;
  private final Lane reads;
  private final Lane shortWrites;
  private final Lane longRequests;
  private int preferred;
  private int lastWriter;

  /** {@code http} runs on {@code loop}. */
  BoardRelay(HttpClient http, Loop loop, Supplier<List<URI>> nodes) {
    this.http = http;
    this.loop = loop;
    this.nodes = nodes;
    // About 1,000 a second in all, since the board limits each address.
    reads = new Lane(loop, 32, Duration.ofMillis(40));
    shortWrites = new Lane(loop, 32, Duration.ofMillis(160));
    longRequests = new Lane(loop, 4, Duration.ofMillis(160));
  }

  void addTo(Routes routes) {
    for (String path :
        List.of("/v1/status", "/v1/windows/{lane}/{n}", "/v1/convictions", "/v1/blocks")) {
      routes
          .on(loop)
          .taking(QUERY.toArray(String[]::new))
          .get(PREFIX + path, Routes.Access.PUBLIC, call -> relay("GET", path, call));
    }
    for (String path : List.of("/v1/demands", "/v1/evidence", "/v1/calls/{name}")) {
      routes
          .on(loop)
          .taking("local")
          .post(PREFIX + path, Routes.Access.PUBLIC, call -> relay("POST", path, call));
    }
  }

  private void relay(String method, String route, Exchange exchange) {
    if (exchange.body().length > MAX_BODY_BYTES) {
      throw Problem.tooLarge("Send a request of over 256 KiB to a board node itself.");
    }
    String path =
        PARAMETER.matcher(route).replaceAll(name -> encoded(exchange, name.group(1)))
            + QUERY.stream()
                .filter(name -> exchange.parameter(name) != null)
                .map(name -> name + "=" + encoded(exchange, name))
                .collect(Collectors.joining("&", "?", ""));
    String type = route.contains("/calls/") ? "application/octet-stream" : "application/json";
    boolean reading =
        method.equals("GET")
            || (route.contains("/calls/")
                && READING_CALLS.contains(String.valueOf(exchange.parameter("name"))));
    Lane lane =
        exchange.body().length > SHORT_BODY_BYTES ? longRequests : reading ? reads : shortWrites;
    lane.queue()
        .start(
            exchange,
            done -> {
              Runnable paced = Countdown.of(2, done);
              loop.schedule(lane.shortest(), paced);
              ask(
                  answer -> {
                    exchange.respond(answer);
                    paced.run();
                  },
                  node ->
                      new Request(
                          method,
                          node,
                          path,
                          Map.of("content-type", type),
                          exchange.body(),
                          TIMEOUT),
                  reading ? preferred : nextWriter(),
                  nodes.get().size());
            });
  }

  /**
   * A node that cannot reach the leader still answers 200, with every item overloaded or queued.
   * Callers repeat a write until it ends, so taking the nodes in turn gets it past such a one.
   */
  private int nextWriter() {
    for (int tried = 0; tried < nodes.get().size(); tried++) {
      lastWriter = (lastWriter + 1) % nodes.get().size();
      if (!resting.contains(lastWriter)) {
        break;
      }
    }
    return lastWriter;
  }

  private void rest(int node) {
    if (resting.add(node)) {
      loop.schedule(REST, () -> resting.remove(node));
    }
  }

  private static String encoded(Exchange exchange, String parameter) {
    return URLEncoder.encode(String.valueOf(exchange.parameter(parameter)), UTF_8)
        .replace(".", "%2E");
  }

  /** Every one of these requests is safe to repeat. */
  private void ask(
      Consumer<Response> finish, Function<URI, Request> request, int node, int triesLeft) {
    http.send(
        request.apply(nodes.get().get(node)),
        result -> {
          if (result instanceof HttpResult.Answered(Response reply) && reply.status() < 500) {
            preferred = reply.status() == 429 ? (node + 1) % nodes.get().size() : node;
            finish.accept(inert(reply));
            return;
          }
          rest(node);
          if (triesLeft > 1) {
            ask(finish, request, (node + 1) % nodes.get().size(), triesLeft - 1);
          } else {
            finish.accept(Problem.unavailable("No board node answered this watch.").response());
          }
        });
  }

  /** A board node must not be able to serve a page, or set a header, under the watch's origin. */
  private static Response inert(Response reply) {
    String type = String.valueOf(reply.header("content-type"));
    return KEPT_TYPES.contains(type)
        ? Response.of(reply.status(), type, reply.body())
        : Response.json(reply.status(), reply.body());
  }
}
