package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shell;

/**
 * A byte of an object goes bad on every replica before any watch has it. The operator then follows
 * docs/operating/lost-entries.md, and goes on with ordinary work.
 */
@Tag("long")
class RealLossTest {
  private static final int WAGES = 5000;

  @Test
  void aLossCostsOneBondAndEverythingWorksAfterItsWriteOff() throws Exception {
    try (var cluster = Cluster.up("--gateways", "1", "--no-index", "--demand-deadline", "31")) {
      List<JsonValue> issued = loseABlock(cluster);
      int victim = writeOff(cluster, issued);
      for (LocalNode watch : cluster.nodes(Role.WATCH)) {
        cluster.run("watch", "clear", "--dir", watch.files().root().toString()).expect(0);
      }
      cluster.run("bond", "post").expect(0);
      for (LocalNode watch : cluster.nodes(Role.WATCH)) {
        String audited = "tallyway_watch_audited_windows{lane=\"0\"}";
        long window = issued.getLast().number("window");
        Web.until("a watch goes on", () -> Web.metric(watch.node().url(), audited) > window);
      }

      Files.writeString(cluster.file("later.jsonl"), wage("later", 0) + "\n" + wage("later", 1));
      cluster.run("payout", "later.jsonl").expect(0);
      assertThat(cluster.paidIds()).containsExactlyInAnyOrder("later-0", "later-1");
      assertThat(
              Payroll.field(
                  cluster.payroll().decideLines(List.of(wage("wage", victim))), "receipt"))
          .containsExactly(issued.get(victim).text("receipt"));
      for (int account : List.of(0, WAGES - 1)) {
        Web.until("a statement is complete", () -> isComplete(statement(cluster, account)));
      }
      assertThat(statement(cluster, victim, "--demand").out()).contains("NOT COMPLETE");

      replaceADiskAndRestartTheOthersInTurn(cluster);
      stopWhileNoWatchRuns(cluster);
      assertThat(bondsLost(cluster)).isOne();
    }
  }

  private static List<JsonValue> loseABlock(Cluster cluster) throws Exception {
    for (LocalNode watch : cluster.nodes(Role.WATCH)) {
      cluster.stop(watch);
    }
    Shell.Output decided =
        cluster
            .payroll()
            .decideLines(IntStream.range(0, WAGES).mapToObj(n -> wage("wage", n)).toList());
    Files.writeString(cluster.file("receipts.jsonl"), decided.out());
    List<LocalNode> log = cluster.nodes(Role.LOG);
    Web.until("all is packed", () -> log.stream().allMatch(node -> firstObject(node).isPresent()));
    for (LocalNode node : log) {
      invert(firstObject(node).orElseThrow(), 100_000, 1);
      // A larger log has deleted this file by now.
      invert(dataOf(node).resolve("state/archive/entries-0000000000000000.seg"), 50_000, 100_000);
    }
    for (LocalNode watch : cluster.nodes(Role.WATCH)) {
      watch.start();
    }
    Web.until("the first bond is lost", () -> bondsLost(cluster) == 1);
    return decided.jsonLines();
  }

  /** Gives the number of a wage that was lost. */
  private static int writeOff(Cluster cluster, List<JsonValue> issued) throws Exception {
    JsonValue found = cluster.run("write-off", "receipts.jsonl", "--json").expect(1).json();
    long lost = found.number("lost");
    assertThat(lost).isBetween(1L, 128L);
    JsonValue done =
        cluster
            .run("write-off", "receipts.jsonl", "--json", "--confirm", "" + lost)
            .expect(0)
            .json();
    assertThat(done.number("settled")).isEqualTo(lost);
    long slot = done.list("runs", run -> run.number("first_slot")).getFirst();
    return issued.stream().map(each -> each.number("slot")).toList().indexOf(slot);
  }

  /** An upgrade's first steps, which wait for {@code status}. */
  private static void replaceADiskAndRestartTheOthersInTurn(Cluster cluster) throws Exception {
    List<LocalNode> log = cluster.nodes(Role.LOG);
    for (LocalNode node : log) {
      cluster.stop(node);
      if (node.equals(log.getFirst())) {
        FileTrees.delete(dataOf(node));
      }
      cluster.start(node);
    }
    Web.until("all is well", () -> run(cluster, List.of("status")).code() == 0);
    cluster.run("stores", "show").expect(0);
    cluster.run("backup", log.getFirst().node().name(), "--to", "backup").expect(0);
  }

  private static void stopWhileNoWatchRuns(Cluster cluster) throws Exception {
    cluster.run("pause").expect(0);
    for (LocalNode watch : cluster.nodes(Role.WATCH)) {
      cluster.stop(watch);
    }
    List<LocalNode> log = cluster.nodes(Role.LOG);
    // The board is silent just then, as in an election.
    List<LocalNode> stalled = cluster.nodes(Role.BOARD).subList(0, 4);
    for (LocalNode node : stalled) {
      cluster.signal(node, "STOP");
    }
    log.forEach(node -> node.process().orElseThrow().destroy());
    Thread.sleep(2000);
    for (LocalNode node : stalled) {
      cluster.signal(node, "CONT");
    }
    Web.until("a replica says that it stays", () -> log.stream().anyMatch(RealLossTest::stays));
    Files.writeString(
        cluster.file("first.jsonl"), Files.readAllLines(cluster.file("receipts.jsonl")).getFirst());
    cluster.run("demand", "first.jsonl").expect(0);
    assertThat(log).anyMatch(LocalNode::running);

    cluster.nodes(Role.WATCH).getFirst().start();
    Web.until("the log ends", () -> log.stream().noneMatch(LocalNode::running));
    Files.writeString(
        cluster.file("last.jsonl"), Files.readAllLines(cluster.file("receipts.jsonl")).getLast());
    cluster.run("demand", "last.jsonl").expect(0);
  }

  private static String wage(String run, int account) {
    return Payroll.decision(run + "-" + account, "pay", "ACC" + account);
  }

  private static Shell.Output statement(Cluster cluster, int account, String... options) {
    String passbook =
        run(cluster, List.of("passbook", "--bank", "bank-3", "--account", "ACC" + account))
            .out()
            .strip();
    return run(
        cluster,
        Stream.concat(Stream.of("statement", "--passbook", passbook), Stream.of(options)).toList());
  }

  /** An account with an entry in the convicted window is told of the conviction, with exit 4. */
  private static boolean isComplete(Shell.Output statement) {
    return statement.code() == 0 || statement.code() == 4;
  }

  private static Shell.Output run(Cluster cluster, List<String> arguments) {
    try {
      return cluster.run(arguments.toArray(String[]::new));
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private static long bondsLost(Cluster cluster) {
    return Web.get(cluster.url(Role.BOARD), "/v1/convictions", "")
        .json()
        .list("convictions", each -> each.number("forfeited"))
        .stream()
        .filter(forfeited -> forfeited > 0)
        .count();
  }

  private static boolean stays(LocalNode node) {
    try {
      return Files.readString(node.logFile()).contains("so this node goes on running");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Optional<Path> firstObject(LocalNode node) {
    return Stream.ofNullable(dataOf(node).resolve("objects/lane-0/history").toFile().listFiles())
        .flatMap(Stream::of)
        .map(File::toPath)
        .min(Comparator.naturalOrder());
  }

  private static void invert(Path file, long at, int count) throws IOException {
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      ByteBuffer bytes = ByteBuffer.allocate(count);
      channel.read(bytes, at);
      IntStream.range(0, count).forEach(i -> bytes.put(i, (byte) ~bytes.get(i)));
      channel.write(bytes.flip(), at);
    }
  }

  private static Path dataOf(LocalNode node) {
    return node.files().root().resolve("data").resolve(node.node().name());
  }
}
