package org.tallyway.runtime.http;

import java.util.function.Consumer;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Routes.Access;

/** Routes whose handlers are moved to one loop. */
record LoopRoutes(Routes routes, Loop loop) implements Routes {
  @Override
  public void add(String method, String path, Access access, Consumer<Exchange> handler) {
    routes.add(method, path, access, moved(handler));
  }

  private Consumer<Exchange> moved(Consumer<Exchange> handler) {
    return exchange -> loop.dispatch(() -> exchange.guard(() -> handler.accept(exchange)));
  }
}
