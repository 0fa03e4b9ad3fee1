package org.tallyway.gateway;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.ResultSink;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;

/**
 * Finds out whether any lane of the log has a leader that is ready, and waits for none of its
 * history.
 */
public interface LogProbe {
  Duration TIMEOUT = Duration.ofSeconds(1);

  void works(Consumer<Boolean> done);

  static LogProbe overHttp(HttpClient http, Supplier<Trust> trust) {
    return done -> {
      List<Node> nodes = trust.get().nodes(Role.LOG);
      ResultSink<Boolean> all =
          ResultSink.whole(nodes.size(), led -> done.accept(led.contains(true)));
      for (int i = 0; i < nodes.size(); i++) {
        int index = i;
        http.send(
            Request.get(nodes.get(i).url(), "/health", TIMEOUT),
            result -> all.put(index, leads(result)));
      }
    };
  }

  private static boolean leads(HttpResult result) {
    try {
      return result instanceof HttpResult.Answered(Response health)
          && health.status() == 200
          && Json.parse(health.body()).bool("leader")
          && !Json.parse(health.body()).has("detail");
    } catch (JsonException garbled) {
      return false;
    }
  }
}
