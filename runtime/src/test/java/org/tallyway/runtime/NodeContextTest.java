package org.tallyway.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeContextTest {
  @Test
  void aNodeReportsOnItselfAndFollowsARotatedToken(@TempDir Path directory)
      throws InterruptedException {
    try (var deployment = new TestDeployment(directory)) {
      NodeContext node = deployment.start("gateway-0");
      node.metrics().histogram("wait_seconds", "Waits.", "bank", "a\"b").recordNanos(2_000_000);
      node.serveHttp(
          Token.GATEWAY,
          () -> new Health(false, true),
          routes ->
              routes.get(
                  "/secret", Routes.Access.TOKEN, call -> call.respond(Response.json(_ -> {}))));
      HttpClient client = node.httpClient(node.loop());
      String old = node.config().tokens(Token.GATEWAY).newest();

      Response health = get(client, node, "/health", "");
      assertThat(health.status()).isEqualTo(503);
      assertThat(health.body()).asString().isEqualTo("{\"ready\":false,\"leader\":true}");
      assertThat(get(client, node, "/metrics", "").body())
          .asString()
          .contains(
              "wait_seconds_bucket{bank=\"a\\\"b\",le=\"0.0015\"} 0\n",
              "wait_seconds_bucket{bank=\"a\\\"b\",le=\"0.0025\"} 1\n",
              "tallyway_http_responses_total{code=\"503\"} 1\n");
      assertThat(get(client, node, "/secret", old).status()).isEqualTo(200);

      String fresh = Tokens.generate();
      PrivateFiles.write(node.config().files().token(Token.GATEWAY), fresh);
      while (get(client, node, "/secret", fresh).status() != 200) {
        Thread.sleep(20);
      }
      assertThat(get(client, node, "/secret", old).status()).isEqualTo(401);
    }
  }

  private static Response get(HttpClient client, NodeContext node, String path, String token) {
    Request request = Request.get(node.config().self().url(), path, Duration.ofMinutes(1));
    return ((HttpResult.Answered) client.send(request.withToken(token)).join()).response();
  }
}
