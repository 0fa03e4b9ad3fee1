package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.sandbox.cluster.LocalNode;

/** Faults on top of one another, on real processes, none of which may stop a lane sealing. */
@Tag("long")
class SecondFaultTest {
  private static final int DECISIONS = 4000;
  private static final int MORE_WINDOWS = 3;
  private static final String TILES = "tiles-0000000000000000.seg";

  @Test
  void aKilledReplicaRejoinsWhileAnotherIsDownUnlessItsDiskIsOld() throws Exception {
    try (var cluster = Cluster.up("--gateways", "1")) {
      for (Role role : List.of(Role.LOG, Role.LEDGER)) {
        List<LocalNode> group = cluster.nodes(role);
        cluster.payroll().pay(cluster.payroll().decide(List.of("before-" + role)));
        cluster.kill(group.getFirst());
        for (LocalNode node : group.subList(1, 3)) {
          cluster.kill(node);
          cluster.start(node);
          cluster.payroll().pay(cluster.payroll().decide(List.of("after-" + node.node().name())));
        }
      }
      assertSealingGoesOn(cluster);

      LocalNode restored = cluster.nodes(Role.LEDGER).getLast();
      Path data = dataDir(cluster, restored);
      cluster.kill(restored);
      copy(data, cluster.file("backup"));
      cluster.start(restored);
      cluster.payroll().pay(cluster.payroll().decide(List.of("after-backup")));
      cluster.kill(restored);
      copy(cluster.file("backup"), data);
      restored.start();
      Web.until("it runs", () -> metric(restored, "term") > 0);
      assertSealingGoesOn(cluster);
      assertThat(metric(restored, "admitted")).isZero();
    }
  }

  @Test
  void damageIsNotCopiedAndStopsNothingOnceEveryReplicaHasIt() throws Exception {
    try (var cluster = Cluster.up("--gateways", "1")) {
      List<LocalNode> log = cluster.nodes(Role.LOG);
      // These fill an object, after which nothing reads their place in the file. The next do not.
      cluster.payroll().decide(Payroll.ids("packed", DECISIONS));
      assertSealingGoesOn(cluster);
      long firstEntry = Files.size(entries(cluster, log.getFirst())) + 32;
      long firstTile = Files.size(entries(cluster, log.getFirst()).resolveSibling(TILES)) + 32;
      List<String> ids = Payroll.ids("old", DECISIONS / 2);
      long slot =
          cluster.payroll().decide(ids).jsonLines().stream()
              .mapToLong(line -> line.number("slot"))
              .min()
              .orElseThrow();
      assertSealingGoesOn(cluster);

      // Nothing reads the first replica's damage. The others' is in the first entry.
      Path unnoticed = entries(cluster, log.getFirst());
      long far = Files.size(unnoticed) - 20;
      int sound = byteAt(unnoticed, far);
      flip(unnoticed, far);
      for (LocalNode node : log.subList(1, 3)) {
        flip(entries(cluster, node), firstEntry);
        askForProof(node, slot);
        Web.until("it has a copy", () -> metric(node, "copies_total") > 0);
        assertThat(byteAt(entries(cluster, node), far)).isEqualTo(sound);
      }
      Web.until(
          "the scrub has had the first mended", () -> metric(log.getFirst(), "copies_total") > 0);
      Web.until(
          "all are ready",
          () ->
              log.stream()
                  .allMatch(node -> Web.get(node.node().url(), "/health", "").status() == 200));

      for (LocalNode node : log) {
        flip(entries(cluster, node), firstEntry);
      }
      log.forEach(node -> askForProof(node, slot));
      // With a sound tile, a watch would refill the entry in 10 s, whatever had been checked by
      // then.
      for (LocalNode node : log) {
        flip(entries(cluster, node).resolveSibling(TILES), firstTile);
      }
      Files.writeString(
          cluster.file("again.jsonl"),
          Payroll.decision(
              ids.getFirst(), "pay", "A" + Math.floorMod(ids.getFirst().hashCode(), 50)));
      cluster.run("decide", "again.jsonl", "--timeout", "5");

      assertSealingGoesOn(cluster);
      cluster.payroll().pay(cluster.payroll().decide(List.of("new")));
      assertThat(cluster.run("status").out()).contains("history is damaged", "entries-");

      LocalNode mended = log.getFirst();
      Path mirror =
          dataDir(cluster, cluster.nodes(Role.WATCH).getFirst())
              .resolve("lane-0")
              .resolve(unnoticed.getFileName());
      cluster.stop(mended);
      Files.write(unnoticed, Files.readAllBytes(mirror), StandardOpenOption.WRITE);
      Files.write(
          unnoticed.resolveSibling(TILES),
          Files.readAllBytes(mirror.resolveSibling(TILES)),
          StandardOpenOption.WRITE);
      cluster.start(mended);
      Web.until(
          "every replica proves the slot",
          () ->
              log.stream().allMatch(node -> askForProof(node, slot).body().contains("\"sealed\"")));
    }
  }

  private static void assertSealingGoesOn(Cluster cluster) throws InterruptedException {
    long wanted = sealedWindows(cluster) + MORE_WINDOWS;
    Web.until("more windows are sealed", () -> sealedWindows(cluster) >= wanted);
    assertThat(Web.get(cluster.url(Role.BOARD), "/v1/status", "").json().number("convictions"))
        .isZero();
  }

  private static long sealedWindows(Cluster cluster) {
    return Web.get(cluster.url(Role.BOARD), "/v1/status", "")
        .json()
        .get("lanes")
        .list()
        .getFirst()
        .number("sealed_windows");
  }

  private static Web.Reply askForProof(LocalNode node, long slot) {
    return Web.post(
        node.node().url(),
        "/v1/proofs",
        "",
        "{\"slots\": [{\"lane\": 0, \"slot\": %d}]}".formatted(slot));
  }

  /** A replica's metric, or 0 if it has none or does not answer. */
  private static long metric(LocalNode node, String name) {
    String prefix = "tallyway_raft_" + name + " ";
    return Web.get(node.node().url(), "/metrics", "")
        .body()
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToLong(line -> Long.parseLong(line.substring(prefix.length())))
        .sum();
  }

  private static Path dataDir(Cluster cluster, LocalNode node) throws IOException {
    try (var paths = Files.walk(cluster.dir(), 4)) {
      return paths
          .filter(path -> path.endsWith(Path.of("data", node.node().name())))
          .findFirst()
          .orElseThrow();
    }
  }

  private static Path entries(Cluster cluster, LocalNode node) throws IOException {
    return dataDir(cluster, node).resolve("state/archive/entries-0000000000000000.seg");
  }

  private static void copy(Path from, Path to) throws IOException {
    FileTrees.delete(to);
    for (Path path : FileTrees.walk(from)) {
      Files.copy(path, to.resolve(from.relativize(path)));
    }
  }

  private static int byteAt(Path path, long offset) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "r")) {
      file.seek(offset);
      return file.read();
    }
  }

  private static void flip(Path path, long offset) throws IOException {
    int flipped = byteAt(path, offset) ^ 1;
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      file.write(flipped);
    }
  }
}
