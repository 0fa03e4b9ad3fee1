package org.tallyway.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.runtime.rpc.TlsRpc;
import org.tallyway.runtime.store.BackupSnapshot;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UpgradeGateTest {
  @Test
  void aReplicaLeavesOlderDataAloneUntilMostOfItsGroupHasComeAndThenNeverWaitsAgain(
      @TempDir Path directory) throws Exception {
    try (var deployment = new TestDeployment(directory)) {
      NodeConfig early = withData(deployment.config("ledger-0-a"));
      CompletableFuture<Runnable> passed = passing(early);
      NodeContext gateway = deployment.start("gateway-0");
      HttpClient client = gateway.httpClient(gateway.loop());

      Response health = get(client, early, "/health");
      assertThat(health.status()).isEqualTo(503);
      assertThat(Json.parse(health.body()).text("detail")).contains("older release");
      assertThat(get(client, early, "/v1/shard?any=1").status()).isEqualTo(503);
      assertThat(passed).isNotDone();
      assertThat(early.dataDir().toFile().list()).containsExactly("raft");

      CompletableFuture<Runnable> second = passing(withData(deployment.config("ledger-0-b")));
      List<Runnable> greetings = List.of(passed.join(), second.join());
      serve(deployment.start("ledger-0-a"));
      greetings.forEach(Runnable::run);
      deployment.close();

      UpgradeGate.pass(early).run();
      assertThat(early.dataDir().toFile().list()).hasSize(2);
    }
  }

  @Test
  void aReplicaThatWaitsDoesNotBlameThePeersThatStillRunTheOlderRelease(@TempDir Path directory)
      throws Exception {
    try (var deployment = new TestDeployment(directory)) {
      NodeConfig early = withData(deployment.config("ledger-0-a"));
      CompletableFuture<Runnable> passed = passing(early);
      NodeContext gateway = deployment.start("gateway-0");
      HttpClient client = gateway.httpClient(gateway.loop());
      awaitUnheard(client, early, "ledger-0-b");
      // A board node greets with the first version, as an older gateway does.
      RpcPeer older =
          new TlsRpc(Role.BOARD, gateway.loop(), null, gateway::trust, gateway.credentials())
              .connect("ledger-0-a", gateway.loop());
      var result = new CompletableFuture<RpcResult>();
      older.call(
          RpcMethod.of("any", Role.GATEWAY), new byte[0], Duration.ofSeconds(20), result::complete);
      assertThat(result.join()).isInstanceOf(RpcResult.NotDone.class);

      assertThat(Json.parse(get(client, early, "/health").body()).has("concerns")).isFalse();

      serve(deployment.start("ledger-0-b"));
      passed.join().run();
    }
  }

  @Test
  void aMajorityWaitsForNobodyAndIsHeardByALateReplicaWhileItLoadsItsData(@TempDir Path directory)
      throws IOException {
    try (var deployment = new TestDeployment(directory, "ledger-0-c")) {
      CompletableFuture<Runnable> first = passing(withData(deployment.config("ledger-0-a")));
      Runnable second = UpgradeGate.pass(withData(deployment.config("ledger-0-b")));
      List<Runnable> loading = List.of(first.join(), second);
      NodeConfig late = withData(deployment.config("ledger-0-c"));

      UpgradeGate.pass(late).run();

      assertThat(late.dataDir().toFile().list()).hasSize(2);
      loading.forEach(Runnable::run);
    }
  }

  @Test
  void aReplicaThatWentBackToTheOlderReleaseNoLongerCounts(@TempDir Path directory)
      throws Exception {
    try (var deployment = new TestDeployment(directory, "ledger-0-c", "ledger-0-d", "ledger-0-e")) {
      NodeConfig early = withData(deployment.config("ledger-0-a"));
      CompletableFuture<Runnable> passed = passing(early);
      NodeContext gateway = deployment.start("gateway-0");
      HttpClient client = gateway.httpClient(gateway.loop());

      try (var takenBack = new NodeContext(deployment.config("ledger-0-b"))) {
        serve(takenBack);
        awaitUnheard(client, early, "ledger-0-c, ledger-0-d, ledger-0-e");
      }
      awaitUnheard(client, early, "ledger-0-b, ledger-0-c, ledger-0-d, ledger-0-e");
      serve(deployment.start("ledger-0-c"));
      awaitUnheard(client, early, "ledger-0-b, ledger-0-d, ledger-0-e");
      assertThat(passed).isNotDone();

      serve(deployment.start("ledger-0-d"));
      passed.join().run();
    }
  }

  @Test
  void aReplicaThatWaitsRefusesABackup(@TempDir Path directory) throws Exception {
    try (var deployment = new TestDeployment(directory)) {
      NodeConfig early = withData(deployment.config("ledger-0-a"));
      CompletableFuture<Runnable> passed = passing(early);

      try (var snapshot = BackupSnapshot.request(early.dataDir())) {
        while (!snapshot.isRefused()) {
          Thread.sleep(20);
        }
        assertThat(snapshot.isMade()).isFalse();
      }

      serve(deployment.start("ledger-0-b"));
      passed.join().run();
    }
  }

  private static void awaitUnheard(HttpClient client, NodeConfig node, String names)
      throws InterruptedException {
    String words = "does not hear " + names + ".";
    while (!Json.parse(get(client, node, "/health").body()).text("detail").contains(words)) {
      Thread.sleep(20);
    }
  }

  @Test
  void anOlderBackupPassesBesideAGroupThatIsUpgraded(@TempDir Path directory) throws IOException {
    try (var deployment = new TestDeployment(directory)) {
      serve(deployment.start("ledger-0-b"));
      NodeConfig restored = withData(deployment.config("ledger-0-a"));

      UpgradeGate.pass(restored).run();

      assertThat(restored.dataDir().toFile().list()).hasSize(2);
    }
  }

  @Test
  void aGroupOfOneAndAnEmptyDiskWaitForNobody(@TempDir Path directory) throws IOException {
    try (var deployment = new TestDeployment(directory)) {
      NodeConfig alone = withData(deployment.config("log-0-a"));
      NodeConfig empty = deployment.config("ledger-0-a");

      UpgradeGate.pass(alone).run();
      UpgradeGate.pass(empty).run();
      UpgradeGate.pass(withData(empty)).run();

      assertThat(alone.dataDir().toFile().list()).hasSize(2);
      assertThat(empty.dataDir().toFile().list()).hasSize(2);
    }
  }

  private static NodeConfig withData(NodeConfig node) throws IOException {
    Files.createDirectories(node.dataDir().resolve("raft"));
    return node;
  }

  private static CompletableFuture<Runnable> passing(NodeConfig node) {
    return CompletableFuture.supplyAsync(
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
