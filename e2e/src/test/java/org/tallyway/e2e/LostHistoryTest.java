package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallyway.e2e.formats.Frozen;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shell;

/** Every replica of a lane loses the same files, in a deployment that release 0.2.1 began. */
@Tag("long")
class LostHistoryTest {
  @Test
  void aLaneGetsItsIdsAndEntriesBackAndGivesNoIdASecondSlot() throws Exception {
    Path pack =
        Frozen.packs().stream()
            .filter(each -> each.endsWith("0.2.1.tar.gz"))
            .findFirst()
            .orElseThrow();
    try (var cluster = Cluster.thaw(pack)) {
      cluster.run("up").expect(0);
      List<LocalNode> log = cluster.nodes(Role.LOG);
      List<String> frozen = receipts(cluster.run("decide", "paid.jsonl").expect(0));
      List<String> ids = new ArrayList<>(Payroll.ids("first", 2000));
      List<String> receipts = receipts(cluster.payroll().decide(ids));
      assertThat(cancel(cluster, "barred-at-work")).isEqualTo("barred");

      stopAtRest(cluster);
      for (LocalNode node : log) {
        String name = node.node().name();
        cluster.run("backup", name, "--to", "backup-" + name).expect(0);
        Path state = dataOf(node).resolve("state");
        FileTrees.delete(state.resolve("ids"));
        try (Stream<Path> files = Files.list(state.resolve("archive"))) {
          for (Path file :
              files.filter(each -> each.getFileName().toString().startsWith("entries-")).toList()) {
            try (var entries = FileChannel.open(file, StandardOpenOption.WRITE)) {
              entries.truncate(entries.size() / 3);
            }
          }
        }
      }
      resume(cluster);

      assertThat(receipts(cluster.run("decide", "paid.jsonl").expect(0))).isEqualTo(frozen);
      assertThat(receipts(cluster.payroll().decide(ids))).isEqualTo(receipts);
      ids.addAll(Payroll.ids("second", 2000));
      receipts = receipts(cluster.payroll().decide(ids));

      cluster.run("pause").expect(0);
      assertThat(cancel(cluster, "barred-at-rest")).isEqualTo("barred");
      stopAtRest(cluster);
      for (LocalNode node : log) {
        String name = node.node().name();
        FileTrees.delete(dataOf(node));
        cluster.run("restore", name, "--from", "backup-" + name, "--force").expect(0);
      }
      resume(cluster);

      assertThat(receipts(cluster.payroll().decide(ids))).isEqualTo(receipts);
      assertThat(decide(cluster, "barred-at-work")).isEqualTo("refused");
      assertThat(decide(cluster, "barred-at-rest")).isEqualTo("refused");
      cluster.payroll().pay(cluster.payroll().decide(Payroll.ids("third", 10)));
      long reserved =
          board(cluster).list("lanes", lane -> lane.number("reserved_windows")).getFirst();
      Web.until("the watch vouches for the new seals", () -> audited(cluster) >= reserved);
      assertThat(board(cluster).number("convictions")).isZero();
    }
  }

  @Test
  void backupsOfRunningNodesUnderLoadBringTheLaneAndAWatchBack() throws Exception {
    try (var cluster = Cluster.thaw(Frozen.packs().getLast())) {
      cluster.run("up").expect(0);
      LocalNode watch = cluster.nodes(Role.WATCH).getFirst();
      List<LocalNode> log = cluster.nodes(Role.LOG);
      List<String> ids = new ArrayList<>(Payroll.ids("first", 6000));
      List<String> receipts = new ArrayList<>(receipts(cluster.payroll().decide(ids)));
      try (var thread = Executors.newSingleThreadExecutor()) {
        Future<?> backups =
            thread.submit(
                () -> {
                  for (LocalNode node : Stream.concat(log.stream(), Stream.of(watch)).toList()) {
                    cluster.run("backup", node.node().name(), "--to", node.node().name()).expect(0);
                  }
                  return null;
                });
        while (!backups.isDone()) {
          List<String> more = Payroll.ids("meanwhile-" + ids.size(), 500);
          receipts.addAll(receipts(cluster.payroll().decide(more)));
          ids.addAll(more);
        }
        backups.get();
      }

      cluster.stop(watch);
      restore(cluster, watch);
      cluster.run("up").expect(0);
      stopAtRest(cluster);
      for (LocalNode node : log) {
        restore(cluster, node);
      }
      resume(cluster);

      assertThat(receipts(cluster.payroll().decide(ids))).isEqualTo(receipts);
      assertThat(Web.metrics(cluster.url(Role.WATCH)))
          .containsEntry("tallyway_watch_mirrors_discarded_total", 0.0);
      assertThat(Web.metrics(cluster.url(Role.LOG)))
          .containsEntry("tallyway_raft_damage_total{in=\"log\"}", 0.0);
      assertThat(board(cluster).number("convictions")).isZero();
    }
  }

  private static void restore(Cluster cluster, LocalNode node) throws Exception {
    FileTrees.delete(dataOf(node));
    cluster.run("restore", node.node().name(), "--from", node.node().name(), "--force").expect(0);
  }

  /** Stops the log once the watch holds all that it has sealed. */
  private static void stopAtRest(Cluster cluster) throws Exception {
    cluster.run("pause").expect(0);
    long sealed = board(cluster).list("lanes", lane -> lane.number("sealed_windows")).getFirst();
    Web.until("the watch has every window", () -> audited(cluster) >= sealed);
    var copy = "/v1/journal?lane=0&window=" + (sealed - 1);
    Web.until(
        "the watch has the journal",
        () -> Web.get(cluster.url(Role.WATCH), copy, "").body().length() > 2);
    for (LocalNode node : cluster.nodes(Role.LOG)) {
      cluster.stop(node);
    }
  }

  /** A lane that catches up pauses itself, so the order is given until a decision is issued. */
  private static void resume(Cluster cluster) throws Exception {
    for (LocalNode node : cluster.nodes(Role.LOG)) {
      node.start();
    }
    String id = "probe-" + audited(cluster);
    Web.until(
        "the lane issues again",
        () ->
            Web.post(cluster.url(Role.LOG), "/v1/resume", cluster.token(Token.LOG), "{}").status()
                    == 200
                && decide(cluster, id).equals("issued"));
  }

  private static String decide(Cluster cluster, String id) {
    return statusOf(
        cluster, "/v1/decisions", "{\"decisions\": [" + Payroll.decision(id, "pay", "A1") + "]}");
  }

  private static String cancel(Cluster cluster, String id) {
    return statusOf(cluster, "/v1/cancellations", "{\"ids\": [\"" + id + "\"]}");
  }

  private static String statusOf(Cluster cluster, String path, String body) {
    Web.Reply reply = Web.post(cluster.url(Role.LOG), path, cluster.token(Token.LOG), body);
    return reply.status() == 200
        ? reply.json().list("results", result -> result.text("status")).getFirst()
        : reply.toString();
  }

  private static double audited(Cluster cluster) {
    return Web.metrics(cluster.url(Role.WATCH))
        .getOrDefault("tallyway_watch_audited_windows{lane=\"0\"}", 0.0);
  }

  private static JsonValue board(Cluster cluster) {
    return Web.get(cluster.url(Role.BOARD), "/v1/status", "").json();
  }

  private static Path dataOf(LocalNode node) {
    return node.files().root().resolve("data").resolve(node.node().name());
  }

  private static List<String> receipts(Shell.Output decided) {
    return Payroll.field(decided, "receipt");
  }
}
