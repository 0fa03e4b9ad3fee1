package org.tallyway.runtime.http;

import java.util.function.Consumer;
import org.tallyway.runtime.Loop;

/**
 * What a server answers. A path may hold parameters, as in {@code /v1/windows/{lane}/{n}}.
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
    /** The party that runs the node, for repairs. */
    ADMIN,
    /** Holders of the sandbox token, for arming faults. */
    SANDBOX
  }

  /** Serves GET, and HEAD, on the loop that the connection lives on. */
  void get(String path, Access access, Consumer<Exchange> handler);

  /** Serves POST on the loop that the connection lives on. */
  void post(String path, Access access, Consumer<Exchange> handler);

  /** A view whose handlers run on the given loop, wherever the connection lives. */
  default Routes on(Loop loop) {
    return new LoopRoutes(this, loop);
  }
}
