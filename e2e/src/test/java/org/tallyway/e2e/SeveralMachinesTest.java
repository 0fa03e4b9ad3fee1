package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.sandbox.cluster.LocalCluster;
import org.tallyway.sandbox.cluster.Shell;
import org.tallyway.sandbox.cluster.Shutdown;
import org.tallyway.sandbox.cluster.Throwaway;

/** Two names for loopback stand for two machines: the log's, and that of every other node. */
@Tag("long")
class SeveralMachinesTest {
  private static final String LOG = "localhost";
  private static final String REST = "127.0.0.1";
  private static final int SEAL_DEADLINE_SECONDS = 15;

  @Test
  void aLogWhoseMachineIsDownPastTheDeadlineKeepsItsBondAndIssuesOnceItIsUp(@TempDir Path scratch)
      throws Exception {
    Path dir = scratch.resolve(".tallyway");
    try (var shell = new Shell(Cluster.LAUNCHER, scratch)) {
      String found =
          "init sandbox --hosts %s --place log=%s --replicas 1 --gateways 1 --seal-deadline %d --port %d"
              .formatted(REST, LOG, SEAL_DEADLINE_SECONDS, Throwaway.freePorts());
      shell.run(found.split(" ", -1)).expect(0);
      try {
        var payroll = new Payroll(shell, scratch, List.of(), List.of());
        shell.run("up", "--host", LOG).expect(0);
        shell.run("up", "--host", REST).expect(0);
        payroll.decide(List.of("before"));

        shell.run("down", "--host", LOG).expect(0);
        long overdue = board(dir).number("time_ms") + (SEAL_DEADLINE_SECONDS + 3) * 1000L;
        Web.until("the deadline has passed", () -> board(dir).number("time_ms") > overdue);
        shell.run("up", "--host", LOG).expect(0);

        assertThat(board(dir).number("convictions")).isZero();
        payroll.pay(payroll.decide(List.of("after")));

        shell.run("pause").expect(0);
        shell.run("down", "--host", LOG).expect(0);
        assertThat(shell.run("up", "--host", LOG).expect(0).err()).contains("operator has paused");
        Files.writeString(scratch.resolve("one.jsonl"), Payroll.decision("paused", "pay", "A1"));
        assertThat(shell.run("decide", "one.jsonl", "--timeout", "2").expect(3).out())
            .contains("The log is paused");
      } finally {
        for (String host : List.of(LOG, REST)) {
          Shutdown.kill(new LocalCluster(dir, Cluster.LAUNCHER, false, host));
        }
      }
    }
  }

  @Test
  void listedNodesWithNoVoteStopNeitherTheSealNorARestore(@TempDir Path scratch) throws Exception {
    try (var shell = new Shell(Cluster.LAUNCHER, scratch)) {
      int port = Throwaway.freePorts();
      String found =
          "init sandbox --hosts %s --replicas 3 --gateways 1 --port %d".formatted(REST, port);
      shell.run(found.split(" ", -1)).expect(0);
      Path dir = scratch.resolve(".tallyway");
      var cluster = new LocalCluster(dir, Cluster.LAUNCHER, false, REST);
      try {
        shell.run("up", "--host", REST).expect(0);
        Path operator = dir.resolve("parties/operator");
        for (int i = 0; i < 3; i++) {
          String seat = "log-0-new%d=%s:%d/%d".formatted(i, LOG, port + 150 + i, port + 250 + i);
          shell.run("init", "node", seat, "--dir", operator.toString()).expect(0);
        }
        Files.copy(
            operator.resolve("trust.json"),
            dir.resolve("trust.json"),
            StandardCopyOption.REPLACE_EXISTING);

        ProcessHandle replica =
            cluster.nodes().stream()
                .filter(local -> local.node().name().equals("log-0-1"))
                .findAny()
                .orElseThrow()
                .process()
                .orElseThrow();
        replica.destroy();
        replica.onExit().join();
        shell.run("backup", "log-0-1", "--to", "backup").expect(0);
        FileTrees.delete(operator.resolve("data/log-0-1"));
        shell.run("restore", "log-0-1", "--from", "backup").expect(0);

        assertThat(shell.run("down", "--host", REST, "--json").expect(0).json().bool("sealed"))
            .isTrue();
      } finally {
        Shutdown.kill(cluster);
      }
    }
  }

  private static JsonValue board(Path dir) {
    Trust trust = Trust.read(dir.resolve("trust.json"));
    return Web.get(trust.nodes(Role.BOARD).getFirst().url(), "/v1/status", "").json();
  }
}
