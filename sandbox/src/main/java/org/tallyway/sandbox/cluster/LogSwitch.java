package org.tallyway.sandbox.cluster;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/** Pauses and resumes a local cluster's log, asking its nodes in turn until that is done. */
record LogSwitch(LocalCluster cluster, HttpClient http) {
  private static final Duration POLL = Duration.ofMillis(100);

  void resume(Duration patience) throws InterruptedException {
    if (!repeat("/v1/resume", _ -> true, patience)) {
      throw new ClusterException("the log has no window", "See `tallyway status`.");
    }
  }

  boolean pause(Duration patience) throws InterruptedException {
    return repeat("/v1/pause", answer -> answer.bool("sealed"), patience);
  }

  private boolean repeat(String path, Predicate<JsonValue> done, Duration patience)
      throws InterruptedException {
    List<LocalNode> logs = cluster.nodes(Role.LOG);
    long began = System.nanoTime();
    for (int turn = 0; System.nanoTime() - began < patience.toNanos(); turn++) {
      Request request =
          Request.post(
              logs.get(turn % logs.size()).node().url(), path, Json.object(_ -> {}), patience);
      if (http.send(request.withToken(cluster.token(Token.LOG))).join()
              instanceof HttpResult.Answered(var response)
          && response.status() == 200
          && done.test(Json.parse(response.body()))) {
        return true;
      }
      Thread.sleep(POLL);
    }
    return false;
  }
}
