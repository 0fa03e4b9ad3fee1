package org.tallyway.runtime.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.TestDeployment;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RetiredPeersTest {
  private static final RpcMethod ECHO = RpcMethod.of("echo", Role.LOG);

  @ParameterizedTest
  @CsvSource({"ledger-0-a, log-0-a", "log-0-a, ledger-0-a"})
  void aRetiredCertificateServesNeitherAnOpenConnectionNorANewOne(
      String informed, String retired, @TempDir Path directory) throws InterruptedException {
    try (var deployment = new TestDeployment(directory)) {
      NodeContext ledger = deployment.start("ledger-0-a");
      NodeContext log = deployment.start("log-0-a");
      ledger.rpc().serve(ECHO, ledger.loop(), call -> call.reply(call.body()));
      RpcPeer open = log.rpc().connect("ledger-0-a", log.loop());
      assertThat(echo(open)).isInstanceOf(RpcResult.Reply.class);
      NodeContext node = informed.equals("log-0-a") ? log : ledger;
      String party = deployment.config(retired).self().party();
      long start = Credentials.startOf(deployment.config(retired).credentials().certificate());

      reload(node, deployment.trust().retiring(party, start));
      assertThat(echo(open)).as("the oldest that counts").isInstanceOf(RpcResult.Reply.class);
      reload(node, deployment.trust().retiring(party, start + 1));

      assertThat(echo(open)).isNotInstanceOf(RpcResult.Reply.class);
      assertThat(echo(log.rpc().connect("ledger-0-a", log.loop())))
          .isInstanceOf(RpcResult.NotDone.class);
    }
  }

  @Test
  void aNodeTakesNeitherFileWhileTheOtherWouldCutItOff(@TempDir Path directory)
      throws InterruptedException {
    try (var deployment = new TestDeployment(directory)) {
      NodeContext ledger = deployment.start("ledger-0-a");
      NodeContext log = deployment.start("log-0-a");
      ledger.rpc().serve(ECHO, ledger.loop(), call -> call.reply(call.body()));
      assertThat(echo(log.rpc().connect("ledger-0-a", log.loop())))
          .isInstanceOf(RpcResult.Reply.class);
      String party = log.config().self().party();
      Path file = log.config().files().credentials("log-0-a");
      Credentials old = log.config().credentials();
      // A certificate's start is in whole seconds.
      Thread.sleep(1_100);
      Credentials fresh = deployment.issue(party, "log-0-a");
      Trust retired = deployment.trust().retiring(party, Credentials.startOf(fresh.certificate()));

      PrivateFiles.publish(log.config().files().trust(), JsonFiles.text(retired));
      awaitReloading(log, directory);
      assertThat(log.trust()).isEqualTo(deployment.trust());

      fresh.write(file);
      reload(log, retired);
      reload(ledger, retired);
      old.write(file);
      awaitReloading(log, directory);
      assertThat(echo(log.rpc().connect("ledger-0-a", log.loop())))
          .isInstanceOf(RpcResult.Reply.class);
    }
  }

  /** Waits for two rounds of reloading to end, so that one has begun since the call. */
  private static void awaitReloading(NodeContext node, Path directory) throws InterruptedException {
    Path file = directory.resolve("last");
    var reads = new Semaphore(0);
    var _ =
        node.reloaded(
            file,
            () -> {
              reads.release();
              return "";
            });
    for (String round : List.of("a", "bb")) {
      reads.drainPermits();
      PrivateFiles.write(file, round);
      reads.acquire();
    }
  }

  private static void reload(NodeContext node, Trust trust) throws InterruptedException {
    PrivateFiles.publish(node.config().files().trust(), JsonFiles.text(trust));
    while (!node.trust().equals(trust)) {
      Thread.sleep(20);
    }
  }

  private static RpcResult echo(RpcPeer peer) {
    var result = new CompletableFuture<RpcResult>();
    peer.call(ECHO, new byte[1], Duration.ofMinutes(1), result::complete);
    return result.join();
  }
}
