package org.tallyway.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.ceremony.Joining;
import org.tallyway.ceremony.Packing;
import org.tallyway.ceremony.Seat;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.http.SameRelease;

/** The version in which a node with an empty disk starts. */
class RolloutTest {
  @AfterEach
  void leaveTheNewest() {
    SameRelease.useNewest();
  }

  @ParameterizedTest
  @ValueSource(strings = {"log-0-a", "ledger-0-a", "gateway-0"})
  void aPackOfANewDeploymentStartsInTheNewestAndKeepsItsDiskFromOlderPrograms(
      String name, @TempDir Path directory) throws IOException {
    try (var deployment = new TestDeployment(directory.resolve("founded"))) {
      var pack = new PartyDirectory(directory.resolve("pack"));
      Packing.pack(deployment.config(name), pack, data -> data.resolve("none"));
      NodeConfig packed = NodeConfig.load(pack, name);

      Rollout.readDisk(packed);

      assertThat(SameRelease.isFinished()).isTrue();
      assertThat(Rollout.kept(packed.dataDir(), SameRelease.PEER_VERSION)).exists();
    }
  }

  @Test
  void soDoesANodeThatIsAddedToIt(@TempDir Path directory) {
    try (var deployment = new TestDeployment(directory)) {
      Rollout.readDisk(addGateway(deployment));

      assertThat(SameRelease.isFinished()).isTrue();
    }
  }

  @Test
  void aNodeThatIsAddedToAnOlderDeploymentKeepsTheWayBack(@TempDir Path directory)
      throws IOException {
    try (var deployment = new TestDeployment(directory)) {
      for (String name : List.of("ledger-0-a", "ledger-0-b", "gateway-0")) {
        Files.delete(deployment.config(name).files().foundedIn(name, SameRelease.PEER_VERSION));
      }
      NodeConfig added = addGateway(deployment);

      Rollout.readDisk(added);

      assertThat(SameRelease.active()).isEqualTo(SameRelease.PREVIOUS);
      assertThat(added.dataDir()).isEmptyDirectory();
    }
  }

  private static NodeConfig addGateway(TestDeployment deployment) {
    PartyDirectory payments = deployment.config("gateway-0").files();
    var _ =
        Joining.addNodes(
            payments, List.of(Seat.parse("gateway-1=" + TestDeployment.freeAddress())));
    return NodeConfig.load(payments, "gateway-1");
  }
}
