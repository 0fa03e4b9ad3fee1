package org.tallyway.testkit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;

/** An HTTP client whose servers are a function. Each answer takes one simulated millisecond. */
public final class ScriptedHttp implements HttpClient {
  private static final Duration ROUND_TRIP = Duration.ofMillis(1);

  private final Loop loop;
  private final Function<Request, Optional<HttpResult>> servers;
  private final List<Request> posts = new ArrayList<>();

  /** Where {@code servers} gives nothing, the request hangs until its time-out. */
  public ScriptedHttp(Loop loop, Function<Request, Optional<HttpResult>> servers) {
    this.loop = loop;
    this.servers = servers;
  }

  /** Every POST so far, in order. */
  public List<Request> posts() {
    return posts;
  }

  @Override
  public void send(Request request, Consumer<HttpResult> done) {
    if (request.method().equals("POST")) {
      posts.add(request);
    }
    Optional<HttpResult> result = servers.apply(request);
    loop.schedule(
        result.isPresent() ? ROUND_TRIP : request.timeout(),
        () -> done.accept(result.orElse(new HttpResult.Unknown("no answer in time"))));
  }

  @Override
  public Loop loop() {
    return loop;
  }

  @Override
  public void close() {}
}
