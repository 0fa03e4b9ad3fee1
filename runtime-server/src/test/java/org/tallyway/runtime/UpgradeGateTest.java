package org.tallyway.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.rpc.RpcMethod;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UpgradeGateTest {
  @Test
  void aReplicaLeavesOlderDataAloneUntilMostOfItsGroupHasComeAndThenNeverWaitsAgain(
      @TempDir Path directory) throws Exception {
    try (var deployment = new TestDeployment(directory)) {
      NodeConfig early = withData(deployment.config("ledger-0-a"));
      CompletableFuture<Void> passed = passing(early);
      NodeContext gateway = deployment.start("gateway-0");
      HttpClient client = gateway.httpClient(gateway.loop());

      Response health = get(client, early, "/health");
      assertThat(health.status()).isEqualTo(503);
      assertThat(Json.parse(health.body()).text("detail")).contains("older release");
      assertThat(get(client, early, "/v1/shard?any=1").status()).isEqualTo(503);
      assertThat(passed).isNotDone();
      assertThat(early.dataDir().toFile().list()).containsExactly("raft");

      CompletableFuture<Void> second = passing(withData(deployment.config("ledger-0-b")));
      CompletableFuture.anyOf(passed, second).join();
      // Whichever passes first goes on to serve, and the other may hear it only then.
      serve(deployment.start(passed.isDone() ? "ledger-0-a" : "ledger-0-b"));
      CompletableFuture.allOf(passed, second).join();
      deployment.close();

      UpgradeGate.pass(early);
      assertThat(early.dataDir().toFile().list()).hasSize(2);
    }
  }

  @Test
  void anOlderBackupPassesBesideAGroupThatIsUpgraded(@TempDir Path directory) throws IOException {
    try (var deployment = new TestDeployment(directory)) {
      serve(deployment.start("ledger-0-b"));
      NodeConfig restored = withData(deployment.config("ledger-0-a"));

      UpgradeGate.pass(restored);

      assertThat(restored.dataDir().toFile().list()).hasSize(2);
    }
  }

  @Test
  void aGroupOfOneAndAnEmptyDiskWaitForNobody(@TempDir Path directory) throws IOException {
    try (var deployment = new TestDeployment(directory)) {
      NodeConfig alone = withData(deployment.config("log-0-a"));
      NodeConfig empty = deployment.config("ledger-0-a");

      UpgradeGate.pass(alone);
      UpgradeGate.pass(empty);
      UpgradeGate.pass(withData(empty));

      assertThat(alone.dataDir().toFile().list()).hasSize(2);
      assertThat(empty.dataDir().toFile().list()).hasSize(2);
    }
  }

  private static NodeConfig withData(NodeConfig node) throws IOException {
    Files.createDirectories(node.dataDir().resolve("raft"));
    return node;
  }

  private static CompletableFuture<Void> passing(NodeConfig node) {
    return CompletableFuture.runAsync(
        () -> UpgradeGate.pass(node), Thread.ofPlatform().daemon()::start);
  }

  private static void serve(NodeContext node) {
    node.rpc().serve(RpcMethod.of("other", Role.LEDGER), node.loop(), _ -> {});
  }

  private static Response get(HttpClient client, NodeConfig node, String path)
      throws InterruptedException {
    Request request = Request.get(node.self().url(), path, Duration.ofSeconds(5));
    while (true) {
      if (client.send(request).join() instanceof HttpResult.Answered(Response response)) {
        return response;
      }
      Thread.sleep(20);
    }
  }
}
