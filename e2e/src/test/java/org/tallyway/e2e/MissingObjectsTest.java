package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.e2e.ObjectStoresTest.historyOf;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallyway.objects.Catalog;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shell;
import org.tallyway.sandbox.cluster.Throwaway;

/** A node that lacks old history never passes for a whole copy. */
@Tag("long")
class MissingObjectsTest {
  @Test
  void aNodeThatLacksAnObjectGivesNoBackupAndLetsNoReplicaGo() throws Exception {
    try (var cluster = Cluster.empty()) {
      cluster
          .run(
              "scale",
              "preload",
              "--keep-objects",
              "--leaves",
              "81920",
              "--port",
              "" + Throwaway.freePorts())
          .expect(0);
      cluster.run("up").expect(0);
      LocalNode replica = cluster.node("log-0-0");
      List<LocalNode> both = List.of(replica, cluster.nodes(Role.WATCH).getFirst());
      for (LocalNode node : both) {
        backUp(cluster, node).expect(0);
      }

      Path oldest = dataOf(replica).relativize(historyOf(replica).getFirst());
      byte[] bytes = Files.readAllBytes(dataOf(replica).resolve(oldest));
      for (LocalNode node : cluster.nodes()) {
        Files.deleteIfExists(dataOf(node).resolve(oldest));
      }
      for (LocalNode node : both) {
        assertThat(backUp(cluster, node).expect(1).err()).contains("lacks 1 objects");
        cluster.stop(node);
        assertThat(backUp(cluster, node).expect(1).err()).contains("lacks 1 objects");
        Files.write(dataOf(node).resolve(oldest), new byte[bytes.length]);
        assertThat(backUp(cluster, node).expect(1).err()).contains("lacks 1 objects");
        Files.write(dataOf(node).resolve(oldest), bytes);
        backUp(cluster, node).expect(0);
        Files.delete(dataOf(node).resolve(oldest));
      }

      assertThatItWaitsWhileFetching(cluster, replica);
    }
  }

  /** Only a frozen watch has the objects, so each takes the replica seconds to give up on. */
  private static void assertThatItWaitsWhileFetching(Cluster cluster, LocalNode replica)
      throws Exception {
    LocalNode holder = cluster.nodes(Role.WATCH).getLast();
    cluster.signal(holder, "STOP");
    for (LocalNode node : cluster.nodes(Role.LOG)) {
      List<Path> history = historyOf(node);
      for (Path object : history.subList(0, history.size() - Catalog.NEWEST_KEPT)) {
        Files.delete(object);
      }
    }
    FileTrees.delete(dataOf(replica));
    try {
      replica.start();
      Web.until(
          "the replica says that it is fetching",
          () -> health(replica).body().contains("fetching old history"));
      assertThat(health(replica).status()).isEqualTo(503);
      assertThat(cluster.run("stores", "show").expect(3).out()).contains("cannot tell yet");
      assertThat(backUp(cluster, replica).expect(1).err()).contains("could not gather");
      assertThat(cluster.run("member", "remove", "log-0-1", "--timeout", "1").err())
          .contains("log-0-0 still lacks objects that log-0-1 may hold", "is not finished");
    } finally {
      cluster.signal(holder, "CONT");
    }
    Web.until("the replica is ready", () -> health(replica).status() == 200);
  }

  private static Web.Reply health(LocalNode node) {
    return Web.get(node.node().url(), "/health", "");
  }

  private static Shell.Output backUp(Cluster cluster, LocalNode node) throws Exception {
    FileTrees.delete(cluster.file("backup"));
    Shell.Output output = cluster.run("backup", node.node().name(), "--to", "backup");
    assertThat(Files.exists(cluster.file("backup/backup.json"))).isEqualTo(output.code() == 0);
    return output;
  }

  private static Path dataOf(LocalNode node) {
    return node.files().root().resolve("data").resolve(node.node().name());
  }
}
