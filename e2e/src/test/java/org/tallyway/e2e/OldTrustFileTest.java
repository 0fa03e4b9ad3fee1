package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.sandbox.cluster.Shell;

/** A worker keeps the trust file and the link from before a bank was added. */
@Tag("long")
class OldTrustFileTest {
  @Test
  void theirStatementSaysThatItLacksThatBank() throws Exception {
    try (var cluster = Cluster.up("--replicas", "1", "--gateways", "1", "--banks", "4")) {
      Files.copy(
          PartyDirectory.within(cluster.dir(), "operator").trust(), cluster.file("old.json"));
      Files.writeString(
          cluster.file("workers.csv"), "worker,account\nw-1,DE89370400440532013000\n");
      String row = cluster.run("passbooks", "workers.csv").expect(0).out().lines().toList().get(1);
      String link = row.replaceAll(".*(http[^,\"]*).*", "$1");
      cluster.run("up", "--banks", "5").expect(0);

      Shell.Output statement = cluster.run("statement", "--trust", "old.json", "--passbook", link);

      assertThat(statement.expect(1).out()).contains("A bank was added after this link was made");
    }
  }
}
