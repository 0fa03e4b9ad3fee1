package org.tallyway.client.log;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.tallyway.client.Patience;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * Pauses and resumes the whole log, through any of its nodes. Calls block, are safe to repeat, and
 * throw a {@link Problem} if the token is refused.
 */
public final class LogAdmin {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration POLL_PAUSE = Duration.ofMillis(50);

  private final HttpClient http;
  private final List<URI> nodes;
  private final String token;
  private final String reason;

  public LogAdmin(HttpClient http, List<URI> nodes, String token) {
    this(http, nodes, token, "");
  }

  /** The audit feed gives {@code reason} for each order. */
  public LogAdmin(HttpClient http, List<URI> nodes, String token, String reason) {
    this.reason = reason;
    this.http = http;
    this.nodes = nodes;
    this.token = token;
  }

  /** Pauses, and waits until all is sealed. Returns the last state seen, if any node gave one. */
  public Optional<LogState> pause(Duration patience) throws InterruptedException {
    return repeat("/v1/pause", LogState::sealed, patience);
  }

  /** Waits until watches have a paused log's journals. Returns the last state seen, if any. */
  public Optional<LogState> awaitCopies(Duration patience) throws InterruptedException {
    return poll(
        node -> Request.get(node, "/v1/lanes", REQUEST_TIMEOUT), LogState::copied, patience);
  }

  /**
   * What a lane has written off, by whichever of its replicas leads. None if no leader answers, or
   * it runs release 0.5.0.
   */
  public static List<SlotRun> writtenOff(HttpClient http, List<URI> replicas) {
    for (URI node : replicas) {
      if (http.send(Request.get(node, "/v1/write-off", REQUEST_TIMEOUT)).join()
              instanceof HttpResult.Answered(Response reply)
          && reply.status() == 200) {
        JsonValue state = Json.parse(reply.body());
        return state.has("written_off") ? state.list("written_off", SlotRun::read) : List.of();
      }
    }
    return List.of();
  }

  /** Resumes, and waits until every lane issues. Returns the last state seen, if any. */
  public Optional<LogState> resume(Duration patience) throws InterruptedException {
    return repeat("/v1/resume", LogState::issuing, patience);
  }

  /** As {@link #pause}, but {@link #endShutdown} ends it, unless the operator has paused too. */
  public Optional<LogState> beginShutdown(Duration patience) throws InterruptedException {
    return repeat("/v1/shutdown/begin", LogState::sealed, patience);
  }

  /** Ends a shutdown's pause, and no other. Empty unless every lane has taken the order. */
  public Optional<LogState> endShutdown(Duration patience) throws InterruptedException {
    return repeat("/v1/shutdown/end", _ -> true, patience);
  }

  private Optional<LogState> repeat(String path, Predicate<LogState> done, Duration patience)
      throws InterruptedException {
    byte[] body = Json.object(out -> out.writeStringField("reason", reason));
    return poll(node -> Request.post(node, path, body, REQUEST_TIMEOUT), done, patience);
  }

  private Optional<LogState> poll(
      Function<URI, Request> request, Predicate<LogState> done, Duration patience)
      throws InterruptedException {
    long deadline = Patience.deadline(System.nanoTime(), patience);
    Optional<LogState> last = Optional.empty();
    int node = 0;
    while (true) {
      Optional<LogState> state = send(request.apply(nodes.get(node % nodes.size())));
      if (state.isPresent()) {
        last = state;
      } else {
        node++;
      }
      if (state.filter(done).isPresent() || System.nanoTime() - deadline >= 0) {
        return last;
      }
      Thread.sleep(POLL_PAUSE);
    }
  }

  private Optional<LogState> send(Request request) {
    if (!(http.send(request.withToken(token)).join() instanceof HttpResult.Answered(Response reply))
        || reply.status() >= 500) {
      return Optional.empty();
    }
    if (reply.status() != 200) {
      throw Problem.from(reply);
    }
    return Optional.of(LogState.read(Json.parse(reply.body())));
  }
}
