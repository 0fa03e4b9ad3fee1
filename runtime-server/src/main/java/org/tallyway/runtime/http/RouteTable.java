package org.tallyway.runtime.http;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.http.Routes.Access;

/** Finds the route for a method and path. It is filled before the port opens, then only read. */
public final class RouteTable implements Routes {
  /**
   * One method and path, and what answers it.
   *
   * @param name as in {@code GET /v1/windows/{lane}/{n}}
   */
  public record Route(
      String name,
      String method,
      List<String> segments,
      Access access,
      Predicate<String> acceptsToken,
      Consumer<Exchange> handler) {

    boolean matches(List<String> path) {
      boolean matches = path.size() == segments.size();
      for (int i = 0; matches && i < path.size(); i++) {
        matches = segments.get(i).startsWith("{") || segments.get(i).equals(path.get(i));
      }
      return matches;
    }

    public @Nullable String parameter(String name, String path) {
      int index = segments.indexOf("{" + name + "}");
      return index < 0 ? null : split(path).get(index);
    }
  }

  private static final String BEARER = "Bearer ";

  private final Function<Access, Predicate<String>> tokens;
  private final Map<Access, Predicate<String>> tokensInUse = new EnumMap<>(Access.class);
  private final List<Route> all = new ArrayList<>();
  private final Map<String, Route> fixedGets = new HashMap<>();
  private final Map<String, Route> fixedWrites = new HashMap<>();
  private Function<String, Optional<Caller>> namedCallers = _ -> Optional.empty();
  private Problem unrouted = Problem.notFound("This node serves nothing at that path.");

  public RouteTable(Function<Access, Predicate<String>> tokens) {
    this.tokens = tokens;
  }

  @Override
  public void recognise(Function<String, Optional<Caller>> named) {
    namedCallers = named;
  }

  @Override
  public void unavailable(String why) {
    unrouted = Problem.unavailable(why);
  }

  /** Who calls a route that takes a token, by the request's header. Throws the 401 or 403. */
  public Caller admit(Route route, @Nullable String authorization) {
    String token = tokenIn(authorization);
    if (route.acceptsToken().test(token)) {
      return Caller.OPERATOR;
    }
    Access access = route.access();
    Caller caller = namedCallers.apply(token).orElseThrow(RouteTable::unauthorized);
    if (!access.takesNamedCallers()) {
      throw new Problem(
          403, "forbidden", "No scope allows this. It takes a token from the node's own files.");
    } else if (access.scope != null) {
      caller.require(access.scope);
    }
    return caller;
  }

  /** Throws the 401 if the header has none. */
  public static String tokenIn(@Nullable String authorization) {
    if (authorization != null && SameRelease.hasScheme(authorization)) {
      return authorization.substring(authorization.indexOf(' ') + 1).strip();
    }
    if (authorization == null
        || !authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw unauthorized();
    }
    return authorization.substring(BEARER.length()).strip();
  }

  public static Problem unauthorized() {
    return new Problem(
        401,
        "unauthorized",
        "The token is missing, wrong, revoked or expired. Send this API's token as 'Authorization: Bearer TOKEN'.");
  }

  List<String> names() {
    return all.stream().map(Route::name).toList();
  }

  /** Returns the route, or throws the 404 or 405. */
  public Route find(String requestMethod, String path) {
    String method = requestMethod.equals("HEAD") ? "GET" : requestMethod;
    Route fixed = (method.equals("GET") ? fixedGets : fixedWrites).get(path);
    if (fixed != null && fixed.method().equals(method)) {
      return fixed;
    }
    List<String> segments = split(path);
    Route atPath = null;
    for (Route route : all) {
      if (route.matches(segments)) {
        if (route.method().equals(method)) {
          return route;
        }
        atPath = atPath == null ? route : atPath;
      }
    }
    throw atPath == null
        ? unrouted
        : new Problem(405, "wrong_method", "Use " + atPath.method() + ".");
  }

  @Override
  public void add(String method, String declared, Access access, Consumer<Exchange> handler) {
    String path = Routes.bare(declared);
    String[] query = Stream.of(declared.split("[?&]", 0)).skip(1).toArray(String[]::new);
    // Links to pages, and probes, pick up parameters on their way.
    Consumer<Exchange> check = path.contains("/v1/") ? call -> call.takesOnly(query) : _ -> {};
    var route =
        new Route(
            method + " " + path,
            method,
            split(path),
            access,
            tokensInUse.computeIfAbsent(access.takesNamedCallers() ? Access.TOKEN : access, tokens),
            check.andThen(handler));
    all.add(route);
    if (!path.contains("{")) {
      (method.equals("GET") ? fixedGets : fixedWrites).put(path, route);
    }
  }

  private static List<String> split(String path) {
    return List.of(path.split("/", -1));
  }
}
