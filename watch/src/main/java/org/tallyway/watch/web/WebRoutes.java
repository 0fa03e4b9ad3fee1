package org.tallyway.watch.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.tallyway.runtime.http.Routes.Access.PUBLIC;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;

/** Serves the two pages byte for byte as built, so that anyone can compare their hashes. */
public final class WebRoutes {
  private static final Duration HEALTH_PERIOD = Duration.ofSeconds(2);
  private static final Pattern ESCAPE = Pattern.compile("%(25)*+\\p{XDigit}{2}");
  private static final Pattern MANGLED_LINK =
      Pattern.compile("(index\\.html?)?((of[0-9]+\\.(at[0-9]+\\.)?)?twp1.*)?");

  private static final String NO_PAGE =
      """
      <!doctype html><html lang="en"><meta name="viewport" content="width=device-width">\
      <title>No such page</title><h1>There is no page at this address</h1>\
      <p>Check that your link was copied whole, or <a href="/">paste it here</a>.</p></html>
      """;

  private record Served(Trust trust, Response file) {}

  private enum Health {
    DOWN,
    /** It answers, as when it is cut off from the others. */
    UNREADY,
    FOLLOWING,
    LEADING
  }

  private final Supplier<Trust> trust;
  private final Supplier<Optional<Certificate>> lastCertificate;
  private final Loop loop;
  private final Map<String, Health> parties = new LinkedHashMap<>();
  private @Nullable Served served;

  /** {@code http} runs on {@code loop}. */
  public WebRoutes(
      Supplier<Trust> trust,
      Supplier<Optional<Certificate>> lastCertificate,
      Loop loop,
      HttpClient http) {
    this.trust = trust;
    this.lastCertificate = lastCertificate;
    this.loop = loop;
    for (Node node : trust.get().nodes(Role.BOARD)) {
      parties.put(node.party(), Health.DOWN);
    }
    loop.every(HEALTH_PERIOD, () -> askParties(http));
  }

  public void addTo(Routes routes) {
    Response worker = page("worker.html");
    serve(routes, "/", worker);
    routes.get("/{link}", PUBLIC, exchange -> serveMangledLink(exchange, worker));
    Response dashboard = page("dashboard.html");
    serve(routes, "/dashboard", dashboard);
    serve(routes, "/dashboard/", dashboard);
    serve(
        routes,
        "/v1/genesis",
        Response.json(out -> out.writeBinaryField("genesis", trust.get().genesis().toBytes())));
    routes.on(loop).get("/trust.json", PUBLIC, exchange -> exchange.respond(trustFile()));
    routes.on(loop).get("/v1/parties", PUBLIC, exchange -> exchange.respond(partiesHealth()));
  }

  /**
   * Some mail programs drop a link's {@code #} or write it as {@code %23}, which makes it a path.
   * Others add an escaped space, and a browser may add the name of an index page.
   */
  private static void serveMangledLink(Exchange exchange, Response page) {
    String bare = ESCAPE.matcher(String.valueOf(exchange.parameter("link"))).replaceAll("");
    if (MANGLED_LINK.matcher(bare).matches()) {
      exchange.respond(page.withHeader("cache-control", "no-store"));
    } else if (String.valueOf(exchange.header("accept")).contains("text/html")) {
      exchange.respond(Response.of(404, "text/html; charset=utf-8", NO_PAGE.getBytes(UTF_8)));
    } else {
      throw Problem.notFound("This node serves nothing at that path.");
    }
  }

  /** The file changes when a node is added, so its text is made again then and only then. */
  private Response trustFile() {
    Trust current = trust.get();
    if (served == null || !served.trust().equals(current)) {
      served = new Served(current, Response.json(200, JsonFiles.text(current).getBytes(UTF_8)));
    }
    return served.file();
  }

  private void askParties(HttpClient http) {
    parties.keySet().retainAll(trust.get().nodes(Role.BOARD).stream().map(Node::party).toList());
    for (Node node : trust.get().nodes(Role.BOARD)) {
      http.send(
          Request.get(node.url(), "/health", HEALTH_PERIOD),
          result -> parties.put(node.party(), healthIn(result)));
    }
  }

  private static Health healthIn(HttpResult result) {
    if (!(result instanceof HttpResult.Answered(Response reply))) {
      return Health.DOWN;
    } else if (reply.status() != 200) {
      return Health.UNREADY;
    }
    try {
      return Json.parse(reply.body()).bool("leader") ? Health.LEADING : Health.FOLLOWING;
    } catch (JsonException garbled) {
      return Health.DOWN;
    }
  }

  private Response partiesHealth() {
    return Response.json(
        out -> {
          Json.writeList(
              out,
              "parties",
              parties.entrySet(),
              (item, party) -> {
                item.writeStartObject();
                item.writeStringField("name", party.getKey());
                item.writeBooleanField("answers", party.getValue() != Health.DOWN);
                item.writeBooleanField("ready", party.getValue().compareTo(Health.FOLLOWING) >= 0);
                item.writeBooleanField("leader", party.getValue() == Health.LEADING);
                item.writeEndObject();
              });
          Optional<Certificate> certificate = lastCertificate.get();
          if (certificate.isPresent()) {
            out.writeBinaryField("last_certificate", certificate.get().toBytes());
          }
        });
  }

  private static void serve(Routes routes, String path, Response response) {
    routes.get(path, PUBLIC, exchange -> exchange.respond(response));
  }

  /** Each page carries the rest of its policy itself, so that it holds in the offline copy too. */
  private static Response page(String name) {
    try (InputStream built = Objects.requireNonNull(WebRoutes.class.getResourceAsStream(name))) {
      return Response.of(200, "text/html; charset=utf-8", built.readAllBytes())
          .withHeader("content-security-policy", "frame-ancestors 'none'");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
