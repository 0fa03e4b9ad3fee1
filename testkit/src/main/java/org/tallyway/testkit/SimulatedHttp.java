package org.tallyway.testkit;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Caller;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.RouteTable;
import org.tallyway.runtime.http.Routes;

/**
 * HTTP between the hosts of a {@link SimulatedNetwork}, through the real routes. A URL's host is a
 * node's name. No request is ever repeated, and only named callers' tokens are checked.
 */
public final class SimulatedHttp {
  private record Server(Loop loop, RouteTable routes, Set<Call> calls) {}

  private final SimulatedNetwork network;
  private final Map<String, Server> servers = new HashMap<>();

  public SimulatedHttp(SimulatedNetwork network) {
    this.network = network;
  }

  /** Opens a node's port, and returns the routes to fill in. */
  public Routes listen(String name, Loop loop) {
    var routes = new RouteTable(_ -> token -> !token.startsWith("twk1."));
    servers.put(name, new Server(loop, routes, new LinkedHashSet<>()));
    return routes;
  }

  /** Ends a node's process: its connections break, and its port refuses new ones. */
  public void close(String name) {
    Server server = servers.remove(name);
    if (server != null) {
      server.calls().forEach(call -> call.answer(new HttpResult.Unknown("the connection broke")));
    }
  }

  /** A client on the named host. */
  public HttpClient client(String name, Loop loop) {
    return new HttpClient() {
      @Override
      public void send(Request request, Consumer<HttpResult> done) {
        start(new Call(name, loop, request, null, done));
      }

      @Override
      public void send(
          Request request,
          BooleanSupplier wanted,
          Consumer<Response> parts,
          Consumer<HttpResult> done) {
        start(new Call(name, loop, request, parts, done));
      }

      private void start(Call call) {
        network.carry(name, call.request.server().getHost(), call::arrive);
      }

      @Override
      public Loop loop() {
        return loop;
      }

      @Override
      public void close() {}
    };
  }

  private final class Call {
    final String caller;
    final Loop callerLoop;
    final Request request;
    final Loop.Timer timeout;
    final @Nullable Consumer<Response> parts;

    /** Sent and not yet heard. Whichever message arrives takes the first, so order is kept. */
    final Deque<Runnable> underWay = new ArrayDeque<>();

    @Nullable Consumer<HttpResult> done;

    Call(
        String caller,
        Loop callerLoop,
        Request request,
        @Nullable Consumer<Response> parts,
        Consumer<HttpResult> done) {
      this.parts = parts;
      this.caller = caller;
      this.callerLoop = callerLoop;
      this.request = request;
      this.done = done;
      timeout =
          callerLoop.schedule(
              request.timeout(), () -> end(new HttpResult.Unknown("no answer in time")));
    }

    void arrive() {
      Server server = servers.get(request.server().getHost());
      if (server == null) {
        answer(new HttpResult.NotSent("the connection was refused"));
      } else {
        server.calls().add(this);
        var exchange = new Served(this, server);
        server.loop().execute(() -> exchange.guard(exchange::handle));
      }
    }

    void part(Response part) {
      carryBack(
          () -> {
            if (done != null && parts != null) {
              parts.accept(part);
            }
          });
    }

    void answer(HttpResult result) {
      carryBack(
          () -> {
            timeout.cancel();
            end(result);
          });
    }

    void carryBack(Runnable heard) {
      underWay.add(heard);
      network.carry(
          request.server().getHost(),
          caller,
          () -> callerLoop.execute(() -> underWay.remove().run()));
    }

    void end(HttpResult result) {
      Consumer<HttpResult> waiting = done;
      done = null;
      if (waiting != null) {
        waiting.accept(result);
      }
    }
  }

  private static final class Served implements Exchange {
    final Call call;
    final Server server;
    final String path;
    final String query;
    Caller caller = Caller.ANYONE;

    Served(Call call, Server server) {
      this.call = call;
      this.server = server;
      String[] parts = call.request.path().split("\\?", 2);
      path = parts[0];
      query = parts.length == 1 ? "" : parts[1];
    }

    RouteTable.Route route() {
      return server.routes().find(call.request.method(), path);
    }

    void handle() {
      String given = Objects.requireNonNullElse(header("authorization"), "Bearer ");
      caller = server.routes().admit(route(), given);
      route().handler().accept(this);
    }

    @Override
    public Caller caller() {
      return caller;
    }

    @Override
    public Loop loop() {
      return server.loop();
    }

    @Override
    public String remoteAddress() {
      return call.caller;
    }

    @Override
    public byte[] body() {
      return call.request.body();
    }

    @Override
    public @Nullable String parameter(String name) {
      return Stream.of(query.split("&", -1))
          .filter(pair -> pair.startsWith(name + "="))
          .map(pair -> pair.substring(name.length() + 1))
          .findFirst()
          .orElse(route().parameter(name, path));
    }

    @Override
    public List<String> queryNames() {
      return Stream.of(query.split("&", -1))
          .filter(pair -> !pair.isEmpty())
          .map(pair -> pair.split("=", 2)[0])
          .toList();
    }

    @Override
    public @Nullable String header(String name) {
      return call.request.headers().get(name);
    }

    @Override
    public boolean canRespondInParts() {
      return call.parts != null;
    }

    @Override
    public void respondInPart(Response part) {
      server
          .loop()
          .dispatch(
              () -> {
                if (server.calls().contains(call)) {
                  call.part(part);
                }
              });
    }

    @Override
    public void respond(Response response) {
      server
          .loop()
          .dispatch(
              () -> {
                if (server.calls().remove(call)) {
                  call.answer(new HttpResult.Answered(response));
                }
              });
    }
  }
}
