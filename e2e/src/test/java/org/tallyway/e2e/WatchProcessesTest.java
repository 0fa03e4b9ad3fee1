package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallyway.client.log.LogState;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shell;

/** Watches that are several processes, each with a share of the lanes. */
@Tag("long")
class WatchProcessesTest {
  private static final String ACCOUNT = "SHARED1";
  private static final int IN_A_ROUND = 20;

  @Test
  void eachProcessHoldsItsShareAndAnswersForEveryLaneAsLanesAndProcessesAreAdded()
      throws Exception {
    try (Cluster cluster =
        Cluster.up(
            "--replicas", "1", "--gateways", "1", "--lanes", "2", "--watch-processes", "2")) {
      clawBack(cluster, "first");
      assertThat(mirrors(cluster, "watch-0")).containsExactly(0);
      assertThat(mirrors(cluster, "watch-1-part-1")).containsExactly(1);
      assertEachServesAll(cluster, IN_A_ROUND);
      cluster.run("status").expect(0);

      cluster.run("up", "--lanes", "3", "--watch-processes", "3").expect(0);
      for (String first : List.of("watch-0", "watch-1")) {
        cluster.stop(cluster.node(first));
        cluster.start(cluster.node(first));
      }
      // The gateway has never heard of the third processes, which alone hold the new lane.
      clawBack(cluster, "second");
      assertThat(mirrors(cluster, "watch-0-part-2")).containsExactly(2);
      assertEachServesAll(cluster, 2 * IN_A_ROUND);

      cluster.kill(cluster.node("watch-0-part-1"));
      cluster.kill(cluster.node("watch-1"));
      clawBack(cluster, "third");
      assertWhole(cluster, cluster.dir().resolve("trust.json"), 3 * IN_A_ROUND);
      assertThat(cluster.run("status").expect(1).out()).contains("watch-0-part-1");

      cluster.run("pause").expect(0);
      assertThat(pauseWithNoCopyOfTheJournal(cluster).expect(3).err()).contains("whole journal");
      Web.until(
          "its teammate has heard that lane 1 is mirrored",
          () -> {
            JsonValue lane =
                Web.get(cluster.node("watch-1-part-2").node().url(), "/v1/audit", "")
                    .json()
                    .get("lanes")
                    .list()
                    .get(1);
            return lane.number("mirrored_windows") == lane.number("sealed_windows");
          });
      cluster.kill(cluster.node("watch-1-part-1"));
      assertThat(cluster.run("pause", "--timeout", "5").expect(3).err()).contains("lanes [1]");
      JsonValue unwatched =
          cluster.run("statement", "--passbook", passbook(cluster), "--json").expect(1).json();
      assertThat(unwatched.list("unwatched_lanes", JsonValue::number)).containsExactly(1L);

      Web.until("a watch says that it hears the board", () -> hearsBoard(cluster));
      for (LocalNode party : cluster.nodes(Role.BOARD)) {
        cluster.kill(party);
      }
      Web.until("it says that it no longer does", () -> !hearsBoard(cluster));
    }
  }

  /** The watches are real, and a stand-in answers for the log. */
  private static Shell.Output pauseWithNoCopyOfTheJournal(Cluster cluster) throws Exception {
    var lane =
        new LogState.LaneState(0, "log-0-0", true, true, false, "paused", OptionalLong.empty());
    byte[] state = Json.object(new LogState(List.of(lane))::writeFields);
    var log = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    log.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, state.length);
          exchange.getResponseBody().write(state);
          exchange.close();
        });
    log.start();
    try {
      return cluster.run(
          "pause", "--timeout", "2", "--log", "http://127.0.0.1:" + log.getAddress().getPort());
    } finally {
      log.stop(0);
    }
  }

  private static boolean hearsBoard(Cluster cluster) {
    return Web.get(cluster.node("watch-0").node().url(), "/v1/audit", "")
        .json()
        .get("lanes")
        .list()
        .getFirst()
        .bool("hears_board");
  }

  /** None is executed before a vouch for its lane. */
  private static void clawBack(Cluster cluster, String round) throws Exception {
    Payroll payroll = cluster.payroll();
    var receipts =
        payroll.decideLines(
            Payroll.ids(round, IN_A_ROUND).stream()
                .map(id -> Payroll.decision(id, "clawback", ACCOUNT))
                .toList());
    assertThat(Payroll.field(payroll.pay(receipts), "status")).containsOnly("executed");
  }

  private static void assertEachServesAll(Cluster cluster, int entries) throws Exception {
    Trust trust = cluster.trust();
    for (LocalNode process : cluster.nodes(Role.WATCH)) {
      URI url = process.node().url();
      Web.until(
          url + " shows a vouch for every lane",
          () ->
              Web.get(url, "/v1/audit", "").json().get("lanes").list().stream()
                      .filter(lane -> lane.has("vouch"))
                      .count()
                  == trust.lanes());
      for (int lane = 0; lane < trust.lanes(); lane++) {
        String slot = "{\"slots\": [{\"lane\": " + lane + ", \"slot\": 0}]}";
        assertThat(
                Web.post(url, "/v1/proofs", "", slot)
                    .json()
                    .list("results", its -> its.text("status")))
            .containsExactly("sealed");
      }
      List<Node> alone =
          trust.nodes().stream()
              .filter(node -> node.role() != Role.WATCH || node.equals(process.node()))
              .toList();
      Path file =
          Files.writeString(cluster.file("one.json"), JsonFiles.text(trust.withNodes(alone)));
      assertWhole(cluster, file, entries);
    }
  }

  private static void assertWhole(Cluster cluster, Path trust, int entries) throws Exception {
    JsonValue statement =
        cluster
            .run(
                "statement", "--trust", trust.toString(), "--passbook", passbook(cluster), "--json")
            .expect(0)
            .json();
    assertThat(statement.list("entries", entry -> entry.text("outcome")))
        .hasSize(entries)
        .containsOnly("paid");
  }

  private static String passbook(Cluster cluster) throws Exception {
    return cluster
        .run("passbook", "--bank", "bank-3", "--account", ACCOUNT)
        .expect(0)
        .out()
        .strip();
  }

  private static List<Integer> mirrors(Cluster cluster, String process) {
    Path data = cluster.node(process).files().root().resolve("data/" + process);
    return IntStream.range(0, cluster.trust().lanes())
        .filter(lane -> Files.exists(data.resolve("lane-" + lane)))
        .boxed()
        .toList();
  }
}
