package org.tallyway.runtime.http;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;

/**
 * What a server answers. A path may hold parameters, as in {@code /v1/windows/{lane}/{n}}. A route
 * under {@code /v1/} refuses every parameter of a query that it has not declared by {@link
 * #taking}.
 *
 * <p>A handler gets the whole body, and must respond exactly once. It may throw a {@link Problem}
 * or a {@code JsonException} or {@code InvalidException} (both 400) instead; anything else that it
 * throws is a 500.
 */
public interface Routes {
  /** Who may use a route. */
  enum Access {
    /** Anyone, at a limited rate for each remote address, and within each caller's share. */
    PUBLIC,
    /** Anyone, and never refused for load. Only for a GET whose answer is tiny and cheap. */
    PROBE,
    /** Holders of the token for this role's API. */
    TOKEN,
    /** Holders of the gateways' token, on a node of another role. Nobody, while it lacks that. */
    GATEWAY,
    /** The operator's index, and its log nodes. Nobody, on a node that lacks the index's token. */
    INDEX,
    /** The party that runs the node, for repairs. */
    ADMIN,
    /** A file bank's transport, and whoever has {@link #ADMIN}. */
    FETCH,
    /** Holders of the sandbox token, for arming faults. */
    SANDBOX,
    /** Holders of {@link #TOKEN}, and every named caller. */
    CALLER,
    /** Holders of {@link #TOKEN}, and the named callers with this scope. So with the rest. */
    READ(Scope.READ),
    PAY(Scope.PAY),
    CANCEL(Scope.CANCEL),
    FREEZE(Scope.FREEZE),
    APPROVE(Scope.APPROVE),
    PASSBOOK(Scope.PASSBOOK),
    MANAGE(Scope.ADMIN);

    final @Nullable Scope scope;

    Access() {
      this(null);
    }

    Access(@Nullable Scope scope) {
      this.scope = scope;
    }

    boolean takesNamedCallers() {
      return this == CALLER || scope != null;
    }
  }

  /** Serves a method on the loop that the connection lives on. */
  void add(String method, String path, Access access, Consumer<Exchange> handler);

  /**
   * Says whose a token is that the node's files lack. It may throw a {@link Problem}, and any
   * thread may call it.
   */
  default void recognise(Function<String, Optional<Caller>> namedCallers) {
    throw new UnsupportedOperationException("only the server's own routes take this");
  }

  /** Answers 503 in place of 404, for a node that does not serve its role's routes yet. */
  default void unavailable(String why) {
    throw new UnsupportedOperationException("only the server's own routes take this");
  }

  /** Serves HEAD too. */
  default void get(String path, Access access, Consumer<Exchange> handler) {
    add("GET", path, access, handler);
  }

  default void post(String path, Access access, Consumer<Exchange> handler) {
    add("POST", path, access, handler);
  }

  default void put(String path, Access access, Consumer<Exchange> handler) {
    add("PUT", path, access, handler);
  }

  default void delete(String path, Access access, Consumer<Exchange> handler) {
    add("DELETE", path, access, handler);
  }

  /**
   * A view whose routes take these parameters in a query, each once. It adds them to the path, as
   * in {@code /v1/events?after&wait_ms}.
   */
  default Routes taking(String... names) {
    return (method, path, access, handler) ->
        add(method, path + "?" + String.join("&", names), access, handler);
  }

  /** The path that was given to {@link #add}, without what {@link #taking} adds. */
  static String bare(String path) {
    return path.split("\\?", 2)[0];
  }

  /** A view whose handlers run on the given loop, wherever the connection lives. */
  default Routes on(Loop loop) {
    return new LoopRoutes(this, loop);
  }
}
