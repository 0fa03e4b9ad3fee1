package org.tallyway.runtime.http;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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

  private final Function<Access, Predicate<String>> tokens;
  private final Map<Access, Predicate<String>> tokensInUse = new EnumMap<>(Access.class);
  private final List<Route> all = new ArrayList<>();
  private final Map<String, Route> fixedGets = new HashMap<>();
  private final Map<String, Route> fixedPosts = new HashMap<>();

  public RouteTable(Function<Access, Predicate<String>> tokens) {
    this.tokens = tokens;
  }

  @Override
  public void get(String path, Access access, Consumer<Exchange> handler) {
    add(fixedGets, "GET", path, access, handler);
  }

  @Override
  public void post(String path, Access access, Consumer<Exchange> handler) {
    add(fixedPosts, "POST", path, access, handler);
  }

  List<String> names() {
    return all.stream().map(Route::name).toList();
  }

  /** Returns the route, or throws the 404 or 405. */
  public Route find(String requestMethod, String path) {
    String method = requestMethod.equals("HEAD") ? "GET" : requestMethod;
    Route fixed = (method.equals("GET") ? fixedGets : fixedPosts).get(path);
    if (fixed != null && fixed.method().equals(method)) {
      return fixed;
    }
    List<String> segments = split(path);
    List<Route> atPath = all.stream().filter(route -> route.matches(segments)).toList();
    if (atPath.isEmpty()) {
      throw Problem.notFound("This node serves nothing at that path.");
    }
    return atPath.stream()
        .filter(route -> route.method().equals(method))
        .findFirst()
        .orElseThrow(
            () -> new Problem(405, "wrong_method", "Use " + atPath.getFirst().method() + "."));
  }

  private void add(
      Map<String, Route> fixed,
      String method,
      String path,
      Access access,
      Consumer<Exchange> handler) {
    var route =
        new Route(
            method + " " + path,
            method,
            split(path),
            access,
            tokensInUse.computeIfAbsent(access, tokens),
            handler);
    all.add(route);
    if (!path.contains("{")) {
      fixed.put(path, route);
    }
  }

  private static List<String> split(String path) {
    return List.of(path.split("/", -1));
  }
}
